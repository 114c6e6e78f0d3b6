//! The shim and the faults, shown on ordinary programs.

use std::io::Read;
use std::process::Stdio;
use std::time::{Duration, Instant, SystemTime};

use stage::{Population, Scenario};
use store::{CHUNKS_DIR, KEY_FILE, LOG_FILE};

use super::*;

struct Desk {
    computer: Computer,
    conditions: Conditions,
    scratch: Scratch,
}

impl Desk {
    fn new(adjust: impl FnOnce(&mut Conditions)) -> Self {
        let scratch = Scratch::new(&std::env::temp_dir()).unwrap();
        let mut conditions = Conditions::sound(&Population::new(&Scenario::default()).traits(PeerNo(0)));
        adjust(&mut conditions);
        let places = Places::of(&scratch, PeerNo(0));
        fs::create_dir_all(places.folder.join(CHUNKS_DIR)).unwrap();
        fs::create_dir_all(&places.marks).unwrap();
        Self { computer: Computer::new(places, &conditions).unwrap(), conditions, scratch }
    }

    /// What the program printed, if it succeeded.
    fn run(&mut self, line: &str) -> Option<String> {
        let mut words = line.split(' ');
        let mut command = Command::new(words.next().unwrap());
        command.args(words).current_dir(&self.computer.places.folder);
        command.stdin(Stdio::null()).stdout(Stdio::piped()).stderr(Stdio::null());
        let (child, mut printed) = (self.computer.start(command).unwrap(), String::new());
        child.stdout.take().unwrap().read_to_string(&mut printed).unwrap();
        let succeeded = child.wait().unwrap().success();
        self.computer.reap();
        assert!(self.computer.has_loaded_shim());
        succeeded.then_some(printed)
    }

    fn write(&self, name: &str, bytes: &[u8]) {
        fs::write(self.computer.places.folder.join(name), bytes).unwrap();
    }

    fn read(&self, name: &str) -> Option<Vec<u8>> {
        fs::read(self.computer.places.folder.join(name)).ok()
    }

    fn crash(&mut self, fate: DiskFate) {
        self.computer.crash(fate, &mut Rng::with_seed(1)).unwrap();
    }
}

#[test]
fn a_sync_takes_at_least_the_disks_time_and_its_real_time_is_counted() {
    let mut desk = Desk::new(|conditions| conditions.fsync = Duration::from_millis(700));
    let began = Instant::now();
    desk.run("dd if=/dev/zero of=log count=1 conv=fdatasync").unwrap();
    assert!(began.elapsed() >= Duration::from_millis(700));
    let mut syncs = Syncs::default();
    desk.computer.count_syncs(&mut syncs);
    assert_eq!(syncs.real_us.len(), 1);
}

#[test]
fn a_process_waits_for_its_share_of_a_core() {
    let mut desk = Desk::new(|conditions| conditions.cores = Some(0.01));
    let began = Instant::now();
    // It reads the clock after each block. No core fills 500 MB in under 10 ms.
    desk.run("dd if=/dev/zero of=/dev/null bs=1M count=500 status=progress").unwrap();
    assert!(began.elapsed() >= Duration::from_millis(500));
}

#[test]
fn a_full_disk_refuses_writes_in_the_folder_only_and_only_while_it_is_full() {
    let mut desk = Desk::new(|conditions| conditions.disk_full = true);
    assert!(desk.run("dd if=/dev/zero of=log count=1").is_none());
    assert!(desk.run("dd if=/dev/zero of=../p0-outside count=1").is_some());
    desk.computer.set_conditions(&Conditions { disk_full: false, ..desk.conditions });
    assert!(desk.run("dd if=/dev/zero of=log count=1").is_some());
}

#[test]
fn a_power_cut_loses_what_was_not_synced_even_by_an_earlier_process_and_nothing_else() {
    let mut desk = Desk::new(|_| {});
    desk.write("ones", &[1; 4096]);
    desk.write("roomy", &[0; 16384]);
    for file in ["growing", "roomy"] {
        desk.run(&format!("dd if=ones of={file} bs=4096 conv=notrunc,fsync")).unwrap();
        desk.run(&format!("dd if=ones of={file} bs=4096 seek=1 conv=notrunc")).unwrap();
    }
    desk.crash(DiskFate::Kept);
    assert_eq!(desk.read("growing").unwrap(), [1; 8192]);
    assert!(desk.computer.places.marks.exists());

    desk.crash(DiskFate::UnsyncedLost);
    for (file, len) in [("growing", 4096..8192), ("roomy", 16384..16385)] {
        let bytes = desk.read(file).unwrap();
        let kept = bytes.iter().take_while(|byte| **byte == 1).count();
        assert!((4096..8192).contains(&kept) && len.contains(&bytes.len()) && !bytes[kept..].contains(&1));
    }
    assert!(!desk.computer.places.marks.exists());
}

#[test]
fn a_wall_clock_jumps_by_its_offset() {
    let mut desk = Desk::new(|conditions| conditions.clock_offset.micros = -600_000_000);
    let now = || SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs();
    let (before, told, after) = (now(), desk.run("date +%s").unwrap(), now());
    assert!((before..=after).contains(&(told.trim().parse::<u64>().unwrap() + 600)));
}

#[test]
fn a_slow_clock_stretches_a_sleep_and_stays_behind_when_it_is_mended() {
    let mut desk = Desk::new(|conditions| conditions.clock_rate = 0.01);
    let began = Instant::now();
    desk.run("sleep 0.012").unwrap();
    assert!(began.elapsed() >= Duration::from_millis(1200));
    desk.computer.set_conditions(&Conditions { clock_rate: 1.0, ..desk.conditions });
    let told: f64 = desk.run("date +%s.%N").unwrap().trim().parse().unwrap();
    assert!(SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs_f64() - told > 1.1);
}

#[test]
fn a_disk_comes_back_corrupt_old_or_empty_and_the_backup_is_never_harmed() {
    let mut desk = Desk::new(|_| {});
    let chunk = "chunks/a";
    [KEY_FILE, LOG_FILE, chunk].into_iter().for_each(|name| desk.write(name, b"first"));
    desk.computer.places.back_up().unwrap();
    desk.write(LOG_FILE, b"later");
    desk.write("chunks/b", b"later");

    desk.crash(DiskFate::Corrupt);
    let flips = desk.read(chunk).unwrap().into_iter().zip(b"first").map(|(now, was)| (now ^ was).count_ones());
    assert_eq!(flips.sum::<u32>(), 1);
    desk.crash(DiskFate::Old);
    let first = Some(b"first".to_vec());
    assert_eq!([LOG_FILE, chunk, "chunks/b"].map(|name| desk.read(name)), [first.clone(), first.clone(), None]);
    desk.crash(DiskFate::Empty);
    assert_eq!([KEY_FILE, LOG_FILE, chunk].map(|name| desk.read(name)), [first, None, None]);
}

#[test]
fn no_process_outlives_the_thread_that_started_it_and_no_file_outlives_the_run() {
    let mut desk = Desk::new(|_| {});
    std::thread::scope(|scope| {
        scope.spawn(|| {
            let mut command = Command::new("sleep");
            command.arg("600").stdin(Stdio::null());
            desk.computer.start(command).unwrap();
            while !desk.computer.has_loaded_shim() {
                std::thread::yield_now();
            }
        });
    });
    assert!(!desk.computer.process.as_mut().unwrap().wait().unwrap().success());
    desk.computer.reap();
    let places = [desk.scratch.disk.clone(), desk.scratch.memory.clone()];
    drop(desk);
    assert!(!places.iter().any(|place| place.exists()));
}
