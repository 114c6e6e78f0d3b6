//! The rules of `docs/ARCHITECTURE.md` that the compiler cannot keep.

use std::fs;
use std::path::{Path, PathBuf};

/// In the order in which they may import each other: each only those before it.
const CORE: &str = "wire game protocol link overlay group peer rules bot api";
const SHELLS: &str =
    "os store client node lab/judge lab/stage lab/sim lab/swarm lab/live lab/cli lab/fuzz lab/formats models";
/// These serve any game, so they import none of [`GAME`], unless for a binary of their own.
const PLATFORM: &str = "wire game protocol link overlay group peer os store client node";
const GAME: [&str; 3] = ["rules", "bot", "api"];
/// These know nothing of any game, so of our crates they import only `wire`.
const PLUMBING: [&str; 3] = ["link", "overlay", "group"];

/// Libraries that have been read for I/O, clocks and randomness, as the core uses them. Read a new one before adding it.
const PURE_LIBRARIES: &str = "blake3 branches bs58 bytes data-encoding ed25519-dalek fastrand postcard raft \
    rustc-hash serde smallvec slog thiserror toml tracing ts-rs";
/// The parts of `std` through which a run could differ from the last. `std::{` could hide any of them.
const IMPURE_PATHS: &str = "std::{ std::env std::fs std::io std::os std::process std::thread";
const IMPURE_WORDS: &str = "Instant SystemTime UNIX_EPOCH HashMap HashSet RandomState UdpSocket TcpStream \
    TcpListener ToSocketAddrs thread_local println eprintln dbg";
/// The one exception. TLS draws real random bytes, which show only in ciphertext, and QUIC's interface has `std`'s types of
/// time. So `link` may import these, and one of its files may have these words, in code that reads no clock but for an origin.
const QUIC_LIBRARIES: [&str; 3] = ["quinn-proto", "ring", "rustls"];
const QUIC_FILE: &str = "link/src/transport/quic.rs";
const QUIC_WORDS: [&str; 3] = ["Instant", "SystemTime", "UNIX_EPOCH"];
const LONGEST_FILE: usize = 700;

fn crates() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).with_file_name("crates")
}

fn files_under(dir: &Path) -> Vec<PathBuf> {
    let entries = fs::read_dir(dir).unwrap().map(|entry| entry.unwrap().path());
    entries.flat_map(|path| if path.is_dir() { files_under(&path) } else { vec![path] }).collect()
}

fn sources_under(dir: &Path) -> impl Iterator<Item = (PathBuf, String)> {
    let sources = files_under(dir).into_iter().filter(|path| path.extension().is_some_and(|end| end == "rs"));
    sources.map(|path| (path.clone(), fs::read_to_string(path).unwrap()))
}

fn dependencies(folder: &str) -> toml::Table {
    let manifest: toml::Table = fs::read_to_string(crates().join(folder).join("Cargo.toml")).unwrap().parse().unwrap();
    manifest.get("dependencies").and_then(toml::Value::as_table).cloned().unwrap_or_default()
}

fn imports(folder: &str) -> Vec<String> {
    dependencies(folder).into_iter().map(|(name, _)| name).collect()
}

#[test]
fn imports_point_only_up_the_list_of_crates() {
    let order: Vec<_> = CORE.split(' ').chain(SHELLS.split(' ')).collect();
    for manifest in files_under(&crates()).iter().filter(|path| path.ends_with("Cargo.toml")) {
        let folder = manifest.parent().unwrap().strip_prefix(crates()).unwrap().to_str().unwrap();
        let place = order.iter().position(|listed| *listed == folder);
        let place = place.unwrap_or_else(|| panic!("give {folder} its place in this test's list"));
        let forbidden = &order[if PLUMBING.contains(&folder) { 1 } else { place }..];
        for import in imports(folder) {
            assert!(!forbidden.iter().any(|other| Path::new(other).ends_with(&import)), "{folder} imports {import}");
        }
    }
}

#[test]
fn the_platform_does_not_know_this_game() {
    for folder in PLATFORM.split(' ') {
        for (import, terms) in dependencies(folder) {
            let optional = terms.get("optional").is_some();
            assert!(optional || !GAME.contains(&import.as_str()), "{folder} imports {import}");
        }
    }
}

#[test]
fn the_core_does_no_io_reads_no_clock_and_draws_no_randomness_of_its_own() {
    for folder in CORE.split(' ') {
        for import in imports(folder) {
            let known = CORE.split(' ').chain(PURE_LIBRARIES.split(' ')).any(|known| known == import);
            let known = known || folder == "link" && QUIC_LIBRARIES.contains(&import.as_str());
            assert!(known, "{folder} imports {import}, which is not known to be pure");
        }
        for (path, text) in sources_under(&crates().join(folder).join("src")) {
            for (number, line) in (1..).zip(text.lines()) {
                let code = line.split("//").next().unwrap_or_default();
                let words = code.split(|c: char| !c.is_alphanumeric() && c != '_');
                let mut words = words.filter(|word| !(path.ends_with(QUIC_FILE) && QUIC_WORDS.contains(word)));
                let word = words.find(|word| IMPURE_WORDS.split(' ').any(|impure| impure == *word));
                let found = word.or(IMPURE_PATHS.split(' ').find(|impure| code.contains(impure)));
                assert_eq!(found, None, "at {}:{number}", path.display());
            }
        }
    }
}

#[test]
fn quic_reads_the_clock_only_for_its_origin() {
    let folder = crates().join("link/src");
    let readings = sources_under(&folder).flat_map(|(_, text)| {
        let reads = |line: &&str| ["::now", ".elapsed("].iter().any(|call| line.contains(call));
        text.lines().filter(reads).map(String::from).collect::<Vec<_>>()
    });
    assert_eq!(readings.collect::<Vec<_>>(), ["static ORIGIN: LazyLock<Instant> = LazyLock::new(Instant::now);"]);
}

#[test]
fn only_one_module_knows_the_raft_crate() {
    let group = crates().join("group/src");
    for (path, text) in sources_under(&group).filter(|(path, _)| !path.starts_with(group.join("node"))) {
        assert!(!text.contains("raft::") && !text.contains(".raft"), "{} reaches into it", path.display());
    }
}

#[test]
fn only_one_crate_of_the_peer_knows_the_operating_system() {
    for folder in ["store", "client", "node"] {
        for (path, text) in sources_under(&crates().join(folder).join("src")) {
            let code = text.split("#[cfg(test)]\nmod tests {").next().filter(|_| !path.ends_with("tests.rs"));
            for sign in ["std::os", "::unix", "rustix", "cfg(unix", "cfg(windows", "target_os", "\"/proc", "\"/dev"] {
                assert!(
                    !code.unwrap_or_default().contains(sign),
                    "{} has {sign}, which belongs in `os`",
                    path.display()
                );
            }
        }
    }
}

#[test]
fn no_file_is_overgrown_and_no_work_is_put_off() {
    for (path, text) in sources_under(&crates()) {
        assert!(text.lines().count() <= LONGEST_FILE, "split {} by concept", path.display());
        for excuse in ["todo!(", "unimplemented!(", "#[ignore"] {
            assert!(!text.contains(excuse), "{} has {excuse}", path.display());
        }
    }
}
