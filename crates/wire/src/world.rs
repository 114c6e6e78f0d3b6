//! What makes a world, and how to get into one.

use std::fmt;
use std::str::FromStr;

use data_encoding::BASE32_DNSSEC;
use serde::{Deserialize, Serialize};

use crate::versions::{INVITE_VERSION, INVITE_VERSIONS};
use crate::{
    Admission, Ancestor, CellId, Code, Contact, Door, Hash, Lineage, NamedPeer, PeerId, Permit, RulesId, WIRE_VERSION,
    decode, decode_head, encode,
};

/// Begins a secret whose next four bytes are a date, for which invites have no field. That leaves it 192 secret bits.
const DATED: [u8; 4] = *b"from";

/// Fixed when a world is founded.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "crate::ancestor::World", into = "crate::ancestor::World")]
pub struct World {
    /// Lets whoever has seen an invite find the world's peers and call them. It admits nobody: a
    /// [`Lineage`](crate::Lineage) does.
    pub secret: [u8; 32],
    /// A hash of the key at which every lineage begins.
    pub founder: [u8; 16],
    /// The islands are generated from this.
    pub seed: u64,
    /// Cells in a row. The last row may be short.
    pub width: u32,
    pub cells: u32,
    pub admission: Admission,
    /// How many worlds came before this one, each made from the backups of the last.
    pub generation: u16,
    // This and `thaws` are off unless the founder asks. `Command::New` in the node says what each gains, and when.
    /// It is for trying things out, so the game lets players act and travel without its usual costs.
    pub sandbox: bool,
    /// The voters of a frozen cell give promises to a custodian from nine peers online, and not only in a large world. It can then
    /// go on though they never meet again. The price is that a bare majority of them may also have to wait for that custodian.
    pub thaws: bool,
    /// The hash of its [`ProviderTable`](crate::ProviderTable), if it has one.
    pub providers: Option<Hash>,
    /// The world from whose copies it was made.
    pub ancestor: Option<Ancestor>,
}

impl World {
    /// A guarded world of `cells` cells, as near to square as it can be. It has [no founder](Self::founded_by) yet.
    pub fn new(secret: [u8; 32], seed: u64, cells: u32) -> Self {
        let root = cells.isqrt();
        let width = root + u32::from(root * root < cells);
        Self {
            secret,
            founder: [0; 16],
            seed,
            width,
            cells,
            admission: Admission::Guarded,
            generation: 0,
            sandbox: false,
            thaws: false,
            providers: None,
            ancestor: None,
        }
    }

    /// The same world, with every lineage beginning at `founder`.
    pub fn founded_by(self, founder: PeerId) -> Self {
        let hash = blake3::derive_key("driftmoor founder", [self.secret, founder.0].as_flattened());
        Self { founder: std::array::from_fn(|at| hash[at]), ..self }
    }

    pub fn is_founder(&self, peer: PeerId) -> bool {
        self.founded_by(peer) == *self
    }

    /// Another world with the same map. Their peers cannot talk, since they know different secrets.
    pub fn succeeded_by(self, secret: [u8; 32]) -> Self {
        let ancestor = Some(Ancestor { id: self.id(), root: None });
        Self { secret, generation: self.generation.saturating_add(1), providers: None, ancestor, ..self }
    }

    /// The same successor, whose invites show this date of its founding, in seconds since 1970. It has no founder yet.
    pub fn dated(mut self, date: u32) -> Self {
        self.secret[..8].copy_from_slice([DATED, date.to_be_bytes()].as_flattened());
        self
    }

    /// Only a successor with the old world's members has one, and none that an earlier release has founded.
    pub fn date(&self) -> Option<u32> {
        self.ancestor.and(self.secret.strip_prefix(&DATED))?.first_chunk().copied().map(u32::from_be_bytes)
    }

    /// The same successor, in which every lineage of its ancestor holds. `member` is any one of them.
    pub fn with_members_of(self, member: &Lineage) -> Self {
        let ancestor = self.ancestor.map(|it| Ancestor { root: Some(member.root()), ..it });
        Self { ancestor, ..self }.founded_by(member.founder().peer())
    }

