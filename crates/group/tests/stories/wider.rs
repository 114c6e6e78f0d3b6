//! More kinds of fault than in `random.rs`, in groups of one to ten: demotions, one-way links, late and repeated
//! messages, stalled disks, halts, owners' words and jumps in time. Then all but a majority go, and at last all return.

use std::time::Duration;

use driftmoor_group::{Change, Group, Role};
use wire::MemberId;

use crate::crew::{Crew, Disk, name};
use crate::random::seat_on;

const SEEDS: u64 = 1000;

struct Run {
    crew: Crew,
    peers: Vec<char>,
    fewest_voters: usize,
    has_reboots: bool,
    /// Whether one disk may go back in time, which a group of under three would not survive.
    has_old_disk: bool,
    is_restored: bool,
    backup: Option<(char, Disk)>,
}

impl Run {
    fn new(seed: u64) -> Self {
        let size = [2, 3, 3, 4, 5, 7, 10][seed as usize % 7];
        let (has_reboots, has_old_disk) = (!(seed / 7).is_multiple_of(3), seed / 7 % 3 == 2 && size >= 4);
        let fewest_voters = if has_old_disk { 3 } else { 1 + 5 * usize::from(size == 10) };
        let voters = fewest_voters + (seed as usize / 21) % (size - fewest_voters + 1);
        let mut crew = Crew::seeded(&"ABCDEFGHIJ"[..voters], seed);
        let peers: Vec<_> = ('A'..).take(size).collect();
        peers.iter().for_each(|&peer| crew.homes.entry(peer).or_default().running = true);
        crew.heal();
        crew.loss = crew.rng.f64() * if crew.rng.bool() { 0.02 } else { 0.2 };
        crew.jitter = Duration::from_millis(crew.rng.u64(1..400));
        Self { crew, peers, fewest_voters, has_reboots, has_old_disk, is_restored: false, backup: None }
    }

    fn start(&mut self, peer: char) {
        let start = if self.has_reboots && self.crew.rng.bool() { Crew::reboot } else { Crew::restart };
        if !self.crew.homes[&peer].running {
            // A lone voter elects itself before its disk knows, and has told nobody if it crashes then.
            let written = self.crew.homes[&peer]
                .stored()
                .map(|it| it.snapshot.entries.last().map_or(it.snapshot.checkpoint.epoch, |it| it.epoch));
            self.crew.elected.retain(|&epoch, &mut by| by != peer || Some(epoch) <= written);
            start(&mut self.crew, &peer.to_string());
        }
    }

    fn coordinators(&self) -> Vec<char> {
        let coordinates = |peer: &char| self.crew.group_of(*peer).is_some_and(|it| it.role() == Role::Coordinator);
        self.peers.iter().copied().filter(coordinates).collect()
    }

    fn if_hosted(&mut self, peer: char, deed: impl FnOnce(&mut Group)) {
        if self.crew.group_of(peer).is_some() {
            self.crew.with_group(peer, deed);
        }
    }

    fn reconfigure(&mut self, coordinator: char, peer: char) {
        let (coin, crew) = (self.crew.rng.u8(..8), &mut self.crew);
        let group = crew.group(coordinator);
        let has_spare = group.config().voters().count() > self.fewest_voters;
        let change = match group.config().members.iter().find(|it| name(it.contact.id) == peer).copied() {
            Some(it) if coin == 0 => Change::Readdress(it.id, it.contact.addr),
            Some(it) if !it.voter && group.keeps_up(crew.now, it.id) => Change::Promote(it.id),
            Some(it) if it.voter && has_spare && coin < 5 => Change::Demote(it.id),
            Some(it) if it.voter && has_spare || !it.voter && coin < 3 => Change::Remove(it.id),
            None if crew.homes[&peer].running && crew.group_of(peer).is_none() && group.can_change() => {
                let seat = MemberId(crew.rng.u64(1..));
                crew.invite(peer, seat)
            }
            _ => return,
        };
        self.if_hosted(coordinator, |group| _ = group.change(change));
    }

    /// Lets go of what was held back, and repeats some of what was sent before.
    fn deliver_late(&mut self) {
        let crew = &mut self.crew;
        let mut late = crew.release();
        for _ in 0..if crew.rng.bool() { crew.sent.len().min(8) } else { 0 } {
            let back = (crew.sent.len() as f64 * crew.rng.f64().powi(3)) as usize;
            late.push(crew.sent[crew.sent.len() - 1 - back].clone());
        }
        if crew.rng.bool() {
            crew.rng.shuffle(&mut late);
        }
        let deliver = if crew.rng.bool() { Crew::deliver } else { Crew::deliver_quietly };
        late.into_iter().for_each(|letter| deliver(crew, letter));
        self.peers.iter().for_each(|&peer| crew.drive(peer));
    }

