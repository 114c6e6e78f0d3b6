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

#[test]
fn a_chunk_that_only_the_copies_of_a_small_world_have_is_served_at_the_second_asking() {
    let (net, mut chunks) = (&mut Net::of_a_lone_peer(), Chunks::default());
    let (asker, page) = (Contact::new(PeerId([1; 32]), ([127, 0, 0, 1], 100).into()), Blob::Bytes("a page".into()));
    let hash = page.name().hash;
    chunks.serve(net, asker, hash, link::Class::Repair, GROUP_SIZE);
    assert!(net.effects.iter().any(|it| matches!(it, Effect::ReadChunk(read) if *read == hash)));
    chunks.on_read(net, hash, Some(&page));
    chunks.on_stored(net, hash);
    assert!(chunks.read(net, hash, Reader::Peer(asker, link::Class::Repair)));

    chunks.on_read(net, hash, Some(&page));
    net.now += SPARE_AT_MOST;
    chunks.collect(net, None, net.now);
    assert!(!chunks.has(hash), "nothing here needs it");
}

mod in_a_successor {
    use overlay::Key;
    use wire::World;

    use super::*;
    use crate::net::Quest;

    const CELL: CellId = CellId(7);

    fn peer(n: u8) -> Contact {
        Contact::new(PeerId([n; 32]), ([127, 0, 0, 1], 100 + u16::from(n)).into())
    }

    fn page(n: u8) -> Blob {
        Blob::Bytes(vec![n; 100].into())
    }

    fn asked(chunks: &Chunks) -> Vec<(Contact, ChunkRef)> {
        chunks.asked.iter().map(|ask| (ask.holder, ask.chunk)).collect()
    }

    /// Peer 1 is the founder, and among the `holders`. The recruit's old folder has page 0, and lacks pages 1 and 2.
    fn recruit_that_has_found_an_old_host(net: &mut Net, holders: Vec<Contact>) -> Chunks {
        let (mut chunks, old) = (Chunks::default(), World { secret: [9; 32], ..net.world });
        let wanted = [0, 1, 2].map(|n| page(n).name());
        chunks.inherit(old, Some(peer(1).id));
        chunks.pin(&wanted);
        chunks.gather(net, CELL, &wanted, Source { holders, ahead: GROUP_SIZE - 1 }, peer(1).id);
        for (chunk, contents) in wanted.iter().zip([Some(page(0)), None, None]) {
            chunks.on_read(net, chunk.hash, contents.as_ref());
            chunks.tend(net);
            assert_eq!(asked(&chunks), []);
        }
        let old_key = Key::of_cell(&old, CELL);
        assert!(net.quests.values().any(|it| matches!(it, Quest::OldHosts(CELL, key) if *key == old_key)));
        chunks.on_old_hosts(net, CELL, vec![peer(1), peer(2)]);
        chunks
    }

    #[test]
    fn what_the_own_old_folder_lacks_comes_from_the_old_hosts_and_not_from_the_founder() {
        for holders in [vec![peer(1)], [1, 3, 4, 5, 6].map(peer).to_vec()] {
            let net = &mut Net::of_a_lone_peer();
            let mut chunks = recruit_that_has_found_an_old_host(net, holders);
            for _ in 0..2 {
                net.now += Duration::from_secs(2);
                chunks.tend(net);
                let [(holder, chunk)] = asked(&chunks)[..] else { panic!("{:?}", asked(&chunks)) };
                assert_eq!(holder, peer(2));
                let body = [1, 2].map(page).into_iter().find(|it| it.name() == chunk).unwrap();
                chunks.on_answer(net, holder, chunk.hash, ChunkTalk::Have, &body);
            }
            assert!((0..3).all(|n| chunks.is_present(page(n).name().hash)) && asked(&chunks).is_empty());
        }
    }

    #[test]
    fn the_founder_is_asked_once_the_old_hosts_have_been_silent() {
        let net = &mut Net::of_a_lone_peer();
        let mut chunks = recruit_that_has_found_an_old_host(net, vec![peer(1)]);
        net.now += Duration::from_secs(3);
        chunks.tend(net);
        assert!(asked(&chunks).iter().any(|(holder, _)| *holder == peer(1)));
    }
}
