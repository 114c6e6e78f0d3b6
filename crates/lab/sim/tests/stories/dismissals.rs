//! What becomes of bans and expulsions when their signers disagree, are dismissed, or are replaced.

use api::{Admission, InviteOptions, Moderation, Reply, Request};
use driftmoor_sim::{Sim, Verdict};
use stage::scenario::{Direction, DiskFate};
use stage::{FOUNDER, PeerNo};
use wire::{CellId, Hash, Identity, KeyText, PeerId, Screening};

use crate::bans::{ban, is_banned, moderate};
use crate::forgeries::is_of_kind;
use crate::invitations::{admit, invitations, invite, seats, uses};
use crate::moderation::appoint;
use crate::small_worlds::world_of;
use crate::telling::{Telling, secs};

pub const MO: PeerNo = PeerNo(1);
pub const MAX: PeerNo = PeerNo(2);
pub const BO: PeerNo = PeerNo(3);
pub const CY: PeerNo = PeerNo(4);

pub fn recovery_key() -> KeyText {
    KeyText::of(&Identity::from_secret([1; 32]))
}

pub fn moderated_world() -> Sim {
    let mut sim = Sim::story("peers.online = 6");
    moderate(&mut sim, FOUNDER, Moderation::NameRecoveryKey { key: recovery_key() }).unwrap();
    [MO, MAX].into_iter().for_each(|moderator| appoint(&mut sim, moderator));
    sim.run_for(secs(15));
    sim
}

fn ban_strangers(sim: &mut Sim, count: u32) {
    let players = (0..count).map(|number: u32| PeerId(Hash::of(&number.to_le_bytes()).0)).collect();
    moderate(sim, MO, Moderation::Ban { players, seconds: None }).unwrap();
    sim.run_for(secs(60));
}

fn dismiss(sim: &mut Sim, moderator: PeerNo, undo: bool) -> bool {
    let is_done = moderate(sim, FOUNDER, Moderation::Dismiss { player: sim.id(moderator), undo }).is_ok();
    sim.run_for(secs(15));
    is_done
}

pub fn take_over(sim: &mut Sim, heir: PeerNo, stolen: bool) {
    moderate(sim, heir, Moderation::TakeOver { key: recovery_key(), stolen }).unwrap();
    sim.run_for(secs(40));
}

pub fn guest_of(sim: &mut Sim, host: PeerNo) -> PeerNo {
    let single = invite(sim, host, uses(1));
    admit(sim, &single)
}

pub fn expels_its_guest(sim: &mut Sim, host: PeerNo) -> bool {
    let used = invitations(sim, host, host).into_iter().find(|it| it.uses == Some(1)).unwrap();
    let reply = sim.ask(host, |tag| Request::Expel { tag, maker: used.maker, invite: used.id, guest: None });
    sim.run_for(secs(15));
    !matches!(reply, Reply::Error { .. })
}

#[track_caller]
fn assert_all_count(sim: &mut Sim, bans: u32) {
    sim.run_for(secs(60));
    sim.peers().for_each(|peer| assert_eq!(moderate(sim, peer, None).unwrap().count, bans, "at {peer}"));
}

#[test]
fn a_dismissal_keeps_the_bans_that_were_made_while_the_founder_was_away() {
    for count in [1, 1000] {
        let mut sim = moderated_world();
        sim.crash(FOUNDER, DiskFate::Kept);
        ban_strangers(&mut sim, count);
        sim.restart(FOUNDER);
        sim.gets_through(30, FOUNDER);
        assert!(dismiss(&mut sim, MO, false) || dismiss(&mut sim, MO, false));
        assert_all_count(&mut sim, count);
    }
}

#[test]
fn a_takeover_keeps_the_bans_that_were_made_while_the_heir_was_away() {
    let mut sim = moderated_world();
    sim.crash(CY, DiskFate::Kept);
    ban(&mut sim, FOUNDER, BO, None).unwrap();
    sim.run_for(secs(30));
    sim.intercept(|_, _, _, packet| if is_of_kind(packet, "BanTalk Digest") { Verdict::Drop } else { Verdict::Pass });
    sim.restart(CY);
    sim.gets_through(30, CY);
    take_over(&mut sim, CY, false);
    sim.intercept(|_, _, _, _| Verdict::Pass);
    assert_all_count(&mut sim, 1);
}

#[track_caller]
fn assert_no_break(sim: &mut Sim, peers: &[PeerNo], bans: u32, seconds: u32) {
    for second in 0..seconds {
        for peer in peers {
            assert_eq!(moderate(sim, *peer, None).unwrap().count, bans, "at {peer}, after {second} s");
        }
        sim.run_for(secs(1));
    }
}

