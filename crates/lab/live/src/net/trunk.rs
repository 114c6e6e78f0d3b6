//! Datagrams on their way to other machines.
//!
//! A real packet costs a virtual machine more than the peer that made it. So when one datagram has waited out its path, it takes
//! along those that are next for the same machine. Each says how long it has left to wait, so the clocks need not agree.

use std::collections::BTreeMap;
use std::time::Duration;

use stage::{Endpoint, PeerNo};
use wire::Time;

use super::Plan;
use super::datagram::{Datagram, Leg};

/// A leg, two endpoints, a wait and a length.
const HEADER: usize = 17;
/// A bundle is no longer than a peer's longest datagram would be alone.
const ROOM: usize = 1400 + HEADER;

pub struct Outbox {
    /// For each machine, by due time and then in order of coming.
    waiting: Vec<BTreeMap<(Time, u64), Datagram>>,
    /// When the first of each is due.
    due: Vec<Time>,
    count: u64,
}

/// One real packet.
pub struct Bundle {
    pub machine: u32,
    pub due: Time,
    pub bytes: Vec<u8>,
}

impl Outbox {
    pub fn new(plan: &Plan) -> Self {
        Self { waiting: vec![BTreeMap::new(); plan.hosts.len()], due: vec![Time::NEVER; plan.hosts.len()], count: 0 }
    }

    pub fn add(&mut self, plan: &Plan, due: Time, datagram: Datagram) {
        let machine = plan.machine_of(datagram.keeper()) as usize;
        self.count += 1;
        self.waiting[machine].insert((due, self.count), datagram);
        self.due[machine] = self.due[machine].min(due);
    }

    pub fn take_due(&mut self, now: Time) -> Vec<Bundle> {
        let mut bundles = Vec::new();
        for (machine, (due, waiting)) in (0..).zip(self.due.iter_mut().zip(&mut self.waiting)) {
            while *due <= now {
                let mut bytes = Vec::new();
                while let Some(next) = waiting.first_entry()
                    && (bytes.is_empty() || bytes.len() + HEADER + next.get().bytes.len() <= ROOM)
                {
                    let ((due, _), datagram) = next.remove_entry();
                    wrap(&datagram, due.max(now) - now, &mut bytes);
                }
                bundles.push(Bundle { machine, due: *due, bytes });
                *due = waiting.keys().next().map_or(Time::NEVER, |(due, _)| *due);
            }
        }
        bundles
    }
}

fn wrap(datagram: &Datagram, wait: Duration, into: &mut Vec<u8>) {
    into.push(datagram.leg as u8);
    into.extend([datagram.from, datagram.to].map(pack).as_flattened());
    into.extend(u32::try_from(wait.as_micros()).unwrap_or(u32::MAX).to_le_bytes());
    into.extend((datagram.bytes.len() as u16).to_le_bytes());
    into.extend(&datagram.bytes);
}

/// A peer's number has 18 bits.
fn pack(Endpoint { peer, port }: Endpoint) -> [u8; 5] {
    let ([a, b, c, _], [d, e]) = (peer.0.to_le_bytes(), port.to_le_bytes());
    [a, b, c, d, e]
}

fn unpack([a, b, c, d, e]: [u8; 5]) -> Endpoint {
    Endpoint { peer: PeerNo(u32::from_le_bytes([a, b, c, 0])), port: u16::from_le_bytes([d, e]) }
}

/// The datagrams in a bundle, each with the time that it has left to wait.
pub fn unwrap(mut bundle: &[u8]) -> impl Iterator<Item = (Duration, Datagram)> {
    std::iter::from_fn(move || {
        let (&[leg, a, b, c, d, e, f, g, h, i, j, ref wait @ .., low, high], rest) =
            bundle.split_first_chunk::<HEADER>()?;
        let bytes;
        (bytes, bundle) = rest.split_at_checked(u16::from_le_bytes([low, high]).into())?;
        let datagram = Datagram {
            leg: *[Leg::Uplink, Leg::Downlink].get(usize::from(leg))?,
            from: unpack([a, b, c, d, e]),
            to: unpack([f, g, h, i, j]),
            bytes: bytes.to_vec(),
        };
        Some((Duration::from_micros(u32::from_le_bytes(*wait).into()), datagram))
    })
}

#[cfg(test)]
mod tests {
    use std::net::Ipv4Addr;

    use super::*;

    #[test]
    fn a_due_datagram_takes_along_as_many_for_its_machine_as_fit_and_they_keep_their_times() {
        let hosts = vec![Ipv4Addr::LOCALHOST; 3];
        let plan = Plan { port: 1, hosts, machine: 0, shards: 1, addresses: Default::default() };
        let mut outbox = Outbox::new(&plan);
        for (due, to, len) in [(900, 4, 60), (100, 1, 50), (500, 2, 70), (950, 7, 1400), (960, 1, 80)] {
            let (from, to) = (Endpoint::main(PeerNo(0)), Endpoint::main(PeerNo(to)));
            outbox.add(&plan, Time(due), Datagram { leg: Leg::Downlink, from, to, bytes: vec![7; len] });
        }
        let mut sent_at = |now| -> Vec<(u32, Vec<_>)> {
            let read = |(wait, it): (_, Datagram)| ((Time(now) + wait).0, it.to.peer.0, it.bytes.len());
            let bundles = outbox.take_due(Time(now));
            bundles.iter().map(|it| (it.machine, unwrap(&it.bytes).map(read).collect())).collect()
        };
        assert_eq!(sent_at(99), []);
        assert_eq!(sent_at(100), [(1, vec![(100, 1, 50), (900, 4, 60)])]);
        assert_eq!(sent_at(500), [(2, vec![(500, 2, 70)])]);
        assert_eq!(sent_at(970), [(1, vec![(970, 7, 1400)]), (1, vec![(970, 1, 80)])]);
    }
}
