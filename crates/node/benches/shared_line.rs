//! What a peer that is copying cells leaves of its line to somebody else's upload, and how its player fares.
//!
//! `cargo bench -p driftmoor --bench shared_line`, with the packages iproute2 and nftables. It takes about three minutes.
//!
//! Nothing here is the lab's model: the routers' rate limiters and queues are the kernel's (3 Mbit/s, 200 ms), and so
//! is the upload, a CUBIC flow. Two hosts hold a big cell, and each has an upload beside it while newcomers copy the
//! cell from them. Both must save each action, so it crosses both lines. The aim is to leave each upload 70%.

#[allow(dead_code)]
#[path = "../tests/routers/internet.rs"]
mod internet;

use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::process::{Child, Stdio};
use std::time::{Duration, Instant};

use api::{Outcome, Status};
use futures_util::future::join_all;
use internet::{Internet, Line, Namespace, UPLINK_MBIT, eventually};
use rules::Action;
use rules::limits::MAX_DATA;

type Client = client::Client<api::Driftmoor>;

const SPAN: Duration = Duration::from_secs(30);
const BETWEEN_ACTIONS: Duration = Duration::from_millis(100);
/// Four copies of it take both lines, in full, for longer than the span.
const CELL_BYTES: usize = 6_000_000;
const NEWCOMERS: usize = 4;
/// Where the uploads go.
const SERVER: &str = "203.0.113.250";
/// The rate limiter counts whole frames, and a full one carries this much of an upload.
const PAYLOAD_SHARE: f64 = 1448.0 / 1514.0;

fn main() {
    let arguments: Vec<_> = std::env::args().skip(1).collect();
    match arguments.iter().map(String::as_str).collect::<Vec<_>>()[..] {
        ["fill", folder] => fill(folder),
        ["play", folder] => play(folder),
        ["upload", address] => upload(address),
        ["receive", address] => receive(address),
        _ => compare(),
    }
}

fn compare() {
    let Some(mut net) = Internet::new() else { std::process::exit(1) };
    net.backbone.run(&format!("ip addr add {SERVER}/24 dev net"));
    // Without a router in between, the kernel would keep the upload from filling its own machine's queue.
    let founder =
        net.settle(Line::PortRestricted, &["new", "--listen", "0.0.0.0:7470", "--advertise", "203.0.113.1:7470"]);
    net.houses[founder].router.as_ref().expect("it has one").run(
        "nft 'table ip home { chain in { type nat hook prerouting priority dstnat; iifname wan udp dport 7470 dnat to 192.168.1.2; }; }'",
    );
    output(start(&net.houses[founder].machine, "fill", &net.folder(founder).to_string_lossy()));
    let hosts = [founder, net.join(Line::PortRestricted, founder)];
    let has_two_voters = |status: &Status| status.hosted.iter().all(|cell| cell.voters.len() == 2);
    eventually("the second host to have the cell", || net.status(founder).filter(has_two_voters));
    for host in hosts {
        net.houses[host].machine.run("ip route replace default via 192.168.1.1 congctl cubic");
    }

    measure(&net, hosts, "nothing to copy");
    let invite = net.invite(founder);
    (0..NEWCOMERS).for_each(|_| _ = net.settle(Line::Open, &["join", &invite]));
    measure(&net, hosts, "newcomers copy the cell");
}

fn measure(net: &Internet, hosts: [usize; 2], title: &str) {
    let newcomers = || net.running().filter(|house| !hosts.contains(house)).filter_map(|house| net.status(house));
    let held = || newcomers().map(|status| status.chunk_bytes).sum::<u64>();
    let before = held();
    let started = hosts.map(|host| {
        let (machine, address) = (&net.houses[host].machine, format!("{SERVER}:{}", 9000 + host));
        let player = start(machine, "play", &net.folder(host).to_string_lossy());
        [start(&net.backbone, "receive", &address), start(machine, "upload", &address), player]
    });
    std::thread::sleep(SPAN);
    let (copied, left) = (held().saturating_sub(before), (newcomers().count() * CELL_BYTES) as i64 - held() as i64);
    println!("{title}: {:.2} Mbit/s copied in all, {:.1} MB still to copy", mbit(copied), left.max(0) as f64 / 1e6);
    for (host, [received, _, waits]) in started.map(|children| children.map(output)).into_iter().enumerate() {
        let share = mbit(received.parse().unwrap()) / PAYLOAD_SHARE / UPLINK_MBIT;
        println!("  host {host}: the upload got {:3.0}% of the line; its player waited {waits}", 100.0 * share);
    }
}

fn mbit(bytes_in_the_span: u64) -> f64 {
    bytes_in_the_span as f64 * 8e-6 / SPAN.as_secs_f64()
}

/// Starts this program again inside a namespace, in another role.
fn start(inside: &Namespace, role: &str, argument: &str) -> Child {
    let program = std::env::current_exe().unwrap();
    inside.command(&program.to_string_lossy()).args([role, argument]).stdout(Stdio::piped()).spawn().unwrap()
}

fn output(child: Child) -> String {
    let output = child.wait_with_output().unwrap();
    assert!(output.status.success());
    String::from_utf8(output.stdout).unwrap().trim().into()
}

/// Writes in the island's logbook until the cell is big.
#[tokio::main(flavor = "current_thread")]
async fn fill(folder: &str) {
    let (client, mut rng) = (Client::in_folder(folder).await.unwrap(), wire::Rng::with_seed(1));
    let mut written = 0;
    while written < CELL_BYTES {
        let mut data = vec![0; MAX_DATA];
        rng.fill(&mut data);
        match client.act(Action::Write { data: wire::Data(data.into()) }).await {
            Outcome::Saved { .. } => written += MAX_DATA,
            Outcome::Refused { .. } => tokio::time::sleep(BETWEEN_ACTIONS).await,
            other => panic!("a write ended as {other:?}"),
        }
    }
}

/// Acts at a steady rate, however slow the answers. An action that is not saved is infinitely slow.
#[tokio::main(flavor = "current_thread")]
async fn play(folder: &str) {
    let (client, began) = (Client::in_folder(folder).await.unwrap(), Instant::now());
    let act = async |due: Instant| {
        tokio::time::sleep_until(due.into()).await;
        let saved = matches!(client.act(Action::Walk { to: rules::Spot::CENTRE }).await, Outcome::Saved { .. });
        if saved { due.elapsed().as_secs_f64() * 1e3 } else { f64::INFINITY }
    };
    let dues = (0..).map(|n| began + BETWEEN_ACTIONS * n).take_while(|due| *due < began + SPAN);
    let mut waits = join_all(dues.map(act)).await;
    waits.sort_by(f64::total_cmp);
    let [p50, p99, max] = [50, 99, 100].map(|percent| waits[(waits.len() - 1) * percent / 100]);
    println!("p50 {p50:.0} ms, p99 {p99:.0}, max {max:.0}");
}

/// Sends until the receiver hangs up.
fn upload(address: &str) {
    let mut stream = eventually("the server", || TcpStream::connect(address).ok());
    while stream.write_all(&[0; 1 << 16]).is_ok() {}
}

/// Prints the bytes that came within the span.
fn receive(address: &str) {
    let (mut stream, _) = TcpListener::bind(address).unwrap().accept().unwrap();
    let (began, mut buffer, mut bytes) = (Instant::now(), [0; 1 << 16], 0);
    stream.set_read_timeout(Some(SPAN)).unwrap();
    while let Ok(more @ 1..) = stream.read(&mut buffer)
        && began.elapsed() < SPAN
    {
        bytes += more;
    }
    println!("{bytes}");
}
