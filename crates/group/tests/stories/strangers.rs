//! No message that can be decoded makes a group panic, whoever sends it.

use std::time::Duration;

use driftmoor_group::{Change, Message};
use wire::{Rng, decode, encode};

use crate::crew::{Crew, Letter, seat};

const ROUNDS: u64 = 1500;
const FORGERIES_A_ROUND: usize = 40;
/// Where a message has its sender's member id, its addressee's, and all the rest.
const FROM: std::ops::Range<usize> = 0..8;
const TO: std::ops::Range<usize> = 8..16;

/// A group with a member in every role, whose past has messages of every kind.
fn eventful_crew() -> Crew {
    let mut crew = Crew::of("ABCDEF");
    crew.crash("C");
    crew.change('A', Change::Remove(seat('F')));
    crew.propose('A', "an entry");
    let admit = crew.invite('G', seat('G'));
    crew.change('A', admit);
    crew.checkpoint('A', 0);
    crew.reboot("C");
    crew.rest();
    crew.hand_over('A', 'B');
    crew.rest();
    crew.crash("E");
    crew.hold(|letter| letter.to == 'E' || letter.is("Appended"));
    crew.reboot("E");
    crew.propose('B', "an entry that is not committed");
    crew.run_for(Duration::from_millis(50));
    crew
}

/// A real message, readdressed to `to`, with a few of its numbers changed.
fn forge(rng: &mut Rng, real: &Message, from: char, to: char) -> Option<Message> {
    let mut bytes = encode(real).to_vec();
    bytes[FROM].copy_from_slice(&seat(from).0.to_le_bytes());
    bytes[TO].copy_from_slice(&seat(to).0.to_le_bytes());
    for _ in 0..rng.usize(1..=4) {
        // The numbers that matter most come first.
        let at = TO.end + ((bytes.len() - TO.end) as f64 * rng.f64().powi(2)) as usize;
        let number = match rng.u8(..8) {
            0 => u64::MAX - rng.u64(..2),
            1 => u64::MAX / 2 - rng.u64(..3),
            2 => 0,
            _ => rng.u64(..14),
        };
        bytes.splice(at..=at, encode(&number));
    }
    decode(&bytes).ok()
}

/// Shows forgeries from the peer `sender` to all members, under the member ids of `claims`.
fn pester(crew: &mut Crew, rng: &mut Rng, sender: char, claims: &[u8]) {
    let past = crew.sent.clone();
    for _ in 0..FORGERIES_A_ROUND {
        let (from, to) = (char::from(*rng.choice(claims).unwrap()), char::from(*rng.choice(b"ABEG").unwrap()));
        let real = &past[rng.usize(..past.len())].message;
        if let Some(message) = forge(rng, real, from, to) {
            crew.deliver(Letter { from: sender, to, message });
        }
    }
}

#[test]
fn a_stranger_who_claims_a_members_seat_is_ignored() {
    let (mut crew, mut rng) = (eventful_crew(), Rng::with_seed(0));
    let (before, sent) = (crew.describe(), crew.sent.len());
    (0..100).for_each(|_| pester(&mut crew, &mut rng, 'Z', b"ABCDEG"));
    assert_eq!((crew.describe(), crew.sent.len()), (before, sent));
}

/// A former member knows the ids, and can pass for one that has been admitted since. It can lie, which is not defended
/// against, but it must not bring down a peer with all its other cells.
#[test]
fn a_stranger_who_knows_the_member_ids_causes_no_panic() {
    let mut failed = Vec::new();
    for seed in 0..ROUNDS {
        let round = || {
            let (mut crew, mut rng) = (eventful_crew(), Rng::with_seed(seed));
            crew.deceived = true;
            pester(&mut crew, &mut rng, 'Z', b"Z\0");
            crew.release();
            crew.run_for(Duration::from_secs(6));
            crew.crash("ABEG");
            crew.restart("ABEG");
            crew.run_for(Duration::from_secs(1));
        };
        failed.extend(std::panic::catch_unwind(round).err().map(|_| seed));
    }
    assert_eq!(failed, [0; 0], "these seeds failed");
}
