//! A folder as a running peer uses it.

use std::fs;
use std::path::Path;
use std::sync::mpsc::{Receiver, channel};

use driftmoor_store::{Chunks, Contents, Disk, Folder, MarkFile, Marks, Outside, Profile, Seed};
use peer::{Batch, Boot, Edit, Effect, Input, Key, Mark, Origin, Peer};
use tempfile::tempdir;
use wire::{Blob, Bytes, Hash, Identity, Planted, Time, World};

const KEY: Key = Key { shelf: 4, slot: 2 };

fn seed(dir: &Path, marks: &Path) {
    let addr = "127.0.0.1:0".parse().unwrap();
    let world = World::new([1; 32], 2, 9);
    let profile = Profile {
        rules: rules::id(),
        world,
        invite: None,
        name: "Ada".into(),
        listen: addr,
        advertise: None,
        discovery: Default::default(),
        http: addr,
    };
    let records = vec![(KEY, "seeded".into())];
    let identity = &Identity::from_secret([5; 32]);
    Seed { identity, profile: &profile, records, mark: Some((&Marks::Dir(marks.into()), Mark([1; 16]))) }
        .write(dir)
        .unwrap();
}

fn open(dir: &Path, marks: &Path) -> (Disk, Contents, Receiver<Input>) {
    let folder = Folder::lock(dir).unwrap();
    let (sender, done) = channel();
    let peer = driftmoor_store::read_identity(dir).unwrap().unwrap().id();
    let outside = Outside { mark: Some(MarkFile::open(marks, peer, dir).unwrap()), ..Outside::default() };
    let (disk, contents) = Disk::open(&folder, outside, None, move |input| drop(sender.send(input))).unwrap();
    (disk, contents, done)
}

#[test]
fn the_mark_follows_the_log_and_does_not_move_with_the_folder() {
    let root = tempdir().unwrap();
    let [dir, moved, marks] = ["dir", "moved", "marks"].map(|name| root.path().join(name));
    seed(&dir, &marks);
    let (disk, contents, done) = open(&dir, &marks);
    assert_eq!((contents.records, contents.guard.mark), (vec![(KEY, "seeded".into())], Some(Mark([1; 16]))));

    let batch = |seq, value: &'static str| Batch {
        seq,
        edits: vec![Edit::Put(KEY, value.into())],
        mark: Mark([seq as u8; 16]),
        counter: None,
    };
    disk.write(vec![batch(1, "first"), batch(2, "second")]);
    assert!(matches!(done.recv(), Ok(Input::Written { seq: 2 })));
    let (_, contents, _) = open(&dir, &marks);
    assert_eq!((contents.records, contents.guard.mark), (vec![(KEY, "second".into())], Some(Mark([2; 16]))));

    fs::rename(&dir, &moved).unwrap();
    assert_eq!(open(&moved, &marks).1.guard.mark, None);
}

#[test]
fn any_thread_may_commit_what_is_queued_and_the_end_leaves_nothing_queued_and_allows_nothing_more() {
    let (dir, marks) = (tempdir().unwrap(), tempdir().unwrap());
    seed(dir.path(), marks.path());
    let (disk, _, done) = open(dir.path(), marks.path());
    let log = disk.committer();
    let queue = |seq: u8| {
        let edits = vec![Edit::Put(KEY, vec![seq].into())];
        log.queue(vec![Batch { seq: seq.into(), edits, mark: Mark([seq; 16]), counter: None }])
    };
    assert!(queue(1) && queue(2) && matches!(log.commit(), Some(Input::Written { seq: 2 })));
    assert!(!log.queue(Vec::new()) && queue(3));
    drop(disk);
    assert!(matches!(Vec::from_iter(done)[..], [Input::Written { seq: 3 }]));
    assert!(queue(4) && log.commit().is_none());
    let (_, contents, _) = open(dir.path(), marks.path());
    assert_eq!((contents.records, contents.guard.mark), (vec![(KEY, vec![3].into())], Some(Mark([3; 16]))));
}

#[test]
fn a_chunk_in_the_copy_of_the_world_need_not_be_fetched_again_after_a_start() {
    let (dir, marks) = (tempdir().unwrap(), tempdir().unwrap());
    seed(dir.path(), marks.path());
    let hash = Hash::of(b"mural");
    open(dir.path(), marks.path()).0.copies().keep_chunk(hash, b"mural").unwrap();
    let (disk, contents, done) = open(dir.path(), marks.path());
    assert_eq!(contents.chunks, [wire::ChunkRef { hash, len: 5 }]);
    disk.read_chunk(hash);
    assert!(matches!(done.recv(), Ok(Input::ChunkRead(_, Some(_)))));
}

