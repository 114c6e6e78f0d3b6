//! From measurements to plain words. Whatever is not fine comes with what to do about it.

use std::io;
use std::net::{IpAddr, SocketAddr};
use std::path::Path;
use std::time::Duration;

use protocol::{Role, Status};
use wire::{DISK_VERSION, Reach, RulesId, WIRE_VERSION, is_local};

use crate::reports::silence::{NO_ANSWER, NO_NETWORK, Silence};
use crate::reports::status::{at_limit, restored, stalled};
use crate::words::reader::{Reader, Setting};
use crate::words::text::{bytes, list};

/// A peer's share of a world at its busiest, when there are most peers to share it, is about 90 MB.
const TOO_LITTLE_ROOM: u64 = 100_000_000;
/// At night it holds several hundred cells of 2 MB.
const LITTLE_ROOM: u64 = 1_000_000_000;
/// A sixth of the 300 ms in which an action must be seen.
const SLOW_SYNC: Duration = Duration::from_millis(50);
/// Repair after a bad evening takes half of this by itself.
const SLOW_UPLINK_KBIT: u32 = 1000;
/// An action takes two round trips to be seen, and should take 300 ms.
const FAR_MS: u32 = 150;
/// More than a network file system's clock is commonly out by.
const SET_BACK: Duration = Duration::from_secs(300);

pub struct Finding {
    pub subject: &'static str,
    pub gravity: Gravity,
    pub words: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Gravity {
    Fine,
    /// It works, but could work better.
    Notable,
    Problem,
}

use Gravity::{Fine, Notable, Problem};

impl Finding {
    pub fn problem(subject: &'static str, words: String) -> Self {
        Self { subject, gravity: Problem, words }
    }

