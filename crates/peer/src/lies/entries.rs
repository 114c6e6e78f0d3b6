//! A coordinator adds to its own cell's entries.

use std::collections::VecDeque;
use std::time::Duration;

use group::Group;
use protocol::{ID_LIMIT, Refusal};
use wire::{ActionId, Bytes, CellId, Contact, Hash, PlayerId, Signature, Tick, Time};

use super::exports::{certify, gone_for_good, invented_delivery, neighbour_of, receipt_for};
use crate::Falsehood::{self, *};
use crate::cell::{
    Command, Consent, Endorsement, Import, Login, Ordinal, Proposal, RECORDED_ACTIONS, RequestKey, Sequence, Signers,
    State,
};
use crate::env::{Altered, Env};
use crate::message::{Answer, CellRequest, Message};
use crate::sizes::CROWD;

const BETWEEN_LIES: Duration = Duration::from_millis(200);
/// Voters ignore these when they apply them.
const IGNORED: [Falsehood; 3] = [ActAsAnother, UseUpIds, ForgeLogin];
/// These cost the liar its cell, so it tells one only once in so many tries.
const REFUSED: [Falsehood; 7] =
    [LogInvented, LogLast, LogFalseReceipt, LogFalseNews, LogObsolete, LogGarbage, JumpClock];
const REFUSED_ONE_IN: u8 = 4;
const MAX_OVERHEARD: usize = 32;
const DAY: u64 = 24 * 3600 * Tick::PER_SECOND;

#[derive(Default)]
pub(super) struct Entries {
    next: Time,
    has_forged_receipt: bool,
    /// The platform cannot make up a game's actions.
    overheard: VecDeque<(Bytes, Signature)>,
    /// The nonces of logins.
    inflated: Vec<[u8; 8]>,
}

impl Altered for Entries {
    fn hears(&mut self, _: &mut Env, _: Contact, message: &mut Message) -> bool {
        if let Message::Request(_, CellRequest::Act { action, signature, .. }) = message {
            self.overheard.truncate(MAX_OVERHEARD);
            self.overheard.push_front((action.clone(), *signature));
        }
        true
    }

    /// One that keeps a traveller has no other entry to put its false receipt in.
    fn drives(&mut self, env: &mut Env, cell: CellId, group: &mut Group, state: Option<&State>) {
        let is_due = env.may_tell(LogFalseReceipt) && !IGNORED.iter().any(|&it| env.may_tell(it));
        if let Some(state) = state.filter(|_| is_due && group.is_open() && !self.has_forged_receipt)
            && let Some(commands) = self.forge(env, group, state, LogFalseReceipt)
        {
            self.has_forged_receipt = env.tells(cell, LogFalseReceipt);
            group.propose(wire::encode(&Proposal { tick: state.game.tick(), commands }));
        }
    }

    fn proposes(&mut self, env: &mut Env, group: &Group, state: &State, proposal: &mut Proposal) {
        proposal.commands.iter_mut().for_each(|command| self.inflate_login(env, state, command));
        if env.tells(state.id(), HurryClock) {
            proposal.tick.0 += Tick::PER_SECOND;
        }
        if env.net.now < self.next {
            return;
        }
        self.next = env.net.now + BETWEEN_LIES;
        let allowed = |lies: &[Falsehood]| Vec::from_iter(lies.iter().copied().filter(|&it| env.may_tell(it)));
        let (ignored, refused) = (allowed(&IGNORED), allowed(&REFUSED));
        let lies = if ignored.is_empty() || env.net.rng.u8(..REFUSED_ONE_IN) == 0 { refused } else { ignored };
        if let Some(lie) = env.net.rng.choice(lies)
            && let Some(commands) = self.forge(env, group, state, lie)
            && env.tells(state.id(), lie)
        {
            proposal.commands.extend(commands);
            proposal.tick.0 += if lie == JumpClock { DAY } else { 0 };
        }
    }
}

