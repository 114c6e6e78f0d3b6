//! Faults at random: loss, reordering, crashes that lose unsynced writes, partitions and one old disk, while the
//! configuration changes. There must be one history throughout, and a working group once the faults end.

use std::time::Duration;

use driftmoor_group::{Change, Notable, Role};
use wire::MemberId;

use crate::crew::{Crew, Disk, name};

const PEERS: &str = "ABCDEFG";
const SEEDS: u64 = 1500;
/// Later seeds that once failed.
const HARD_SEEDS: [u64; 7] = [1626, 3533, 4384, 5639, 13522, 14742, 19785];
const DEEDS: usize = 150;
/// An old disk is not survived by a group that is shrinking below this.
const FEWEST_VOTERS: usize = 3;

fn reconfigure(crew: &mut Crew, coordinator: char, peer: char) {
    let group = crew.group(coordinator);
    let spare = group.config().voters().count() > FEWEST_VOTERS;
    let change = match group.config().members.iter().find(|member| name(member.contact.id) == peer).copied() {
        Some(member) if !member.voter && group.keeps_up(crew.now, member.id) => Change::Promote(member.id),
        Some(member) if spare || !member.voter => Change::Remove(member.id),
        None if crew.homes[&peer].running && crew.group_of(peer).is_none() => {
            let seat = MemberId(crew.rng.u64(1..));
            crew.invite(peer, seat)
        }
        _ => return,
    };
    crew.with_group(coordinator, |group| group.change(change));
}

fn start(crew: &mut Crew, peer: char) {
    let start = if crew.rng.bool() { Crew::restart } else { Crew::reboot };
    if !crew.homes[&peer].running {
        start(crew, &peer.to_string());
    }
}

fn run(seed: u64) -> Crew {
    let mut crew = Crew::seeded(&PEERS[..3 + seed as usize % 4], seed);
    for peer in PEERS.chars() {
        crew.homes.entry(peer).or_default().running = true;
    }
    crew.heal();
    (crew.loss, crew.jitter) = (crew.rng.f64() * 0.2, Duration::from_millis(crew.rng.u64(1..400)));
    let (mut backup, mut old_disks): (Option<(char, Disk)>, _) = (None, 1);

    for deed in 0..DEEDS {
        let peer = crew.rng.choice(PEERS.chars().collect::<Vec<_>>()).unwrap();
        let coordinators = PEERS.chars().filter(|it| crew.group_of(*it).is_some_and(|group| group.is_open()));
        let coordinators: Vec<_> = coordinators.collect();
        match (crew.rng.u8(..20), crew.rng.choice(coordinators)) {
            (0..5, Some(coordinator)) => _ = crew.propose(coordinator, &format!("deed {deed}")),
            (5..9, Some(coordinator)) => reconfigure(&mut crew, coordinator, peer),
            (9, Some(coordinator)) if crew.group_of(peer).is_some() => crew.hand_over(coordinator, peer),
            (10, _) if crew.group_of(peer).is_some() => crew.checkpoint(peer, deed as u64 % 3),
            (11, Some(coordinator)) if crew.rng.bool() => crew.crash(&coordinator.to_string()),
            (11 | 12, _) => crew.crash(&peer.to_string()),
            (13, _) => {
                let side: String = PEERS.chars().filter(|_| crew.rng.bool()).collect();
                crew.split(&side);
            }
            (14 | 15, _) => crew.heal(),
            (16, _) if old_disks > 0 && crew.rng.u8(..3) == 0 => match backup.take() {
                // A disk from before its seat would be an empty one, whose loss may cost the majority for good.
                Some((peer, disk)) if seat_on(&disk) == seat_on(&crew.backup(peer)) => {
                    old_disks -= 1;
                    crew.restore(peer, disk);
                }
                _ => backup = Some((peer, crew.backup(peer))),
            },
            _ => PEERS.chars().filter(|it| *it == peer || deed % 2 == 0).for_each(|it| start(&mut crew, it)),
        }
        let pause = Duration::from_secs(2).mul_f64(crew.rng.f64().powi(4));
        crew.run_for(pause);
    }

    crew.loss = 0.0;
    crew.heal();
    PEERS.chars().for_each(|peer| start(&mut crew, peer));
    crew.run_for(Duration::from_secs(30));
    let coordinator = crew.coordinator_among(PEERS);
    let voters = crew.voters(coordinator);
    crew.assert_agreed(&voters);
    assert_eq!(voters.chars().filter(|voter| crew.role(*voter) == Role::Coordinator).count(), 1);
    crew
}

pub fn seat_on(disk: &Disk) -> Option<MemberId> {
    use driftmoor_group::records::{CONFIGURATION, read_config};
    read_config(disk.get(&CONFIGURATION)?).map(|(me, _)| me)
}

#[test]
fn there_is_one_history_and_the_group_recovers() {
    use Notable::*;
    let mut unreached =
        vec![ChangeRolledBack, OldDiskRefuted, Confirmed, Resigned, LaggardSentSnapshot, RemovedMemberReturned];
    let mut failed = Vec::new();
    for seed in (0..SEEDS).chain(HARD_SEEDS) {
        match std::panic::catch_unwind(|| run(seed)) {
            Ok(crew) => unreached.retain(|path| crew.noted.iter().all(|(_, noted)| noted != path)),
            Err(_) => failed.push(seed),
        }
    }
    assert_eq!(failed, [0; 0], "these seeds failed");
    assert_eq!(unreached, [], "no seed took these paths");
}
