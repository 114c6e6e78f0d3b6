//! How a cell's record of avatars stays bounded, though no avatar is ever deleted.
//!
//! An avatar stays where its player left it, so a popular cell would fill with them, and so could a stranger with many
//! keys. Its snapshot would outgrow a message, and its group could never again take in a recruit. So a full cell sends
//! those that have lain there longest to their homes, by an ordinary transfer, and a home takes only so many.

use super::{Setting, State, tree};

/// Players present or on their way, beyond which a cell turns travellers away: four times the largest crowd planned for.
pub(crate) const MAX_PRESENT: usize = 4096;
/// Avatars that a cell keeps, present or not: well over the largest crowd that it lets in.
const MAX_LODGED: usize = 6_000;
/// The same where avatars may be outsize, since what a patch adds makes an avatar up to a fifth bigger.
const MAX_LODGED_IF_PATCHED: usize = 4_400;
/// Avatars whose home it is. It cannot send these away, so it may hold both kinds in full, and that must fit a
/// snapshot.
pub(super) const MAX_HOMED: usize = 4_400;

impl State {
    /// For each arrival. Two at a time, since while all were present or at home nobody could be sent.
    pub(super) fn make_room(&mut self, setting: &mut Setting) {
        let cell = self.game.cell();
        let is_tight = self.sessions.len() > MAX_LODGED_IF_PATCHED
            && self.order().is_some()
            && (cell.platform() == game::Platform::First || cell.has_outsize_avatars());
        let most = if is_tight { MAX_LODGED_IF_PATCHED } else { MAX_LODGED };
        for _ in 0..self.sessions.len().saturating_sub(most).min(2) {
            // Fencing tokens are issued on arrival and at each login.
            let mut longest_here = self.tokens.values().copied();
            let Some(player) = longest_here.find(|it| !self.homed.contains_key(it) && !self.game.is_present(*it))
            else {
                return;
            };
            self.send_away(setting, player, tree::home_of(setting.world, player), None);
        }
    }
}

#[cfg(test)]
mod tests {
    use protocol::Outcome;
    use rules::limits::{MAX_CARRIED, MAX_NAME};
    use rules::{Action, Avatar, Item, ItemId, Kind, MAX_CLAIMS, MAX_REMEMBERED};
    use wire::{ActionId, CellId, Contact, Hash, PeerId, Planted, PlayerId, Version, World};

    use super::super::*;
    use super::*;

    const HERE: CellId = CellId(0);

    fn world() -> World {
        World { sandbox: true, admission: wire::Admission::Relaxed, ..World::new([1; 32], 2, 4) }
    }

    fn players(at_home: bool) -> impl Iterator<Item = PlayerId> {
        let all = (0u32..).map(|n| PeerId(Hash::of(&n.to_le_bytes()).0));
        all.filter(move |&player| (tree::home_of(&world(), player) == HERE) == at_home)
    }

    fn obey(state: &mut State, command: Command) -> Vec<Fact> {
        let mut out = Applied::default();
        state.obey(
            &mut Setting { world: &world(), planted: Planted::default(), epoch: Epoch(1), out: &mut out },
            command,
        );
        out.facts
    }

    fn register(state: &mut State, player: PlayerId) {
        let start = Start { name: "a".repeat(MAX_NAME), cell: HERE, beside: None };
        obey(state, Command::OldRegister { player: Contact::new(player, NOWHERE), login: Login::default(), start });
    }

    /// As big as an avatar and its session record get.
    fn laden(player: PlayerId) -> Traveller {
        laden_with(player, wire::decode(&[0]).unwrap())
    }

    fn laden_with(player: PlayerId, kind: Kind) -> Traveller {
        let (far, late) = (CellId(1 << 20), 1 << 52);
        let item = |n| Item { id: ItemId { cell: far, serial: late + n }, kind };
        let mut session = SessionRecord::new(Login::default(), "[2001:db8::1]:7470".parse().unwrap());
        for id in 0..RECORDED_ACTIONS as u64 {
            let saved = Outcome::Saved { cell: far, version: Version(1 << 34) };
            let sail = wire::encode(&Action::Sail { cell: far });
            session.record(game::Platform::Third, RequestKey::new(ActionId((1 << 50) + id), None, &sail), saved);
        }
        let items: Vec<_> = (0..MAX_CARRIED as u64).map(item).collect();
        let (claims, digests) = (vec![(far, 1u64 << 32, [0u8; 4]); MAX_CLAIMS], vec![[0u8; 4]; MAX_REMEMBERED]);
        let past = (claims, &digests, u32::MAX, &digests);
        let avatar = wire::encode(&("a".repeat(MAX_NAME), rules::Satchel { items, ..Default::default() }, past));
        Traveller { player, avatar, session, landing: Default::default(), epoch: Epoch(1) }
    }

