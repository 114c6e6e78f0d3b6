//! A visitor's key is no machine, and its page is one login however often it connects.

use std::time::Duration;

use api::{InviteOptions, Outcome, Reply, Request};
use driftmoor_sim::{Loopback, Page};
use protocol::{Admission, Cause, Expellee, Forecast, Moderation, Refusal};
use rules::{Action, Letter};
use wire::{ActionId, CellId, Invite, Screening};

use crate::doors::{ADA, DOORS, folder, moderate, outcome_of, sails_about, say, secs, time_to_play, visitor, world};

/// The first of Ada's guests that is no door.
const BO: usize = 3;

fn invite(world: &mut Loopback, screening: Screening) -> Invite {
    invite_by(world, ADA, screening)
}

fn invite_by(world: &mut Loopback, maker: usize, screening: Screening) -> Invite {
    let options = InviteOptions { screening: Some(screening), ..Default::default() };
    let wanted = |reply| if let Reply::Invite { invite, .. } = reply { invite.parse().ok() } else { None };
    world.ask(maker, |tag| Request::Invite { tag, options: options.clone() }, wanted).unwrap()
}

/// A machine that has not started, with the key of `owner` or else one of its own.
fn machine(world: &mut Loopback, owner: Option<usize>, invite: Invite) -> usize {
    let number = world.everybody().len();
    world.add(folder(owner.unwrap_or(number), number, invite.world, Some(invite)));
    number
}

/// A browser that has only the key of `owner`, and a link.
fn page_of(world: &mut Loopback, owner: usize, door: usize) -> usize {
    let invite = invite(world, Screening::None);
    let page = machine(world, Some(owner), invite);
    world.visit(page, Page { door, ..Page::default() });
    page
}

fn reconnect(world: &mut Loopback, page: usize, door: usize) {
    world.kill(&[page]);
    world.page(page).door = door;
    world.start(&[page]);
}

fn act(id: u64, text: &str, retry: bool) -> Request {
    Request::Act { id: ActionId(id), action: say(text), retry, nonce: Some(7), cell: None }
}

fn chat(world: &mut Loopback) -> Vec<String> {
    world.look(ADA).unwrap().view.chat.iter().map(|line| line.text.clone()).collect()
}

fn is_fenced(world: &Loopback, peer: usize) -> bool {
    world.status(peer).waiting.iter().any(|it| it.cause == Cause::PlayingElsewhere)
}

/// Bug 1251.
#[test]
fn an_open_page_does_not_keep_its_keys_dead_voter_up() {
    let (mut world, di) = (world(1), 3);
    let phone = page_of(&mut world, di, DOORS[0]);
    time_to_play(&mut world, phone);
    world.kill(&[di]);
    world.run_for(secs(30));
    assert!(world.status(ADA).hosted.iter().all(|it| !it.voters.contains(&world.id(di))));
    world.kill(&DOORS[1..]);
    sails_about(&mut world, phone);
}

/// The page, and how long it took to play.
fn a_voters_key_opens_a_page(owner: usize, leavers: &[usize]) -> (Loopback, usize, Duration) {
    let mut world = world(0);
    time_to_play(&mut world, owner);
    let invite = invite(&mut world, Screening::None);
    world.run_for(secs(2));
    world.leave(leavers);
    let phone = machine(&mut world, Some(owner), invite);
    world.visit(phone, Page { door: DOORS[0], ..Page::default() });
    let took = time_to_play(&mut world, phone);
    (world, phone, took)
}

#[test]
#[should_panic(expected = "known issue 1500")]
fn a_known_key_soon_plays_by_a_link_whose_maker_has_left() {
    let (.., took) = a_voters_key_opens_a_page(DOORS[0], &[ADA, DOORS[1]]);
    assert!(took < secs(6), "{took:?}");
    assert!(took < secs(3), "known issue 1500: {took:?}");
}

/// Bug 1246.
#[test]
fn a_key_plays_in_a_page_while_its_peer_votes_and_even_at_its_own_door() {
    for (owner, leavers) in [(ADA, &DOORS[1..]), (DOORS[0], &[ADA, DOORS[1]][..]), (DOORS[0], &[][..])] {
        let (mut world, phone, took) = a_voters_key_opens_a_page(owner, leavers);
        // The test above times the other case.
        assert!(took < secs(3) || leavers.contains(&ADA), "{took:?}");
        sails_about(&mut world, phone);
        world.run_for(secs(30));
        assert!(time_to_play(&mut world, phone) < secs(1) && is_fenced(&world, owner));
        assert!(world.status(DOORS[0]).hosted.iter().all(|it| it.voters_up as usize == it.voters.len()));
    }
}