#[test]
fn a_damaged_chunk_reads_as_missing_and_is_removed() {
    let (dir, marks) = (tempdir().unwrap(), tempdir().unwrap());
    seed(dir.path(), marks.path());
    let (chunks, hash) = (Chunks::of(dir.path()), Hash::of(b"mural"));
    chunks.seed(hash, b"murel").unwrap();
    let (disk, contents, done) = open(dir.path(), marks.path());
    assert_eq!(contents.chunks.len(), 1);
    disk.read_chunk(hash);
    assert!(matches!(done.recv(), Ok(Input::ChunkRead(_, None))));
    assert_eq!(chunks.list().unwrap(), []);
}

#[test]
fn a_damaged_chunk_is_mended_from_the_copy_of_the_world_or_else_in_it_too() {
    let (dir, marks) = (tempdir().unwrap(), tempdir().unwrap());
    seed(dir.path(), marks.path());
    let (disk, _, done) = open(dir.path(), marks.path());
    let (chunks, copied) = (Chunks::of(dir.path()), Chunks::of(&dir.path().join(driftmoor_store::COPIES_DIR)));
    let [apart, linked] = ["mural", "pages"].map(|contents| Blob::Bytes(contents.into()).name());
    chunks.seed(apart.hash, b"murel").and_then(|()| disk.copies().keep_chunk(apart.hash, b"mural")).unwrap();
    disk.read_chunk(apart.hash);
    assert!(matches!(done.recv(), Ok(Input::ChunkRead(_, Some(_)))));
    assert!(chunks.read(apart.hash).unwrap().is_some());

    chunks.seed(linked.hash, b"pages").and_then(|()| disk.copies().link_chunk(linked)).unwrap();
    fs::write(chunks.path(linked.hash), "pagez").unwrap();
    disk.read_chunk(linked.hash);
    assert!(matches!(done.recv(), Ok(Input::ChunkRead(_, None))));
    assert!(!disk.copies().has_chunk(linked.hash));
    let aside = chunks.path(linked.hash).with_extension("damaged");
    assert_eq!(fs::read(&aside).unwrap(), b"pagez", "it may be the last there is");
    disk.store_chunk(linked.hash, "pages".into());
    assert!(matches!(done.recv(), Ok(Input::ChunkStored(_))));
    assert!(
        disk.copies().link_chunk(linked).unwrap() && copied.read(linked.hash).unwrap().is_some() && !aside.exists()
    );
}

#[cfg(unix)]
#[test]
fn a_chunk_that_cannot_be_opened_reads_as_missing_and_is_left_alone() {
    let (dir, marks) = (tempdir().unwrap(), tempdir().unwrap());
    seed(dir.path(), marks.path());
    let (disk, _, done) = open(dir.path(), marks.path());
    let hash = Hash::of(b"mural");
    let path = Chunks::of(dir.path()).path(hash);
    std::os::unix::fs::symlink(&path, &path).unwrap();
    disk.read_chunk(hash);
    assert!(matches!(done.recv_timeout(std::time::Duration::from_secs(10)), Ok(Input::ChunkRead(_, None))));
    assert!(path.is_symlink());
}

#[test]
fn a_chunk_that_cannot_be_stored_holds_up_only_itself_until_it_can() {
    let (dir, marks) = (tempdir().unwrap(), tempdir().unwrap());
    seed(dir.path(), marks.path());
    let (disk, _, done) = open(dir.path(), marks.path());
    let [stuck, free] = [Bytes::from("stuck"), Bytes::from("free")];
    let obstacle = Chunks::of(dir.path()).path(Hash::of(&stuck));
    fs::create_dir(&obstacle).unwrap();

    disk.store_chunk(Hash::of(&stuck), stuck.clone());
    disk.read_chunk(Hash::of(&stuck));
    disk.store_chunk(Hash::of(&free), free.clone());
    assert!(matches!(done.recv(), Ok(Input::ChunkStored(hash)) if hash == Hash::of(&free)));

    fs::remove_dir(&obstacle).unwrap();
    assert!(matches!(done.recv(), Ok(Input::ChunkStored(hash)) if hash == Hash::of(&stuck)));
    assert!(matches!(done.recv(), Ok(Input::ChunkRead(_, Some(Blob::Bytes(bytes)))) if bytes == stuck));
}