    /// The avatar arrives, and its player goes offline.
    fn lodge(state: &mut State, elsewhere: &mut Border, player: PlayerId) -> Vec<Fact> {
        lodge_as(state, elsewhere, laden(player))
    }

    fn lodge_as(state: &mut State, elsewhere: &mut Border, traveller: Traveller) -> Vec<Fact> {
        let (player, number) = (traveller.player, elsewhere.send(HERE, traveller));
        let (_, delivery) = elsewhere.delivery(number).unwrap();
        elsewhere.outbound.clear();
        let facts = obey(state, Command::Arrive(CellId(1), Box::new(delivery)));
        obey(state, Command::Logout(state.session(player).unwrap().0));
        facts
    }

    #[test]
    fn a_full_cell_sends_home_whoever_has_been_offline_there_longest_with_all_their_things() {
        let (mut state, mut elsewhere) =
            (State::new(Instance::create(&rules::Driftmoor, &world(), HERE)), Border::default());
        let guests: Vec<_> = players(false).take(MAX_LODGED + 1).collect();
        let (playing, oldest, newcomer) = (guests[0], guests[1], guests[MAX_LODGED]);
        guests[..MAX_LODGED].iter().for_each(|&guest| _ = lodge(&mut state, &mut elsewhere, guest));
        obey(
            &mut state,
            Command::OldLogin { player: Contact::new(playing, NOWHERE), login: Login::default(), asked: 1 },
        );
        assert!(state.border.outbound.is_empty());

        let facts = lodge(&mut state, &mut elsewhere, newcomer);
        assert!(facts.iter().any(|fact| matches!(fact, Fact::Departed { player, .. } if *player == oldest)));
        let (home, audit) = (tree::home_of(&world(), oldest), state.audit());
        let [transfer] = &audit.outbound[..] else { panic!("{} are on their way", audit.outbound.len()) };
        let carried = Avatar::unpack(oldest, &transfer.avatar).unwrap().items().len();
        assert_eq!((transfer.player, transfer.to, carried), (oldest, home, MAX_CARRIED));
        assert_eq!(state.lead_to(oldest), Some(Whereabouts { cell: home, crossings: 1 }));
        let ledger: rules::Ledger = wire::decode(&audit.ledger).unwrap();
        assert!(ledger.avatars.len() == MAX_LODGED && !ledger.avatars.contains(&oldest));
    }

    #[test]
    fn in_a_guarded_world_only_a_key_that_cost_work_gets_an_avatar() {
        let world = &World { admission: wire::Admission::Guarded, ..world() };
        let mut state = State::new(Instance::create(&rules::Driftmoor, world, HERE));
        let dear = players(true).find(|&player| world.admission.admits(player)).unwrap();
        for player in players(true).take(3).chain([dear]) {
            let setting =
                &mut Setting { world, planted: Planted::default(), epoch: Epoch(1), out: &mut Applied::default() };
            let start = Start { name: "Ada".into(), cell: HERE, beside: None };
            state.register(setting, Contact::new(player, NOWHERE), Login::default(), start);
        }
        assert_eq!(Vec::from_iter(state.homed.into_keys()), [dear]);
    }

    #[test]
    fn an_avatar_that_cannot_be_read_is_not_taken_so_its_source_keeps_it() {
        let (mut state, mut elsewhere) =
            (State::new(Instance::create(&rules::Driftmoor, &world(), HERE)), Border::default());
        let (player, from) = (players(false).next().unwrap(), CellId(1));
        let number = elsewhere.send(HERE, laden(player));
        let (_, sound) = elsewhere.delivery(number).unwrap();
        let (mut damaged, before) = (sound.clone(), state.checkpoint().0);
        damaged.traveller.avatar.truncate(40);
        let facts = obey(&mut state, Command::Arrive(from, Box::new(damaged)));
        assert!(!facts.iter().any(|fact| matches!(fact, Fact::Delivered { .. })) && state.checkpoint().0 == before);

        obey(&mut state, Command::Arrive(from, Box::new(sound)));
        let private: rules::Private = wire::decode(&state.game.cell().private(player)).unwrap();
        assert_eq!(private.satchel.items.len(), MAX_CARRIED);
    }

