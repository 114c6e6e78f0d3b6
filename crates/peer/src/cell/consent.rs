//! What a player signs, so that no coordinator can act or log in for it. Every voter checks that as it applies the command.
//!
//! A signature is twice as long as the rest of an action, and would nearly halve what a crowd can do. So in a crowd an action
//! that the game calls [trivial](game::Intent::trivial) goes into the log without one. See `journal/forged-entries.md`.

use wire::{CellId, Hash, Identity, LENT_LOGIN, PlayerId, Signature, World, encode};

use super::{Command, Fact, FencingToken, Login, RECORDED_ACTIONS, RequestKey, Sequence, SessionRecord, Start, State};
use crate::sizes::CROWD;

const PURPOSE: &str = "driftmoor consent";
/// Players who may leave a crowd while an action waits for its entry. If more do, it is sent again.
const LEAVERS: usize = 4;

#[derive(serde::Serialize)]
pub(crate) enum Consent<'a> {
    /// Only in logs of disk format 18.
    UnorderedAction(CellId, u32, RequestKey, Hash),
    Login(Login),
    Start(Login, &'a Start),
    /// To the action with this hash, in this cell and under the login with this number.
    Action(CellId, u32, RequestKey, Sequence, Hash),
}

impl Consent<'_> {
    /// In place of the hash of an action that is meant for another cell, and so may only be refused.
    pub const ASTRAY: Hash = Hash([0; 32]);

    pub fn sign(&self, world: &World, player: &Identity) -> Signature {
        let (purpose, text) = self.text(world);
        match self {
            Self::Login(_) | Self::Start(..) => player.sign(purpose, &text),
            Self::Action(..) | Self::UnorderedAction(..) => player.sign_with_own_key(purpose, &text),
        }
    }

    fn is_given(&self, world: &World, signer: PlayerId, signature: &Signature) -> bool {
        let (purpose, text) = self.text(world);
        signer.signed(purpose, &text, signature)
    }

    fn text(&self, world: &World) -> (&'static str, wire::Bytes) {
        match self {
            Self::Login(login) | Self::Start(login, _) if login.lent.is_some() => {
                (LENT_LOGIN, encode(&(login.number.to_le_bytes(), world, self)))
            }
            _ => (PURPOSE, encode(&(world, self))),
        }
    }
}

impl State {
    /// Whether a coordinator should leave this action's signature out of the log.
    pub fn can_spare_signature(&self, player: PlayerId, key: RequestKey, sequence: Sequence, action: &[u8]) -> bool {
        self.game.present_count() >= CROWD + LEAVERS
            && self.takes_unsigned(player, key, action)
            && self.is_near(player, sequence)
    }

    /// An unsigned action's number is bounded, since a huge one would overtake all of the player's own.
    fn is_near(&self, player: PlayerId, sequence: Sequence) -> bool {
        let lead = |(_, session): (_, &SessionRecord)| sequence.ordinal.0.saturating_sub(session.decided().0);
        self.session(player).map(lead).is_some_and(|lead| lead <= RECORDED_ACTIONS as u64)
    }

    /// The id is bounded, since a few huge ones would make all of the player's own count as too old.
    fn takes_unsigned(&self, player: PlayerId, key: RequestKey, action: &[u8]) -> bool {
        let is_in_reach = |last: u64| key.id.0.saturating_sub(last) <= RECORDED_ACTIONS as u64;
        self.game.present_count() >= CROWD
            && self.game.is_present(player)
            && self.session(player).is_some_and(|(_, session)| is_in_reach(session.last_action().0))
            && self.game.rules().inspect(action).is_ok_and(|intent| intent.trivial)
    }

    /// `Err` if the command is in a player's name without its consent. It has what the coordinator needs in order to forget the request.
    pub(super) fn check_consent(&self, world: &World, command: &Command) -> Result<(), Box<Fact>> {
        let of_action = |token: FencingToken, key, is_given: &dyn Fn(PlayerId) -> bool| {
            let unconsidered = || Box::new(Fact::Acted { token, player: None, key, outcome: None, evident: false });
            self.tokens.get(&token).is_some_and(|&player| is_given(player)).then_some(()).ok_or_else(unconsidered)
        };
        let signed = |token, key, sequence: Option<Sequence>, action: Hash, signature| {
            of_action(token, key, &|player| {
                let login = self.sessions[&player].1.login;
                let (signer, login) = (login.signer(player), login.number);
                let consent = match sequence {
                    Some(sequence) => Consent::Action(self.id(), login, key, sequence, action),
                    None => Consent::UnorderedAction(self.id(), login, key, action),
                };
                consent.is_given(world, signer, signature)
            })
        };
        let of_session = |consent: Consent, player: wire::Contact, login: Login, asked, signature| {
            let ignored = || Box::new(Fact::LoginIgnored { peer: login.machine(player.id), asked });
            consent.is_given(world, player.id, signature).then_some(()).ok_or_else(ignored)
        };
        match command {
            Command::Act { token, key, sequence, action, signature: None } => of_action(*token, *key, &|player| {
                self.takes_unsigned(player, *key, action) && self.is_near(player, *sequence)
            }),
            Command::Act { token, key, sequence, action, signature: Some(signature) }
            | Command::Depart { token, key, sequence, action, signature } => {
                signed(*token, *key, Some(*sequence), Hash::of(action), signature)
            }
            Command::Abort { token, key, sequence, action, signature, .. } => {
                signed(*token, *key, Some(*sequence), *action, signature)
            }
            Command::UnorderedAct { token, key, action, signature: None } => {
                of_action(*token, *key, &|player| self.takes_unsigned(player, *key, action))
            }
            Command::UnorderedAct { token, key, action, signature: Some(signature) }
            | Command::UnorderedDepart { token, key, action, signature } => {
                signed(*token, *key, None, Hash::of(action), signature)
            }
            Command::UnorderedAbort { token, key, action, signature, .. } => {
                signed(*token, *key, None, *action, signature)
            }
            Command::Login { player, login, asked, signature } => {
                of_session(Consent::Login(*login), *player, *login, *asked, signature)
            }
            Command::Register { player, login, start, signature } => {
                of_session(Consent::Start(*login, start), *player, *login, 0, signature)
            }
            _ => Ok(()),
        }
    }
}

