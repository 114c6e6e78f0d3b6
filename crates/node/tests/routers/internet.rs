//! An internet of network namespaces, which touches no network of the machine's.

use std::fs::{self, File};
use std::io::{BufRead, BufReader};
use std::path::PathBuf;
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use api::Status;
use tempfile::TempDir;

/// For anything that must happen in the end. It takes seconds, even on a loaded machine.
const PATIENCE: Duration = Duration::from_secs(90);
/// Says that the namespace is there, and keeps it until the test's end closes the pipe.
const HOLD: [&str; 3] = ["sh", "-c", "echo && exec cat"];
/// The slowest of the default population's uplinks.
pub const UPLINK_MBIT: f64 = 3.0;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Line {
    Open,
    /// The backbone is its local network.
    Private,
    OnlyV6,
    BothFamilies,
    PortRestricted,
    Symmetric,
}

pub struct Process(Child);

impl Process {
    /// Its input stays open until this is dropped.
    pub fn quiet(mut command: Command) -> Self {
        Self(command.stdin(Stdio::piped()).stdout(Stdio::null()).spawn().unwrap())
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        let _ = (self.0.kill(), self.0.wait());
    }
}

pub struct Namespace(Process);

impl Namespace {
    fn hold(mut unshare: Command) -> Option<Self> {
        let mut holder = Process(unshare.args(HOLD).stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().ok()?);
        (BufReader::new(holder.0.stdout.take()?).read_line(&mut String::new()).ok()? > 0).then_some(Self(holder))
    }

    fn another(&self) -> Self {
        let mut unshare = self.command("unshare");
        unshare.arg("--net");
        let namespace = Self::hold(unshare).expect("one namespace could be made");
        namespace.run("ip link set lo up");
        namespace
    }

    fn pid(&self) -> u32 {
        self.0.0.id()
    }

    pub fn command(&self, program: &str) -> Command {
        let mut command = Command::new("nsenter");
        command.args(["--preserve-credentials", "--user", "--net", "--target", &self.pid().to_string(), program]);
        command.env("PATH", format!("{}:/usr/sbin:/sbin", std::env::var("PATH").unwrap_or_default()));
        command
    }

    fn can(&self, script: &str) -> bool {
        self.command("sh").args(["-ec", script]).status().is_ok_and(|status| status.success())
    }

    pub fn run(&self, script: &str) {
        assert!(self.can(script), "failed: {script}");
    }
}

pub struct House {
    peer: Option<Process>,
    pub machine: Namespace,
    pub router: Option<Namespace>,
}

pub struct Internet {
    pub houses: Vec<House>,
    pub backbone: Namespace,
    /// They run until the end.
    pub servers: Vec<Process>,
    root: TempDir,
}

impl Internet {
    /// Says why, past the test harness's capture, if this machine does not allow it.
    pub fn new() -> Option<Self> {
        let mut unshare = Command::new("unshare");
        unshare.args(["--user", "--map-root-user", "--net"]);
        let trial = format!(
            "ip link add name net up type bridge; ip link add name wan type veth; {}; {}; \
             ip addr add 2001:db8:1::1/64 dev wan; nft flush ruleset; ip link del dev wan",
            shape(),
            translate("")
        );
        let Some(backbone) = Namespace::hold(unshare).filter(|backbone| backbone.can(&trial)) else {
            let words = "SKIPPED: the test across the kernel's NAT needs the right to make user and network \
                         namespaces, IPv6, and the packages util-linux, iproute2 and nftables\n";
            std::io::Write::write_all(&mut std::io::stderr(), words.as_bytes()).unwrap();
            return None;
        };
        Some(Self {
            houses: Vec::new(),
            backbone,
            servers: Vec::new(),
            root: TempDir::with_prefix("driftmoor-").unwrap(),
        })
    }

    /// Builds a house, whose outside address ends in its number plus one.
    pub fn build(&mut self, line: Line) -> usize {
        let (house, machine) = (self.houses.len(), self.backbone.another());
        let router = matches!(line, Line::PortRestricted | Line::Symmetric).then(|| self.backbone.another());
        let edge = router.as_ref().unwrap_or(&machine);
        self.backbone.run(&format!(
            "ip link add name h{house} type veth peer name wan netns {}; ip link set dev h{house} master net up",
            edge.pid()
        ));
        edge.run(&format!("ip link set dev wan up; {}", shape()));
        if line != Line::OnlyV6 {
            let network = if line == Line::Private { "10.0.0" } else { "203.0.113" };
            edge.run(&format!("ip addr add {network}.{}/24 dev wan; ip route add default dev wan", house + 1));
        }
        if matches!(line, Line::OnlyV6 | Line::BothFamilies) {
            edge.run(&format!("ip addr add 2001:db8::{}/64 dev wan nodad", house + 1));
        }
        if let Some(router) = &router {
            router.run(&format!(
                "ip link add name lan type veth peer name lan netns {}; ip addr add 192.168.1.1/24 dev lan; \
                 ip link set dev lan up; echo 1 > /proc/sys/net/ipv4/ip_forward; {}",
                machine.pid(),
                translate(if line == Line::Symmetric { "fully-random" } else { "" })
            ));
            machine.run("ip addr add 192.168.1.2/24 dev lan; ip link set dev lan up");
            machine.run("ip route add default via 192.168.1.1");
        }
        self.houses.push(House { peer: None, machine, router });
        house
    }

