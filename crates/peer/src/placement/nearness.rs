//! What a choice of coordinator and voters costs a cell's players, in milliseconds.
//!
//! An action makes two round trips: from its player to the coordinator, and from there to a majority of the voters' disks.
//! All is reckoned from [`Vitals`], so one peer can weigh any others.

pub use link::{Location, Vitals};
use wire::{PeerId, Reach};

/// What a copy gets from holders who have nothing to spare, or through forwarders.
const SLOWEST_COPY_KBIT: u64 = 400;
/// Taken for the round trip to a peer that has no location yet, so that it is chosen only for want of others.
const UNKNOWN_MS: u32 = 400;
const UNKNOWN_KBIT: u32 = 2_000;
/// Peers whose round trip is this long without their last miles are on two continents. Coast to coast in America is about 70.
pub(super) const OCEAN_MS: u32 = 90;

/// A peer, as far as speed goes.
#[derive(Clone, Copy, Debug)]
pub struct Site {
    pub id: PeerId,
    pub vitals: Vitals,
}

impl Site {
    pub(super) fn round_trip_ms(&self, other: &Self) -> u32 {
        if self.id == other.id { 0 } else { self.vitals.round_trip_ms(&other.vitals).unwrap_or(UNKNOWN_MS) }
    }

    /// How long this coordinator waits for a majority of these voters.
    pub fn commit_ms(&self, voters: &[Site], majority: usize) -> u32 {
        let mut answers: Vec<_> = voters.iter().map(|it| self.round_trip_ms(it) + it.sync_ms()).collect();
        answers.sort_unstable();
        let nth = |n: usize| answers.get(n).or(answers.last()).copied().unwrap_or(0);
        // With jitter, the one before the last that is needed is often the last to come.
        (2 * nth(majority.saturating_sub(1)) + nth(majority.saturating_sub(2))) / 3
    }

    pub(super) fn sync_ms(&self) -> u32 {
        self.vitals.sync_ms.into()
    }

    /// How long this coordinator's line takes to send one entry, and its events to so many players.
    pub fn sending_ms(&self, crowd: usize) -> u32 {
        /// Bits that a coordinator sends in one round, for each player or member.
        const BITS_EACH: u32 = 500;
        /// What a message to each member costs whatever it says.
        const GROUP_BITS: u32 = 16_000;
        let uplink_kbit = if self.vitals.uplink_kbit == 0 { UNKNOWN_KBIT } else { self.vitals.uplink_kbit };
        (GROUP_BITS + crowd as u32 * BITS_EACH) / uplink_kbit
    }

    /// How much longer than usual the gaps between entries would be, for want of processor time.
    pub fn computing_ms(&self, crowd: usize) -> u32 {
        /// The usual gap in a crowd, and what it holds: a datagram to and from each follower, and a batch for each child.
        const GAP_MS: u32 = 25;
        const GROUP_DATAGRAMS: u32 = 16;
        const CHILDREN: u32 = 36;
        let datagrams = GROUP_DATAGRAMS + CHILDREN.min(crowd as u32) + crowd as u32 * 3 * GAP_MS / 1000;
        (datagrams * 1000 / self.vitals.datagrams_per_s()).saturating_sub(GAP_MS)
    }

    /// Strangers take longer to call a hidden coordinator, at each crossing, and some or most of them need a forwarder.
    pub fn calling_ms(&self) -> u32 {
        match self.vitals.reach {
            Reach::Unknown | Reach::Open => 0,
            Reach::Cone => 15,
            Reach::Symmetric => 30,
        }
    }

    /// How long it would take to copy so many bytes, by the spare uplinks of the `holders` that it can reach without a forwarder.
    /// Behind a symmetric router those are only the open ones, to whom all its like turn too.
    pub fn copying_s(&self, bytes: u64, holders: &[Site]) -> u32 {
        let is_direct = |holder: &&Site| {
            let ends = [self.vitals.reach, holder.vitals.reach];
            !ends.contains(&Reach::Symmetric) || !ends.iter().all(|it| it.is_hidden())
        };
        let kbit: u64 = holders.iter().filter(is_direct).map(|it| u64::from(it.vitals.spare_kbit)).sum();
        (bytes / 125 / kbit.max(SLOWEST_COPY_KBIT)) as u32
    }
}

/// The least that two peers can be apart, given their errors. One that has no location may be anywhere.
pub(super) fn apart_ms(one: Option<Location>, other: Option<Location>) -> u32 {
    one.zip(other).map_or(0, |(a, b)| a.distance_ms(b).saturating_sub(u32::from(a.error_ms) + u32::from(b.error_ms)))
}

pub(super) fn is_overseas(one: Option<Location>, other: Option<Location>) -> bool {
    apart_ms(one, other) >= OCEAN_MS
}

/// The median location, which a minority overseas does not move off its continent.
pub fn centre(locations: impl Iterator<Item = Location>) -> Option<Location> {
    let (mut xs, mut ys): (Vec<_>, Vec<_>) = locations.map(|it| (it.x, it.y)).unzip();
    let middle = xs.len().checked_sub(1)? / 2;
    Some(Location { x: *xs.select_nth_unstable(middle).1, y: *ys.select_nth_unstable(middle).1, ..Location::default() })
}

/// Those whom a group is to serve, each with a weight.
#[derive(Clone, Debug)]
pub struct Focus(Vec<(Site, u32)>);

impl Focus {
    /// `None` if none of them has a location.
    pub fn on(players: impl Iterator<Item = (Site, u32)>) -> Option<Self> {
        let known: Vec<_> = players.filter(|(site, weight)| site.vitals.location.is_some() && *weight > 0).collect();
        (!known.is_empty()).then_some(Self(known))
    }

    /// A group was placed for its last players, so it is itself the cell's memory of them. That needs no record, and does not
    /// go stale as the frame of the locations drifts.
    pub fn amid(voters: &[Site]) -> Self {
        let location = centre(voters.iter().filter_map(|it| it.vitals.location));
        Self(vec![(Site { id: PeerId([0; 32]), vitals: Vitals { location, ..Vitals::default() } }, 1)])
    }

    pub(super) fn centre(&self) -> Option<Location> {
        centre(self.0.iter().filter_map(|(player, _)| player.vitals.location))
    }

    /// The players' round trip to a peer. It is a mean of fourth powers, since the slowest actions are the ones that count.
    pub fn round_trip_ms(&self, to: &Site) -> u32 {
        let (mut sum, mut weights) = (0.0, 0.0);
        for (player, weight) in &self.0 {
            let square = f64::from(player.round_trip_ms(to)) * f64::from(player.round_trip_ms(to));
            (sum, weights) = (sum + square * square * f64::from(*weight), weights + f64::from(*weight));
        }
        (sum / weights).sqrt().sqrt().round() as u32
    }
}