/// Mo has made 3,000 bans, and has just been dismissed.
fn after_a_large_dismissal(before_it: impl FnOnce(&mut Sim)) -> Sim {
    let mut sim = moderated_world();
    ban_strangers(&mut sim, 3000);
    before_it(&mut sim);
    let player = sim.id(MO);
    moderate(&mut sim, FOUNDER, Moderation::Dismiss { player, undo: false }).unwrap();
    sim
}

#[test]
fn many_bans_hold_without_a_break_when_their_signer_is_dismissed() {
    let mut sim = after_a_large_dismissal(|sim| sim.crash(BO, DiskFate::Kept));
    assert_no_break(&mut sim, &[FOUNDER, MO, CY], 3000, 60);
    sim.restart(BO);
    assert_no_break(&mut sim, &[BO], 3000, 60);
    assert!(moderate(&mut sim, BO, None).unwrap().latest.iter().all(|it| it.by == sim.id(FOUNDER)));
}

#[test]
fn so_they_do_through_restarts_and_a_takeover_if_the_founder_is_gone_before_her_copies_have_spread() {
    let mut sim = after_a_large_dismissal(|_| ());
    sim.crash(FOUNDER, DiskFate::Empty);
    assert_no_break(&mut sim, &[MO, CY], 3000, 40);
    sim.crash(CY, DiskFate::UnsyncedLost);
    sim.restart(CY);
    assert_no_break(&mut sim, &[CY], 3000, 40);
    moderate(&mut sim, CY, Moderation::TakeOver { key: recovery_key(), stolen: false }).unwrap();
    assert_no_break(&mut sim, &[BO, CY], 3000, 60);
    let newcomer = guest_of(&mut sim, CY);
    sim.run_for(secs(60));
    assert_no_break(&mut sim, &[newcomer], 3000, 1);
}

#[test]
fn a_ban_that_only_absent_peers_hold_is_not_confirmed_and_is_kept_if_its_signer_returns_in_office() {
    let mut sim = moderated_world();
    let cut = sim.partition(&[MO], Direction::Both);
    assert_eq!(ban(&mut sim, MO, BO, None).unwrap_err(), api::NOT_CONFIRMED);
    sim.mend(cut);
    sim.run_for(secs(30));
    sim.crash(MO, DiskFate::Empty);
    assert!(dismiss(&mut sim, MO, false) && is_banned(&sim, BO));
}

#[test]
fn a_dismissal_keeps_a_confirmed_ban_that_its_signer_never_passed_on() {
    let mut sim = moderated_world();
    sim.intercept(|_, _, _, packet| if is_of_kind(packet, "BanTalk Pages") { Verdict::Drop } else { Verdict::Pass });
    ban(&mut sim, MO, BO, None).unwrap();
    sim.crash(MO, DiskFate::Empty);
    sim.intercept(|_, _, _, _| Verdict::Pass);
    sim.run_for(secs(10));
    assert!(dismiss(&mut sim, MO, false) && is_banned(&sim, BO));
}

#[test]
fn a_ban_that_races_its_signers_dismissal_is_kept_if_it_was_confirmed() {
    let (mut sim, mut outcomes) = (moderated_world(), Vec::new());
    let (player, mut count) = (sim.id(MO), 0);
    for round in 0..12u8 {
        let change = Some(Moderation::Dismiss { player, undo: false });
        sim.request(FOUNDER, Request::Moderate { tag: 9000 + u32::from(round), change, nonce: None });
        sim.run_for(std::time::Duration::from_millis(u64::from(round).pow(2) * 10));
        let players = vec![PeerId([round + 1; 32])];
        let is_confirmed = moderate(&mut sim, MO, Moderation::Ban { players, seconds: None }).is_ok();
        sim.run_for(secs(30));
        let list = moderate(&mut sim, CY, None).unwrap();
        assert!(list.moderators.len() == 1 && (!is_confirmed || list.count == count + 1), "in round {round}");
        outcomes.push(is_confirmed);
        appoint(&mut sim, MO);
        sim.run_for(secs(20));
        count = moderate(&mut sim, CY, None).unwrap().count;
    }
    assert!(outcomes.contains(&true) && outcomes.contains(&false), "{outcomes:?}");
}

