//! Whole peers with real sockets and disks, whose turns the test gives them.

use std::time::Instant;

use std::cell::Cell;

use peer::{Boot, Origin};
use protocol::Request;
use serde_json::Value;
use store::Folder;
use tempfile::TempDir;
use wire::{Admission, Identity, Planted, World};

use super::*;
use crate::mail::{self, Queued};

const CLIENT: ClientId = ClientId(0);
/// For what must happen in the end, even on a loaded machine.
const PATIENCE: Duration = Duration::from_secs(90);

/// A peer with one client, who has subscribed.
struct Machine {
    event_loop: EventLoop,
    #[cfg_attr(not(unix), expect(dead_code))]
    mail: mpsc::Sender<Mail>,
    mailbox: mpsc::Receiver<Mail>,
    replies: mpsc::UnboundedReceiver<Queued>,
    /// Whether the client has a view that it has not been told is stale.
    is_current: bool,
    _folder: (Folder, TempDir),
}

impl Machine {
    fn boot(number: u8, origin: Origin, mut clock: Clock) -> Self {
        let world = World { admission: Admission::Relaxed, ..World::new([1; 32], 1, 1000) };
        let world = world.founded_by(Identity::from_secret([1; 32]).id());
        let (identity, dir) = (Identity::from_secret([number; 32]), TempDir::new().unwrap());
        let (folder, udp) = (Folder::lock(dir.path()).unwrap(), Udp::bind(([127, 0, 0, 1], 0).into()).unwrap());
        let ((mail, mailbox), (outbox, replies)) = (mail::mailbox(), Outbox::new(crate::Json::of::<api::Driftmoor>()));
        let subscribe = Input::Request(CLIENT, Request::Subscribe { resume: None, seen: Vec::new() });
        assert!(
            [Mail::ClientCame(CLIENT, outbox), Mail::Input(subscribe)].into_iter().all(|it| mail.try_send(it).is_ok())
        );
        let from_disk = mail.clone();
        let done = move |input| from_disk.blocking_send(Mail::Input(input)).unwrap_or(());
        let (disk, _) = Disk::open(&folder, Default::default(), None, done).unwrap();

        let now = clock.now();
        let (name, records, chunks) = (format!("P{number}"), Vec::new(), Vec::new());
        let (addr, entropy, planted) = (udp.addr, number.into(), Planted::default());
        let boot = Boot {
            game: &rules::Driftmoor,
            date: Default::default(),
            identity,
            world,
            addr,
            name,
            origin,
            entropy,
            records,
            chunks,
            guard: Default::default(),
            planted,
        };
        let peer = Peer::boot(clock.at(now), boot).unwrap();
        let event_loop = EventLoop::new(peer, clock, udp, disk, LogFormat::default(), None);
        Self { event_loop, mail, mailbox, replies, is_current: false, _folder: (folder, dir) }
    }

    /// Says for how long the event loop would then sleep.
    fn turn(&mut self) -> Duration {
        let mut mail = std::iter::from_fn(|| self.mailbox.try_recv().ok()).collect();
        let span = self.event_loop.turn_alone(&mut mail).unwrap();
        while let Ok((json, _)) = self.replies.try_recv() {
            let reply: Value = serde_json::from_str(&json).unwrap();
            match reply["type"].as_str().unwrap() {
                "view" => self.is_current = reply["scene"]["stale"].is_null(),
                "stale" => self.is_current = reply["why"].is_null(),
                _ => {}
            }
        }
        span
    }
}

fn run_until_current(machines: &mut [&mut Machine]) {
    let start = Instant::now();
    while !machines.iter().all(|machine| machine.is_current) {
        assert!(start.elapsed() < PATIENCE, "gave up waiting for current views");
        std::thread::sleep(Duration::from_millis(1));
        machines.iter_mut().for_each(|machine| _ = machine.turn());
    }
}

#[test]
fn a_laptop_that_wakes_marks_its_view_stale_and_dials_afresh_in_its_first_turn_and_then_heals() {
    thread_local!(static SUSPENDED: Cell<Duration> = const { Cell::new(Duration::ZERO) });
    let mut founder = Machine::boot(1, Origin::Found, Clock::start());
    run_until_current(&mut [&mut founder]);
    let invited = Origin::Invited(founder.event_loop.peer.invite(Default::default()).unwrap());
    let mut laptop = Machine::boot(2, invited, Clock::with(|| SUSPENDED.get()));
    run_until_current(&mut [&mut founder, &mut laptop]);
    let dials = laptop.event_loop.peer.usage().dials;

    // What was on its way to the laptop is lost.
    std::thread::sleep(Duration::from_millis(100));
    while laptop.event_loop.udp.receive(MAX_TURN, |_, _| {}) > 0 {}
    SUSPENDED.set(Duration::from_secs(3600));
    let span = laptop.turn();
    assert!(!laptop.is_current);
    assert!(laptop.event_loop.peer.usage().dials > dials, "it trusts a session that is an hour old");
    assert!(span <= NAP, "it would sleep for {span:?}");
    run_until_current(&mut [&mut founder, &mut laptop]);
}

#[test]
fn a_peer_that_started_before_its_clock_was_set_turns_away_an_expired_invite() {
    // They all start in 1970.
    let mut founder = Machine::boot(1, Origin::Found, Clock::start());
    run_until_current(&mut [&mut founder]);
    let terms = wire::Terms { expires: Some(24 * 3600), ..Default::default() };
    let invited = Origin::Invited(founder.event_loop.peer.invite(terms).unwrap());
    let (mut guest, start) = (Machine::boot(2, invited, Clock::start()), Instant::now());
    while guest.event_loop.peer.admission() != (protocol::Admission::Rejected { why: protocol::Rejection::Expired }) {
        assert!(start.elapsed() < PATIENCE, "{}", guest.event_loop.peer.admission());
        std::thread::sleep(Duration::from_millis(1));
        _ = (founder.turn(), guest.turn());
    }
}

/// A commit waits for as long as the folder is away, on the thread that has made it.
#[cfg(unix)]
#[tokio::test]
async fn a_peer_whose_commit_is_stuck_still_takes_mail_keeps_its_timers_and_leaves() {
    let mut founder = Machine::boot(1, Origin::Found, Clock::start());
    run_until_current(&mut [&mut founder]);
    let Machine { event_loop, mail, mailbox, mut replies, _folder: (_lock, dir), .. } = founder;
    let aside = TempDir::new().unwrap();
    std::fs::rename(dir.path(), aside.path().join("folder")).unwrap();
    let ended = event_loop.start(mailbox).unwrap();
    let story = async {
        let ban = protocol::Moderation::Ban { players: vec![Identity::from_secret([2; 32]).id()], seconds: None };
        // The second is refused, and that refusal waits for the disk behind the first.
        for change in [ban, protocol::Moderation::Unban { key: String::new() }] {
            let request = Input::Request(CLIENT, Request::Moderate { tag: 7, change: Some(change), nonce: None });
            assert!(mail.send(Mail::Input(request)).await.is_ok());
        }
        // Only a timer tells a client that.
        while !replies.recv().await.unwrap().0.contains("disk is full or stalled") {}
        assert!(mail.send(Mail::Input(Input::Leave)).await.is_ok());
        ended.await.unwrap();
    };
    tokio::time::timeout(PATIENCE, story).await.unwrap();
}