    #[test]
    fn a_crowded_cell_turns_travellers_away_and_still_takes_whoever_arrives() {
        let mut state = State::new(Instance::create(&rules::Driftmoor, &world(), HERE));
        let mut travellers = players(false);
        let mut has_room = |state: &mut State| {
            let reserve = Command::Reserve { player: travellers.next().unwrap(), from: CellId(1), id: ActionId(1) };
            matches!(obey(state, reserve)[..], [Fact::Reserved { room: true, .. }])
        };
        players(true).take(MAX_PRESENT - 1).for_each(|player| register(&mut state, player));
        assert_eq!([has_room(&mut state), has_room(&mut state)], [true, false]);
        players(true).skip(MAX_PRESENT).take(2).for_each(|player| register(&mut state, player));
        assert_eq!(state.game.present_count(), MAX_PRESENT + 1);
    }

    #[test]
    fn no_number_of_keys_makes_a_cell_too_big_for_a_recruit() {
        let (mut state, mut elsewhere) =
            (State::new(Instance::create(&rules::Driftmoor, &world(), HERE)), Border::default());
        for player in players(true).take(MAX_HOMED + 50) {
            register(&mut state, player);
            state
                .session(player)
                .map(|(token, _)| token)
                .inspect(|&token| _ = obey(&mut state, Command::Logout(token)));
        }
        players(false).take(MAX_LODGED - MAX_HOMED + 50).for_each(|guest| _ = lodge(&mut state, &mut elsewhere, guest));
        assert_eq!((state.homed.len(), state.sessions.len()), (MAX_HOMED, MAX_LODGED));

        let each = wire::encoded_len(&laden(players(false).next().unwrap())) + 3 * size_of::<PlayerId>();
        assert!(
            (MAX_HOMED + MAX_LODGED) * each + group::EpochHistory::BESIDE_A_FULL_STATE < link::MAX_MESSAGE,
            "{each} bytes each"
        );
    }

    #[test]
    fn an_order_leaves_room_for_as_many_unless_they_are_larger() {
        for (kind, kept) in [("driftwood", MAX_LODGED), ("from_a_patch", MAX_LODGED_IF_PATCHED)] {
            let (mut state, mut elsewhere) =
                (State::new(Instance::create(&rules::Driftmoor, &world(), HERE)), Border::default());
            let (founder, laden) = (wire::Identity::from_secret([1; 32]), |it| laden_with(it, kind.parse().unwrap()));
            let order = wire::Order::founding(&founder, &world().founded_by(founder.id()), rules::id()).unwrap();
            state.game.switch(&order, &mut Default::default());
            state.inherit_order(Some(order));
            players(false).take(MAX_LODGED).for_each(|guest| _ = lodge_as(&mut state, &mut elsewhere, laden(guest)));
            assert_eq!(state.sessions.len(), kept);
            let each = wire::encoded_len(&laden(founder.id())) + 3 * size_of::<PlayerId>();
            let beside = group::EpochHistory::BESIDE_A_FULL_STATE + 2 * wire::Order::MAX_LEN;
            assert!((MAX_HOMED + kept) * each + beside < link::MAX_MESSAGE, "{each} bytes each");
        }
    }

    #[test]
    fn a_cell_of_rules_18_with_an_order_that_adds_nothing_has_room_for_as_many_once_it_is_played() {
        let (mut state, mut elsewhere) =
            (State::new(Instance::under(&rules::Driftmoor, &world(), HERE, 18)), Border::default());
        let first_base = Game::first_base(&rules::Driftmoor);
        let (founder, terms) = (wire::Identity::from_secret([1; 32]), wire::OrderTerms::first(first_base));
        state.inherit_order(wire::Order::sign(&founder, &world().founded_by(founder.id()), None, terms));
        obey(&mut state, Command::Rebase(rules::base()));
        players(false).take(MAX_LODGED).for_each(|guest| _ = lodge(&mut state, &mut elsewhere, guest));
        assert!(state.border.outbound.is_empty(), "avatars are sent home");
    }

    #[test]
    fn nor_do_satchels_full_of_what_a_patch_has_added() {
        let (mut state, mut elsewhere) =
            (State::new(Instance::create(&rules::Driftmoor, &world(), HERE)), Border::default());
        let (founder, terms) = (wire::Identity::from_secret([1; 32]), wire::OrderTerms::first(rules::id()));
        state.inherit_order(wire::Order::sign(&founder, &world().founded_by(founder.id()), None, terms));
        let laden = |player| laden_with(player, "from_a_patch".parse().unwrap());
        players(false).take(MAX_LODGED).for_each(|guest| _ = lodge_as(&mut state, &mut elsewhere, laden(guest)));
        let each = wire::encoded_len(&laden(founder.id())) + 3 * size_of::<PlayerId>();
        let beside = group::EpochHistory::BESIDE_A_FULL_STATE + 2 * wire::Order::MAX_LEN;
        assert!((MAX_HOMED + state.sessions.len()) * each + beside < link::MAX_MESSAGE, "{each} bytes each");
    }
}
