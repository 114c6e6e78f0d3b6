//! Ways to spoil a good input, which get much further into a decoder than random bytes do.

use proptest::prelude::*;
use proptest::sample::{Index, select};
use serde_json::{Value, json};

#[derive(Clone, Debug)]
pub enum Damage {
    Flip(u8),
    Insert(Vec<u8>),
    /// One byte gives way to a number that is as big as postcard allows for a type of this many bits.
    Inflate(u32),
    Remove,
    Truncate,
}

pub fn damages() -> impl Strategy<Value = Vec<(Index, Damage)>> {
    let damage = prop_oneof![
        6 => any::<u8>().prop_map(Damage::Flip),
        2 => prop::collection::vec(any::<u8>(), 1..8).prop_map(Damage::Insert),
        4 => select(&[16, 32, 64][..]).prop_map(Damage::Inflate),
        2 => Just(Damage::Remove),
        1 => Just(Damage::Truncate),
    ];
    prop::collection::vec((any::<Index>(), damage), 1..3)
}

pub fn damaged(good: &[u8], damages: &[(Index, Damage)]) -> Vec<u8> {
    let mut bytes = good.to_vec();
    for (at, damage) in damages {
        let Some(at) = (!bytes.is_empty()).then(|| at.index(bytes.len())) else { break };
        match damage {
            Damage::Flip(bits) => bytes[at] ^= bits,
            Damage::Insert(more) => drop(bytes.splice(at..at, more.iter().copied())),
            Damage::Inflate(bits) => drop(bytes.splice(at..=at, wire::encode(&(u64::MAX >> (64 - bits))))),
            Damage::Remove => drop(bytes.remove(at)),
            Damage::Truncate => bytes.truncate(at),
        }
    }
    bytes
}

/// The same shape, with awkward values in some of its places.
pub fn damaged_json(good: Value) -> BoxedStrategy<Value> {
    let awkward = match &good {
        Value::Object(fields) => {
            let names: Vec<_> = fields.keys().cloned().collect();
            let values: Vec<_> = fields.values().cloned().map(damaged_json).collect();
            return values.prop_map(move |values| names.iter().cloned().zip(values).collect()).boxed();
        }
        Value::Array(items) => {
            let items: Vec<_> = items.iter().cloned().map(damaged_json).collect();
            let repeated = |(items, times): (Vec<_>, usize)| vec![items; times].into_iter().flatten().collect();
            return (items, select(&[0, 1, 1, 2, 100][..])).prop_map(repeated).boxed();
        }
        Value::Number(_) | Value::Null => {
            let limits = [u8::MAX.into(), u16::MAX.into(), u32::MAX.into(), u64::MAX - 1, u64::MAX];
            prop_oneof![0..8u64, 0..300_000u64, select(limits.to_vec())].prop_map(Value::from).boxed()
        }
        Value::String(text) if ["act", "subscribe", "look", "audit", "read"].contains(&text.as_str()) => {
            Just(good.clone()).boxed()
        }
        Value::String(_) => {
            let long = select(&[236, 32 << 10, 180 << 10][..]).prop_map(|len| "A".repeat(len));
            prop_oneof![".{0,30}", "[0-9]{1,6}\\.[0-9]{1,20}", long].prop_map(|text| json!(text)).boxed()
        }
        Value::Bool(_) => any::<bool>().prop_map(Value::from).boxed(),
    };
    prop_oneof![Just(good), awkward].boxed()
}
