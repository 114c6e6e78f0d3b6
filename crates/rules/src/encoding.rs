//! The fields that rules 19 added to what peers send and store.
//!
//! Each rides on a third variant of what rules 18 encode as an `Option`. So a value that does not use them has the bytes
//! that it always had. In JSON they are ordinary fields.

use serde::{Deserialize, Deserializer, Serialize, Serializer};
use wire::{CellId, PlayerId};

use crate::{BuildingId, Festival, ItemId, Letter, PenFriend, View};

#[derive(Serialize, Deserialize)]
enum OptionAnd<T, More> {
    None,
    Some(T),
    And(Option<T>, More),
}

impl<T, More> OptionAnd<T, More> {
    fn new(option: Option<T>, more: Option<More>) -> Self {
        match more {
            None => option.map_or(Self::None, Self::Some),
            Some(more) => Self::And(option, more),
        }
    }

    fn split(self) -> (Option<T>, Option<More>) {
        match self {
            Self::None => (None, None),
            Self::Some(value) => (Some(value), None),
            Self::And(option, more) => (option, Some(more)),
        }
    }
}

/// For a field that postcard has elsewhere.
pub(crate) mod only_in_json {
    use super::*;

    pub fn serialize<S: Serializer>(value: &impl Serialize, s: S) -> Result<S::Ok, S::Error> {
        if s.is_human_readable() { value.serialize(s) } else { s.serialize_unit() }
    }

    pub fn deserialize<'de, D: Deserializer<'de>, T: Deserialize<'de> + Default>(d: D) -> Result<T, D::Error> {
        if d.is_human_readable() { T::deserialize(d) } else { <()>::deserialize(d).map(|()| T::default()) }
    }
}

// `View::serialize` and the like are the derived functions, which `remote = "Self"` makes inherent.
impl Serialize for View {
    fn serialize<S: Serializer>(&self, s: S) -> Result<S::Ok, S::Error> {
        #[derive(Serialize)]
        struct Head<'a>(#[serde(with = "View")] &'a View);

        if s.is_human_readable() {
            return View::serialize(self, s);
        }
        let has_more = !self.takings.is_empty() || !self.finished.is_empty();
        let more = has_more.then_some((&self.takings, &self.finished));
        (Head(self), OptionAnd::new(self.festival.as_ref(), more)).serialize(s)
    }
}

impl<'de> Deserialize<'de> for View {
    fn deserialize<D: Deserializer<'de>>(d: D) -> Result<Self, D::Error> {
        #[derive(Deserialize)]
        struct StoredView(#[serde(with = "View")] View, OptionAnd<Festival, (Vec<ItemId>, Vec<BuildingId>)>);

        if d.is_human_readable() {
            return View::deserialize(d);
        }
        let StoredView(view, tail) = StoredView::deserialize(d)?;
        let (festival, more) = tail.split();
        let (takings, finished) = more.unwrap_or_default();
        Ok(Self { festival, takings, finished, ..view })
    }
}

/// With its id, unless that is its date.
#[derive(Serialize, Deserialize)]
struct ReceivedLetter {
    sent: u64,
    text: String,
    home: Option<CellId>,
    festival: OptionAnd<CellId, u64>,
}

impl Serialize for PenFriend {
    fn serialize<S: Serializer>(&self, s: S) -> Result<S::Ok, S::Error> {
        if s.is_human_readable() {
            return PenFriend::serialize(self, s);
        }
        let received =
            self.received.iter().cloned().zip(&self.ids).map(|(Letter { sent, text, home, festival }, &id)| {
                ReceivedLetter { sent, text, home, festival: OptionAnd::new(festival, (id != sent).then_some(id)) }
            });
        (self.player, &self.name, Vec::from_iter(received), &self.sent).serialize(s)
    }
}

impl<'de> Deserialize<'de> for PenFriend {
    fn deserialize<D: Deserializer<'de>>(d: D) -> Result<Self, D::Error> {
        if d.is_human_readable() {
            let mut friend = PenFriend::deserialize(d)?;
            friend.ids.extend(friend.received.iter().skip(friend.ids.len()).map(|letter| letter.sent));
            return Ok(friend);
        }
        let (player, name, received, sent) = <(PlayerId, String, Vec<ReceivedLetter>, Vec<Letter>)>::deserialize(d)?;
        let split = |ReceivedLetter { sent, text, home, festival }| {
            let (festival, id) = festival.split();
            (Letter { sent, text, home, festival }, id.unwrap_or(sent))
        };
        let (received, ids) = received.into_iter().map(split).unzip();
        Ok(Self { player, name, received, ids, sent })
    }
}
