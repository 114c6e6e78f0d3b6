//! Real files, in memory-backed storage if there is any.
//!
//! No fuzzer gets past a checksum by itself, so an input's first byte may ask for good ones to be added.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::Path;

use peer::{Edit, Key};
use store::{KEY_FILE, LOG_FILE, Log, MarkFile, PROFILE_FILE, Profile};
use tempfile::TempDir;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::peers;
use crate::tape::{self, IDENTITIES, NEXT, contact};

const SALT: u64 = 7;

thread_local! {
    static FOLDER: TempDir =
        TempDir::with_prefix_in("driftmoor-fuzz-", os::memory_dir().unwrap_or_else(std::env::temp_dir)).unwrap();
    /// One file under three names.
    static SMALL: (File, MarkFile) = FOLDER.with(|folder| {
        let (folder, peer) = (folder.path(), contact(0).id);
        let (key, mark) = (folder.join(KEY_FILE), MarkFile::path(folder, peer, folder).unwrap());
        let file = File::create(&key).unwrap();
        [folder.join(PROFILE_FILE), mark].iter().for_each(|name| std::fs::hard_link(&key, name).unwrap());
        (file, MarkFile::open(folder, peer, folder).unwrap())
    });
}

fn overwrite(file: &File, bytes: &[u8]) {
    file.write_all_at(bytes, 0).and_then(|()| file.set_len(bytes.len() as u64)).unwrap();
}

fn checksummed(bytes: &[u8]) -> Vec<u8> {
    [bytes, &xxh3_64(bytes).to_le_bytes()].concat()
}

/// The key, the profile and the mark.
pub fn small(input: &[u8]) {
    let Some((how, bytes)) = input.split_first() else { return };
    SMALL.with(|(file, mark)| {
        overwrite(file, &if how % 2 == 0 { bytes.to_vec() } else { checksummed(bytes).repeat(3) });
        mark.read();
    });
    FOLDER.with(|folder| {
        _ = (store::read_identity(folder.path()), store::read_profile(folder.path(), &rules::Driftmoor))
    });
}

pub fn small_seeds() -> Vec<Vec<u8>> {
    let (world, invite, addr) = (peers::world(), Some(peers::invite()), contact(0).addr);
    let profile = Profile {
        rules: rules::id(),
        world,
        invite,
        name: "Ada".into(),
        listen: addr,
        advertise: Some(addr),
        discovery: Default::default(),
        http: addr,
    };
    let values = [wire::encode(&profile), wire::encode(&IDENTITIES[0].secret()), vec![9; 14].into()];
    let copies = values.map(|value| [&wire::DISK_VERSION.to_le_bytes()[..], &value].concat());
    copies
        .iter()
        .flat_map(|copy| [[&[1], &copy[..]].concat(), [vec![0], checksummed(copy).repeat(3)].concat()])
        .collect()
}

/// Each part is a frame's body, or bytes to go into the file as they are. See `store/src/log/format.rs`.
fn log_file(input: &[u8]) -> Vec<u8> {
    let mut file = Vec::new();
    for part in tape::parts(input) {
        match part.split_first() {
            Some((0, header)) => file.extend(checksummed(header)),
            Some((1, body)) => {
                let masks = (file.len() as u64..).step_by(8).map(|at| xxh3_64_with_seed(&at.to_le_bytes(), SALT));
                let body = &Vec::from_iter(body.iter().zip(masks.flat_map(u64::to_le_bytes)).map(|(a, b)| a ^ b));
                let place = (file.len() as u128) << 32 | body.len() as u128;
                file.extend((body.len() as u32).to_le_bytes());
                file.extend((xxh3_64_with_seed(&place.to_le_bytes(), SALT) as u32).to_le_bytes());
                file.extend(xxh3_64_with_seed(body, SALT).to_le_bytes());
                file.extend(body);
            }
            _ => file.extend(part),
        }
    }
    file
}

fn open_log(folder: &Path, input: &[u8]) -> Option<store::Records> {
    std::fs::write(folder.join(LOG_FILE), log_file(input)).unwrap();
    Some(Log::open(folder).ok()?.1)
}

pub fn log(input: &[u8]) {
    FOLDER.with(|folder| open_log(folder.path(), input));
}

pub fn log_seeds() -> Vec<Vec<u8>> {
    let header = [&b"\0driftlog"[..], &wire::DISK_VERSION.to_le_bytes(), &SALT.to_le_bytes()].concat();
    let frame = |edits: &[Edit]| [&[1], &wire::encode(edits)[..]].concat();
    let puts = [1, 2].map(|slot| Edit::Put(Key { shelf: 3, slot }, "value".into()));
    let seed = [header, frame(&puts), frame(&[Edit::Erase { shelf: 3, slots: 0..2 }]), vec![1]].join(NEXT);
    let read = FOLDER.with(|folder| open_log(folder.path(), &seed));
    assert_eq!(read.map(|records| records.0.len()), Some(1), "the log's format has changed, and `log_file` must too");
    vec![seed]
}
