//! A key as people save and paste it.

use std::fmt;

use data_encoding::BASE32_NOPAD;
use serde::{Deserialize, Serialize};
use ts_rs::TS;

use crate::{Hash, Identity, MAX_PASTED, PeerId, find_pasted};

/// It shouts, so that nobody takes it for an invite and sends it to a friend.
const PREFIX: &str = "DRIFTMOOR-SECRET-KEY-";
/// Any 32 bytes are a key, so without this a slip of the hand would make a new player.
const CHECKSUM: usize = 3;

/// It may hold a secret, so no log shows it.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize, TS)]
pub struct KeyText(pub String);

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadKey {
    #[error("this is not a key: one starts with \"{PREFIX}\"")]
    Absent,
    #[error("this is not a key: it is over {} KiB", MAX_PASTED >> 10)]
    TooLong,
    #[error("this key is damaged or cut short. Copy the whole of it again")]
    Damaged,
    #[error("this holds more than one key. Give only the one that you mean")]
    Several,
}

impl KeyText {
    pub fn of(identity: &Identity) -> Self {
        let secret = identity.secret();
        Self(format!("{PREFIX}{}", BASE32_NOPAD.encode(&[&secret, &Hash::of(&secret).0[..CHECKSUM]].concat())))
    }

    pub fn identity(&self) -> Result<Identity, BadKey> {
        if self.0.len() > MAX_PASTED {
            return Err(BadKey::TooLong);
        }
        let found = find_pasted(&self.0, PREFIX, |digits| {
            let bytes = BASE32_NOPAD.decode(digits.to_ascii_uppercase().as_bytes()).ok()?;
            let (secret, checksum) = bytes.split_first_chunk::<32>()?;
            (*checksum == Hash::of(secret).0[..CHECKSUM]).then_some(*secret)
        });
        let mut whole = found.iter().flatten();
        match whole.next() {
            None if found.is_empty() => Err(BadKey::Absent),
            None => Err(BadKey::Damaged),
            Some(secret) if whole.any(|other| other != secret) => Err(BadKey::Several),
            Some(secret) => Ok(Identity::from_secret(*secret)),
        }
    }

    /// The digits of a public key or of its beginning, without quotes, brackets and line breaks.
    pub fn digits(&self) -> Option<String> {
        let digits = self.0.replace(|c: char| !c.is_alphanumeric(), "").to_lowercase();
        digits.bytes().all(|it| it.is_ascii_hexdigit()).then_some(digits)
    }

    /// From either half.
    pub fn public(&self) -> Result<PeerId, BadKey> {
        self.digits().and_then(|it| it.parse().ok()).map_or_else(|| Ok(self.identity()?.id()), Ok)
    }
}

impl fmt::Debug for KeyText {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("KeyText")
    }
}