/// Bug 1240. Each connection that got nowhere has had a login signed.
#[test]
fn a_page_that_comes_back_after_a_later_login_neither_acts_nor_posts_nor_logs_that_out() {
    for futile_connections in [0, 3] {
        let mut world = world(2);
        let phone = visitor(&mut world, DOORS[0]);
        time_to_play(&mut world, phone);
        world.set_udp(phone, false);
        for _ in 0..futile_connections {
            reconnect(&mut world, phone, DOORS[0]);
            world.run_for(secs(1));
        }
        let invite = world.folder(phone).invite.clone().unwrap();
        let laptop = machine(&mut world, Some(phone), invite);
        world.start(&[laptop]);
        time_to_play(&mut world, laptop);

        world.set_udp(phone, true);
        reconnect(&mut world, phone, DOORS[1]);
        world.request(phone, Request::Post { tag: 900, to: world.id(ADA), action: letter("old"), nonce: Some(1) });
        assert_eq!(outcome_of(&mut world, phone, act(70, "old", true)), Outcome::Unknown);
        world.run_for(secs(10));
        assert!(is_fenced(&world, phone) && time_to_play(&mut world, laptop) < secs(1));
        assert!(!chat(&mut world).contains(&"old".into()) && letters(&mut world, ADA) == Some(0));

        // Its player loads it again.
        world.page(phone).login = Default::default();
        reconnect(&mut world, phone, DOORS[1]);
        time_to_play(&mut world, phone);
    }
}

/// Bug 1242.
#[test]
fn a_reconnect_keeps_the_order_of_actions_whichever_is_repeated_first() {
    let mut world = world(2);
    let di = visitor(&mut world, DOORS[0]);
    time_to_play(&mut world, di);
    reconnect(&mut world, di, DOORS[1]);
    world.request(di, act(52, "second", true));
    world.request(di, act(51, "first", true));
    world.run_for(secs(3));
    assert!(matches!(outcome_of(&mut world, di, act(54, "fourth", false)), Outcome::Saved { .. }));

    reconnect(&mut world, di, DOORS[0]);
    assert_eq!(outcome_of(&mut world, di, act(53, "third", true)), Outcome::Refused { why: Refusal::Overtaken });
    assert!(matches!(outcome_of(&mut world, di, act(55, "fifth", true)), Outcome::Saved { .. }));
    assert_eq!(chat(&mut world), ["hello", "first", "second", "fourth", "fifth"]);
}

/// Bug 1421. The first door may have followed the avatar, or may never have heard of the painting.
#[test]
fn an_action_that_was_meant_for_the_last_island_is_not_done_to_the_next_after_a_reconnect() {
    for (has_followed, is_repeated_late) in [(false, false), (false, true), (true, false)] {
        let mut world = world(2);
        let di = visitor(&mut world, DOORS[0]);
        time_to_play(&mut world, di);
        let cell = CellId((world.look(di).unwrap().cell.0 + 1) % 16);
        let request = |id, action, retry| Request::Act { id: ActionId(id), action, retry, nonce: Some(7), cell: None };
        let paint = Action::Paint { data: wire::Data(vec![7; 100].into()) };
        world.page(di).is_closed = !has_followed;
        world.request(di, request(50, Action::Sail { cell }, false));
        world.request(di, request(51, paint.clone(), false));
        world.run_for(Duration::from_millis(5));
        world.set_online(di, has_followed);
        world.run_for(secs(2));
        world.set_online(di, true);
        world.page(di).is_closed = false;
        reconnect(&mut world, di, DOORS[1]);
        world.request(di, request(50, Action::Sail { cell }, true));
        world.run_for(secs(is_repeated_late.into()));
        assert_eq!(
            outcome_of(&mut world, di, request(51, paint, true)),
            Outcome::Refused { why: Refusal::LeftTheCell }
        );
        assert_eq!(world.look(di).unwrap().cell, cell);
    }
}

