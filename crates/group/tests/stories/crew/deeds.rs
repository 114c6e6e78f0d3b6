//! What a story does to the crew, and what it asks of it.

use driftmoor_group::{Change, Group, Notable, Payload, Role};
use wire::{Bytes, Index, MemberId, Planted};

use super::{Crew, Disk, Home, Letter, contact, name, signer};

/// Faults.
impl Crew {
    /// Kills these peers. What they had not finished writing is lost.
    pub fn crash(&mut self, names: &str) {
        for name in names.chars() {
            let (disk, marked) = (self.backup(name), self.homes[&name].marked);
            self.homes.insert(name, Home { disk, marked, ..Home::default() });
        }
        self.notice();
    }

    /// Starts peers whose machines kept running, so that they can prove their disks current.
    pub fn restart(&mut self, names: &str) {
        self.start(names, true);
    }

    /// Starts peers on machines that have forgotten everything.
    pub fn reboot(&mut self, names: &str) {
        self.start(names, false);
    }

    pub fn backup(&self, name: char) -> Disk {
        self.homes[&name].disk.clone()
    }

    /// Starts a peer, or its twin, from this disk.
    pub fn restore(&mut self, name: char, disk: Disk) {
        self.homes.insert(name, Home { disk, ..Home::default() });
        self.notice();
        self.reboot(&name.to_string());
    }

    fn start(&mut self, names: &str, same_boot: bool) {
        for name in names.chars() {
            let (now, rng, planted) = (self.now, self.rng.fork(), Planted::default());
            let home = self.home(name);
            assert!(!home.running, "{name} is running already");
            home.marked &= same_boot;
            let proven = home.marked;
            (home.running, home.group) =
                (true, home.stored().map(|it| Group::resume(now, it, proven, signer(name), rng, planted)));
            if home.group.is_some() {
                self.witness_all(name);
            }
        }
        self.notice();
    }

    /// Cuts these peers off from all others, in place of any earlier cut.
    pub fn split(&mut self, side: &str) {
        let pairs = self.homes.keys().flat_map(|a| self.homes.keys().map(move |b| (*a, *b)));
        self.cuts = pairs.filter(|(a, b)| side.contains(*a) != side.contains(*b)).collect();
        self.notice();
    }

    pub fn cut(&mut self, a: char, b: char) {
        self.cuts.extend([(a, b), (b, a)]);
        self.notice();
    }

    pub fn heal(&mut self) {
        self.split("");
    }

    /// Keeps back the messages that match, unnoticed by anybody, in place of any earlier rule.
    pub fn hold(&mut self, rule: impl Fn(&Letter) -> bool + 'static) {
        self.holding = Box::new(rule);
    }

    /// Stops holding, and gives up what was held.
    pub fn release(&mut self) -> Vec<Letter> {
        self.hold(|_| false);
        std::mem::take(&mut self.held)
    }

    /// Tells each peer whom it can reach now.
    pub fn notice(&mut self) {
        for me in self.homes.keys().copied().collect::<Vec<_>>() {
            let reaches =
                |it: char| self.homes.get(&it).is_some_and(|home| home.running) && !self.cuts.contains(&(me, it));
            let down: Vec<_> = ('A'..='Z').filter(|it| !reaches(*it) && !reaches(it.to_ascii_lowercase())).collect();
            let Home { group, peers, .. } = self.home(me);
            for back in std::mem::replace(&mut peers.down, down).into_iter().filter(|it| !peers.down.contains(it)) {
                group.iter_mut().for_each(|group| group.greet(contact(back).id));
            }
            self.drive(me);
        }
    }
}

/// Work.
impl Crew {
    /// Makes one call on a replica.
    pub fn with_group<T>(&mut self, name: char, call: impl FnOnce(&mut Group) -> T) -> T {
        let result = call(self.home(name).group.as_mut().expect("it has a replica"));
        self.drive(name);
        result
    }

    pub fn propose(&mut self, name: char, text: &str) -> Option<Index> {
        self.with_group(name, |group| group.propose(Bytes::copy_from_slice(text.as_bytes())))
    }

    /// Waits for one of these peers to coordinate, and to be ready for a change.
    #[track_caller]
    pub fn coordinator_among(&mut self, names: &str) -> char {
        let ready = |crew: &Self| names.chars().find(|name| crew.group_of(*name).is_some_and(Group::can_change));
        self.until("a coordinator", |crew| ready(crew).is_some());
        ready(self).expect("it has come to that")
    }

    /// Has this text committed by whichever of these peers coordinates.
    #[track_caller]
    pub fn save(&mut self, names: &str, text: &str) {
        let coordinator = self.coordinator_among(names);
        self.propose(coordinator, text).expect("it takes proposals");
        self.until(text, |crew| crew.is_saved(text));
    }

