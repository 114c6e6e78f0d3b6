//! Random histories of moderation, of which peers hear in any order.

use std::ops::Range;

use protocol::Admission;
use wire::{Lineage, PeerId, Rng, Screening, Staff, World};

use super::bans::{BUCKETS, prefix};
use super::family::{Family, identity};
use super::{Bans, Entrant, Lineages, Scope};
use crate::message::{BanPage, Expulsion, KeyPrefix, Ruling};

const MODERATORS: Range<u32> = 1..4;
const PLAYERS: Range<u32> = 10..14;

#[derive(Clone)]
enum Fact {
    /// With the rank of its order.
    Staff(usize, Staff),
    Page(BanPage),
    Expulsion(Expulsion),
}

#[derive(Default)]
struct Listener {
    known: Lineages,
    rank: usize,
    disk: std::collections::BTreeMap<crate::Key, wire::Bytes>,
}

impl Listener {
    fn hear(&mut self, world: &World, fact: Fact) {
        match fact {
            Fact::Staff(rank, _) if rank <= self.rank => {}
            Fact::Staff(rank, staff) => {
                self.rank = rank;
                self.known.set_staff(staff);
            }
            Fact::Page(page) => _ = self.known.bans.merge(world, vec![page]),
            Fact::Expulsion(it) => _ = self.known.expulsions.merge(world, &[it]),
        }
    }

    fn restart(&mut self, world: &World) {
        self.disk.extend(self.known.bans.take_records());
        let bans = Bans::load(world, &Vec::from_iter(self.disk.clone()));
        let before = std::mem::replace(&mut self.known, Lineages { bans, ..Lineages::default() });
        self.known.bans.date = before.bans.date;
        self.known.bans.staff().cloned().into_iter().for_each(|staff| self.known.set_staff(staff));
        self.known.expulsions.merge_stored(world, &before.expulsions.stored());
    }

    fn pages(&self) -> Vec<BanPage> {
        (0..BUCKETS).flat_map(|bucket| self.known.bans.bucket(bucket)).map(|(_, page)| page.clone()).collect()
    }

    fn banned_until(&self, player: u32) -> u32 {
        self.known.bans.ruling_on(prefix(identity(player).id())).map_or(0, |(it, _)| it.until)
    }

    /// Until when each player is banned, and whether it is approved.
    fn rulings(&self) -> Vec<(u32, bool)> {
        PLAYERS.map(|it| (self.banned_until(it), self.known.bans.approval_of(identity(it).id()).is_some())).collect()
    }

    /// With whether its invite is closed, and whether its key is barred from an older one.
    fn standing(&self, place: &Lineage) -> (Admission, Screening, bool, bool) {
        let Lineages { expulsions, bans, .. } = &self.known;
        let came_by = &Vec::from_iter(place.branch());
        let entrant = Entrant {
            key: place.peer(),
            came_by,
            filter: u64::MAX,
            last_expulsion: Some(20),
            follows_undated: true,
            maker: None,
        };
        let is_closed = came_by.iter().any(|it| expulsions.closes(*it));
        (self.known.standing(place), bans.screening_of(place), is_closed, expulsions.unpardoned(entrant).is_some())
    }

    /// What it would pass on.
    fn facts(&self) -> Vec<Fact> {
        self.pages().into_iter().map(Fact::Page).chain(self.known.expulsions.except(&[]).map(Fact::Expulsion)).collect()
    }
}

struct History {
    world: World,
    /// It hears of everything at once.
    witness: Listener,
    facts: Vec<Fact>,
    /// In the tree of invites, with the keys from the founder's down. Most keys have several.
    places: Vec<(Lineage, Vec<u32>)>,
    undone: Vec<(KeyPrefix, Ruling, PeerId)>,
}

