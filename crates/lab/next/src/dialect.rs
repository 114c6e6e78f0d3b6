//! What the next release's clients say: all that this one's do, and `{"shout": "words"}`.

use protocol::Dialect;
use serde::{Deserialize, Serialize, Serializer};
use wire::{Malformed, PlayerId};

use crate::{NEW, Next, cell};

#[derive(Clone, Debug, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Action {
    Shout(String),
    #[serde(untagged)]
    Earlier(rules::Action),
}

impl Serialize for Action {
    fn serialize<S: Serializer>(&self, s: S) -> Result<S::Ok, S::Error> {
        match self {
            Self::Shout(text) if s.is_human_readable() => s.serialize_newtype_variant("Action", 0, "shout", text),
            Self::Shout(text) => (NEW, text).serialize(s),
            Self::Earlier(action) => action.serialize(s),
        }
    }
}

impl Dialect for Next {
    type Action = Action;
    type Event = rules::Event;
    type Breach = rules::Breach;
    type Scene = api::Scene;
    type Audit = api::Audit;

    const TOO_LONG: Option<rules::Breach> = Some(rules::Breach::TooLong);

    fn scene(scene: protocol::Scene) -> Result<api::Scene, Malformed> {
        api::Driftmoor::scene(scene)
    }

    fn audit(mut audit: protocol::Audit) -> Result<api::Audit, Malformed> {
        for outbound in &mut audit.outbound {
            outbound.avatar = cell::split::<u32>(&outbound.avatar)?.1;
        }
        api::Driftmoor::audit(audit)
    }

    fn apply(scene: &mut api::Scene, player: PlayerId, event: &api::Committed) {
        api::Driftmoor::apply(scene, player, event);
    }
}