#[cfg(target_os = "linux")]
#[test]
fn a_chunk_write_that_stalls_and_then_fails_its_fsync_holds_up_no_batch_and_is_made_again() {
    let (dir, marks) = (tempdir().unwrap(), tempdir().unwrap());
    seed(dir.path(), marks.path());
    let (disk, _, done) = open(dir.path(), marks.path());
    let (chunks, bytes) = (Chunks::of(dir.path()), Bytes::from(vec![7; wire::ChunkRef::MAX_LEN as usize]));
    let hash = Hash::of(&bytes);
    // A pipe blocks a write that is bigger than its buffer, and cannot be synced.
    let draft = chunks.path(hash).with_extension("draft");
    rustix::fs::mkfifoat(rustix::fs::CWD, &draft, rustix::fs::Mode::RWXU).unwrap();

    disk.store_chunk(hash, bytes.clone());
    let mut pipe = fs::File::open(draft).unwrap();
    disk.write(vec![Batch {
        seq: 1,
        edits: vec![Edit::Put(KEY, "meanwhile".into())],
        mark: Mark([2; 16]),
        counter: None,
    }]);
    assert!(matches!(done.recv(), Ok(Input::Written { seq: 1 })));

    assert_eq!(std::io::copy(&mut pipe, &mut std::io::sink()).unwrap(), bytes.len() as u64);
    assert!(matches!(done.recv(), Ok(Input::ChunkStored(_))));
    assert!(chunks.read(hash).unwrap() == Some(bytes));
}

/// Here nothing heeds the limit, so it is the wall that is tested.
#[test]
fn writes_wait_at_the_limit_until_erasing_or_compacting_has_made_room() {
    const LIMIT: u64 = 3_000_000;
    let dir = tempdir().unwrap();
    let (sender, done) = channel();
    let folder = Folder::lock(dir.path()).unwrap();
    let (disk, _) =
        Disk::open(&folder, Outside::default(), Some(LIMIT), move |input| drop(sender.send(input))).unwrap();
    let lengths =
        |dir: &Path| fs::read_dir(dir).unwrap().flatten().flat_map(|it| it.metadata()).map(|it| it.len()).sum();
    let taken = || -> u64 { [lengths(dir.path()), lengths(&dir.path().join("chunks"))].iter().sum::<u64>() };

    let chunks = [1, 2, 3].map(|number| Bytes::from(vec![number; 1_000_000]));
    chunks.iter().for_each(|chunk| disk.store_chunk(Hash::of(chunk), chunk.clone()));
    // The third has been tried by the time that a later job is done.
    disk.store_chunk(Hash::of(b"small"), "small".into());
    let stored = |count| done.iter().take(count).map(|input| format!("{input:?}")).collect::<Vec<_>>();
    let name = |bytes: &[u8]| format!("{:?}", Input::ChunkStored(Hash::of(bytes)));
    assert_eq!(stored(3), [name(&chunks[0]), name(&chunks[1]), name(b"small")]);
    disk.erase_chunk(Hash::of(&chunks[0]));
    assert_eq!(stored(1), [name(&chunks[2])]);

    for seq in 1..30 {
        disk.write(vec![Batch {
            seq,
            edits: vec![Edit::Put(KEY, vec![0; 50_000].into())],
            mark: Mark([0; 16]),
            counter: None,
        }]);
        assert!(matches!(done.recv(), Ok(Input::Written { .. })) && taken() <= LIMIT);
    }
}

#[test]
fn a_mark_that_a_crash_left_behind_the_log_catches_up_at_the_next_start() {
    let (dir, marks) = (tempdir().unwrap(), tempdir().unwrap());
    seed(dir.path(), marks.path());
    let identity = Identity::from_secret([5; 32]);
    let boot = Boot {
        game: &rules::Driftmoor,
        date: Default::default(),
        identity: identity.clone(),
        world: World::new([1; 32], 2, 9),
        addr: "127.0.0.1:1".parse().unwrap(),
        name: "Ada".into(),
        origin: Origin::Found,
        entropy: 1,
        records: Vec::new(),
        chunks: Vec::new(),
        guard: Default::default(),
        planted: Planted::default(),
    };
    let (mut peer, (disk, _, done)) = (Peer::boot(Time(0), boot).unwrap(), open(dir.path(), marks.path()));
    let mut write = || {
        let mut effects = Vec::new();
        peer.flush(Time(0), &mut effects);
        let mut batches = effects.into_iter().filter_map(|it| if let Effect::Write(it) = it { Some(it) } else { None });
        let batch = batches.next().expect("a founder has things to write");
        let mark = batch.mark;
        disk.write(vec![batch]);
        peer.handle(Time(0), done.recv().unwrap());
        mark
    };
    let (earlier, later) = (write(), write());
    let file = MarkFile::open(marks.path(), identity.id(), dir.path()).unwrap();
    file.keep(earlier).unwrap();
    open(dir.path(), marks.path());
    assert_eq!(file.read(), Some(later));

    let of_another_life = Mark([9; 16]);
    file.keep(of_another_life).unwrap();
    open(dir.path(), marks.path());
    assert_eq!(file.read(), Some(of_another_life));
}