impl History {
    fn random(rng: &mut Rng) -> Self {
        let (witness, facts, places, undone) = Default::default();
        let (mut history, founder) =
            (Self { world: Family::new().0, witness, facts, places, undone }, identity(0).id());
        history.order(Staff { first_key: founder, is_first_key_stolen: false, founder, moderators: Vec::new() });
        history.grow_tree(rng);
        let mut founder = 0;
        for heir in 100..180 {
            history.witness.known.bans.date += rng.u32(..3);
            let moderator = rng.u32(MODERATORS);
            match rng.u8(..17) {
                _ if !history.staff().includes(identity(moderator).id()) => history.appoint(moderator),
                0 => history.take_over(std::mem::replace(&mut founder, heir), heir, rng),
                12..=14 => history.expel(rng),
                15 | 16 => history.approve([founder, moderator][rng.usize(..2)], rng.u32(PLAYERS)),
                1..=3 => history.dismiss(founder, moderator, rng),
                draw => {
                    let until = [0, rng.u32(1000..2000), u32::MAX][rng.usize(..3)];
                    history.rule(if draw == 4 { founder } else { moderator }, rng.u32(PLAYERS), until);
                }
            }
        }
        history
    }

    fn grow_tree(&mut self, rng: &mut Rng) {
        self.places.push((Lineage::of_founder(&self.world, identity(0).id()).unwrap(), vec![0]));
        for _ in 0..12 {
            let (maker, line) = rng.choice(&self.places).unwrap();
            let (guest, kind) = (rng.u32([MODERATORS, PLAYERS, PLAYERS][line.len() % 3].clone()), rng.usize(..3));
            let (key, screening) =
                (identity(1000 + kind as u32), [Screening::None, Screening::Probation, Screening::Approval][kind]);
            let grant = maker.grant_with(&identity(line[line.len() - 1]), key.id(), screening);
            let place = maker.admit(&self.world, grant, &key, identity(guest).id()).unwrap();
            self.places.push((place, [&line[..], &[guest]].concat()));
        }
    }

    fn expel(&mut self, rng: &mut Rng) {
        let (place, line) = rng.choice(&self.places[1..]).unwrap();
        let (by, maker) = (identity(line[rng.usize(..line.len() - 1)]), place.inviter().unwrap());
        let scope = [Scope::Named, Scope::ToReview, Scope::Suspending, Scope::WithInvite].get(rng.usize(..5)).copied();
        let (guest, invite, known) = (scope.map(|_| place.peer()), place.invite_key().unwrap(), &self.witness.known);
        let expulsion = Expulsion::sign_with(scope.unwrap_or(Scope::Named), &by, maker, invite, guest);
        let stamp = known.expulsions.stamp(&by, maker, (maker.branch_of(invite), guest), known.bans.date);
        stamp.into_iter().chain([expulsion]).for_each(|it| self.tell(Fact::Expulsion(it)));
    }

    fn approve(&mut self, signer: u32, player: u32) {
        self.sign(signer, vec![self.witness.known.bans.approve(identity(signer).id(), identity(player).id())]);
    }

    fn staff(&self) -> Staff {
        self.witness.known.bans.staff().unwrap().clone()
    }

    fn tell(&mut self, fact: Fact) {
        self.witness.hear(&self.world, fact.clone());
        self.facts.push(fact);
    }

    fn order(&mut self, staff: Staff) {
        self.tell(Fact::Staff(self.facts.len() + 1, staff));
    }

    fn sign(&mut self, signer: u32, rulings: Vec<(KeyPrefix, Ruling)>) {
        let pages = self.witness.known.bans.sign(&self.world, &identity(signer), rulings).unwrap();
        pages.into_iter().for_each(|page| self.tell(Fact::Page(page)));
    }

    fn rule(&mut self, signer: u32, player: u32, until: u32) {
        let expected = if until == 0 { 0 } else { until.max(self.witness.banned_until(player)) };
        let key = prefix(identity(player).id());
        self.sign(signer, self.witness.known.bans.decide(identity(signer).id(), key, expected).collect());
        assert_eq!(self.witness.banned_until(player), expected);
    }

    fn appoint(&mut self, moderator: u32) {
        let mut staff = self.staff();
        staff.moderators.push(identity(moderator).id());
        self.order(staff);
    }

    fn dismiss(&mut self, founder: u32, moderator: u32, rng: &mut Rng) {
        let (mut staff, key, undo) = (self.staff(), identity(moderator).id(), rng.bool());
        let void = self.witness.pages().into_iter().filter(|page| undo && page.by == key);
        self.undone.extend(void.flat_map(|page| page.rulings).map(|(name, ruling)| (name, ruling, key)));
        staff.moderators.retain(|it| *it != key);
        if undo {
            self.sign(founder, vec![self.witness.known.bans.undo(key)]);
            self.order(staff);
            self.witness.known.bans.drop_outgoing();
        } else {
            self.hand_over(key, founder, staff, rng);
        }
    }