#[test]
fn a_confirmed_expulsion_outlasts_a_signer_who_never_passed_it_on() {
    let mut sim = moderated_world();
    let guest = guest_of(&mut sim, CY);
    let used = invitations(&mut sim, CY, CY).remove(0);
    let is_gossip = |packet: &_| is_of_kind(packet, "AdmissionTalk Expulsions");
    sim.intercept(move |_, _, _, packet| if is_gossip(packet) { Verdict::Drop } else { Verdict::Pass });
    let reply = sim.ask(CY, |tag| Request::Expel { tag, maker: used.maker, invite: used.id, guest: None });
    assert!(matches!(reply, Reply::Invitations { is_unconfirmed: false, .. }), "{reply:?}");
    sim.crash(CY, DiskFate::Empty);
    sim.intercept(|_, _, _, _| Verdict::Pass);
    sim.within(60, "it is out", |sim| matches!(sim.admission(guest), Admission::Expelled { .. }));
}

#[test]
fn an_expulsion_by_one_who_is_cut_off_is_not_confirmed() {
    let mut sim = moderated_world();
    guest_of(&mut sim, CY);
    let used = invitations(&mut sim, CY, CY).remove(0);
    sim.partition(&[CY], Direction::Both);
    let reply = sim.ask(CY, |tag| Request::Expel { tag, maker: used.maker, invite: used.id, guest: None });
    assert!(matches!(reply, Reply::Invitations { is_unconfirmed: true, .. }), "{reply:?}");
}

/// The founder has approved of a guest among thousands of keys. No ruling has reached Cy, unless he `hears`.
fn with_an_approved_guest(hears: bool) -> (Sim, wire::Lineage) {
    let mut sim = moderated_world();
    let link = invite(&mut sim, FOUNDER, InviteOptions { screening: Some(Screening::Probation), ..Default::default() });
    let guest = admit(&mut sim, &link);
    let is_lost = move |to, packet: &_| !hears && to == CY && is_of_kind(packet, "BanTalk Pages");
    sim.intercept(move |_, _, to, packet| if is_lost(to, packet) { Verdict::Drop } else { Verdict::Pass });
    let strangers = (0..3000).map(|number: u32| PeerId(Hash::of(&number.to_le_bytes()).0));
    let players = strangers.chain([sim.id(guest)]).collect();
    moderate(&mut sim, FOUNDER, Moderation::Approve { players }).unwrap();
    sim.run_for(secs(60));
    let lineage = sim.lineage(guest).unwrap();
    (sim, lineage)
}

#[test]
fn a_stolen_keys_approvals_hold_without_a_break() {
    let (mut sim, guest) = with_an_approved_guest(true);
    let change = Some(Moderation::TakeOver { key: recovery_key(), stolen: true });
    sim.request(CY, Request::Moderate { tag: 9000, change, nonce: None });
    for _ in 0..180 {
        sim.run_for(secs(1) / 2);
        for peer in [MO, MAX, BO, CY] {
            assert_eq!(sim.peer(peer).unwrap().standing_of(&guest).1, Screening::None, "at {peer}");
        }
    }
    assert!(is_banned(&sim, FOUNDER));
}

#[test]
fn an_heir_who_could_fetch_none_of_them_has_them_from_the_cell() {
    let (mut sim, guest) = with_an_approved_guest(false);
    take_over(&mut sim, CY, true);
    sim.intercept(|_, _, _, _| Verdict::Pass);
    sim.run_for(secs(90));
    for peer in [MO, MAX, BO, CY] {
        assert_eq!(sim.peer(peer).unwrap().standing_of(&guest).1, Screening::None, "at {peer}");
    }
}

#[test]
fn what_a_dismissed_moderator_signs_before_it_hears_of_that_ends_everywhere() {
    let mut sim = moderated_world();
    let cut = sim.partition(&[MO, BO], Direction::Both);
    sim.run_for(secs(10));
    assert!(dismiss(&mut sim, MO, false));
    assert_eq!(ban(&mut sim, MO, CY, None).unwrap_err(), api::NOT_CONFIRMED);
    sim.run_for(secs(10));
    sim.mend(cut);
    assert_all_count(&mut sim, 0);
}

#[test]
fn a_dismissal_keeps_a_ban_on_which_another_has_ruled_since() {
    for lifts in [false, true] {
        let mut sim = moderated_world();
        ban(&mut sim, MO, BO, None).unwrap();
        sim.run_for(secs(15));
        let key = sim.id(BO).to_string();
        if lifts { moderate(&mut sim, MAX, Moderation::Unban { key }) } else { ban(&mut sim, MAX, BO, None) }.unwrap();
        sim.run_for(secs(15));
        assert!(dismiss(&mut sim, MO, false));
        assert_all_count(&mut sim, u32::from(!lifts));
        assert!(dismiss(&mut sim, MAX, true));
        assert_all_count(&mut sim, 1);
    }
}