    /// Starts a peer that keeps a seat.
    pub fn invite(&mut self, name: char, seat: MemberId) -> Change {
        let home = self.homes.entry(name).or_default();
        (home.running, home.seat) = (true, Some(seat));
        self.notice();
        Change::Admit(seat, contact(name))
    }

    #[track_caller]
    pub fn change(&mut self, coordinator: char, change: Change) {
        self.until("it takes a change", |crew| crew.group(coordinator).can_change());
        assert!(self.with_group(coordinator, |group| group.change(change)), "{change:?} is taken");
        self.until("the change is applied", |crew| crew.group(coordinator).can_change());
    }

    /// Has this change appended. The rule for holding applies from then on, and not to the entry that goes before it.
    #[track_caller]
    pub fn log(&mut self, coordinator: char, change: Change) {
        let carries_change = |letter: &Letter| format!("{:?}", letter.message).contains("Change(");
        let (rule, held) = (std::mem::replace(&mut self.holding, Box::new(carries_change)), self.held.len());
        assert!(self.with_group(coordinator, |group| group.change(change)));
        let logged = Payload::Change(Box::new(change));
        self.until("it is logged", |crew| crew.group(coordinator).entries().any(|it| it.payload == logged));
        // The change that leaves one voter is sent only once it is written.
        if self.group(coordinator).proposed_configs().iter().map(|it| it.voters().count()).eq([2, 1]) {
            self.until("it is sent", |crew| !crew.group(coordinator).holds_messages());
        }
        self.holding = rule;
        self.held.split_off(held).into_iter().for_each(|it| self.post(it.from, it.to, it.message));
    }

    pub fn hand_over(&mut self, from: char, to: char) {
        let (now, voter) = (self.now, self.group(to).me());
        self.with_group(from, |group| group.hand_over(now, voter));
    }

    /// As if the voters had signed it, which takes no time.
    pub fn checkpoint(&mut self, name: char, keep: u64) {
        self.checkpoint_of(name, Bytes::new(), keep);
    }

    /// Whether a majority of the voters have what `name` has applied. Those of the configuration before may have committed it.
    pub fn could_sign_for(&self, name: char) -> bool {
        let has_it = |it: &char| {
            self.homes
                .get(it)
                .and_then(Home::stored)
                .is_some_and(|it| it.snapshot.end().1 >= self.group(name).applied())
        };
        self.voters(name).chars().filter(has_it).count() > self.voters(name).len() / 2
    }

    /// A bare majority signs, of those with the longest logs. A signature for an entry that a voter lacks would outdate its disk.
    pub fn checkpoint_of(&mut self, name: char, state: Bytes, keep: u64) {
        let mut voters = Vec::from_iter(self.voters(name).chars());
        voters.sort_by_key(|it| self.homes.get(it).and_then(Home::stored).map(|it| it.snapshot.end()));
        let signers = Vec::from_iter(voters.iter().rev().take(voters.len() / 2 + 1).map(|&it| signer(it)));
        self.with_group(name, |group| {
            let verdict = group.forged_verdict(&state, &Default::default(), &signers);
            group.save_checkpoint(group.applied(), state, Default::default(), verdict, keep)
        });
    }
}

/// Looking on.
impl Crew {
    pub fn home(&mut self, name: char) -> &mut Home {
        self.homes.get_mut(&name).expect("there is such a peer")
    }

    pub fn group_of(&self, name: char) -> Option<&Group> {
        self.homes.get(&name)?.group.as_ref()
    }

    #[track_caller]
    pub fn group(&self, name: char) -> &Group {
        self.group_of(name).unwrap_or_else(|| panic!("{name} has no replica"))
    }

    #[track_caller]
    pub fn role(&self, name: char) -> Role {
        self.group(name).role()
    }

    /// As this peer knows them.
    pub fn voters(&self, of: char) -> String {
        self.group(of).config().voters().map(|voter| name(voter.contact.id)).collect()
    }

    pub fn is_saved(&self, text: &str) -> bool {
        self.history.values().any(|entry| matches!(&entry.payload, Payload::Data(data) if data == text.as_bytes()))
    }

    pub fn has_noted(&self, name: char, notable: Notable) -> bool {
        self.noted.contains(&(name, notable))
    }

    /// Waits until these peers are confirmed, and have applied all that was ever committed and one entry more.
    #[track_caller]
    pub fn assert_agreed(&mut self, names: &str) {
        self.save(names, &format!("agreed at {:?}", self.now));
        self.until(&format!("{names} have the whole history"), |crew| {
            let whole =
                |it: &Group| it.role() != Role::Unconfirmed && crew.history.keys().last() == Some(&it.applied());
            names.chars().all(|name| crew.group_of(name).is_some_and(whole))
        });
    }
}

impl Drop for Crew {
    fn drop(&mut self) {
        if std::thread::panicking() {
            eprintln!("At {:?}:\n{}", self.now, self.describe());
        }
    }
}
