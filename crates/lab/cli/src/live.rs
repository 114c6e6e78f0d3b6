//! `driftmoor-lab live`.

use std::net::{IpAddr, Ipv4Addr, ToSocketAddrs};
use std::path::PathBuf;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result};
use judge::{Judge, Mode, Setup, Share};
use live::{DEFAULT_PORT, Options};
use stage::Population;

use crate::play::{Play, Progress};

#[derive(clap::Args)]
pub struct Live {
    #[command(flatten)]
    play: Play,
    /// The peer to run [default: the `driftmoor` beside this program]
    #[arg(long, value_name = "FILE")]
    binary: Option<PathBuf>,
    /// The peer that an `upgrade` event starts [default: the `driftmoor-next` beside this program]
    #[arg(long, value_name = "FILE")]
    next_binary: Option<PathBuf>,
    /// The peers' folders go under this one, and are removed afterwards [default: --out]
    #[arg(long, value_name = "DIR")]
    data_dir: Option<PathBuf>,
    /// The first of the UDP ports to use: two, and one more for each machine
    #[arg(long, value_name = "P", default_value_t = DEFAULT_PORT, value_parser = clap::value_parser!(u16).range(1024..32768))]
    port: u16,
    #[command(flatten)]
    spread: Option<Spread>,
}

#[derive(clap::Args)]
#[command(next_help_heading = "On many machines (each runs the same command; then `check` their part-N.bin files)")]
#[group(requires_all = ["hosts", "machine", "start_at"])]
struct Spread {
    /// All machines' names or addresses, in the same order on each
    #[arg(long, value_name = "A,B,...", value_delimiter = ',', value_parser = resolve, required = false)]
    hosts: Vec<Ipv4Addr>,
    /// This machine's place among them, from 0
    #[arg(long, value_name = "I", required = false)]
    machine: u32,
    /// When the warm-up begins, in seconds since 1970. Leave time to write the world, and keep the clocks in step
    #[arg(long, value_name = "T", required = false)]
    start_at: u64,
    /// Outlast a power cut: if the lab is killed, its folders stay, and the same command takes the run up again
    #[arg(long)]
    rejoin: bool,
}

fn resolve(host: &str) -> Result<Ipv4Addr, String> {
    let mut found = (host, 0).to_socket_addrs().map_err(|error| error.to_string())?;
    let v4 = found.find_map(|addr| if let IpAddr::V4(ip) = addr.ip() { Some(ip) } else { None });
    v4.ok_or_else(|| "it has no IPv4 address".into())
}

impl Live {
    /// Says whether everything held, and no peer ended unasked.
    pub fn run(self) -> Result<bool> {
        let (scenario, setup) = self.play.prepare(Mode::Live)?;
        let out = &self.play.out;
        let beside_us = |name| move || std::env::current_exe().map(|lab| lab.with_file_name(name));
        let options = Options {
            binary: self
                .binary
                .map_or_else(beside_us("driftmoor"), Ok)
                .context("cannot find `driftmoor`; name it with --binary")?,
            next_binary: self.next_binary.map_or_else(beside_us("driftmoor-next"), Ok)?,
            data_dir: self.data_dir.unwrap_or_else(|| out.clone()),
            out: out.clone(),
            hosts: self.spread.as_ref().map_or(vec![Ipv4Addr::LOCALHOST], |spread| spread.hosts.clone()),
            machine: self.spread.as_ref().map_or(0, |spread| spread.machine),
            port: self.port,
            rejoin: self.spread.as_ref().is_some_and(|spread| spread.rejoin),
            start_at: self
                .spread
                .and_then(|spread| SystemTime::UNIX_EPOCH.checked_add(Duration::from_secs(spread.start_at))),
        };
        let share = Some(Share { index: options.machine, of: options.hosts.len() as u32 }).filter(|share| share.of > 1);
        let judge = Judge::new(Setup { share, ..setup }, share.is_none().then_some(out))?;
        let progress = Progress::new(&scenario);
        let ending = live::run(&Population::new(&scenario), judge, &options, |now| progress.reach(now))?;
        drop(progress);
        if let Some(doubt) = ending.doubt() {
            println!("WARNING: {doubt}.");
        }
        for death in &ending.deaths {
            println!("FAILED: {death}; see {}", options.peer_log().display());
        }
        if share.is_some() {
            let part = ending.judge.finish_part(ending.at, ending.machine, out)?;
            println!(
                "Wrote {}. Put all the machines' parts in one folder, and run `driftmoor-lab check` on it.",
                part.display()
            );
            return Ok(ending.deaths.is_empty());
        }
        let report = ending.judge.finish(ending.at, ending.machine)?;
        self.play.publish(&report)?;
        print!("{}", report.summary());
        Ok(report.passed() && ending.deaths.is_empty())
    }
}