/// Bug 1420.
#[test]
fn a_door_that_hosts_every_cell_alone_sends_no_visitor_on_at_a_crossing() {
    let mut world = world(0);
    let di = visitor(&mut world, DOORS[0]);
    time_to_play(&mut world, di);
    world.leave(&[ADA, DOORS[1]]);
    world.run_for(secs(10));
    let cell = CellId((world.look(di).unwrap().cell.0 + 1) % 16);
    world.request(di, Request::act(ActionId(50), Action::Sail { cell }, false));
    for _ in 0..1000 {
        world.run_for(Duration::from_millis(1));
        assert!(!world.is_sent_on(di));
    }
    assert_eq!(world.look(di).unwrap().cell, cell);
}

fn letter(text: &str) -> Action {
    let letter = Letter { sent: 100, text: text.into(), home: None, festival: None };
    Action::Letter { name: "A".into(), letter, nonce: Some(1) }
}

fn peek(world: &mut Loopback, peer: usize, cell: Option<CellId>) -> Option<Box<api::Scene>> {
    let answer = |reply| match reply {
        Reply::Peek { scene, .. } => Some(Some(scene)),
        Reply::Error { tag: Some(901), .. } => Some(None),
        _ => None,
    };
    world.ask(peer, |_| Request::Peek { tag: 901, cell }, answer).unwrap()
}

fn letters(world: &mut Loopback, peer: usize) -> Option<usize> {
    peek(world, peer, None).map(|scene| scene.friends.iter().map(|it| it.received.len()).sum())
}

/// Bug 1243.
#[test]
fn a_door_that_lags_shows_a_visitor_no_older_island_or_mailbox_than_it_has_seen() {
    let mut world = world(0);
    let di = visitor(&mut world, DOORS[0]);
    time_to_play(&mut world, di);
    let far = CellId((world.look(ADA).unwrap().cell.0 + 1) % 16);
    world.save(ADA, Action::Sail { cell: far }).unwrap();
    world.run_for(secs(8));
    world.set_online(DOORS[1], false);
    time_to_play(&mut world, ADA);
    world.request(ADA, Request::Post { tag: 900, to: world.id(di), action: letter("noon"), nonce: None });
    world.run_for(secs(2));
    let seen = peek(&mut world, di, Some(far)).unwrap().version;
    assert_eq!(letters(&mut world, di), Some(1));

    world.kill(&[ADA, DOORS[0]]);
    world.set_online(DOORS[1], true);
    reconnect(&mut world, di, DOORS[1]);
    world.run_for(secs(5));
    assert!(peek(&mut world, di, Some(far)).is_none_or(|it| it.version >= seen));
    assert_ne!(letters(&mut world, di), Some(0));
}

/// Bugs 1332 and 1245.
#[test]
fn visitors_hear_of_their_approval_within_seconds_and_have_it_at_once_at_their_next_door() {
    let mut world = world(0);
    let link = invite(&mut world, Screening::Probation);
    let visitors = [(); 12].map(|()| machine(&mut world, None, link.clone()));
    for page in visitors {
        world.visit(page, Page { door: DOORS[0], ..Page::default() });
        world.look(page).unwrap();
    }
    assert_eq!(
        outcome_of(&mut world, visitors[0], act(1, "early", false)),
        Outcome::Refused { why: Refusal::OnProbation }
    );
    let players = visitors.map(|it| world.id(it)).into();
    moderate(&mut world, Moderation::Approve { players });
    world.run_for(secs(8));
    for page in visitors {
        assert!(matches!(outcome_of(&mut world, page, act(2, "approved", false)), Outcome::Saved { .. }));
        reconnect(&mut world, page, DOORS[1]);
        assert!(matches!(outcome_of(&mut world, page, act(3, "still", false)), Outcome::Saved { .. }));
    }
}

/// Bug 1327.
#[test]
fn a_banned_visitor_who_comes_again_is_told_so_at_once() {
    let mut world = world(0);
    let visitors = [(); 12].map(|()| visitor(&mut world, DOORS[0]));
    for page in visitors {
        time_to_play(&mut world, page);
    }
    let players = visitors.map(|it| world.id(it)).into();
    moderate(&mut world, Moderation::Ban { players, seconds: None });
    world.run_for(secs(5));
    for page in visitors {
        world.page(page).login = Default::default();
        reconnect(&mut world, page, DOORS[0]);
        world.run_for(secs(1));
        assert!(matches!(world.status(page).admission, Admission::Banned { .. }));
    }
}

