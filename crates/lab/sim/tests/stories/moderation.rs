//! Newcomers who need approval, reports, erasures, and replacing the founder's key.

use api::{Admission, Inbox, InviteOptions, Moderation, Outcome, Refusal, Reply, Request};
use driftmoor_sim::Sim;
use rules::{Action, Erasure, Spot};
use stage::scenario::DiskFate;
use stage::{FOUNDER, PeerNo};
use wire::{ActionId, Data, Identity, Invite, KeyText, Screening};

use crate::bans::{ban, is_banned, moderate};
use crate::invitations::{admit, home, invitations, invite, is_served, seats, uses};
use crate::telling::{Telling, busy_world, secs};

const ON_PROBATION: Outcome = Outcome::Refused { why: Refusal::OnProbation };

fn link(sim: &mut Sim, screening: Screening) -> Invite {
    invite(sim, FOUNDER, InviteOptions { screening: Some(screening), ..InviteOptions::default() })
}

fn inbox(sim: &mut Sim, reader: PeerNo) -> Option<Inbox> {
    let Reply::Inbox { inbox, .. } = sim.ask(reader, |tag| Request::Inbox { tag }) else { return None };
    Some(inbox)
}

pub fn appoint(sim: &mut Sim, moderator: PeerNo) {
    moderate(sim, FOUNDER, Moderation::Appoint { player: sim.id(moderator) }).unwrap();
    sim.within(30, "it has heard", |sim| moderate(sim, moderator, None).unwrap().may_ban);
}

fn approve(sim: &mut Sim, by: PeerNo, guests: &[PeerNo]) -> bool {
    let players = guests.iter().map(|it| sim.id(*it)).collect();
    moderate(sim, by, Moderation::Approve { players }).is_ok()
}

#[test]
fn a_newcomer_waits_outside_until_it_is_approved_and_can_sign_no_key_past_that() {
    let (mut sim, moderator) = (busy_world("peers.online = 10"), PeerNo(9));
    let (link, cell) = (link(&mut sim, Screening::Approval), sim.cell_of(moderator).unwrap());
    appoint(&mut sim, moderator);
    sim.crash(FOUNDER, DiskFate::Kept);
    let guest = sim.join_with(link);
    sim.run_for(secs(90));
    assert_eq!((sim.admission(guest), seats(&mut sim, &[guest])), (Admission::Unapproved, 0));
    assert!(!is_served(&mut sim, guest, cell) && !approve(&mut sim, PeerNo(8), &[guest]));
    assert!(inbox(&mut sim, moderator).unwrap().newcomers.iter().map(|it| it.player).eq([sim.id(guest)]));
    assert!(approve(&mut sim, moderator, &[guest]));
    sim.gets_through(15, guest);
    assert_eq!(inbox(&mut sim, moderator), Some(Inbox::default()));

    let back_door = invite(&mut sim, guest, InviteOptions::default());
    let second_key = sim.join_with(back_door);
    sim.run_for(secs(20));
    assert!(sim.admission(second_key) == Admission::Unapproved && !is_served(&mut sim, second_key, cell));
    sim.assert_promises_kept();
}

#[test]
fn a_world_of_none_but_the_approved_runs_without_its_founder_and_lets_in_one_who_was_approved_while_away() {
    let mut sim = Sim::story("peers.online = 1");
    let link = link(&mut sim, Screening::Approval);
    let guests = [(); 12].map(|()| sim.join_with(link.clone()));
    sim.run_for(secs(20));
    sim.crash(guests[0], DiskFate::Empty);
    assert_eq!(inbox(&mut sim, FOUNDER).unwrap().newcomers.len(), guests.len());
    assert!(approve(&mut sim, FOUNDER, &guests));
    guests[1..].iter().for_each(|guest| sim.gets_through(20, *guest));
    sim.run_for(secs(90));
    let link = Invite { contacts: vec![sim.contact(FOUNDER), sim.contact(guests[1])], ..link };
    sim.crash(FOUNDER, DiskFate::Kept);
    sim.restart_with(guests[0], link);
    guests.iter().for_each(|guest| sim.gets_through(30, *guest));
    sim.assert_promises_kept();
}

#[test]
fn a_newcomer_on_probation_plays_but_is_not_heard_even_if_its_own_peer_sends_the_line() {
    let mut sim = Sim::story("peers.online = 10");
    let link = link(&mut sim, Screening::Probation);
    let guest = admit(&mut sim, &link);
    sim.saves(guest, Action::Walk { to: Spot::CENTRE });
    assert_eq!(sim.say(guest, "buy gold"), ON_PROBATION);
    // Its own peer cannot refuse a retry.
    sim.request(guest, Request::act(ActionId(9), Action::Say { text: "buy gold".into() }, true));
    sim.run_for(secs(30));
    assert_eq!(sim.look(guest).view.chat, []);

    assert!(approve(&mut sim, FOUNDER, &[guest]));
    sim.gets_through(15, guest);
    let back_door = invite(&mut sim, guest, InviteOptions::default());
    let second_key = admit(&mut sim, &back_door);
    assert_eq!(sim.say(second_key, "buy gold"), ON_PROBATION);
}

