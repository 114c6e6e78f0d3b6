//! One of two voters comes back without the entry that took the other's vote. Earlier releases sent that before they wrote it.

use std::time::Duration;

use api::Restored;
use driftmoor_sim::{Folder, Loopback};
use peer::stored;
use rules::Action;
use wire::{Admission, CellId, Identity, World};

use crate::telling::secs;

struct Pair {
    peers: Loopback,
    coordinator: usize,
    leaver: usize,
}

fn hello() -> Action {
    Action::Say { text: "hello".into() }
}

impl Pair {
    fn new() -> Self {
        let identity = |number| Identity::from_secret([number + 1; 32]);
        let world = World { admission: Admission::Relaxed, ..World::new([1; 32], 1, 1) }.founded_by(identity(0).id());
        let folders = (0..2).map(|number| {
            let ((invite, records, chunks, guard), addr) = (Default::default(), ([198, 51, number, 1], 7470).into());
            Folder { game: &rules::Driftmoor, identity: identity(number), world, addr, invite, records, chunks, guard }
        });
        let mut peers = Loopback::new(secs(1_800_000_000), folders);
        peers.found(0);
        peers.save(0, hello()).unwrap();
        peers.rejoin(1, 0).unwrap();
        let mut pair = Self { peers, coordinator: 0, leaver: 1 };
        pair.settle();
        pair
    }

    fn settle(&mut self) {
        self.peers.save(1, hello()).unwrap();
        self.peers.run_for(secs(60));
        assert!(stored::is_settled_pair(&self.peers.folder(0).shelf(CellId(0))), "the scene is not set");
        self.coordinator = usize::from(self.peers.status(0).hosted[0].coordinator != Some(self.peers.id(0)));
        self.leaver = 1 - self.coordinator;
    }

    fn has_logged_the_demotion(&self, peer: usize) -> bool {
        stored::logged_group(&self.peers.folder(peer).shelf(CellId(0))).unwrap().voters.len() == 1
    }

    /// The leaver loses power once it has acknowledged its demotion. Returns the coordinator's disk as it was just before it wrote that.
    fn part(&mut self) -> Folder {
        let mut before = self.peers.folder(self.coordinator).clone();
        self.peers.say_goodbye(self.leaver);
        for _ in 0..5000 {
            if self.has_logged_the_demotion(self.leaver) {
                self.peers.run_for(Duration::from_millis(15));
                self.peers.cut_the_power(&[self.leaver]);
                return before;
            }
            if !self.has_logged_the_demotion(self.coordinator) {
                before = self.peers.folder(self.coordinator).clone();
            }
            self.peers.run_for(Duration::from_millis(1));
        }
        panic!("the scene is not set");
    }

    fn doubt_once_both_run(&mut self) -> Option<Restored> {
        self.peers.start(&[self.leaver, self.coordinator]);
        self.peers.run_for(secs(30));
        self.peers.status(self.coordinator).restored
    }
}

#[test]
fn a_power_cut_in_the_last_run_before_the_update_casts_no_doubt_however_often_it_has_restarted_since() {
    for lone_starts in 0..3 {
        let mut pair = Pair::new();
        let disk = pair.part();
        pair.peers.roll_back(pair.coordinator, disk);
        pair.peers.predate_serials(&[0, 1]);
        for _ in 0..lone_starts {
            pair.peers.start(&[pair.coordinator]);
            pair.peers.run_for(secs(15));
            pair.peers.cut_the_power(&[pair.coordinator]);
        }
        assert_eq!(pair.doubt_once_both_run(), None, "after {lone_starts} starts alone");
        pair.peers.save(pair.coordinator, hello()).unwrap();
    }
}

#[test]
fn a_disk_that_has_lost_a_demotion_of_this_release_is_contested_though_it_was_once_updated() {
    for was_updated in [false, true] {
        let mut pair = Pair::new();
        if was_updated {
            pair.peers.predate_serials(&[0, 1]);
            pair.peers.start(&[0, 1]);
            pair.settle();
        }
        let disk = pair.part();
        pair.peers.save(pair.coordinator, hello()).unwrap();
        pair.peers.roll_back(pair.coordinator, disk);
        assert_eq!(pair.doubt_once_both_run(), Some(Restored::Contested), "updated: {was_updated}");
    }
}

/// The two disks are those of the power cut above.
#[test]
#[should_panic(expected = "known issue 1610: a disk from before the update has gone on without its saves")]
fn so_is_one_that_has_lost_a_demotion_of_an_earlier_release() {
    let mut pair = Pair::new();
    let disk = pair.part();
    pair.peers.save(pair.coordinator, hello()).unwrap();
    pair.peers.roll_back(pair.coordinator, disk);
    pair.peers.predate_serials(&[0, 1]);
    assert!(
        pair.doubt_once_both_run().is_some(),
        "known issue 1610: a disk from before the update has gone on without its saves"
    );
}

#[test]
fn a_folder_is_a_known_copy_from_its_first_write_until_it_is_confirmed() {
    let Pair { mut peers, .. } = Pair::new();
    let is_known_copy = |peers: &Loopback| stored::is_known_copy(&Vec::from_iter(peers.folder(0).records.clone()));
    peers.cut_the_power(&[0, 1]);
    peers.start(&[0]);
    peers.run_for(secs(10));
    assert!(!is_known_copy(&peers) && !stored::is_known_copy(&[]));

    let mut copy = peers.folder(0).clone();
    copy.guard.copied = true;
    peers.roll_back(0, copy);
    for _ in 0..2 {
        peers.start(&[0]);
        peers.run_for(secs(10));
        assert!(is_known_copy(&peers));
        peers.cut_the_power(&[0]);
    }
    peers.start(&[0, 1]);
    peers.save(0, hello()).unwrap();
    assert!(!is_known_copy(&peers));
}
