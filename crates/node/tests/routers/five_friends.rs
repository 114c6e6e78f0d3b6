//! Five friends with no open port between them, of whom one has no UDP and one only a phone.

use std::io::{BufRead, BufReader, Lines, Write};
use std::path::Path;
use std::process::{Child, ChildStdout, Stdio};

use crate::dht::internet_with_a_dht;
use crate::doors::NO_UDP;
use crate::internet::{Internet, Line, eventually};
use crate::{talk, until};

const WEB: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../web");

/// A real browser, driven by `web/test/phone.ts`.
struct Phone {
    driver: Child,
    said: Lines<BufReader<ChildStdout>>,
}

impl Phone {
    fn open(net: &mut Internet, link: &str) -> Self {
        let house = net.build(Line::PortRestricted);
        net.backbone.run(&format!("tc qdisc add dev h{house} root tbf rate 10mbit burst 16kb latency 200ms"));
        let mut node = net.houses[house].machine.command("node");
        node.current_dir(WEB).args(["--import", "tsx", "test/phone.ts", link, "Eve"]);
        let mut driver = node.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
        let mut phone = Self { said: BufReader::new(driver.stdout.take().unwrap()).lines(), driver };
        println!("{}", phone.said.next().expect("the phone to play").unwrap());
        phone
    }

    fn tell(&mut self, verb: &str, words: &str) {
        writeln!(self.driver.stdin.as_ref().unwrap(), "{verb} {words}").unwrap();
        assert_eq!(self.said.next().expect("the phone to show it").unwrap(), words);
    }
}

/// It closes the browser when its input ends.
impl Drop for Phone {
    fn drop(&mut self) {
        let _ = self.driver.wait();
    }
}

fn has_a_browser() -> bool {
    let chromium = std::env::var("CHROMIUM").unwrap_or("/usr/bin/chromium".into());
    let needed = [chromium, format!("{WEB}/node_modules/tsx"), format!("{WEB}/dist/page/visit.html")];
    let missing = needed.iter().find(|path| !Path::new(path).exists());
    if let Some(path) = missing {
        let words = format!("SKIPPED: the five friends need Chromium and the built page. There is no {path}\n");
        std::io::stderr().write_all(words.as_bytes()).unwrap();
    }
    missing.is_none()
}

/// On port 443, and on a line of its own.
fn open_door(net: &mut Internet, inviter: usize, dht: &str) -> usize {
    let door = net.build(Line::Open);
    net.houses[door].machine.run("tc qdisc replace dev wan root tbf rate 100mbit burst 64kb latency 50ms");
    let ip = format!("203.0.113.{}", door + 1);
    let made = rcgen::generate_simple_self_signed([ip.clone()]).unwrap();
    let [chain, key] = ["pem", "key"].map(|end| net.folder(door).with_extension(end).display().to_string());
    std::fs::write(&chain, made.cert.pem()).and(std::fs::write(&key, made.signing_key.serialize_pem())).unwrap();
    let options = ["--dht", dht, "--always-on", "--door", &ip, "--door-cert", &chain, "--door-key", &key];
    net.start(door, &[&["join", &net.invite(inviter)], &options[..]].concat());
    door
}

#[test]
fn five_friends_play_together_and_only_those_without_udp_or_a_peer_need_a_door() {
    let Some((mut net, dht)) = has_a_browser().then(internet_with_a_dht).flatten() else { return };
    let (ada, mut said) = (net.settle(Line::PortRestricted, &["new", "--dht", &dht]), Vec::new());
    let [bo, cy] = [Line::PortRestricted, Line::Symmetric]
        .map(|line| net.settle(line, &["join", &net.invite(ada), "--dht", &dht]));
    talk(&net, &mut said);

    let door = open_door(&mut net, ada, &dht);
    let link = eventually("a link", || net.cli(ada, &["invite", "--link"]));
    let di = net.build(Line::PortRestricted);
    net.houses[di].machine.run(NO_UDP);
    net.start(di, &["join", &net.invite(ada), "--dht", &dht]);
    let mut eve = Phone::open(&mut net, link.trim());
    eve.tell("say", "from-the-phone");
    eventually("the phone to be heard", || net.cli(ada, &["look"]).filter(|scene| scene.contains("from-the-phone")));
    said.push("from-the-phone".into());
    talk(&net, &mut said);
    eve.tell("see", said.last().unwrap());
    for house in [ada, bo, cy, di] {
        let status = until(&net, house, "to host with all", |it| (it.partners, it.partners_down) == (4, 0));
        assert_eq!(status.through_door.is_some(), house == di);
    }

    drop(eve);
    [door, di].into_iter().for_each(|house| net.kill(house));
    talk(&net, &mut said);
}
