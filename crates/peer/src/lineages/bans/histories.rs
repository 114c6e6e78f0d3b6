//! Random histories of moderation, of which peers hear in any order.

use std::ops::Range;

use wire::{PeerId, Rng, Staff, World};

use super::super::family::{Family, identity};
use super::{BUCKETS, Bans, prefix};
use crate::message::{BanPage, KeyPrefix, Ruling};

const MODERATORS: Range<u32> = 1..4;
const PLAYERS: Range<u32> = 10..14;

#[derive(Clone)]
enum Fact {
    /// With the rank of its order.
    Staff(usize, Staff),
    Page(BanPage),
}

#[derive(Default)]
struct Listener {
    bans: Bans,
    rank: usize,
    disk: std::collections::BTreeMap<crate::Key, wire::Bytes>,
}

impl Listener {
    fn hear(&mut self, world: &World, fact: Fact) {
        match fact {
            Fact::Staff(rank, _) if rank <= self.rank => {}
            Fact::Staff(rank, staff) => {
                self.rank = rank;
                self.bans.set_staff(staff);
                self.bans.drop_outgoing();
            }
            Fact::Page(page) => _ = self.bans.merge(world, vec![page]),
        }
    }

    fn restart(&mut self, world: &World) {
        self.disk.extend(self.bans.take_records());
        self.bans = Bans { date: self.bans.date, ..Bans::load(world, &Vec::from_iter(self.disk.clone())) };
    }

    fn pages(&self) -> Vec<BanPage> {
        (0..BUCKETS).flat_map(|bucket| self.bans.bucket(bucket)).map(|(_, page)| page.clone()).collect()
    }

    fn banned_until(&self, player: u32) -> u32 {
        self.bans.ruling_on(prefix(identity(player).id())).map_or(0, |(it, _)| it.until)
    }

    fn standing(&self) -> Vec<u32> {
        PLAYERS.map(|player| self.banned_until(player)).collect()
    }
}

struct History {
    world: World,
    /// It hears of everything at once.
    witness: Listener,
    facts: Vec<Fact>,
    undone: Vec<(KeyPrefix, Ruling, PeerId)>,
}

impl History {
    fn random(rng: &mut Rng) -> Self {
        let (witness, facts, undone) = Default::default();
        let (mut history, founder) = (Self { world: Family::new().0, witness, facts, undone }, identity(0).id());
        history.order(Staff { first_key: founder, is_first_key_stolen: false, founder, moderators: Vec::new() });
        let mut founder = 0;
        for heir in 100..160 {
            history.witness.bans.date += rng.u32(..3);
            let moderator = rng.u32(MODERATORS);
            match rng.u8(..12) {
                _ if !history.staff().includes(identity(moderator).id()) => history.appoint(moderator),
                0 => history.take_over(std::mem::replace(&mut founder, heir), heir),
                1..=3 => history.dismiss(founder, moderator, rng.bool()),
                draw => {
                    let until = [0, rng.u32(1000..2000), u32::MAX][rng.usize(..3)];
                    history.rule(if draw == 4 { founder } else { moderator }, rng.u32(PLAYERS), until);
                }
            }
        }
        history
    }

    fn staff(&self) -> Staff {
        self.witness.bans.staff().unwrap().clone()
    }

    fn tell(&mut self, fact: Fact) {
        self.witness.hear(&self.world, fact.clone());
        self.facts.push(fact);
    }

    fn order(&mut self, staff: Staff) {
        self.tell(Fact::Staff(self.facts.len() + 1, staff));
    }

    fn sign(&mut self, signer: u32, rulings: Vec<(KeyPrefix, Ruling)>) {
        let pages = self.witness.bans.sign(&self.world, &identity(signer), rulings).unwrap();
        pages.into_iter().for_each(|page| self.tell(Fact::Page(page)));
    }

    fn rule(&mut self, signer: u32, player: u32, until: u32) {
        let expected = if until == 0 { 0 } else { until.max(self.witness.banned_until(player)) };
        let key = prefix(identity(player).id());
        self.sign(signer, self.witness.bans.decide(identity(signer).id(), key, expected).collect());
        assert_eq!(self.witness.banned_until(player), expected);
    }

    fn appoint(&mut self, moderator: u32) {
        let mut staff = self.staff();
        staff.moderators.push(identity(moderator).id());
        self.order(staff);
    }

    fn dismiss(&mut self, founder: u32, moderator: u32, undo: bool) {
        let (mut staff, key, before) = (self.staff(), identity(moderator).id(), self.witness.standing());
        let void = self.witness.pages().into_iter().filter(|page| undo && page.by == key);
        self.undone.extend(void.flat_map(|page| page.rulings).map(|(name, ruling)| (name, ruling, key)));
        let bans = &self.witness.bans;
        self.sign(founder, if undo { vec![bans.undo(key)] } else { bans.adopt(&[key], staff.founder, |_| true) });
        staff.moderators.retain(|it| *it != key);
        self.order(staff);
        assert!(undo || self.witness.standing() == before, "a dismissal has changed who is banned");
    }

    /// The heir crashes between signing and hearing that its order holds.
    fn take_over(&mut self, founder: u32, heir: u32) {
        let (staff, heir, before) = (self.staff(), identity(heir), self.witness.standing());
        let rulings = self.witness.bans.adopt(&[identity(founder).id()], heir.id(), |_| true);
        let pages = self.witness.bans.sign_under(&self.world, staff.first_key, &heir, rulings).unwrap();
        self.witness.bans.prepare(pages.clone());
        self.witness.restart(&self.world);
        self.order(Staff { founder: heir.id(), ..staff });
        self.facts.extend(pages.into_iter().map(Fact::Page));
        assert_eq!(self.witness.standing(), before, "a takeover has changed who is banned");
    }

    /// One that misses a third of the facts, hears the rest in any order, and restarts now and then.
    fn listener(&self, rng: &mut Rng) -> Listener {
        let (mut listener, mut facts) = (Listener::default(), self.facts.clone());
        rng.shuffle(&mut facts);
        for fact in facts.drain(self.facts.len() / 3..) {
            listener.hear(&self.world, fact);
            (rng.u8(..20) == 0).then(|| listener.restart(&self.world));
        }
        listener.hear(&self.world, Fact::Staff(usize::MAX, self.staff()));
        listener
    }
}

#[test]
fn peers_that_have_compared_agree_on_who_is_banned_and_heed_nothing_that_was_undone() {
    for seed in 0..150 {
        let rng = &mut Rng::with_seed(seed);
        let history = History::random(rng);
        let mut peers = Vec::from([(); 3].map(|()| history.listener(rng)));
        peers.push(history.witness);
        let mut held = Vec::from_iter(peers.iter().flat_map(Listener::pages));
        for peer in &mut peers {
            rng.shuffle(&mut held);
            peer.bans.merge(&history.world, held.clone());
        }
        for peer in &peers {
            assert_eq!((peer.standing(), peer.bans.digest()), (peers[0].standing(), peers[0].bans.digest()));
            assert!(peer.bans.all().all(|it| !history.undone.contains(&it)), "seed {seed}");
        }
    }
}
