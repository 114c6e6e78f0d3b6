//! An action that its player says has gone unanswered.

use game::Game;
use serde::{Deserialize, Serialize};
use wire::{Bytes, PlayerId, Signature, World};

use super::{Command, Recall, RequestKey, Sequence, State, Timing};

/// A longer action may have to wait for its turn on the uplink.
const MAX_BYTES: usize = 512;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Complaint {
    pub key: RequestKey,
    pub sequence: Sequence,
    pub action: Bytes,
    pub signature: Signature,
}

impl Complaint {
    /// Whether no honest coordinator has a reason to hold this action back: it waits for no other cell, and takes no room.
    pub fn can_be_about(game: &dyn Game, action: &[u8]) -> bool {
        action.len() <= MAX_BYTES
            && game.check_length(action, false).is_ok()
            && game.inspect(action).is_ok_and(|it| it.way.is_none() && it.bulk == 0 && it.stores.is_none())
    }
}

impl State {
    /// The command that would settle the complaint, if it is genuine and its action has no outcome yet.
    pub fn redress(&self, world: &World, player: PlayerId, complaint: &Complaint) -> Option<Command> {
        let (Complaint { key, sequence, action, signature }, (token, session)) =
            (complaint.clone(), self.session(player)?);
        let is_open = session.recall(key) == Recall::New
            && sequence.timing(session.decided()) != Timing::Early
            && Complaint::can_be_about(self.game.rules(), &action)
            && self.has_rules_for(&action);
        let command = Command::Act { token, key, sequence, action, signature: Some(signature) };
        (is_open && self.check_consent(world, &command).is_ok()).then_some(command)
    }
}
