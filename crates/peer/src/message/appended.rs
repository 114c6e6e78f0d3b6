//! A field that was added at the very end of a message. Earlier releases pass over it, and send none.

use serde::{Deserialize, Deserializer, Serialize};

/// `None` if the sender's release does not have the field.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
#[serde(transparent)]
pub(crate) struct Appended<T>(pub Option<T>);

impl<T> Appended<T> {
    pub fn is_absent(&self) -> bool {
        self.0.is_none()
    }
}

impl<T> From<T> for Appended<T> {
    fn from(value: T) -> Self {
        Self(Some(value))
    }
}

impl<'de, T: Deserialize<'de>> Deserialize<'de> for Appended<T> {
    fn deserialize<D: Deserializer<'de>>(rest: D) -> Result<Self, D::Error> {
        Ok(Self(Option::deserialize(rest).unwrap_or_default()))
    }
}

#[test]
fn a_message_is_read_with_and_without_its_last_field() {
    let (old, new) = (wire::encode(&7u8), wire::encode(&(7u8, Appended::from(9u8))));
    assert_eq!([&old, &new].map(|it| wire::decode(it)), [Ok((7u8, Appended(None))), Ok((7, Appended(Some(9u8))))]);
    assert_eq!(wire::decode_head::<u8>(&new).unwrap().0, 7);
}