#[test]
fn an_idle_peer_mends_its_log() {
    damage_the_log_of_a_peer(false);
}

#[test]
fn so_does_one_that_ends_just_after_the_damage() {
    damage_the_log_of_a_peer(true);
}

fn damage_the_log_of_a_peer(ends: bool) {
    let (dir, marks) = (tempdir().unwrap(), tempdir().unwrap());
    seed(dir.path(), marks.path());
    let running = open(dir.path(), marks.path());
    let log = fs::File::options().write(true).open(dir.path().join("log")).unwrap();
    std::io::Write::write_all(&mut &log, &[0xff; 60]).unwrap();
    drop(log);
    let _running = Some(running).filter(|_| !ends);
    let is_mended = (0..600).any(|_| {
        std::thread::sleep(std::time::Duration::from_millis(100));
        driftmoor_store::read_whole(dir.path()).is_ok_and(|records| records.0.contains_key(&KEY))
    });
    assert!(is_mended);
}

#[cfg(unix)]
#[test]
fn nothing_is_confirmed_or_written_elsewhere_while_the_folder_is_away() {
    for is_replaced in [false, true] {
        let root = tempdir().unwrap();
        let [dir, aside, marks] = ["dir", "aside", "marks"].map(|name| root.path().join(name));
        seed(&dir, &marks);
        let (disk, _, done) = open(&dir, &marks);
        let [theirs, ours] = ["theirs", "ours"].map(|it| (Hash::of(it.as_bytes()), Bytes::from(it)));
        fs::rename(&dir, &aside).unwrap();
        if is_replaced {
            seed(&dir, &root.path().join("their marks"));
            Chunks::of(&dir).create_dir().unwrap();
            Chunks::of(&dir).seed(theirs.0, &theirs.1).unwrap();
        }
        let contents =
            || (fs::read(dir.join("log")).ok(), Chunks::of(&dir).list().unwrap(), dir.join("copies").exists());
        let before = contents();

        disk.erase_chunk(theirs.0);
        disk.store_chunk(ours.0, ours.1.clone());
        // It is enough for a compaction.
        let edits = vec![Edit::Put(KEY, vec![7; 3 << 20].into())];
        disk.write(vec![Batch { seq: 1, edits, mark: Mark([2; 16]), counter: None }]);
        assert!(disk.copies().keep_chunk(ours.0, &ours.1).is_err());
        assert!(done.recv_timeout(std::time::Duration::from_secs(1)).is_err());
        assert!(contents() == before);

        let _ = fs::remove_dir_all(&dir);
        fs::rename(&aside, &dir).unwrap();
        assert_eq!(done.iter().take(2).count(), 2);
        assert_eq!(driftmoor_store::read_whole(&dir).unwrap().0[&KEY].len(), 3 << 20);
    }
}

/// As in a world that has outgrown its copies, where nobody renews them.
#[test]
fn copies_give_way_to_the_replicas_unasked() {
    let (dir, (sender, done)) = (tempdir().unwrap(), channel());
    let folder = Folder::lock(dir.path()).unwrap();
    let (disk, _) = Disk::open(&folder, Outside::default(), Some(8_000_000), move |it| drop(sender.send(it))).unwrap();
    let [copied, hosted @ ..] = [1, 2, 3].map(|number| Bytes::from(vec![number; 3_000_000]));
    disk.copies().keep_chunk(Hash::of(&copied), &copied).unwrap();
    hosted.iter().for_each(|chunk| disk.store_chunk(Hash::of(chunk), chunk.clone()));
    for _ in hosted {
        assert!(matches!(done.recv_timeout(std::time::Duration::from_secs(60)), Ok(Input::ChunkStored(_))));
    }
}
