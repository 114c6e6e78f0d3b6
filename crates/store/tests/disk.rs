//! A folder as a running peer uses it.

use std::fs::{self, File};
use std::io;
use std::path::Path;
use std::sync::mpsc::{Receiver, channel};

use driftmoor_store::{Chunks, Contents, Disk, Folder, Profile, Seed};
use peer::{Batch, Edit, Input, Key, Mark};
use tempfile::tempdir;
use wire::{Blob, Bytes, ChunkRef, Hash, Identity, World};

const KEY: Key = Key { shelf: 4, slot: 2 };

fn seed(dir: &Path, marks: &Path) {
    let addr = "127.0.0.1:0".parse().unwrap();
    let world = World::new([1; 32], 2, 9);
    let profile = Profile { world, invite: None, name: "Ada".into(), listen: addr, advertise: None, http: addr };
    let records = vec![(KEY, "seeded".into())];
    let identity = &Identity::from_secret([5; 32]);
    Seed { identity, profile: &profile, records, mark: Some((marks, Mark([1; 16]))) }.write(dir).unwrap();
}

fn open(dir: &Path, marks: &Path) -> (Disk, Contents, Receiver<Input>) {
    let folder = Folder::lock(dir).unwrap();
    let (sender, done) = channel();
    let peer = driftmoor_store::read_identity(dir).unwrap().unwrap().id();
    let (disk, contents) = Disk::open(&folder, peer, Some(marks), move |input| drop(sender.send(input))).unwrap();
    (disk, contents, done)
}

#[test]
fn the_mark_follows_the_log_and_does_not_move_with_the_folder() {
    let root = tempdir().unwrap();
    let [dir, moved, marks] = ["dir", "moved", "marks"].map(|name| root.path().join(name));
    seed(&dir, &marks);
    let (disk, contents, done) = open(&dir, &marks);
    assert_eq!((contents.records, contents.mark), (vec![(KEY, "seeded".into())], Some(Mark([1; 16]))));

    let batch = |seq, value: &'static str| Batch {
        seq,
        edits: vec![Edit::Put(KEY, value.into())],
        mark: Mark([seq as u8; 16]),
    };
    disk.write(vec![batch(1, "first"), batch(2, "second")]);
    assert!(matches!(done.recv(), Ok(Input::Written { seq: 2 })));
    let (_, contents, _) = open(&dir, &marks);
    assert_eq!((contents.records, contents.mark), (vec![(KEY, "second".into())], Some(Mark([2; 16]))));

    fs::rename(&dir, &moved).unwrap();
    assert_eq!(open(&moved, &marks).1.mark, None);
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

#[test]
fn a_chunk_write_that_stalls_and_then_fails_its_fsync_holds_up_no_batch_and_is_made_again() {
    let (dir, marks) = (tempdir().unwrap(), tempdir().unwrap());
    seed(dir.path(), marks.path());
    let (disk, _, done) = open(dir.path(), marks.path());
    let (chunks, bytes) = (Chunks::of(dir.path()), Bytes::from(vec![7; ChunkRef::MAX_LEN as usize]));
    let hash = Hash::of(&bytes);
    // A pipe blocks a write that is bigger than its buffer, and cannot be synced.
    let draft = chunks.path(hash).with_extension("draft");
    rustix::fs::mkfifoat(rustix::fs::CWD, &draft, rustix::fs::Mode::RWXU).unwrap();

    disk.store_chunk(hash, bytes.clone());
    let mut pipe = File::open(draft).unwrap();
    disk.write(vec![Batch { seq: 1, edits: vec![Edit::Put(KEY, "meanwhile".into())], mark: Mark([2; 16]) }]);
    assert!(matches!(done.recv(), Ok(Input::Written { seq: 1 })));

    assert_eq!(io::copy(&mut pipe, &mut io::sink()).unwrap(), bytes.len() as u64);
    assert!(matches!(done.recv(), Ok(Input::ChunkStored(_))));
    assert!(chunks.read(hash).unwrap() == Some(bytes));
}