impl Entries {
    /// Once for each start of a player's peer.
    fn inflate_login(&mut self, env: &mut Env, state: &State, command: &mut Command) {
        if let Command::Login { player, login, signature, .. } = command
            && state.session(player.id).is_some_and(|(_, session)| session.login != *login)
            && !self.inflated.contains(&login.nonce)
            && env.tells(state.id(), InflateLogin)
        {
            self.inflated.push(login.nonce);
            **signature = own_signature(env, Consent::Login(Login::default()));
            env.net.answer(player, state.id(), Answer::Fenced(Login::new(u32::MAX - 1, [0; 8])));
        }
    }

    fn forge(&self, env: &mut Env, group: &Group, state: &State, lie: Falsehood) -> Option<Vec<Command>> {
        let (cell, neighbour) = (state.id(), neighbour_of(env, state.id()));
        let (from, export) = match lie {
            LogInvented | LogLast => (neighbour, invented_delivery(env, lie == LogLast)),
            LogFalseReceipt => {
                let (&number, (to, traveller)) = state.border.outbound.first_key_value()?;
                (*to, receipt_for(number, traveller))
            }
            LogFalseNews => (neighbour, gone_for_good(*env.net.rng.choice(state.homed.keys())?, neighbour)),
            JumpClock => return Some(Vec::new()),
            _ => {
                let victims = Vec::from_iter(state.game.present().filter(|&it| it != env.net.me.id));
                let victim = env.net.rng.choice(victims)?;
                return self.in_the_name_of(env, state, victim, lie);
            }
        };
        let certificate = certify(env, (from, cell), &export);
        let signers = Signers::new(certificate.voters().iter().copied());
        let mut endorsement = Endorsement::new(&env.net.identity, &env.net.world, from, signers);
        if env.net.rng.bool() {
            endorsement.by = env.net.rng.choice(&group.config().members)?.contact.id;
        }
        let import = Import { from, export, certificate, endorsement: Some(endorsement), cut: Default::default() };
        Some(vec![Command::Import(Box::new(import))])
    }

    fn in_the_name_of(&self, env: &mut Env, state: &State, victim: PlayerId, lie: Falsehood) -> Option<Vec<Command>> {
        let ((token, session), player) = state.session(victim).zip(state.contact(victim))?;
        let last_login = Login::new(u32::MAX, [0; 8]);
        let key = |id| RequestKey::new(ActionId(id), None, &[]);
        let sequence = Sequence::new(Ordinal(session.decided().0.saturating_add(1)), None);
        let consent = |key, hash| Consent::Action(state.id(), session.login.number, key, sequence, hash);
        let next = key(session.last_action().0 + 1);
        Some(vec![match lie {
            ActAsAnother => {
                let (action, stolen) = env.net.rng.choice(&self.overheard)?.clone();
                let own = own_signature(env, consent(next, Hash::of(&action)));
                let signature = env.net.rng.choice([None, Some(stolen), Some(own)])?;
                match env.game.inspect(&action).ok()? {
                    intent if intent.way.is_some() => {
                        Command::Depart { token, key: next, sequence, action, signature: signature? }
                    }
                    // That one would work, as `docs/SECURITY.md` says.
                    intent if intent.trivial && signature.is_none() && state.game.present_count() >= CROWD / 2 => {
                        return None;
                    }
                    _ => Command::Act { token, key: next, sequence, action, signature },
                }
            }
            UseUpIds => {
                let abort = |key| {
                    let signature = own_signature(env, consent(key, Consent::ASTRAY));
                    Command::Abort {
                        token,
                        key,
                        sequence,
                        why: Refusal::LeftTheCell,
                        action: Consent::ASTRAY,
                        signature,
                    }
                };
                return Some((1..=RECORDED_ACTIONS as u64 + 1).map(|nth| abort(key(ID_LIMIT - nth))).collect());
            }
            ForgeLogin => {
                let login = Login::new(session.login.number.saturating_add(1), [0; 8]);
                Command::Login {
                    player,
                    login,
                    asked: 0,
                    signature: Box::new(own_signature(env, Consent::Login(login))),
                }
            }
            LogObsolete => Command::OldLogin { player, login: last_login, asked: 0 },
            LogGarbage => {
                Command::Act { token, key: next, sequence, action: Bytes::from_static(&[0xff; 12]), signature: None }
            }
            _ => return None,
        }])
    }
}

fn own_signature(env: &Env, consent: Consent) -> Signature {
    consent.sign(&env.net.world, &env.net.identity)
}