    fn about(subject: &'static str, (gravity, words): (Gravity, String)) -> Self {
        Self { subject, gravity, words }
    }
}

/// The data folder, and the disk that it is on.
pub struct Storage {
    pub free: u64,
    pub sync: io::Result<Duration>,
    /// If other users may read the key, the command that stops them.
    pub exposed_key: Option<String>,
}

/// For friends to compare. A folder of another release never gets this far.
pub fn release(rules: RulesId) -> Finding {
    let words = format!("Protocol {WIRE_VERSION}, disk format {DISK_VERSION}, rules {rules}.");
    Finding::about("Release", (Fine, words))
}

pub fn disk(storage: &Storage, reader: &Reader) -> Vec<Finding> {
    let free = bytes(storage.free);
    let disk = match &storage.sync {
        Err(error) => {
            let advice = match error.kind() {
                io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded => "Make room on the disk",
                io::ErrorKind::PermissionDenied => "Use the account that owns the folder, and let that write in it",
                io::ErrorKind::ReadOnlyFilesystem => "Check the disk, and attach it for writing",
                _ => "Check the disk, or replace it",
            };
            (Problem, format!("Writing fails: {error}. {advice}."))
        }
        Ok(_) if storage.free < TOO_LITTLE_ROOM => (Problem, format!("Only {free} is free. Make room for a gigabyte.")),
        Ok(_) if storage.free < LITTLE_ROOM => {
            (Notable, format!("Only {free} is free, and hosting can take a gigabyte when few are online. Make room."))
        }
        Ok(sync) if *sync > SLOW_SYNC => (
            Notable,
            format!("A write takes {sync:.0?} to be safe, which delays actions. Pause whatever else uses this disk."),
        ),
        Ok(sync) => (Fine, format!("{free} free, and a write is safe in {sync:.1?}.")),
    };
    let key = storage.exposed_key.as_ref().map(|cure| {
        let by_hand = "In the properties of the file “key” in the data folder, take away their rights. Settings shows the folder.";
        let advice = reader.either(format!("Run `{cure}`"), by_hand.into());
        Finding::problem("Key", format!("Other users of this machine may read it. {advice}"))
    });
    [Finding::about("Disk", disk)].into_iter().chain(key).collect()
}

/// A log that was set aside. Others have made up for it only if the peer has a cell again, and nothing waits.
pub fn damage(folder: &Path, status: Option<&Status>, reader: &Reader) -> Finding {
    let has_recovered = |it: &Status| has_a_cell(it) && it.waiting.is_empty() && it.restored.is_none();
    let [log, earlier] = [store::DAMAGED_LOG_FILE, store::DAMAGED_DIR].map(|name| folder.join(name));
    let (log, earlier) = (log.display(), earlier.display());
    let said = if status.is_some_and(has_recovered) {
        let words = "It once damaged the log, and the world has gone on with what other peers had. Check the disk";
        (Notable, format!("{words}. If nothing is missing, delete {log}, and {earlier} if there is one."))
    } else {
        let words = format!(
            "It has damaged the log. Keep {log}: it may be the only copy of the world. Ask your friends to come online, \
             since they give back what they have. If that does not open the world, found it anew from all that can be \
             read, which says what is lost: {}.",
            reader.refound()
        );
        (Problem, words)
    };
    Finding::about("Disk", said)
}

fn has_a_cell(status: &Status) -> bool {
    status.cell.is_some() || !status.hosted.is_empty()
}

/// `set_back` is how far the clock is behind the last write to the folder.
pub fn clock(set_back: Duration) -> Finding {
    let minutes = set_back.as_secs() / 60;
    let said = if set_back > SET_BACK {
        let words = "Nothing saved is at risk, but invites expire by the clock, and the DHT needs the date. Turn on automatic time.";
        (Notable, format!("It has been set back by {minutes} minutes or more. {words}"))
    } else {
        (Fine, "It has not been set back since this peer last wrote.".into())
    };
    Finding::about("Clock", said)
}

/// Being alone is no fault in a peer that has the world, or knows whom it waits for.
pub fn silence(status: &Status, silence: Silence, reader: &Reader) -> Finding {
    let knows_the_world = !status.hosted.is_empty() || status.waiting.iter().any(|it| it.needed > 0);
    let said = if knows_the_world && !silence.is_at_this_end() {
        let words = format!(
            "{NO_ANSWER} Most likely none is online. If a friend says that they are, compare their {} with this, or {}.",
            reader.their_check(),
            reader.rejoin()
        );
        (if status.waiting.is_empty() { Fine } else { Notable }, words)
    } else {
        (if knows_the_world && status.waiting.is_empty() { Notable } else { Problem }, silence.sentence(reader))
    };
    Finding::about("Reach", said)
}

/// For a founder who misses nobody yet.
pub fn no_network() -> Finding {
    Finding::about("Reach", (Notable, NO_NETWORK.into()))
}

pub fn narrow_paths(status: &Status) -> Option<Finding> {
    let words = format!(
        "Large packets are dropped on the way to {} of the other peers, so they go in pieces, which is a little slower. If \
         this machine or theirs is on a VPN or a tunnel, turn that off or correct its MTU.",
        status.narrow_paths
    );
    (status.narrow_paths > 0).then(|| Finding::about("Path", (Notable, words)))
}

/// `others` are where some other peers are.
pub fn reach(status: &Status, others: &[IpAddr], listen: SocketAddr, reader: &Reader) -> Finding {
    let (Status { addr, reach, contacts, .. }, port) = (status, listen.port());
    let forward = format!(
        "Turn on UPnP or NAT-PMP in your router, and {}. Or forward UDP port {port} to this machine, and {}. Neither helps \
         if your provider gives the router no public address.",
        reader.set(Setting::MAP_PORT, "always"),
        reader.set(Setting::ADVERTISE, format!("ROUTER_ADDRESS:{port}"))
    );
    let said = if listen.ip().is_loopback() {
        (
            Notable,
            format!(
                "Only this machine can reach {listen}. To let others in, {}.",
                crate::sockets::listen_everywhere(reader, port)
            ),
        )
    } else if addr.ip().is_loopback() {
        let advice =
            format!("Connect it to the internet, or {}", reader.set(Setting::ADVERTISE, format!("ITS_ADDRESS:{port}")));
        (Notable, format!("Others are told to call {addr}, which only this machine can reach. {advice}."))
    } else if status.is_hidden && status.go_between.is_none() {
        (
            Problem,
            format!("Your router lets no stranger in, and no open peer is known to speak for this one. {forward}"),
        )
    } else if *reach == Reach::Symmetric {
        let words = "Your router is symmetric, so most traffic goes through other peers, which slows your actions.";
        (Notable, format!("{words} {forward}"))
    } else if status.is_hidden {
        let words = "Your router lets no stranger in, so another peer introduces them. You can play as it is";
        (Notable, format!("Others see you at {addr}. {words}, but the world needs open peers too. {forward}"))
    } else if !is_local(addr.ip()) {
        let proof = if *reach == Reach::Open { "and a stranger has" } else { "though no stranger has tried yet" };
        let mapped = if status.mapped.is_some() { " Your router forwards it at this peer's request." } else { "" };
        (Fine, format!("Others are told to call {addr}, {proof}.{mapped} This peer knows {contacts} of them."))
    } else if !others.iter().copied().all(is_local) {
        (Problem, format!("Peers on the internet are told to call {addr}, which is behind your router. {forward}"))
    } else {
        (
            Notable,
            format!(
                "Only your own network can call {addr}. Friends elsewhere may still get in through the DHT, if that is on and \
             your routers allow it. To be sure that they can: {forward}"
            ),
        )
    };
    Finding::about("Reach", said)
}

/// Nothing, unless this peer has asked the DHT.
pub fn dht(status: &Status, reader: &Reader) -> Option<Finding> {
    let said = if status.dht_refuses {
        let advice = format!("Give this peer a host name, with {}.", reader.name(Setting::ADVERTISE));
        (
            Notable,
            format!("It answers, but has not stored this peer's address, so friends cannot find it there. {advice}"),
        )
    } else if status.dht_answers? {
        let sent = bytes(status.uplink.sent.get("dht").copied().unwrap_or(0));
        (Fine, format!("It answers, so friends can find this peer at a new address. That has taken about {sent}."))
    } else {
        let advice = format!(
            "It needs IPv4, and a firewall that lets UDP out. Or give this peer a host name, with {}.",
            reader.name(Setting::ADVERTISE)
        );
        (Notable, format!("It does not answer, so friends cannot find a new address through it. {advice}"))
    };
    Some(Finding::about("DHT", said))
}

pub fn uplink(status: &Status, reader: &Reader) -> Finding {
    let (advice, limit) = ("pause other uploads, or use a cable in place of Wi-Fi", reader.name(Setting::MAX_UPLOAD));
    let said = match (status.uplink.kbit, status.round_trip_ms) {
        _ if status.uplink.is_shared => {
            (Notable, format!("Something else in your home is filling it. If actions are slow, {advice}."))
        }
        (Some(kbit), _) if kbit < SLOW_UPLINK_KBIT => {
            (Notable, format!("It carries only {kbit} kbit/s. If that is your {limit}, raise it. Otherwise {advice}."))
        }
        (_, Some(ms)) if ms > FAR_MS => (
            Notable,
            format!(
                "Other peers take {ms} ms to answer, which slows actions. Unless they are simply far away, {advice}."
            ),
        ),
        (Some(kbit), Some(ms)) => (Fine, format!("{:.1} Mbit/s, and others answer in {ms} ms.", f64::from(kbit) / 1e3)),
        _ => (Fine, "Not measured yet: that takes a few seconds in another peer's company.".into()),
    };
    Finding::about("Uplink", said)
}

pub fn hosting(status: &Status, invited: bool, reader: &Reader) -> Finding {
    let frozen = status.hosted.iter().filter(|hosted| hosted.lacks_majority());
    let frozen: Vec<_> = frozen.map(|hosted| hosted.cell).collect();
    let unconfirmed = status.hosted.iter().filter(|hosted| hosted.role == Role::Unconfirmed).count();
    let said = if status.disk_stalled {
        (Problem, stalled(reader))
    } else if let Some(why) = status.restored {
        (Problem, restored(why, reader))
    } else if !frozen.is_empty() {
        let cells = list(frozen.iter().take(8));
        let words = "Keep this peer running: they resume when their other hosts return.";
        (Notable, format!("{} cells cannot reach a majority, among them {cells}. {words}", frozen.len()))
    } else if let Some(limit) = status.at_limit {
        (Notable, format!("{} cells. {}.", status.hosted.len(), at_limit(limit, reader)))
    } else if unconfirmed > 0 {
        let vouch = reader.run("vouch --help", "press “What if nobody comes?” once the card shows it");
        let words = format!("That takes a majority of their other voters. If one is lacking for good, {vouch}.");
        (Notable, format!("After a reboot, {unconfirmed} cells wait to be confirmed. {words}"))
    } else if !has_a_cell(status) && status.contacts == 0 && !invited {
        (Problem, format!("This peer has no cell, and knows nobody who has. From a friend, {}.", reader.rejoin()))
    } else if status.hosted.is_empty() {
        (Fine, "No cells yet.".into())
    } else if !status.waiting.is_empty() {
        (Fine, format!("{} cells.", status.hosted.len()))
    } else {
        (Fine, format!("{} cells, each with a majority in reach.", status.hosted.len()))
    };
    Finding::about("Hosting", said)
}

#[cfg(test)]
mod tests {
    use super::*;

