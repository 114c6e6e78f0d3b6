use super::*;
use crate::sizes::{ENDANGERED, GROUP_SIZE};

#[test]
fn endangered_cells_whose_holders_send_nothing_do_not_hold_up_other_copies() {
    let (net, mut chunks) = (&mut Net::of_a_lone_peer(), Chunks::default());
    let holder = |n: u8| Contact::new(PeerId([n; 32]), ([127, 0, 0, 1], 100 + u16::from(n)).into());
    let chunk = |n: u8| ChunkRef { hash: Hash::of(&[n]), len: 64 << 10 };
    for (cell, ahead) in (0..).zip([ENDANGERED - 1, ENDANGERED - 1, ENDANGERED - 1, GROUP_SIZE - 1]) {
        let numbers = 6 * cell..6 * (cell + 1);
        let wanted = Vec::from_iter(numbers.clone().map(chunk));
        chunks.pin(&wanted);
        chunks.fetch(net, CellId(cell.into()), &wanted, Source { holders: numbers.map(holder).collect(), ahead });
    }
    let asks_for_the_last_cell = |_: &u32| {
        net.now = chunks.wake();
        chunks.tend(net);
        chunks.asked.iter().any(|ask| (18..24).any(|n| ask.chunk == chunk(n)))
    };
    let half_seconds = (1..120).find(asks_for_the_last_cell);
    assert!(half_seconds.is_some_and(|it| (10..=20).contains(&it)), "after {half_seconds:?} half seconds");
}