#[cfg(test)]
mod tests {
    use rules::Action;
    use wire::{ActionId, Contact, Epoch, Planted};

    use super::super::{Applied, Instance, NOWHERE, Ordinal, Setting};
    use super::*;

    const HERE: CellId = CellId(0);
    const LOGIN: Login = Login::new(1, [0; 8]);

    fn world() -> World {
        World { admission: wire::Admission::Relaxed, ..World::new([1; 32], 1, 1) }
    }

    fn nth(ordinal: u64) -> Sequence {
        Sequence::new(Ordinal(ordinal), None)
    }

    fn key(number: usize) -> Identity {
        Identity::from_secret([number as u8; 32])
    }

    fn register(state: &mut State, player: usize, signer: usize) {
        let start = Start { name: "Ada".into(), cell: HERE, beside: None };
        let signature = Box::new(Consent::Start(LOGIN, &start).sign(&world(), &key(signer)));
        let (player, out) = (Contact::new(key(player).id(), NOWHERE), &mut Applied::default());
        let setting = &mut Setting { world: &world(), planted: Planted::default(), epoch: Epoch(1), out };
        state.obey(setting, Command::Register { player, login: LOGIN, start, signature });
    }

    fn cell_of(players: usize) -> State {
        let mut state = State::new(Instance::create(&rules::Driftmoor, &world(), HERE));
        (0..players).for_each(|player| register(&mut state, player, player));
        state
    }

    fn counts(
        state: &State,
        (id, ordinal): (u64, u64),
        action: &Action,
        sign: impl Fn(RequestKey, Hash) -> Option<Signature>,
    ) -> bool {
        let (token, action) = (state.session(key(0).id()).unwrap().0, encode(action));
        let key = RequestKey::new(ActionId(id), None, &action);
        let signature = sign(key, Hash::of(&action));
        state.check_consent(&world(), &Command::Act { token, key, sequence: nth(ordinal), action, signature }).is_ok()
    }

    #[test]
    fn nobody_can_make_anothers_avatar() {
        let mut state = cell_of(1);
        register(&mut state, 1, 0);
        assert_eq!(Vec::from_iter(state.homed.into_keys()), [key(0).id()]);
    }

    #[test]
    fn a_door_acts_only_under_the_login_that_its_visitor_has_signed_for_it() {
        let (mut state, action, door) = (cell_of(1), Action::Gather { node: None }, key(7));
        let log_in = |state: &mut State, login, signer: &Identity| {
            let signature = Box::new(Consent::Login(login).sign(&world(), signer));
            let (player, out) = (Contact::new(key(0).id(), NOWHERE), &mut Applied::default());
            let setting = &mut Setting { world: &world(), planted: Planted::default(), epoch: Epoch(1), out };
            state.obey(setting, Command::Login { player, login, asked: 1, signature });
        };
        let door_acts = |state: &State| {
            let login = state.session(key(0).id()).unwrap().1.login.number;
            counts(state, (1, 1), &action, |it, hash| {
                Some(Consent::Action(HERE, login, it, nth(1), hash).sign(&world(), &door))
            })
        };
        let lent = |number| Login { lent: Some(door.id()), ..Login::new(number, [0; 8]) };
        log_in(&mut state, lent(2), &door);
        assert!(!door_acts(&state));
        log_in(&mut state, lent(2), &key(0));
        assert!(door_acts(&state));
        log_in(&mut state, Login::new(3, [0; 8]), &key(0));
        log_in(&mut state, lent(2), &key(0));
        log_in(&mut state, lent(4), &door);
        assert!(!door_acts(&state));
    }

    #[test]
    fn a_signature_is_good_for_one_cell_one_login_one_action_and_one_place_in_the_order() {
        let (state, action) = (cell_of(1), Action::Gather { node: None });
        let counts_for = |cell, login, ordinal, other: Option<Hash>| {
            counts(&state, (1, 1), &action, |it, hash| {
                Some(Consent::Action(cell, login, it, nth(ordinal), other.unwrap_or(hash)).sign(&world(), &key(0)))
            })
        };
        assert!(counts_for(HERE, 1, 1, None) && !counts_for(HERE, 1, 2, None));
        assert!(
            !counts_for(CellId(1), 1, 1, None)
                && !counts_for(HERE, 0, 1, None)
                && !counts_for(HERE, 1, 1, Some(Consent::ASTRAY))
        );
    }

    #[test]
    fn only_a_trivial_action_in_a_crowd_counts_unsigned_and_not_with_a_huge_id_or_number() {
        let (gather, say) = (Action::Gather { node: None }, Action::Say { text: "I am a fool".into() });
        let (crowd, fewer) = (cell_of(CROWD), cell_of(CROWD - 1));
        let unsigned = |state, id, action| counts(state, (id, 1), action, |_, _| None);
        assert!(unsigned(&crowd, 1, &gather));
        assert!(!unsigned(&fewer, 1, &gather) && !unsigned(&crowd, 1, &say) && !unsigned(&crowd, 1000, &gather));
        assert!(!counts(&crowd, (1, 1000), &gather, |_, _| None));
    }
}