/// Bug 1244.
#[test]
fn a_new_link_pardons_an_expelled_browser_and_its_old_one_does_not() {
    let mut world = world(0);
    let di = visitor(&mut world, DOORS[0]);
    time_to_play(&mut world, di);
    let (maker, guest) = (world.id(ADA), world.id(di));
    let listed = |reply| if let Reply::Invitations { invites, .. } = reply { Some(invites) } else { None };
    let invites = world.ask(ADA, |tag| Request::Invitations { tag, maker }, listed).unwrap();
    let hers = invites.iter().find(|it| it.guests.iter().any(|it| it.peer == guest)).unwrap().id;
    world.ask(ADA, |tag| Request::Expel { tag, maker, invite: hers, guest: Some(guest) }, listed).unwrap();
    world.run_for(secs(5));
    world.page(di).login = Default::default();
    reconnect(&mut world, di, DOORS[0]);
    world.run_for(secs(5));
    assert!(matches!(world.status(di).admission, Admission::Expelled { .. }));

    let (pardon, browser) = (invite(&mut world, Screening::None), world.page(di).clone());
    let again = machine(&mut world, Some(di), pardon);
    world.kill(&[di]);
    world.visit(again, Page { login: Default::default(), ..browser });
    assert!(time_to_play(&mut world, again) < secs(5));
}

fn moderate_as(world: &mut Loopback, moderator: usize, change: Moderation) {
    let listed = |reply| matches!(reply, Reply::Bans { .. }).then_some(());
    world.ask(moderator, |tag| Request::Moderate { tag, change: Some(change.clone()), nonce: None }, listed).unwrap();
    world.run_for(secs(8));
}

/// A door turns a visitor away for good at the first turn in which its peer takes itself for banned.
#[track_caller]
fn is_let_in_and_approved(world: &mut Loopback, page: usize) {
    for _ in 0..3000 {
        let admission = world.status(page).admission;
        assert!(!admission.is_turned_away(), "{admission:?}");
        world.run_for(Duration::from_millis(1));
    }
    time_to_play(world, page);
}

/// Bug 1570. One signed page has both the approval and the ban.
#[test]
fn an_approved_visitor_plays_again_once_her_ban_or_her_inviters_is_lifted() {
    for is_inviter_banned in [false, true] {
        let mut world = world(1);
        let link = invite_by(&mut world, BO, Screening::Probation);
        let di = machine(&mut world, None, link);
        world.visit(di, Page { door: DOORS[0], ..Page::default() });
        world.look(di).unwrap();
        let (players, banned) = (vec![world.id(di)], world.id(if is_inviter_banned { BO } else { di }));
        moderate_as(&mut world, ADA, Moderation::Approve { players });
        moderate_as(&mut world, ADA, Moderation::Ban { players: vec![banned], seconds: None });
        for _ in 0..2 {
            assert!(matches!(world.status(di).admission, Admission::Banned { .. }));
            reconnect(&mut world, di, DOORS[0]);
            world.run_for(secs(1));
        }
        world.kill(&[di]);
        moderate_as(&mut world, ADA, Moderation::Unban { key: banned.to_string() });
        world.page(di).login = Default::default();
        world.start(&[di]);
        is_let_in_and_approved(&mut world, di);
    }
}

/// Bug 1570. The moderator's page has the ban for good, and the lift is on the founder's.
#[test]
fn a_ban_that_another_has_lifted_never_turns_away_a_guest_of_the_banned() {
    let (mut world, mo) = (world(2), 4);
    let (player, bo) = (world.id(mo), world.id(BO));
    moderate_as(&mut world, ADA, Moderation::Appoint { player });
    moderate_as(&mut world, mo, Moderation::Ban { players: vec![bo], seconds: None });
    moderate_as(&mut world, ADA, Moderation::Unban { key: bo.to_string() });
    let link = invite_by(&mut world, BO, Screening::Probation);
    let di = machine(&mut world, None, link);
    world.visit(di, Page { door: DOORS[0], ..Page::default() });
    world.look(di).unwrap();
    let (unapproved, players) = (world.page(di).memory.clone(), vec![world.id(di)]);
    moderate_as(&mut world, mo, Moderation::Approve { players });

    reconnect(&mut world, di, DOORS[1]);
    assert_eq!(world.status(di).admission, Admission::Admitted);
    assert!(matches!(outcome_of(&mut world, di, act(1, "at once", false)), Outcome::Saved { .. }));
    world.page(di).memory = unapproved;
    reconnect(&mut world, di, DOORS[0]);
    is_let_in_and_approved(&mut world, di);
}