    const READER: &Reader = &Reader::Launcher;

    fn listen() -> SocketAddr {
        "[::]:7470".parse().unwrap()
    }

    fn status(addr: &str) -> Status {
        Status {
            peer: wire::PeerId([1; 32]),
            world: wire::Hash([2; 32]),
            addr: addr.parse().unwrap(),
            reach: Reach::Unknown,
            is_hidden: false,
            go_between: None,
            admission: protocol::Admission::Admitted,
            lineage: Vec::new(),
            mapped: None,
            through_door: None,
            dht_answers: None,
            dht_refuses: false,
            symmetric_routers: Default::default(),
            detours: 0,
            narrow_paths: 0,
            cell: None,
            contacts: 20,
            contact_addrs: Vec::new(),
            partners: 8,
            partners_down: 1,
            partners_up: 0,
            round_trip_ms: Some(40),
            disk_stalled: false,
            restored: None,
            at_limit: None,
            home_is_full: false,
            homestead: None,
            knows_homestead: false,
            on_backup: 0,
            births_wait: None,
            backup_failure: None,
            friends: Vec::new(),
            chunk_bytes: 0,
            uplink: protocol::Uplink { kbit: Some(10_000), is_shared: false, sent: Default::default() },
            hosted: Vec::new(),
            copying: Vec::new(),
            feeding: 0,
            alarms: Vec::new(),
            waiting: Vec::new(),
            unsettled: false,
            in_force: Default::default(),
            dominated: Vec::new(),
            successors: Vec::new(),
        }
    }

