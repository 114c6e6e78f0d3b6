//! Compares the log with raft-engine under the peer's contract: `engines log|raft-engine cost|damage`.

use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};
use std::{env, fs, thread};

use driftmoor_store::Log;
use peer::{Edit, Key};
use raft_engine::{Config, Engine, LogBatch, ReadableSize, RecoveryMode};

enum Store {
    Log(Log),
    RaftEngine(Box<Engine>),
}

const SHELVES: u64 = 45;

/// The store, and how many records it found.
fn open(name: &str, dir: &Path, mode: RecoveryMode) -> Option<(Store, usize)> {
    if name == "log" {
        return Log::open(dir).ok().map(|(log, records)| (Store::Log(log), records.0.len()));
    }
    let config = Config {
        dir: dir.display().to_string(),
        recovery_mode: mode,
        recovery_threads: 1,
        target_file_size: ReadableSize::mb(1),
        purge_threshold: ReadableSize::mb(4),
        ..Config::default()
    };
    let (engine, mut count) = (Engine::open(config).ok()?, 0);
    for shelf in engine.raft_groups() {
        let counted = |_: &[u8], _: &[u8]| {
            count += 1;
            true
        };
        engine.scan_raw_messages(shelf, None, None, false, counted).ok()?;
    }
    Some((Store::RaftEngine(Box::new(engine)), count))
}

/// Puts one record, and erases the one that is 2,000 commits old.
fn commit(store: &mut Store, number: u64, value: Vec<u8>) {
    let (shelf, slot) = (number % SHELVES, number / SHELVES);
    let old = slot.checked_sub(2000 / SHELVES);
    match store {
        Store::Log(log) => {
            let put = Edit::Put(Key { shelf: shelf as u32, slot }, value.into());
            let erase = old.map(|old| Edit::Erase { shelf: shelf as u32, slots: old..old + 1 });
            log.commit(&[put].into_iter().chain(erase).collect::<Vec<_>>()).unwrap();
        }
        Store::RaftEngine(engine) => {
            let mut batch = LogBatch::default();
            batch.put(shelf, slot.to_be_bytes().into(), value).unwrap();
            old.inspect(|old| batch.delete(shelf, old.to_be_bytes().into()));
            engine.write(&mut batch, true).unwrap();
            if number.is_multiple_of(500) {
                engine.purge_expired_files().unwrap();
            }
        }
    }
}

fn proc_line(file: &str, key: &str) -> String {
    let text = fs::read_to_string(format!("/proc/self/{file}")).unwrap();
    text.lines().find(|line| line.starts_with(key)).unwrap().split_whitespace().collect::<Vec<_>>().join(" ")
}

fn cost(name: &str, dir: &Path) {
    const COMMITS: u64 = 4000;
    let (mut store, _) = open(name, dir, RecoveryMode::TolerateTailCorruption).unwrap();
    let (mut rng, mut times) = (wire::Rng::with_seed(1), Vec::new());
    for number in 0..COMMITS {
        // Mostly entries, and now and then a checkpoint.
        let mut value = vec![0; if number.is_multiple_of(16) { 16_000 } else { 200 }];
        rng.fill(&mut value);
        let start = Instant::now();
        commit(&mut store, number, value);
        times.push(start.elapsed());
        thread::sleep(Duration::from_millis(5));
    }
    times.sort();
    let stat = fs::read_to_string("/proc/self/stat").unwrap();
    let ticks: u64 = stat.split(' ').skip(13).take(2).map(|field| field.parse::<u64>().unwrap()).sum();
    let at = |share: f64| times[(share * (COMMITS - 1) as f64) as usize];
    println!("{name}: {} us of CPU a commit, p50 {:.2?}, p99 {:.2?}", ticks * 10_000 / COMMITS, at(0.5), at(0.99));
    let lines = [("status", "Threads"), ("smaps_rollup", "Pss:"), ("status", "VmHWM"), ("io", "write_bytes")];
    println!("{}", lines.map(|(file, key)| proc_line(file, key)).join(", "));
}

fn damage(name: &str, root: &Path) {
    let modes = [RecoveryMode::TolerateTailCorruption, RecoveryMode::AbsoluteConsistency];
    for mode in &modes[..if name == "log" { 1 } else { 2 }] {
        for (harm, record) in [("flip", 50), ("flip", 99), ("tear", 99)] {
            let dir = tempfile::tempdir_in(root).unwrap();
            let (mut store, _) = open(name, dir.path(), *mode).unwrap();
            (0..100).for_each(|number| commit(&mut store, number, vec![number as u8; 200]));
            drop(store);
            for file in fs::read_dir(&dir).unwrap().map(|entry| entry.unwrap().path()) {
                let mut bytes = fs::read(&file).unwrap();
                let Some(at) = bytes.windows(200).position(|window| window == [record; 200]) else { continue };
                if harm == "flip" {
                    bytes[at + 100] ^= 1
                } else {
                    bytes.truncate(at + 100)
                }
                fs::write(file, bytes).unwrap();
            }
            let found = open(name, dir.path(), *mode).map(|(_, count)| count);
            println!("{name} {mode:?}: {harm} in record {record} of 100 leaves {found:?}");
        }
    }
}

fn main() {
    let arguments: Vec<_> = env::args().collect();
    let dir = tempfile::tempdir_in(PathBuf::from(env!("CARGO_MANIFEST_DIR"))).unwrap();
    if arguments[2] == "cost" { cost(&arguments[1], dir.path()) } else { damage(&arguments[1], dir.path()) }
}
