//! A DHT of the test's own, on the backbone.

use crate::internet::{Internet, Process, eventually};

/// A client counts only one node at each public address.
const DHT: [&str; 5] = ["203.0.113.250", "203.0.113.251", "203.0.113.252", "203.0.113.253", "203.0.113.254"];
const SERVE_DHT: &str = "DRIFTMOOR_TEST_SERVES_DHT";

/// Also gives the value for `--dht`. The DHT must be inside the namespaces, so the test runs itself there a second time, and gets `None`.
pub fn internet_with_a_dht() -> Option<(Internet, String)> {
    if let Some(file) = std::env::var_os(SERVE_DHT) {
        let nodes = DHT.map(|ip| format!("{ip}:6881"));
        let serve = |ip| mainline::Dht::builder().server_mode().bootstrap(&nodes).bind_address(ip).port(6881).build();
        let _dht = DHT.map(|ip| serve(ip.parse().unwrap()).unwrap());
        std::fs::write(file, nodes.join(",") + "\n").unwrap();
        let _ = std::io::stdin().read_line(&mut String::new());
        return None;
    }
    let mut net = Internet::new()?;
    DHT.iter().for_each(|ip| net.backbone.run(&format!("ip link set dev lo up; ip addr add {ip}/24 dev net")));
    let file = net.folder(0).with_extension("dht");
    let mut again = net.backbone.command(std::env::current_exe().unwrap().to_str().unwrap());
    again.args(["--exact", std::thread::current().name().unwrap()]).env(SERVE_DHT, &file);
    net.servers.push(Process::quiet(again));
    let nodes = eventually("the DHT", || Some(std::fs::read_to_string(&file).ok()?.strip_suffix('\n')?.to_owned()));
    Some((net, nodes))
}