#[test]
fn a_report_reaches_a_moderator_who_is_never_online_with_the_reporter() {
    let (mut sim, [moderator, reporter, rogue]) = (Sim::story("peers.online = 14"), [11, 12, 13].map(PeerNo));
    appoint(&mut sim, moderator);
    sim.run_for(secs(1));
    sim.crash(moderator, DiskFate::Kept);
    let (by, player, cell) = (sim.id(reporter), sim.id(rogue), sim.cell_of(reporter));
    let reply = sim.ask(reporter, |tag| Request::Report { tag, player, text: "sells\r\ngold".into() });
    assert!(matches!(reply, Reply::Posted { breach: None, .. }), "{reply:?}");
    let keeper = sim.coordinator(home(&sim, FOUNDER)).filter(|it| ![reporter, rogue].contains(it));
    keeper.into_iter().chain([reporter]).for_each(|peer| sim.crash(peer, DiskFate::Empty));
    sim.restart(moderator);
    sim.run_for(secs(10));

    let [report] = &inbox(&mut sim, moderator).unwrap().reports[..] else { panic!("there is one report") };
    assert_eq!((report.by, report.player, report.cell, &*report.text), (by, player, cell, "sells gold"));
    assert_eq!(inbox(&mut sim, rogue), None);
    for (peer, left) in [(rogue, 1), (moderator, 0)] {
        sim.ask(peer, |tag| Request::Resolve { tag, reports: vec![report.number] });
        assert_eq!(inbox(&mut sim, moderator).unwrap().reports.len(), left);
    }
}

#[test]
fn a_moderator_finds_a_player_who_has_gone_offline_far_away_and_erases_its_name() {
    let (mut sim, moderator, rogue) = (Sim::story("peers.online = 12"), PeerNo(10), PeerNo(11));
    let (player, last) = (sim.id(rogue), sim.population().world().cells - 1);
    let far = (0..last)
        .rev()
        .map(wire::CellId)
        .find(|it| ![moderator, rogue].iter().any(|peer| sim.cell_of(*peer) == Some(*it)))
        .unwrap();
    sim.saves(rogue, Action::Rename { name: "Rude".into() });
    sim.travel(rogue, far);
    sim.crash(rogue, DiskFate::Kept);
    let action = Action::Erase { what: Erasure::Name { player }, old: Data::default() };
    let erase = |sim: &mut Sim| {
        sim.ask(moderator, |tag| Request::Intervene { tag, cell: far, action: action.clone(), nonce: None })
    };
    assert!(matches!(erase(&mut sim), Reply::Error { .. }));
    appoint(&mut sim, moderator);
    assert!(
        matches!(sim.ask(moderator, |tag| Request::Locate { tag, player }), Reply::Located { cell, .. } if cell == far)
    );
    assert!(matches!(erase(&mut sim), Reply::Posted { breach: None, .. }));
    sim.restart(rogue);
    sim.gets_through(20, rogue);
    assert_eq!(sim.look(rogue).view.chat.pop().unwrap().name, format!("Drifter {player:.4}"));
    sim.assert_promises_kept();
}

#[test]
fn the_recovery_key_makes_another_the_founder_and_undoes_what_a_thief_did() {
    for stolen in [false, true] {
        let (mut sim, heir, banned) = (Sim::story("peers.online = 12"), PeerNo(10), PeerNo(11));
        let [key, other] = [1, 2].map(|byte| KeyText::of(&Identity::from_secret([byte; 32])));
        moderate(&mut sim, FOUNDER, Moderation::NameRecoveryKey { key: key.clone() }).unwrap();
        moderate(&mut sim, FOUNDER, Moderation::NameRecoveryKey { key: other.clone() }).unwrap_err();
        let single = invite(&mut sim, FOUNDER, uses(1));
        let expelled = admit(&mut sim, &single);
        let used = invitations(&mut sim, FOUNDER, FOUNDER).into_iter().find(|it| it.uses == Some(1)).unwrap();
        sim.ask(FOUNDER, |tag| Request::Expel { tag, maker: used.maker, invite: used.id, guest: None });
        ban(&mut sim, FOUNDER, banned, None).unwrap();
        sim.run_for(secs(60));

        moderate(&mut sim, heir, Moderation::TakeOver { key: other, stolen }).unwrap_err();
        moderate(&mut sim, heir, Moderation::TakeOver { key, stolen }).unwrap();
        sim.run_for(secs(60));
        let (founder, player) = (Some(sim.id(heir)), sim.id(PeerNo(9)));
        assert!(sim.peers().all(|peer| moderate(&mut sim, peer, None).unwrap().founder == founder));
        assert_eq!(
            [is_banned(&sim, FOUNDER), !is_banned(&sim, banned), sim.admission(expelled) == Admission::Admitted],
            [stolen; 3]
        );
        ban(&mut sim, FOUNDER, PeerNo(9), None).unwrap_err();
        moderate(&mut sim, FOUNDER, Moderation::Appoint { player }).unwrap_err();
        moderate(&mut sim, heir, Moderation::Appoint { player }).unwrap();
        sim.gets_through(20, if stolen { expelled } else { FOUNDER });
        sim.assert_promises_kept();
    }
}

