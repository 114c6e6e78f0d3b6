//! Logs and sets of members, small enough to copy by the million.

/// A seat in the group.
pub type MemberId = usize;
pub const MEMBERS: usize = 5;
pub(super) const MAX_LEN: usize = 8;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Members(u8);

impl Members {
    pub const fn of(members: &[MemberId]) -> Self {
        match members {
            [] => Self(0),
            [first, rest @ ..] => Self::of(rest).with(*first),
        }
    }

    pub(crate) const fn with(self, member: MemberId) -> Self {
        Self(self.0 | 1 << member)
    }

    pub(crate) fn contains(self, member: MemberId) -> bool {
        self.0 >> member & 1 == 1
    }

    pub(crate) fn len(self) -> usize {
        self.0.count_ones() as usize
    }

    pub(super) fn is_next_to(self, other: Self) -> bool {
        (self.0 ^ other.0).count_ones() == 1
    }

    pub(crate) fn iter(self) -> impl Iterator<Item = MemberId> {
        (0..(u8::BITS - self.0.leading_zeros()) as usize).filter(move |&member| self.contains(member))
    }

    pub(crate) fn count(self, test: impl Fn(MemberId) -> bool) -> usize {
        self.iter().filter(|&member| test(member)).count()
    }

    pub(super) fn has_majority(self, test: impl Fn(MemberId) -> bool) -> bool {
        self.count(test) > self.len() / 2
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) struct Entry {
    /// Zero where there is no entry.
    pub epoch: u8,
    /// The place of the latest configuration up to and including this entry.
    pub configuration: u8,
}

/// Entries count from 1.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) struct Log([Entry; MAX_LEN]);

/// The epoch and index of a log's last entry. The greater is the more up to date.
pub(super) type Position = (u8, u8);

impl Log {
    pub fn len(&self) -> u8 {
        self.0.iter().take_while(|entry| entry.epoch > 0).count() as u8
    }

    pub fn at(&self, index: u8) -> Entry {
        index.checked_sub(1).map_or_else(Entry::default, |place| self.0[usize::from(place)])
    }

    pub fn last(&self) -> Entry {
        self.at(self.len())
    }

    pub fn position(&self) -> Position {
        (self.last().epoch, self.len())
    }

    pub fn push(&mut self, entry: Entry) {
        self.0[usize::from(self.len())] = entry;
    }

    pub fn prefix(mut self, len: u8) -> Self {
        self.0[usize::from(len)..].fill(Entry::default());
        self
    }

    pub fn bytes(&self) -> [u8; MAX_LEN] {
        self.0.map(|entry| entry.epoch << 4 | entry.configuration)
    }

    pub fn starts_with(&self, other: &Self) -> bool {
        self.prefix(other.len()) == *other
    }
}
