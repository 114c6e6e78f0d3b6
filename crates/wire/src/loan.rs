//! Playing under a key that one does not have.
//!
//! A visitor's browser keeps the lasting key, and a door runs the visitor's peer. The door draws a key for that one run,
//! and the browser signs a [`Loan`] for it. The *lent key* opens sessions until the loan lapses, and signs actions under the one
//! login that names it. For all else the door must ask the browser a [`Question`], so it can do none of that once the page has gone.
//!
//! A key is not a machine. The visitor's peer has an [id of its own](Visitor::machine) on the network, so it is never taken for an
//! installed peer with the same key, and the two can talk.

use std::sync::{Mutex, MutexGuard, PoisonError};

use serde::{Deserialize, Serialize};

use crate::{Data, Hash, Identity, Map, PeerId, PlayerId, Seal, Signature, decode, encode};

const PURPOSE: &str = "driftmoor loan";
/// The purpose of a login that names a lent key. The login's number comes first in the message, for the lender to read.
pub const LENT_LOGIN: &str = "driftmoor lent login";
/// All that a door may have signed: no invite, order, ban or loan, and no action, which is the lent key's to sign.
const ASKABLE: [&str; 3] = [LENT_LOGIN, "driftmoor mail", "driftmoor moderation"];
/// More than the letters of a full mailbox.
const MAX_ANSWERS: usize = 4096;
/// Ends the id of every visitor's peer.
const VISITORS_MARK: &[u8; 8] = b"\0visitor";

/// Who is behind a peer that a door runs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Visitor {
    pub player: PlayerId,
    pub lent_key: PeerId,
}

impl Visitor {
    /// The id of that peer. Nobody has a secret key for it, so only a loan can prove it.
    pub fn machine(self) -> PeerId {
        let Hash(mut id) = Hash::of([self.player.0, self.lent_key.0].as_flattened());
        id[32 - VISITORS_MARK.len()..].copy_from_slice(VISITORS_MARK);
        PeerId(id)
    }
}

impl PeerId {
    /// Whether it names a peer that a door runs, which hosts nothing.
    pub fn is_visitor(self) -> bool {
        self.0.ends_with(VISITORS_MARK)
    }

    /// The id of the peer that runs for this player, under that lent key if any.
    pub fn machine(self, lent_key: Option<PeerId>) -> PeerId {
        lent_key.map_or(self, |lent_key| Visitor { player: self, lent_key }.machine())
    }
}

/// A player's word that another key may open sessions in its name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Loan {
    pub key: PeerId,
    /// In seconds since 1970.
    pub until: u32,
    pub signature: Signature,
}

impl Loan {
    /// `world` is the world's id.
    pub fn sign(player: &Identity, world: Hash, key: PeerId, until: u32) -> Self {
        Self { key, until, signature: player.sign(PURPOSE, &Self::text(world, key, until)) }
    }

    pub fn is_from(&self, player: PlayerId, world: Hash) -> bool {
        player.signed(PURPOSE, &Self::text(world, self.key, self.until), &self.signature)
    }

    fn text(world: Hash, key: PeerId, until: u32) -> Vec<u8> {
        [&world.0[..], &key.0, &until.to_le_bytes()].concat()
    }
}

/// What only the lasting key can do.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Question {
    Sign { purpose: String, message: Data },
    Seal { other: PlayerId, context: Data, plain: Data },
    Open { other: PlayerId, sealed: Data },
}

impl Question {
    pub fn id(&self) -> Hash {
        Hash::of(&encode(self))
    }

    /// The number of the login that is to be signed, if one is.
    pub fn login(&self) -> Option<u32> {
        let Self::Sign { purpose, message } = self else { return None };
        message.0.first_chunk().copied().map(u32::from_le_bytes).filter(|_| purpose == LENT_LOGIN)
    }

    /// What the holder of the key says. `None` if it cannot be done, or may not be asked.
    pub fn answer(&self, player: &Identity) -> Option<Vec<u8>> {
        match self {
            Self::Sign { purpose, .. } if !ASKABLE.contains(&purpose.as_str()) => None,
            Self::Sign { purpose, message } => Some(encode(&player.sign(purpose, &message.0)).into()),
            Self::Seal { other, context, plain } => Some(Seal::between(player, *other)?.close(&context.0, &plain.0)),
            Self::Open { other, sealed } => Seal::between(player, *other)?.open(&sealed.0),
        }
    }
}

/// What a borrowed [`Identity`] has in place of the lasting key. All its clones share it.
pub struct Lender {
    pub player: PlayerId,
    dealings: Mutex<Dealings>,
}

struct Dealings {
    loan: Loan,
    answers: Map<Hash, Answer>,
    unasked: Vec<Question>,
    /// How often an answer has been missed.
    misses: u64,
}

enum Answer {
    Awaited,
    Given(Option<Vec<u8>>),
}