    #[test]
    fn an_address_behind_a_router_is_a_problem_only_among_peers_beyond_it() {
        let among = |own, other: &str| reach(&status(own), &[other.parse().unwrap()], listen(), READER).gravity;
        assert_eq!(among("192.168.1.7:7470", "192.168.1.8"), Notable);
        assert_eq!(among("192.168.1.7:7470", "203.0.113.9"), Problem);
        assert_eq!(among("100.72.0.1:7470", "203.0.113.9"), Problem);
        assert_eq!(among("[fd00::1]:7470", "2001:db8::1"), Problem);
        assert_eq!(among("198.51.100.4:7470", "203.0.113.9"), Fine);
    }

    #[test]
    fn being_hidden_is_a_problem_only_without_a_go_between() {
        let hidden =
            |go_between| Status { reach: Reach::Cone, is_hidden: true, go_between, ..status("198.51.100.4:7470") };
        let gravity = |go_between| reach(&hidden(go_between), &[], listen(), READER).gravity;
        assert_eq!([None, Some(wire::PeerId([3; 32]))].map(gravity), [Problem, Notable]);
    }

    #[test]
    fn being_alone_is_a_problem_for_a_guest_but_not_for_a_founder() {
        let alone = Status { contacts: 0, partners: 0, partners_down: 0, ..status("198.51.100.4:7470") };
        assert_eq!(
            [silence(&alone, Silence::Unexplained, READER), reach(&alone, &[], listen(), READER)].map(|it| it.gravity),
            [Problem, Fine]
        );
    }

    fn hosting_alone() -> Status {
        let hosted = protocol::Hosted {
            cell: wire::CellId(0),
            role: Role::Coordinator,
            epoch: wire::Epoch(1),
            coordinator: None,
            voters: Vec::new(),
            learners: Vec::new(),
            voters_up: 1,
            voters_down: Vec::new(),
            learners_down: Vec::new(),
            awake: false,
        };
        Status { partners: 1, partners_down: 1, hosted: vec![hosted], ..status("198.51.100.4:7470") }
    }

    #[test]
    fn a_friend_who_has_gone_without_being_needed_is_no_sign_of_a_firewall() {
        assert_eq!(silence(&hosting_alone(), Silence::Unexplained, READER).gravity, Fine);
        assert_eq!(silence(&hosting_alone(), Silence::NoNetwork, READER).gravity, Notable);
    }

