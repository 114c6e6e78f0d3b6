//! Measures a link with plain TCP, and a disk, against answers that are known, before anything is built on them.

use std::fs::File;
use std::io::{self, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use stage::{Overrides, PeerNo, Population, Scenario};

use super::net::{Network, member_address};
use super::slow_disk;
use crate::results::{Figures, median};

/// Two homes in one spot, each 10 ms from it.
const HOMES: &str = r#"
    peers = { online = 2, uplink_mbit = [[1, 10]] }
    [network]
    regions = [{ name = "spot", share = 1, x_ms = 0, y_ms = 0, radius_ms = 0 }]
    last_mile_ms = [10, 10]
    jitter_ms = 0
    loss = 0
"#;
const ROUND_TRIP_MS: f64 = 40.0;
/// Of each packet's 1,500 bytes, 52 are headers.
const PAYLOAD_MBIT: f64 = 10.0 * 1448.0 / 1500.0;
const FSYNC_MS: u64 = 25;
const TOLERANCE: f64 = 0.05;
const TRIES: usize = 21;
/// The rate is taken over the second of two such stretches, when TCP has got up to speed.
const STRETCH_BYTES: u64 = 2_000_000;

pub fn run() -> Result<Figures> {
    let network = Network::start(&Population::new(&Scenario::parse(HOMES, Overrides::default())?))?;
    let far = (member_address(PeerNo(1)), 7);
    let listener = network.house(PeerNo(1), || Ok(TcpListener::bind(far)?))?;
    thread::spawn(move || -> io::Result<u64> {
        let (mut stream, _) = listener.accept()?;
        io::copy(&mut (&stream).take(TRIES as u64), &mut &stream)?;
        io::copy(&mut io::repeat(0), &mut stream)
    });
    let mut stream = network.house(PeerNo(0), || Ok(TcpStream::connect(far)?))?;
    stream.set_read_timeout(Some(Duration::from_secs(10)))?;

    let round_trip_ms = usual_ms(|| stream.write_all(&[0]).and_then(|()| stream.read_exact(&mut [0])))?;
    let stretch = || seconds(|| io::copy(&mut (&stream).take(STRETCH_BYTES), &mut io::sink()).map(drop));
    stretch()?;
    let payload_mbit = STRETCH_BYTES as f64 * 8e-6 / stretch()?;

    slow_disk::impose(Duration::from_millis(FSYNC_MS))?;
    let memory = File::open("/dev/shm")?;
    let fsync_ms = usual_ms(|| memory.sync_data())?;

    let mut figures = Figures::default();
    for (name, got, known) in [
        ("round_trip_ms", round_trip_ms, ROUND_TRIP_MS),
        ("payload_mbit", payload_mbit, PAYLOAD_MBIT),
        ("fsync_ms", fsync_ms, FSYNC_MS as f64),
    ] {
        let near = (got / known - 1.0).abs() < TOLERANCE;
        ensure!(near, "the emulated {name} is {got:.2} and should be {known:.2}; try a quieter machine");
        figures.set(name, got);
        figures.set(&format!("{name}.known"), known);
    }
    Ok(figures)
}

fn usual_ms(mut work: impl FnMut() -> io::Result<()>) -> Result<f64> {
    let times = (0..TRIES).map(|_| seconds(&mut work)).collect::<Result<Vec<_>>>()?;
    Ok(1e3 * median(&times).unwrap_or(f64::NAN))
}

fn seconds(work: impl FnOnce() -> io::Result<()>) -> Result<f64> {
    let began = Instant::now();
    work()?;
    Ok(began.elapsed().as_secs_f64())
}