    fn act(&mut self, deed: usize) {
        let (coordinators, crew) = (self.coordinators(), &mut self.crew);
        let [peer, other] = [(); 2].map(|()| *crew.rng.choice(&self.peers).unwrap());
        let (now, is_seldom) = (crew.now, crew.rng.u8(..3) == 0);
        match (crew.rng.u8(..48), crew.rng.choice(coordinators)) {
            (0..6, Some(coordinator)) => {
                for n in 0..if is_seldom { 40 } else { 1 } {
                    if crew.group_of(coordinator).is_some() {
                        crew.propose(coordinator, &format!("deed {deed} {n}"));
                    }
                    let gap = Duration::from_millis(crew.rng.u64(..20));
                    crew.run_for(gap);
                }
            }
            (6..16, Some(coordinator)) => self.reconfigure(coordinator, peer),
            (16..21, Some(coordinator)) if coordinator != peer => {
                let successor =
                    crew.group(coordinator).config().voters().find(|it| name(it.contact.id) == peer).copied();
                successor.inspect(|successor| crew.with_group(coordinator, |group| group.hand_over(now, successor.id)));
            }
            (21 | 22, _) if crew.group_of(peer).is_some() => {
                _ = crew.could_sign_for(peer).then(|| crew.checkpoint(peer, deed as u64 % 3))
            }
            (23, Some(coordinator)) => crew.crash(&coordinator.to_string()),
            (24 | 25, _) => crew.crash(&peer.to_string()),
            (26, _) => {
                let side: String = self.peers.iter().filter(|_| crew.rng.bool()).collect();
                crew.split(&side);
            }
            (27, _) if peer != other => crew.cut(peer, other),
            (28, _) => crew.hold(move |letter| letter.from == peer && (is_seldom || letter.to == other)),
            (29, _) => crew.hold(move |letter| letter.to == peer),
            (30..33, _) => self.deliver_late(),
            (33, _) => {
                self.if_hosted(peer, if is_seldom { Group::probe_coordinator } else { Group::disown_coordinator })
            }
            (34, _) if peer != other => {
                crew.home(peer).peers.down.push(other);
                crew.drive(peer);
            }
            (35, _) => {
                let stall = Duration::from_millis(crew.rng.u64(..3000));
                crew.home(peer).writing.iter_mut().for_each(|(done, ..)| *done += stall);
            }
            (36..39, _) => crew.heal(),
            (39, _) if self.has_old_disk && !self.is_restored => match self.backup.take() {
                Some((peer, disk)) if seat_on(&disk) == seat_on(&crew.backup(peer)) => {
                    self.is_restored = true;
                    crew.restore(peer, disk);
                }
                _ => self.backup = Some((peer, crew.backup(peer))),
            },
            (40, _) if is_seldom => self.if_hosted(peer, |group| group.halt(now, driftmoor_group::Halt::ForACopy)),
            (41, _) if is_seldom => self.if_hosted(peer, |group| group.suspend(now)),
            (42, _) => self.peers.clone().into_iter().for_each(|it| self.if_hosted(it, Group::reinstate)),
            (43, _) if !self.has_old_disk => self.if_hosted(peer, |it| _ = it.take_owners_word()),
            (44, _) if is_seldom => crew.now += Duration::from_millis(crew.rng.u64(..40_000)),
            _ if deed.is_multiple_of(2) => self.peers.clone().into_iter().for_each(|it| self.start(it)),
            _ => self.start(peer),
        }
    }

    /// Ends the faults, and leaves a majority of the latest configuration running. Where there are reboots it has one
    /// to spare.
    fn leave_a_majority(&mut self) {
        self.crew.loss = 0.0;
        self.crew.release();
        for peer in self.peers.clone() {
            self.if_hosted(peer, Group::reinstate);
            if self.crew.group_of(peer).is_some_and(Group::is_halted) {
                self.crew.crash(&peer.to_string());
            }
        }
        let configs = self.crew.homes.values().filter_map(|home| home.stored()).map(|it| it.snapshot.config);
        let config = configs.max_by_key(|it| it.index).unwrap();
        let mut staying: Vec<_> = config.voters().map(|it| name(it.contact.id)).collect();
        self.crew.rng.shuffle(&mut staying);
        staying.truncate(config.majority() + usize::from(self.has_reboots));
        self.crew.crash(&self.peers.iter().filter(|it| !staying.contains(it)).collect::<String>());
        self.crew.heal();
        staying.into_iter().for_each(|peer| self.start(peer));
    }

    fn assert_agreed(&mut self, coordinator: char) {
        let group = self.crew.group(coordinator);
        assert!(group.can_change(), "its configuration is stuck:\n{}", self.crew.describe());
        let seated = group.config().voters().filter(|it| !group.is_vacant(it.id)).map(|it| name(it.contact.id));
        let running: String = seated.filter(|it| self.crew.homes[it].running).collect();
        self.crew.assert_agreed(&running);
    }
}

fn run(seed: u64) {
    let mut run = Run::new(seed);
    let pace = Duration::from_millis([50, 300, 2000, 2000][run.crew.rng.usize(..4)]);
    for deed in 0..run.crew.rng.usize(20..300) {
        run.act(deed);
        let pause = pace.mul_f64(run.crew.rng.f64().powi(4));
        run.crew.run_for(pause);
    }

    // A change that was under way may leave those too few. But if they elect anybody, it must be able to mend the group.
    run.leave_a_majority();
    run.crew.run_for(Duration::from_secs(40));
    let is_unconfirmed = |it: &Group| it.role() == Role::Unconfirmed;
    let awaits_one_more = run.peers.iter().any(|&peer| run.crew.group_of(peer).is_some_and(is_unconfirmed));
    for coordinator in run.coordinators().into_iter().filter(|_| !awaits_one_more) {
        assert!(run.crew.group(coordinator).can_change(), "its configuration is stuck:\n{}", run.crew.describe());
    }

    run.peers.clone().into_iter().for_each(|peer| run.start(peer));
    run.crew.run_for(Duration::from_secs(30));
    let [coordinator] = run.coordinators()[..] else { panic!("not one coordinator:\n{}", run.crew.describe()) };
    run.assert_agreed(coordinator);
}

#[test]
fn there_is_one_history_and_the_group_recovers() {
    let failed: Vec<_> = (0..SEEDS).filter(|&seed| std::panic::catch_unwind(|| run(seed)).is_err()).collect();
    assert_eq!(failed, [0; 0], "these seeds failed");
}