    /// Builds a house, and runs `driftmoor` there until it is in play.
    pub fn settle(&mut self, line: Line, arguments: &[&str]) -> usize {
        let house = self.build(line);
        self.start(house, arguments);
        eventually(&format!("peer {house} to be in play"), || self.status(house)?.cell.and(self.cli(house, &["look"])));
        house
    }

    pub fn start(&mut self, house: usize, arguments: &[&str]) {
        let log = File::options().create(true).append(true).open(self.folder(house).with_extension("log")).unwrap();
        let peer = self.driftmoor(house, arguments).stdout(log.try_clone().unwrap()).stderr(log).spawn().unwrap();
        self.houses[house].peer = Some(Process(peer));
    }

    /// All that a house's peer has printed.
    pub fn log(&self, house: usize) -> String {
        fs::read_to_string(self.folder(house).with_extension("log")).unwrap_or_default()
    }

    /// Stands in for DNS, as the `/etc/hosts` of every peer that starts after the first call.
    pub fn set_hosts(&self, hosts: &str) {
        fs::write(self.root.path().join("hosts"), format!("{hosts}\n")).unwrap();
    }

    pub fn join(&mut self, line: Line, inviter: usize) -> usize {
        self.settle(line, &["join", &self.invite(inviter)])
    }

    pub fn invite(&self, house: usize) -> String {
        eventually("an invite", || self.cli(house, &["invite"])).trim().into()
    }

    pub fn kill(&mut self, house: usize) {
        self.houses[house].peer = None;
    }

    /// The provider hands out another address, and the router forgets every mapping.
    pub fn renumber(&self, house: usize, to: &str) {
        let House { machine, router, .. } = &self.houses[house];
        let script = format!("ip -4 addr flush dev wan; ip addr add {to}/24 dev wan; ip route replace default dev wan");
        router.as_ref().unwrap_or(machine).run(&script);
    }

    pub fn folder(&self, house: usize) -> PathBuf {
        self.root.path().join(house.to_string())
    }

    pub fn driftmoor(&self, house: usize, arguments: &[&str]) -> Command {
        let (machine, hosts) = (&self.houses[house].machine, self.root.path().join("hosts"));
        let mut command = machine.command(if hosts.exists() { "unshare" } else { "env" });
        if hosts.exists() {
            command.args(["--mount", "sh", "-ec", r#"mount --bind "$0" /etc/hosts; exec "$@""#]).arg(hosts);
        }
        command.arg(env!("CARGO_BIN_EXE_driftmoor")).env("DRIFTMOOR_DHT", "off");
        command.args(arguments).env("DRIFTMOOR_DIR", self.folder(house)).stdin(Stdio::null());
        command.env("DRIFTMOOR_STATE", self.root.path().join("state"));
        command.env("DRIFTMOOR_MARKS", self.root.path().join("marks"));
        command
    }

    /// What a command prints, if it succeeds.
    pub fn cli(&self, house: usize, arguments: &[&str]) -> Option<String> {
        let output = self.driftmoor(house, arguments).output().unwrap();
        output.status.success().then(|| String::from_utf8(output.stdout).unwrap())
    }

    pub fn status(&self, house: usize) -> Option<Status> {
        serde_json::from_str(&self.cli(house, &["status", "--json"])?).ok()
    }

    pub fn running(&self) -> impl Iterator<Item = usize> {
        (0..self.houses.len()).filter(|house| self.houses[*house].peer.is_some())
    }
}

impl Drop for Internet {
    fn drop(&mut self) {
        for house in (0..self.houses.len()).filter(|_| std::thread::panicking()) {
            let log = self.log(house);
            eprintln!("--- peer {house}\n{}{log}", self.cli(house, &["status"]).unwrap_or_default());
        }
    }
}

/// The uplink's rate, and the default population's queue.
fn shape() -> String {
    format!("tc qdisc add dev wan root tbf rate {UPLINK_MBIT}mbit burst 4kb latency 200ms")
}

/// Like any home router, it drops what comes unasked. Were it to remember that, it would show the next packet to the
/// same address under another port.
fn translate(how: &str) -> String {
    format!(
        "nft 'table ip home {{
            chain out {{ type nat hook postrouting priority srcnat; oifname wan masquerade {how}; }}
            chain unasked {{ type filter hook input priority filter; iifname wan drop; }}
        }}'"
    )
}

#[track_caller]
pub fn eventually<T>(what: &str, mut attempt: impl FnMut() -> Option<T>) -> T {
    let start = Instant::now();
    loop {
        match attempt() {
            Some(found) => return found,
            None => assert!(start.elapsed() < PATIENCE, "gave up waiting for {what}"),
        }
        std::thread::sleep(Duration::from_millis(200));
    }
}