/// Cy has come by Bo's invite, and plays in a page by Ada's. With the place that Bo gave, and the page.
fn a_key_with_two_places(world: &mut Loopback) -> (Expellee, usize) {
    let first = invite_by(world, BO, Screening::None);
    let cy = machine(world, None, first);
    world.start(&[cy]);
    time_to_play(world, cy);
    world.run_for(secs(5));
    let page = page_of(world, cy, DOORS[0]);
    time_to_play(world, page);
    world.run_for(secs(20));
    (place_of(world, BO, cy), page)
}

fn invitations(world: &mut Loopback, asker: usize) -> Vec<protocol::Invitation> {
    let listed = |reply| if let Reply::Invitations { invites, .. } = reply { Some(invites) } else { None };
    let maker = world.id(asker);
    world.ask(asker, |tag| Request::Invitations { tag, maker }, listed).unwrap()
}

fn place_of(world: &mut Loopback, inviter: usize, guest: usize) -> Expellee {
    let key = world.id(guest);
    let invite = invitations(world, inviter).into_iter().find(|it| it.guests.iter().any(|it| it.peer == key)).unwrap();
    Expellee { maker: invite.maker, invite: invite.id, guest: Some(key) }
}

fn forecast(world: &mut Loopback, asker: usize, target: Expellee) -> Forecast {
    let wanted = |reply| if let Reply::Forecast { forecast, .. } = reply { Some(forecast) } else { None };
    world.ask(asker, |tag| Request::Forecast { tag, targets: vec![target] }, wanted).unwrap()
}

fn expel(world: &mut Loopback, asker: usize, Expellee { maker, invite, guest }: Expellee) -> Result<(), String> {
    let wanted = |reply| match reply {
        Reply::Invitations { .. } => Some(Ok(())),
        Reply::Error { tag: Some(902), message } => Some(Err(message)),
        _ => None,
    };
    world.ask(asker, |_| Request::Expel { tag: 902, maker, invite, guest }, wanted).unwrap()
}

/// Bug 1571.
#[test]
fn an_expulsion_fails_and_says_whom_to_ask_if_its_target_plays_in_a_page_by_anothers_invite() {
    let mut world = world(1);
    let (place, page) = a_key_with_two_places(&mut world);
    let Forecast { gone, staying, .. } = forecast(&mut world, BO, place);
    assert_eq!((gone.len(), staying.len()), (0, 1));
    let why = expel(&mut world, BO, place).unwrap_err();
    assert!(why.contains(&format!("maker, player {:.8}", world.id(ADA))), "{why}");
    time_to_play(&mut world, page);
}

/// Bug 1571.
#[test]
fn an_expulsion_follows_its_target_into_a_page_whose_invite_is_below_the_signer() {
    let mut world = world(1);
    let (place, page) = a_key_with_two_places(&mut world);
    assert_eq!(forecast(&mut world, ADA, place).followed.len(), 1);
    expel(&mut world, ADA, place).unwrap();
    world.run_for(secs(5));
    assert!(matches!(world.status(page).admission, Admission::Expelled { .. }));
}

#[test]
#[should_panic(expected = "known issue 1621")]
fn an_expulsion_fails_though_its_signer_has_never_met_the_page_in_which_its_target_plays() {
    let mut world = world(1);
    let (place, page) = a_key_with_two_places(&mut world);
    world.set_online(page, false);
    world.kill(&[BO]);
    world.start(&[BO]);
    world.run_for(secs(3));
    let Forecast { uncertain, staying, .. } = forecast(&mut world, BO, place);
    let is_done = expel(&mut world, BO, place).is_ok() && uncertain.is_empty() && staying.is_empty();
    world.set_online(page, true);
    time_to_play(&mut world, page);
    assert!(!is_done, "known issue 1621");
}

/// Bug 1620.
#[test]
fn a_forecast_asks_a_guest_who_plays_only_in_a_page_which_invite_it_uses() {
    let mut world = world(1);
    let link = invite_by(&mut world, BO, Screening::None);
    let di = machine(&mut world, None, link);
    world.visit(di, Page { door: DOORS[0], ..Page::default() });
    time_to_play(&mut world, di);
    world.run_for(secs(20));
    let place = place_of(&mut world, BO, di);
    let Forecast { gone, unconfirmed, .. } = forecast(&mut world, BO, place);
    assert_eq!((gone.len(), unconfirmed.len()), (1, 0));
}
