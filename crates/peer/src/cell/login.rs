//! One run of a player's peer, as the avatar's cells know it.

use std::fmt;

use serde::de::{Error, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use wire::{PeerId, PlayerId};

/// By how much one login's number may exceed the last. A player takes its number from a coordinator, and one that was talked into the
/// highest could never log in again.
const MAX_LOGIN_STEP: u32 = 1 << 10;
/// Set above the number if a lent key follows the nonce. Other logins thus have the bytes of disk format 18.
const IS_LENT: u64 = 1 << u32::BITS;
/// The count of reconnects is above that, and is zero in all that earlier releases stored.
const RECONNECTS_AT: u32 = u32::BITS + 1;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Login {
    pub number: u32,
    /// Tells apart two runs that chose the same number.
    pub nonce: [u8; 8],
    /// The key of the door that acts for a visitor. The visitor signs the login, so the next one ends the door's say.
    pub lent: Option<PeerId>,
    /// A page that connects anew keeps its number and raises this. So it fences its earlier doors, and no later login.
    pub reconnects: u32,
}

impl Login {
    pub const MAX_RECONNECTS: u32 = (u64::MAX >> RECONNECTS_AT) as u32;

    pub const fn new(number: u32, nonce: [u8; 8]) -> Self {
        Self { number, nonce, lent: None, reconnects: 0 }
    }

    pub fn fences(self, other: Self) -> bool {
        (self.number, self.reconnects) >= (other.number, other.reconnects) && self != other
    }

    /// Whether it is the same page's login as `earlier`, on a later connection.
    pub fn continues(self, earlier: Self) -> bool {
        self.number == earlier.number && self.reconnects > earlier.reconnects
    }

    /// Whether `other` cannot follow it.
    pub fn bars(self, other: Self) -> bool {
        self.fences(other) || other.number.saturating_sub(self.number) > MAX_LOGIN_STEP
    }

    /// The id of the peer that runs under it.
    pub fn machine(self, player: PlayerId) -> PeerId {
        player.machine(self.lent)
    }

    /// The key that signs the player's actions under this login.
    pub fn signer(self, player: PlayerId) -> PeerId {
        self.lent.unwrap_or(player)
    }
}

impl Serialize for Login {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let rank = u64::from(self.number) | u64::from(self.reconnects) << RECONNECTS_AT;
        match self.lent {
            None => (rank, self.nonce).serialize(serializer),
            Some(key) => (rank | IS_LENT, self.nonce, key).serialize(serializer),
        }
    }
}

impl<'de> Deserialize<'de> for Login {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_tuple(3, Parts)
    }
}

struct Parts;

impl<'de> Visitor<'de> for Parts {
    type Value = Login;

    fn expecting(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("a login")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut parts: A) -> Result<Login, A::Error> {
        let short = || A::Error::custom("a login is cut short");
        let (number, nonce): (u64, _) =
            (parts.next_element()?.ok_or_else(short)?, parts.next_element()?.ok_or_else(short)?);
        let lent = if number & IS_LENT == 0 { None } else { Some(parts.next_element()?.ok_or_else(short)?) };
        Ok(Login { number: number as u32, nonce, lent, reconnects: (number >> RECONNECTS_AT) as u32 })
    }
}

#[test]
fn a_login_without_a_lent_key_has_the_bytes_that_were_released() {
    for number in [0, 300, u32::MAX] {
        let own = Login::new(number, [7; 8]);
        let lent = Login { lent: Some(PeerId([1; 32])), ..own };
        assert_eq!(wire::encode(&own), wire::encode(&(number, [7u8; 8])));
        assert_eq!(wire::decode(&wire::encode(&(own, lent, 5u8))), Ok((own, lent, 5u8)));
        let again = Login { reconnects: Login::MAX_RECONNECTS, ..lent };
        assert_eq!(wire::decode(&wire::encode(&again)), Ok(again));
    }
}

#[test]
fn a_reconnect_fences_its_own_earlier_connections_and_yields_to_any_later_login() {
    let login = |number, reconnects| Login { reconnects, ..Login::new(number, [reconnects as u8; 8]) };
    let in_order = [login(5, 0), login(5, 1), login(5, 900), login(6, 0)];
    for (at, earlier) in in_order.into_iter().enumerate() {
        assert!(in_order[at + 1..].iter().all(|later| later.fences(earlier) && !earlier.fences(*later)));
    }
}