    /// A public name, from which the secret cannot be learned.
    pub fn id(&self) -> Hash {
        Hash::of(&encode(&("driftmoor world", self)))
    }

    pub fn contains(&self, cell: CellId) -> bool {
        cell.0 < self.cells
    }
}

impl fmt::Debug for World {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "World({:?})", self.id())
    }
}

/// All that a newcomer needs: the world, some of its peers, and the code of a [`Permit`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Invite {
    pub world: World,
    pub rules: RulesId,
    pub code: Code,
    /// Only in a *long* invite, which was given out before its permit was known to have reached its cell.
    pub permit: Option<Box<Permit>>,
    /// Where the inviter was. It serves if the inviter cannot be asked.
    pub cell: CellId,
    /// The inviter first, then others in case the inviter has left.
    pub contacts: Vec<Contact>,
    /// For when all those addresses have changed.
    pub names: Vec<NamedPeer>,
    /// A Bloom filter of the expulsions that its maker knew of. It tells an invite that may pardon one from a spare one.
    pub expelled: u64,
    /// For those without UDP. Only its text has them, behind all that earlier releases wrote: a peer keeps them in its log.
    #[serde(skip)]
    pub doors: Vec<Door>,
}

impl Invite {
    /// The address at which a browser can play by it. `None` if it names no door that its maker would trust with a visitor.
    ///
    /// The door knows the way in, so the link leaves out most addresses, and its QR code is half the size. A browser sends no
    /// server what follows the `#`. A link can be read as an invite.
    pub fn link(&self) -> Option<String> {
        let door = self.doors.iter().find(|door| door.is_trusted)?;
        let contacts = self.contacts.iter().copied().take(1).collect();
        let short = Self { contacts, names: Vec::new(), doors: vec![door.clone()], ..self.clone() };
        Some(format!("{}/#{short}", door.url))
    }

    /// The same invite, which reaches the world as a newer one does.
    pub fn with_addresses_of(self, newer: &Self) -> Self {
        // The first contact names the maker.
        let maker = self.contacts.first().map(|old| newer.contacts.iter().find(|it| it.id == old.id).unwrap_or(old));
        let contacts =
            maker.into_iter().chain(newer.contacts.iter().filter(|it| Some(*it) != maker)).copied().collect();
        Self { contacts, cell: newer.cell, names: newer.names.clone(), doors: newer.doors.clone(), ..self }
    }

    /// Whose home cell has the permit, or is to get it.
    pub fn maker(&self) -> Option<PeerId> {
        self.permit.as_ref().map(|permit| permit.maker.peer()).or(self.contacts.first().map(|inviter| inviter.id))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadInvite {
    #[error("this is not an invite: one starts with \"{PREFIX}\". Ask a player of that world for one")]
    NotAnInvite,
    #[error("this invite is damaged or cut short. Copy the whole of it again, with its capitals as they were")]
    Damaged,
    #[error("this holds more than one invite. Paste only the one that you mean")]
    Several,
    #[error(
        "this is a secret key, and not an invite. Keep it to yourself, and ask a player of that world for an invite"
    )]
    SecretKey,
    #[error("this is over {} KiB, and no invite is so long. Paste only the invite", crate::MAX_PASTED >> 10)]
    TooLong,
    #[error("this invite is for protocol version {0}, and this program speaks {WIRE_VERSION}. Use the same release")]
    OtherVersion(u16),
}

const PREFIX: &str = "driftmoor-";
const CHECKSUM: usize = 4;
/// The protocol that an invite names if it has doors, since no earlier one can read that.
const DOORS_VERSION: u16 = 24;
/// More than the longest long invite. Reading base 58 takes time that grows with the square of the length.
const MAX_LEN: usize = 20_000;

impl fmt::Display for Invite {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut bytes = match &self.doors[..] {
            [] => [&INVITE_VERSION.to_le_bytes(), &encode(self)[..]].concat(),
            doors => [&DOORS_VERSION.to_le_bytes(), &encode(&(self, doors))[..]].concat(),
        };
        bytes.extend_from_slice(&Hash::of(&bytes).0[..CHECKSUM]);
        write!(f, "{PREFIX}{}", bs58::encode(bytes).into_string())
    }
}

