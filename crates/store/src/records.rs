use std::collections::BTreeMap;

use peer::{Edit, Key};
use wire::Bytes;

/// What a sequence of edits comes to.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Records(pub BTreeMap<Key, Bytes>);

impl Records {
    pub fn apply(&mut self, edit: Edit) {
        match edit {
            Edit::Put(key, value) => drop(self.0.insert(key, value)),
            Edit::Erase { slots, .. } if slots.is_empty() => {}
            Edit::Erase { shelf, slots } => {
                let keys = Key { shelf, slot: slots.start }..Key { shelf, slot: slots.end };
                self.0.extract_if(keys, |_, _| true).for_each(drop);
            }
        }
    }

    /// The records of one shelf, in order.
    pub fn shelf(&self, shelf: u32) -> Vec<(Key, Bytes)> {
        let keys = Key { shelf, slot: 0 }..=Key { shelf, slot: u64::MAX };
        self.0.range(keys).map(|(key, value)| (*key, value.clone())).collect()
    }
}

impl Extend<Edit> for Records {
    fn extend<I: IntoIterator<Item = Edit>>(&mut self, edits: I) {
        edits.into_iter().for_each(|edit| self.apply(edit));
    }
}