#[test]
fn undone_bans_stay_undone_when_their_signer_is_appointed_again() {
    for absent in [CY, MO] {
        let mut sim = moderated_world();
        ban(&mut sim, MO, BO, None).unwrap();
        sim.run_for(secs(15));
        sim.crash(absent, DiskFate::Kept);
        assert!(dismiss(&mut sim, MO, true));
        let player = sim.id(MO);
        moderate(&mut sim, FOUNDER, Moderation::Appoint { player }).unwrap();
        sim.restart(absent);
        assert_all_count(&mut sim, 0);
        ban(&mut sim, MO, PeerNo(5), None).unwrap();
        assert_all_count(&mut sim, 1);
    }
}

#[test]
fn guests_whose_approval_is_undone_hand_their_cells_on() {
    for (friends, links, guests_per_link) in [(3, 5, 1), (2, 22, 1), (3, 1, 5)] {
        let mut sim = world_of(friends);
        appoint(&mut sim, MO);
        let options = InviteOptions { screening: Some(Screening::Approval), ..Default::default() };
        let guests = Vec::from_iter((0..links).flat_map(|_| {
            let link = invite(&mut sim, FOUNDER, options.clone());
            Vec::from_iter((0..guests_per_link).map(|_| sim.join_with(link.clone())))
        }));
        sim.run_for(secs(30));
        let players = guests.iter().map(|guest| sim.id(*guest)).collect();
        moderate(&mut sim, MO, Moderation::Approve { players }).unwrap();
        guests.iter().for_each(|guest| sim.gets_through(30, *guest));
        sim.within(120, "they have seats", |sim| seats(sim, &guests) > 0);
        let cells = (0..sim.population().world().cells).map(CellId);
        cells.clone().for_each(|cell| _ = sim.audit_of(FOUNDER, cell));
        sim.run_for(secs(30));

        assert!(dismiss(&mut sim, MO, true));
        sim.within(45, "each is told", |sim| guests.iter().all(|guest| sim.admission(*guest) == Admission::Unapproved));
        sim.within(300, "they hand their cells on", |sim| seats(sim, &guests) == 0);
        sim.crash(FOUNDER, DiskFate::Kept);
        sim.restart(FOUNDER);
        sim.gets_through(30, FOUNDER);
        cells.for_each(|cell| _ = sim.audit_of(FOUNDER, cell));
    }
}

#[test]
fn a_moderator_who_has_banned_everybody_can_be_dismissed() {
    let mut sim = Sim::story("peers.online = 14");
    appoint(&mut sim, MO);
    let players = sim.all_but(&[FOUNDER, MO]).iter().map(|it| sim.id(*it)).collect();
    moderate(&mut sim, MO, Moderation::Ban { players, seconds: None }).unwrap();
    sim.run_for(secs(120));
    assert!(dismiss(&mut sim, MO, true));
    sim.gets_through(90, BO);
}

#[test]
fn a_ban_for_a_time_shortens_no_other_and_brings_back_none_that_was_lifted() {
    let mut sim = moderated_world();
    let cut = sim.partition(&[MAX], Direction::Both);
    ban(&mut sim, MO, BO, None).unwrap();
    sim.run_for(secs(2));
    assert_eq!(ban(&mut sim, MAX, BO, Some(20)).unwrap_err(), api::NOT_CONFIRMED);
    sim.mend(cut);
    assert_all_count(&mut sim, 1);
    ban(&mut sim, MAX, BO, Some(20)).unwrap_err();
    let key = sim.id(BO).to_string();
    moderate(&mut sim, MAX, Moderation::Unban { key }).unwrap();
    assert_eq!(ban(&mut sim, MAX, BO, Some(20)).unwrap().count, 1);
    assert_all_count(&mut sim, 0);
}

#[test]
fn a_ban_for_no_time_is_refused() {
    ban(&mut Sim::story("peers.online = 2"), FOUNDER, MO, Some(0)).unwrap_err();
}

#[test]
fn a_member_whose_ban_has_ended_does_not_apply_again() {
    let mut sim = moderated_world();
    ban(&mut sim, MO, BO, Some(10)).unwrap();
    sim.run_for(secs(30));
    let link = invite(&mut sim, FOUNDER, uses(1));
    sim.crash(BO, DiskFate::Kept);
    sim.restart_with(BO, link);
    assert!(!sim.peer(BO).unwrap().is_applying());
}

