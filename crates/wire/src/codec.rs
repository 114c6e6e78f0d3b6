//! One encoding, postcard, for messages and records alike.

use bytes::Bytes;
use serde::{Serialize, de::DeserializeOwned};

/// Bytes that are not the value that they were expected to be.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
#[error("the bytes are malformed, or were written by another version")]
pub struct Malformed;

/// Nearly every message and record fits in this, and is then encoded in one pass, without being measured first.
const SHORT: usize = 256;

pub fn encode<T: Serialize + ?Sized>(value: &T) -> Bytes {
    if let Ok(short) = postcard::to_slice(value, &mut [0; SHORT]) {
        return Bytes::copy_from_slice(short);
    }
    let mut long = vec![0; encoded_len(value)];
    postcard::to_slice(value, &mut long).expect("our types all serialise");
    long.into()
}

pub fn encoded_len<T: Serialize + ?Sized>(value: &T) -> usize {
    postcard::serialize_with_flavor(value, postcard::ser_flavors::Size::default()).expect("our types all serialise")
}

/// Decodes a value that must fill `bytes` exactly.
pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, Malformed> {
    match postcard::take_from_bytes(bytes) {
        Ok((value, [])) => Ok(value),
        _ => Err(Malformed),
    }
}

/// Decodes the value that `bytes` begin with, and gives the rest too. That is where a later release puts what it adds.
pub fn decode_head<T: DeserializeOwned>(bytes: &[u8]) -> Result<(T, &[u8]), Malformed> {
    postcard::take_from_bytes(bytes).map_err(|_| Malformed)
}

/// Gives a 32-byte newtype its text form (hex, as in JSON), its binary form (the bytes), and the order of its bytes.
macro_rules! hex_bytes {
    ($name:ident) => {
        impl Ord for $name {
            /// The first eight bytes nearly always decide, and need no call of `memcmp`.
            #[inline]
            fn cmp(&self, other: &Self) -> std::cmp::Ordering {
                let first = |it: &Self| u64::from_be_bytes(it.0.as_chunks().0[0]);
                first(self).cmp(&first(other)).then_with(|| self.0.cmp(&other.0))
            }
        }

        impl PartialOrd for $name {
            #[inline]
            fn partial_cmp(&self, other: &Self) -> Option<std::cmp::Ordering> {
                Some(self.cmp(other))
            }
        }

        impl std::fmt::Display for $name {
            fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                f.pad(&data_encoding::HEXLOWER.encode(&self.0))
            }
        }

        impl std::fmt::Debug for $name {
            fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                write!(f, "{self:.8}")
            }
        }

        impl std::str::FromStr for $name {
            type Err = crate::Malformed;

            fn from_str(text: &str) -> Result<Self, Self::Err> {
                let bytes = data_encoding::HEXLOWER.decode(text.as_bytes()).map_err(|_| crate::Malformed)?;
                bytes.try_into().map(Self).map_err(|_| crate::Malformed)
            }
        }

        impl serde::Serialize for $name {
            fn serialize<S: serde::Serializer>(&self, s: S) -> Result<S::Ok, S::Error> {
                if s.is_human_readable() { s.collect_str(self) } else { self.0.serialize(s) }
            }
        }

        impl<'de> serde::Deserialize<'de> for $name {
            fn deserialize<D: serde::Deserializer<'de>>(d: D) -> Result<Self, D::Error> {
                if d.is_human_readable() {
                    String::deserialize(d)?.parse().map_err(|_| serde::de::Error::custom("expected 64 hex digits"))
                } else {
                    <[u8; 32]>::deserialize(d).map(Self)
                }
            }
        }
    };
}
pub(crate) use hex_bytes;
