use peer::{Edit, Key};
use stage::{PeerNo, Population, Scenario};
use wire::Bytes;

use super::*;

/// A disk whose fsync takes 10 ms, and which has batch 1 on it.
struct Bench {
    disk: Disk,
    conditions: Conditions,
}

impl Bench {
    fn new() -> Self {
        let sound = Conditions::sound(&Population::new(&Scenario::default()).traits(PeerNo(0)));
        let conditions = Conditions { fsync: Duration::from_millis(10), ..sound };
        let mut bench = Self { disk: Disk::default(), conditions };
        bench.write(0, 1);
        assert_eq!(bench.next_written(), (10, 1));
        bench
    }

    fn write(&mut self, ms: u64, seq: u64) {
        let edits = vec![Edit::Put(Key { shelf: 7, slot: 1000 + seq }, Bytes::new())];
        self.disk.write(Batch { seq, edits, mark: Mark([seq as u8; 16]), counter: None });
        self.disk.start(Time(ms * 1000), &self.conditions);
    }

    fn next_written(&mut self) -> (u64, u64) {
        let (now, mut inputs) = (self.disk.next_wake(), Vec::new());
        self.disk.finish(now, &self.conditions, &mut |_, _| {}, &mut inputs);
        let [Input::Written { seq }] = inputs[..] else { panic!("{inputs:?}") };
        (now.0 / 1000, seq)
    }
}

#[test]
fn batches_that_come_during_an_fsync_share_the_next() {
    let mut bench = Bench::new();
    (2..=4).for_each(|seq| bench.write(20 + seq, seq));
    assert_eq!([bench.next_written(), bench.next_written()], [(32, 2), (42, 4)]);
}

#[test]
fn a_chunk_that_waits_behind_erasures_is_stored_though_they_tell_the_peer_nothing() {
    let (Bench { mut disk, conditions }, mut inputs) = (Bench::new(), Vec::new());
    let (now, blob) = (Time(20_000), Blob::Bytes(Bytes::from_static(b"a page")));
    (0..3).for_each(|n| disk.submit(now, ChunkJob::Erase(Hash::of(&[n]))));
    disk.submit(now, ChunkJob::Store(blob.name(), blob));
    disk.start(now, &conditions);
    while disk.next_wake() < Time::NEVER {
        disk.finish(disk.next_wake(), &conditions, &mut |_, _| {}, &mut inputs);
    }
    assert!(matches!(inputs[..], [Input::ChunkStored(_)]));
}

#[test]
fn a_full_disk_stalls_and_loses_nothing() {
    let mut bench = Bench::new();
    bench.conditions.disk_full = true;
    bench.write(20, 2);
    assert_eq!(bench.disk.next_wake(), Time::NEVER);
    bench.conditions.disk_full = false;
    bench.write(50, 3);
    assert_eq!((bench.next_written(), bench.disk.contents.records.iter().count()), ((60, 3), 3));
}

#[test]
fn each_fate_leaves_its_own_records_and_only_a_kept_disk_keeps_its_mark() {
    for (fate, records) in [(DiskFate::Kept, 3), (DiskFate::UnsyncedLost, 2), (DiskFate::Old, 1), (DiskFate::Empty, 0)]
    {
        let mut bench = Bench::new();
        bench.disk.back_up();
        bench.write(20, 2);
        bench.next_written();
        (3..=4).for_each(|seq| bench.write(40, seq));
        bench.disk.crash(fate, &mut Rng::with_seed(1), &mut |_, _| {});
        assert_eq!(bench.disk.contents.records.iter().count(), records);
        assert_eq!(bench.disk.guard.mark, (fate == DiskFate::Kept).then_some(Mark([2; 16])));
    }
}

#[test]
fn a_damaged_chunk_is_listed_until_it_is_read() {
    let (mut bench, blob) = (Bench::new(), Blob::Bytes(Bytes::from_static(b"a page")));
    let (disk, chunk) = (&mut bench.disk, blob.name());
    disk.contents.store(chunk, blob.clone());
    assert_eq!(disk.contents.read(chunk.hash), Some(blob));
    disk.crash(DiskFate::Corrupt, &mut Rng::with_seed(1), &mut |_, _| {});
    let contents = &mut disk.contents;
    assert_eq!((contents.chunks(), contents.read(chunk.hash), contents.chunks()), (vec![chunk], None, vec![]));
}
