use wire::{Identity, Planted, Rng, World};

use super::*;
use crate::{Boot, Origin};

pub(crate) fn lone_peer(entropy: u128) -> Peer {
    let boot = Boot {
        game: &rules::Driftmoor,
        date: Default::default(),
        identity: Identity::from_secret([1; 32]),
        world: World::new([0; 32], 1, 1),
        addr: ([127, 0, 0, 1], 1).into(),
        name: String::new(),
        origin: Origin::Return,
        entropy,
        records: Vec::new(),
        chunks: Vec::new(),
        guard: Default::default(),
        planted: Planted::default(),
    };
    Peer::boot(Time(0), boot).unwrap()
}

#[test]
fn whoever_has_worked_out_the_generator_of_nonces_cannot_tell_a_member_id() {
    let drawn = |entropy| {
        let Peer { mut env, mut host, .. } = lone_peer(entropy);
        env.net.rng = Rng::with_seed(7);
        host.found(&mut env);
        host.drive(&mut env);
        let put = |edit| if let crate::Edit::Put(key, value) = edit { Some((key, value)) } else { None };
        let mut records = env.disk.take_batch(Time(0)).unwrap().edits.into_iter().filter_map(put);
        records.find_map(|(key, value)| crate::stored::group(key, &value)).unwrap().0
    };
    assert_eq!(drawn(1), drawn(1));
    assert_ne!(drawn(1), drawn(2));
}