    fn take_over(&mut self, founder: u32, heir: u32, rng: &mut Rng) {
        let is_first_key_stolen = self.staff().is_first_key_stolen || rng.u8(..4) == 0;
        let staff = Staff { founder: identity(heir).id(), is_first_key_stolen, ..self.staff() };
        self.hand_over(identity(founder).id(), heir, staff, rng);
    }

    /// The witness hears of the order before the copies, or else is an heir that crashes before its order holds.
    fn hand_over(&mut self, signer: PeerId, heir: u32, staff: Staff, rng: &mut Rng) {
        let (before, bans) = (self.witness.rulings(), &mut self.witness.known.bans);
        let rulings = bans.with_tally(staff.founder, bans.adopt(&[signer], staff.founder, |_| true));
        let pages = bans.sign_under(&self.world, staff.first_key, &identity(heir), rulings).unwrap();
        if bans.staff().is_some_and(|it| it.founder == signer) && rng.bool() {
            bans.prepare(pages.clone());
            self.witness.restart(&self.world);
            self.order(staff);
            self.facts.extend(pages.into_iter().map(Fact::Page));
        } else {
            self.order(staff);
            rng.bool().then(|| self.witness.restart(&self.world));
            for page in pages {
                assert_eq!(self.witness.rulings(), before, "rulings have lapsed");
                self.tell(Fact::Page(page));
            }
        }
        assert!(!self.witness.known.bans.lacks_copies());
        self.witness.known.bans.drop_outgoing();
        assert_eq!(self.witness.rulings(), before, "the copies say something else");
    }

    /// One that misses a third of the facts, hears the rest in any order, and restarts now and then.
    fn listener(&self, rng: &mut Rng) -> Listener {
        let (mut listener, mut facts) = (Listener::default(), self.facts.clone());
        rng.shuffle(&mut facts);
        for fact in facts.drain(self.facts.len() / 3..) {
            listener.hear(&self.world, fact);
            (rng.u8(..20) == 0).then(|| listener.restart(&self.world));
            (rng.u8(..20) == 0).then(|| listener.known.bans.drop_outgoing());
        }
        listener.hear(&self.world, Fact::Staff(usize::MAX, self.staff()));
        listener
    }
}

#[test]
fn peers_that_have_compared_agree_on_where_each_key_stands_and_heed_nothing_that_was_undone() {
    for seed in 0..150 {
        let rng = &mut Rng::with_seed(seed);
        let history = History::random(rng);
        let mut peers = Vec::from([(); 3].map(|()| history.listener(rng)));
        peers.push(history.witness);
        let (mut held, date) = (Vec::from_iter(peers.iter().flat_map(Listener::facts)), rng.u32(..3000));
        for peer in &mut peers {
            rng.shuffle(&mut held);
            held.iter().for_each(|fact| peer.hear(&history.world, fact.clone()));
            assert!(peer.known.bans.all().all(|it| !history.undone.contains(&it)), "seed {seed}");
            peer.known.bans.drop_outgoing();
            peer.known.bans.date = date;
        }
        let outcome = |peer: &Listener| {
            let standings = Vec::from_iter(history.places.iter().map(|(place, _)| peer.standing(place)));
            (standings, peer.rulings(), peer.known.bans.digest(), peer.known.expulsions.digest())
        };
        for peer in &peers {
            assert_eq!(outcome(peer), outcome(&peers[0]), "seed {seed}");
            assert!(peer.known.bans.all().all(|it| !history.undone.contains(&it)), "seed {seed}");
        }

        // This one knew from the start whose expulsions count, so it has dropped none on grounds that changed.
        let mut seer = Listener::default();
        seer.hear(&history.world, Fact::Staff(usize::MAX, peers[0].known.bans.staff().unwrap().clone()));
        history.facts.into_iter().for_each(|fact| seer.hear(&history.world, fact));
        assert_eq!(seer.known.expulsions.ids(), peers[0].known.expulsions.ids(), "seed {seed}");
    }
}