#[test]
fn the_recovery_key_works_after_a_thief_has_banned_everybody() {
    let (mut sim, heir) = (Sim::story("peers.online = 20"), PeerNo(10));
    let (key, victims) = (KeyText::of(&Identity::from_secret([1; 32])), sim.all_but(&[FOUNDER]));
    moderate(&mut sim, FOUNDER, Moderation::NameRecoveryKey { key: key.clone() }).unwrap();
    sim.run_for(secs(30));
    let players = victims.iter().map(|it| sim.id(*it)).collect();
    moderate(&mut sim, FOUNDER, Moderation::Ban { players, seconds: None }).unwrap();
    sim.run_for(secs(300));
    moderate(&mut sim, heir, Moderation::TakeOver { key, stolen: true }).unwrap();
    victims.iter().for_each(|victim| sim.gets_through(90, *victim));
    assert!(is_banned(&sim, FOUNDER));
    sim.assert_promises_kept();
}

#[test]
fn what_is_left_of_a_sealed_page_is_with_every_voter_once_an_entry_is_erased() {
    let (mut sim, writer) = (Sim::story("peers.online = 12"), PeerNo(11));
    (1..=4).for_each(|byte| sim.saves(writer, Action::Write { data: Data(vec![byte; 16 << 10].into()) }));
    sim.run_for(secs(30));
    let api::Scene { cell, view, .. } = sim.look(writer);
    let hash = view.pages.last().unwrap().hash;
    let Reply::Read { data: old, .. } = sim.ask(FOUNDER, |tag| Request::Read { tag, cell, hash }) else {
        panic!("no page")
    };
    let entry = rules::read_page(&old.0).unwrap().pop().unwrap();
    let what = Erasure::Entries { page: Some(hash), player: entry.player, tick: Some(entry.tick) };
    let reply =
        sim.ask(FOUNDER, |tag| Request::Intervene { tag, cell, action: Action::Erase { what, old }, nonce: None });
    assert!(matches!(reply, Reply::Posted { breach: None, .. }), "{reply:?}");
    sim.run_for(secs(3));
    let rest = sim.look(writer).view.pages.last().unwrap().hash;
    assert!(rest != hash && sim.voters(cell).iter().all(|voter| sim.is_whole(*voter, rest)));
}

#[test]
fn an_erasure_that_is_sent_again_with_its_nonce_gets_the_first_answer() {
    let (mut sim, rogue) = (Sim::story("peers.online = 3"), PeerNo(2));
    sim.saves(rogue, Action::Say { text: "rude".into() });
    let (player, cell) = (sim.id(rogue), sim.cell_of(rogue).unwrap());
    let is_saved = [1, 1, 2].map(|nonce| {
        let action = Action::Erase { what: Erasure::Chat { player }, old: Data::default() };
        let reply = sim.ask(FOUNDER, |tag| Request::Intervene { tag, cell, action, nonce: Some(nonce) });
        matches!(reply, Reply::Posted { breach: None, .. })
    });
    assert_eq!(is_saved, [true, true, false]);
}

#[test]
fn an_avatar_is_found_at_any_moment_of_a_crossing() {
    is_found_as_it_goes_round(Sim::story("peers.online = 20\nworld.cells_per_peer = 0.5"), PeerNo(7), 10);
}

#[test]
fn so_is_one_that_goes_to_and_fro_between_the_seekers_own_cells() {
    is_found_as_it_goes_round(crate::small_worlds::world_of(3), PeerNo(1), 2);
}

fn is_found_as_it_goes_round(mut sim: Sim, traveller: PeerNo, cells: u32) {
    for delay_ms in (0..300).step_by(10) {
        let cell = wire::CellId((sim.cell_of(traveller).unwrap().0 + 1) % cells);
        let held_until = sim.now() + secs(delay_ms % 20) / 10;
        sim.intercept(move |now, _, _, packet| {
            match now < held_until && peer::hostile::delivers_an_avatar(&packet.head) {
                true => driftmoor_sim::Verdict::Drop,
                false => driftmoor_sim::Verdict::Pass,
            }
        });
        sim.send(traveller, Action::Sail { cell });
        sim.run_for(secs(delay_ms) / 1000);
        let player = sim.id(traveller);
        let reply = sim.ask(FOUNDER, |tag| Request::Locate { tag, player });
        assert!(matches!(reply, Reply::Located { .. }), "{reply:?}");
        sim.within(10, "it arrives", |sim| sim.cell_of(traveller) == Some(cell));
    }
}