impl FromStr for Invite {
    type Err = BadInvite;

    fn from_str(text: &str) -> Result<Self, BadInvite> {
        if text.len() > crate::MAX_PASTED {
            return Err(BadInvite::TooLong);
        }
        let read = |digits: &str| match digits.starts_with("SECRETKEY") {
            true => Some(Err(BadInvite::SecretKey)),
            false => Some(Self::from_digits(digits)).filter(|read| *read != Err(BadInvite::Damaged)),
        };
        let found = crate::find_pasted(text, PREFIX, read);
        let none = if found.is_empty() { BadInvite::NotAnInvite } else { BadInvite::Damaged };
        let mut whole = found.into_iter().flatten();
        let first = whole.next().ok_or(none)??;
        whole.try_fold(first, |first, other| if other? == first { Ok(first) } else { Err(BadInvite::Several) })
    }
}

impl Invite {
    /// What follows the prefix, and nothing else.
    fn from_digits(text: &str) -> Result<Self, BadInvite> {
        if text.len() > MAX_LEN {
            return Err(BadInvite::Damaged);
        }
        // Earlier releases wrote base 32, and their invites are still told apart from damaged ones.
        let readings = [bs58::decode(text).into_vec().ok(), BASE32_DNSSEC.decode(text.as_bytes()).ok()];
        let bytes = readings.iter().flatten().find_map(|bytes| {
            let (bytes, checksum) = bytes.split_last_chunk::<CHECKSUM>()?;
            Hash::of(bytes).0.starts_with(checksum).then_some(bytes)
        });
        let (version, body) = bytes.and_then(<[u8]>::split_first_chunk).ok_or(BadInvite::Damaged)?;
        let version = u16::from_le_bytes(*version);
        if !INVITE_VERSIONS.contains(&version) {
            return Err(BadInvite::OtherVersion(version));
        }
        let sound = |invite: &Self| {
            invite.world.width > 0
                && invite.world.contains(invite.cell)
                && invite.names.iter().all(|named| named.host.is_valid())
                && invite.doors.iter().all(|door| door.url.is_valid())
        };
        let read = decode_head::<Self>(body).and_then(|(invite, rest)| match rest {
            [] => Ok(invite),
            doors => Ok(Self { doors: decode(doors)?, ..invite }),
        });
        read.ok().filter(sound).ok_or(BadInvite::Damaged)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn invite() -> Invite {
        let inviter = Contact::new(PeerId([7; 32]), "127.0.0.1:4000".parse().unwrap());
        let (world, rules) = (World::new([1; 32], 2, 200_000), RulesId { version: 3, fingerprint: [4; 6] });
        let names = vec![NamedPeer { id: inviter.id, host: "home.example.org:4000".parse().unwrap() }];
        Invite {
            world,
            rules,
            code: Code([5; _]),
            permit: None,
            cell: CellId(9),
            contacts: vec![inviter],
            names,
            expelled: 0,
            doors: Vec::new(),
        }
    }

    #[test]
    fn the_formats_of_invites_change_only_with_their_version() {
        let schema = formats::Schema::default().with::<Invite>();
        formats::check!("invite", WIRE_VERSION, format!("{schema}\n{}\nworld {}\n", invite(), invite().world.id()));
    }

    #[test]
    fn doors_are_in_an_invites_text_and_change_nothing_that_is_stored() {
        let door = Door { peer: invite().contacts[0].into(), url: "example.org".parse().unwrap(), is_trusted: true };
        let with_doors = Invite { doors: vec![door], ..invite() };
        assert_eq!(encode(&with_doors), encode(&invite()));
        assert_eq!(with_doors.to_string().parse(), Ok(with_doors));
    }

    #[test]
    fn an_invite_survives_pasting_and_no_part_of_one_passes() {
        let invite = invite();
        let text = invite.to_string();
        assert_eq!(format!(" {text}\n").parse(), Ok(invite));
        for cut in 0..text.len() {
            assert!(text[..cut].parse::<Invite>().is_err());
        }
    }
}