impl Lender {
    pub(crate) fn new(player: PlayerId, loan: Loan) -> Self {
        Self {
            player,
            dealings: Mutex::new(Dealings { loan, answers: Map::default(), unasked: Vec::new(), misses: 0 }),
        }
    }

    fn dealings(&self) -> MutexGuard<'_, Dealings> {
        self.dealings.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub fn loan(&self) -> Loan {
        self.dealings().loan
    }

    /// Returns whether it is the player's, for the same key, and lasts longer.
    pub fn renew(&self, world: Hash, loan: Loan) -> bool {
        let mut dealings = self.dealings();
        let is_renewal =
            loan.key == dealings.loan.key && loan.until > dealings.loan.until && loan.is_from(self.player, world);
        if is_renewal {
            dealings.loan = loan;
        }
        is_renewal
    }

    pub fn take_questions(&self) -> Vec<Question> {
        std::mem::take(&mut self.dealings().unasked)
    }

    /// One that nobody awaits is ignored.
    pub fn take_answer(&self, question: Hash, answer: Option<Vec<u8>>) {
        if let Some(awaited @ Answer::Awaited) = self.dealings().answers.get_mut(&question) {
            *awaited = Answer::Given(answer);
        }
    }

    pub(crate) fn misses(&self) -> u64 {
        self.dealings().misses
    }

    /// The answer, if it has come and is no refusal. The first call asks for it.
    pub(crate) fn ask(&self, question: Question) -> Option<Vec<u8>> {
        let (id, mut dealings) = (question.id(), self.dealings());
        match dealings.answers.get(&id) {
            Some(Answer::Given(answer)) => return answer.clone(),
            Some(Answer::Awaited) => {}
            None => {
                if dealings.answers.len() >= MAX_ANSWERS {
                    dealings.answers.clear();
                }
                dealings.answers.insert(id, Answer::Awaited);
                dealings.unasked.push(question);
            }
        }
        dealings.misses += 1;
        None
    }

    pub(crate) fn sign(&self, purpose: &str, message: &[u8]) -> Signature {
        let answer = self.ask(Question::Sign { purpose: purpose.into(), message: Data(message.to_vec().into()) });
        answer.and_then(|answer| decode(&answer).ok()).unwrap_or(Signature::VOID)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const WORLD: Hash = Hash([9; 32]);

    fn lend(player: &Identity) -> Identity {
        let key = Identity::from_secret([2; 32]);
        let loan = Loan::sign(player, WORLD, key.id(), 100);
        key.borrowing(player.id(), WORLD, loan).unwrap()
    }

    #[test]
    fn a_loan_holds_for_one_player_one_key_one_world_and_one_date() {
        let [ada, key, other] = [1, 2, 3].map(|byte| Identity::from_secret([byte; 32]));
        let loan = Loan::sign(&ada, WORLD, key.id(), 100);
        assert_eq!(key.clone().borrowing(ada.id(), WORLD, loan).map(|it| it.id()), Some(ada.id()));
        assert!(other.clone().borrowing(ada.id(), WORLD, loan).is_none());
        assert!(!loan.is_from(other.id(), WORLD) && !loan.is_from(ada.id(), Hash([0; 32])));
        assert!(!Loan { until: 101, ..loan }.is_from(ada.id(), WORLD));
        assert!(!Loan { key: other.id(), ..loan }.is_from(ada.id(), WORLD));
    }

    #[test]
    fn a_borrower_shares_a_pair_key_under_the_lent_key_in_the_simulator_too() {
        let real = (lend(&Identity::from_secret([1; 32])), Identity::from_secret([3; 32]));
        let simulate = |it: &Identity| it.clone().simulated(crate::Shortcut::StandIn);
        for (door, voter) in [(simulate(&real.0), simulate(&real.1)), real] {
            let code = |own: &Identity, other| own.pair_key("word", other).unwrap().code(b"saved");
            assert_eq!(code(&door, voter.id()), code(&voter, door.lender().unwrap().loan().key));
        }
    }

    #[test]
    fn a_borrower_signs_and_seals_as_the_player_only_once_the_player_has_answered() {
        let [ada, bo] = [1, 3].map(|byte| Identity::from_secret([byte; 32]));
        let door = lend(&ada);
        let work =
            |me: &Identity| (me.sign("driftmoor mail", b"hi"), Seal::between(me, bo.id()).unwrap().close(b"1", b"hi"));
        assert_eq!([door.attempt(|| work(&door)), door.attempt(|| work(&door))], [None, None]);
        let (lender, questions) = (door.lender().unwrap(), door.lender().unwrap().take_questions());
        assert_eq!(questions.len(), 2);
        for question in questions {
            lender.take_answer(question.id(), question.answer(&ada));
        }
        assert_eq!(door.attempt(|| work(&door)), Some(work(&ada)));
        assert!(!ada.id().signed("mail", b"hi", &door.sign_with_own_key("mail", b"hi")));
        assert_eq!(Question::Sign { purpose: PURPOSE.into(), message: Data::default() }.answer(&ada), None);
    }
}
