//! What peers do while nobody plays.

use api::{Outcome, Reply, Request};
use driftmoor_sim::{Folder, Loopback};
use rules::Action;
use wire::{ActionId, Admission, Identity, World};

use crate::telling::secs;

const ADA: usize = 0;
const BO: usize = 1;

fn friends(count: u8) -> Loopback {
    let identity = |number| Identity::from_secret([number + 1; 32]);
    let world = World { admission: Admission::Relaxed, ..World::new([1; 32], 1, 1) }.founded_by(identity(0).id());
    let folders = (0..count).map(|number| {
        let ((invite, records, chunks, guard), addr) = (Default::default(), ([198, 51, number, 1], 7470).into());
        Folder { game: &rules::Driftmoor, identity: identity(number), world, addr, invite, records, chunks, guard }
    });
    let mut peers = Loopback::new(secs(1_800_000_000), folders);
    peers.found(ADA);
    peers.save(ADA, hello()).unwrap();
    for friend in 1..count.into() {
        peers.rejoin(friend, ADA).unwrap();
        peers.save(friend, hello()).unwrap();
    }
    peers.run_for(secs(20));
    peers
}

fn hello() -> Action {
    Action::Say { text: "hello".into() }
}

fn seen_by_bo(peers: &mut Loopback) -> u32 {
    peers.look(BO).unwrap().view.present
}

#[test]
fn an_avatar_leaves_play_with_its_last_client_but_not_while_a_page_reloads() {
    let mut peers = friends(3);
    peers.disconnect(ADA);
    peers.run_for(secs(30));
    assert_eq!(seen_by_bo(&mut peers), 3);
    peers.connect(ADA);
    peers.request(ADA, Request::Subscribe { resume: None, seen: Vec::new() });
    peers.run_for(secs(120));
    assert_eq!(seen_by_bo(&mut peers), 3, "a client that only listens keeps it in play");

    peers.disconnect(ADA);
    for _ in 0..7 {
        peers.run_for(secs(10));
        peers.connect(ADA);
        peers.request(ADA, Request::Status { tag: 0 });
        peers.disconnect(ADA);
    }
    assert_eq!(seen_by_bo(&mut peers), 2, "nobody has played, however often the status was asked for");
    assert!(peers.status(ADA).waiting.is_empty());
}

#[test]
fn the_next_client_plays_at_once_however_soon_after_the_goodbye_it_comes() {
    for (count, player) in [(1, ADA), (3, ADA), (3, BO), (12, 11)] {
        let mut peers = friends(count);
        for away_ms in [60_000, 60_500, 61_000, 61_020, 61_500, 62_500, 70_000, 300_000] {
            let id = ActionId(peers.look(player).unwrap().last_action.0 + 1);
            peers.disconnect(player);
            peers.run_for(std::time::Duration::from_millis(away_ms));
            peers.connect(player);
            peers.request(player, Request::act(id, hello(), false));
            peers.run_for(secs(1));
            let outcome = peers.replies(player).iter().rev().find_map(|reply| match reply {
                Reply::Outcome { id: of, outcome } if *of == id => Some(outcome),
                _ => None,
            });
            assert!(matches!(outcome, Some(Outcome::Saved { .. })), "of {count}, after {away_ms} ms: {outcome:?}");
            assert_eq!(peers.look(player).unwrap().view.present, u32::from(count));
        }
    }
}

#[test]
fn three_peers_without_clients_write_nothing_and_use_under_a_gigabyte_a_month() {
    /// Those of IP and UDP.
    const HEADERS: u64 = 28;
    let mut peers = friends(3);
    peers.everybody().into_iter().for_each(|peer| peers.disconnect(peer));
    peers.run_for(secs(150));
    let records = |peers: &Loopback| Vec::from_iter((0..3).map(|peer| peers.folder(peer).records.clone()));
    let bytes = |peers: &Loopback, peer| {
        let it = peers.usage(peer);
        it.bytes_sent + it.bytes_received + HEADERS * (it.datagrams_sent + it.datagrams_received)
    };
    let (written, used) = (records(&peers), [0, 1, 2].map(|peer| bytes(&peers, peer)));
    peers.run_for(secs(3 * 3600));
    assert!(records(&peers) == written, "something was written");
    for (peer, before) in used.into_iter().enumerate() {
        let month = (bytes(&peers, peer) - before) * 8 * 30;
        assert!(month < 1_000_000_000, "p{peer} uses {month} bytes a month");
    }
}

#[test]
fn an_idle_cells_clock_outlasts_a_crash_after_days_of_rest() {
    let mut peers = friends(1);
    let before = peers.look(ADA).unwrap().tick;
    peers.disconnect(ADA);
    peers.run_for(secs(150));
    let written = peers.folder(ADA).records.clone();
    peers.run_for(secs(25 * 3600));
    assert!(peers.folder(ADA).records != written, "the clocks run on by the date for only a month");
    peers.kill(&[ADA]);
    peers.start(&[ADA]);
    assert!(peers.look(ADA).unwrap().tick.0 >= before.0 + 25 * 3600 * wire::Tick::PER_SECOND);
}