#[test]
fn a_stolen_first_key_stays_banned_through_every_takeover() {
    let mut sim = moderated_world();
    [BO, CY].into_iter().for_each(|heir| take_over(&mut sim, heir, true));
    assert_all_count(&mut sim, 2);
    assert!(is_banned(&sim, FOUNDER) && is_banned(&sim, BO));
}

#[test]
fn a_replaced_first_key_expels_nobody_and_can_be_declared_stolen_later() {
    let mut sim = moderated_world();
    let heir = guest_of(&mut sim, FOUNDER);
    take_over(&mut sim, heir, false);
    assert!(!expels_its_guest(&mut sim, FOUNDER));
    take_over(&mut sim, heir, true);
    assert!(is_banned(&sim, FOUNDER) && sim.admission(heir) == Admission::Admitted);
}

#[test]
fn undoing_a_thiefs_expulsions_leaves_those_that_others_signed() {
    let mut sim = moderated_world();
    let host = guest_of(&mut sim, FOUNDER);
    let guest = guest_of(&mut sim, host);
    assert!(expels_its_guest(&mut sim, host) && expels_its_guest(&mut sim, FOUNDER));
    sim.peers().for_each(|peer| sim.crash(peer, DiskFate::Kept));
    sim.peers().for_each(|peer| sim.restart(peer));
    sim.run_for(secs(20));
    take_over(&mut sim, CY, true);
    let lineages = [host, guest].map(|peer| sim.lineage(peer).unwrap());
    assert_eq!(lineages.map(|it| sim.peer(BO).unwrap().knows_of_expulsion(&it)), [false, true]);
}

#[test]
fn a_takeover_from_a_second_keys_thief_that_is_given_again_accuses_no_other_key() {
    let mut sim = moderated_world();
    take_over(&mut sim, BO, false);
    take_over(&mut sim, CY, true);
    moderate(&mut sim, CY, Moderation::TakeOver { key: recovery_key(), stolen: true }).unwrap_err();
    assert_all_count(&mut sim, 1);
    assert!(is_banned(&sim, BO) && !is_banned(&sim, FOUNDER));
}

#[test]
fn a_stolen_second_key_is_banned_alone_and_its_expulsions_are_undone_for_good() {
    let mut sim = moderated_world();
    take_over(&mut sim, BO, false);
    let victim = guest_of(&mut sim, BO);
    assert!(expels_its_guest(&mut sim, BO) && sim.admission(victim) != Admission::Admitted);
    let friend = guest_of(&mut sim, BO);
    for heir in [CY, MAX] {
        take_over(&mut sim, heir, true);
        sim.crash(MO, DiskFate::Kept);
        sim.restart(MO);
        [victim, friend].into_iter().for_each(|guest| sim.gets_through(60, guest));
        assert!(is_banned(&sim, BO) && !sim.peer(MO).unwrap().knows_of_expulsion(&sim.lineage(victim).unwrap()));
    }
}

#[test]
fn a_ban_is_lifted_by_no_fewer_than_eight_digits() {
    let (mut sim, players) = (Sim::story("peers.online = 2"), vec![PeerId([0xed; 32])]);
    moderate(&mut sim, FOUNDER, Moderation::Ban { players, seconds: None }).unwrap();
    let lifts =
        ["Ed", "ededede", "edededed"].map(|it| moderate(&mut sim, FOUNDER, Moderation::Unban { key: it.into() }));
    assert_eq!(lifts.map(|it| it.is_ok()), [false, false, true]);
}

#[test]
fn a_plain_takeover_leaves_a_pardoned_first_key_unbanned() {
    let mut sim = moderated_world();
    take_over(&mut sim, BO, true);
    take_over(&mut sim, MAX, false);
    assert_all_count(&mut sim, 1);
    let key = sim.id(FOUNDER).to_string();
    moderate(&mut sim, MAX, Moderation::Unban { key }).unwrap();
    take_over(&mut sim, CY, false);
    assert_all_count(&mut sim, 0);
}

#[test]
fn a_founder_who_replaced_another_key_can_declare_the_first_one_stolen() {
    let mut sim = moderated_world();
    [BO, CY].into_iter().for_each(|heir| take_over(&mut sim, heir, false));
    let declared = [BO, CY, CY].map(|it| moderate(&mut sim, it, Moderation::DisownFirstKey { key: recovery_key() }));
    assert_eq!(declared.map(|it| it.is_ok()), [false, true, true]);
    assert_all_count(&mut sim, 1);
    assert!(is_banned(&sim, FOUNDER));
}