    #[test]
    fn a_damaged_log_is_made_up_for_once_cells_save_and_not_once_the_player_remembers_one() {
        let (cells, cause, absent) = (vec![wire::CellId(0)], protocol::Cause::Unknown, Vec::new());
        let waiting = vec![protocol::Waiting { cells, stops_play: true, cause, needed: 0, absent, thaw: None }];
        let dead = Status { cell: Some(wire::CellId(0)), waiting, ..hosting_alone() };
        let gravity = |status| damage(Path::new("folder"), Some(&status), READER).gravity;
        assert_eq!([dead, hosting_alone()].map(gravity), [Problem, Notable]);
    }

    #[test]
    fn a_slow_uplink_a_slow_or_full_disk_and_a_clock_set_back_are_each_pointed_out() {
        let well = status("198.51.100.4:7470");
        let narrow = Status {
            uplink: protocol::Uplink { kbit: Some(400), is_shared: false, sent: Default::default() },
            ..well.clone()
        };
        let far = Status { round_trip_ms: Some(600), ..well.clone() };
        assert_eq!([well, narrow, far].map(|status| uplink(&status, READER).gravity), [Fine, Notable, Notable]);

        let on = |free, ms| {
            disk(&Storage { free, sync: Ok(Duration::from_millis(ms)), exposed_key: None }, READER)[0].gravity
        };
        assert_eq!(
            [on(1 << 40, 2), on(1 << 40, 200), on(1 << 29, 2), on(1 << 20, 2)],
            [Fine, Notable, Notable, Problem]
        );
        assert_eq!([1, 3600].map(|seconds| clock(Duration::from_secs(seconds)).gravity), [Fine, Notable]);
    }

    #[test]
    fn a_folder_that_may_not_be_written_is_not_taken_for_a_full_disk() {
        let failing = |kind: io::ErrorKind| Storage { free: 1 << 40, sync: Err(kind.into()), exposed_key: None };
        let asks_for_room = |kind| disk(&failing(kind), READER)[0].words.contains("Make room");
        assert_eq!([io::ErrorKind::PermissionDenied, io::ErrorKind::StorageFull].map(asks_for_room), [false, true]);
    }

    #[test]
    fn the_launchers_user_is_sent_to_no_command_or_flag_and_only_to_what_its_page_has() {
        use Silence::*;
        use protocol::Cause::*;
        let well = hosting_alone();
        let unconfirmed =
            protocol::Hosted { role: Role::Unconfirmed, voters: vec![well.peer], ..well.hosted[0].clone() };
        let states = [
            status("127.0.0.1:7470"),
            status("192.168.1.7:7470"),
            Status { reach: Reach::Symmetric, dht_answers: Some(false), disk_stalled: true, ..well.clone() },
            Status { at_limit: Some(protocol::Limit::Upload), ..status("198.51.100.4:7470") },
            Status { hosted: vec![unconfirmed], ..well.clone() },
        ];
        let mut findings = disk(&Storage { free: 0, sync: Ok(SLOW_SYNC), exposed_key: Some("chmod".into()) }, READER);
        findings.push(damage(Path::new("folder"), None, READER));
        findings.push(reach(&well, &[], states[0].addr, READER));
        findings.extend(
            [NoNetwork, OwnInvite, UdpBlocked, UdpWorks, Unexplained, Symmetric { port: 1, friends: None }]
                .map(|it| silence(&states[0], it, READER)),
        );
        for it in &states {
            findings.extend([
                reach(it, &[], listen(), READER),
                silence(it, Unexplained, READER),
                hosting(it, false, READER),
            ]);
            findings.extend(dht(it, READER));
        }
        let causes =
            [Unconfirmed, Promised, Disk, Lost, NotAdmitted, PlayingElsewhere, TwoHistories, Unknown, Isolated];
        let sentences = causes.into_iter().flat_map(|cause| {
            let waiting = protocol::Waiting {
                cells: Vec::new(),
                stops_play: true,
                cause,
                needed: 0,
                absent: Vec::new(),
                thaw: None,
            };
            crate::reports::waiting::sentences(&Status { waiting: vec![waiting], ..well.clone() }, None, READER)
        });
        let files = std::fs::read_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/../../web/src/launcher")).unwrap();
        let page = String::from_iter(files.map(|file| std::fs::read_to_string(file.unwrap().path()).unwrap()));
        for words in findings.into_iter().map(|it| it.words).chain(sentences) {
            assert!(!words.contains('`') && !words.contains("--"), "{words}");
            for label in words.split(['“', '”']).skip(1).step_by(2) {
                assert!(page.contains(label), "the launcher has no {label}");
            }
        }
    }
}
