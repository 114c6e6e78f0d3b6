//! Opening and closing players' sessions with the cell.

use link::Vitals;
use wire::{Bug, CellId, Contact, Index, PeerId, PlayerId, Signature};

use super::pacing::{ARRIVAL_BYTES, SESSION_BYTES};
use super::{Awaited, Coordinator, Desk, FULL_QUEUE, Question, Repeatable};
use crate::cell::{Command, Login, SessionRecord, State, tree as family};
use crate::env::Env;
use crate::feed::Voters;
use crate::message::{Answer, Entrance, Hint, PlayerAt, SessionReply};
use crate::net::Net;
use crate::sizes::CROWD;

/// About how big a view is: in itself, and for each avatar in it.
const VIEW_BYTES: (usize, usize) = (4_000, 75);
/// Watchers without an avatar here. They may never come, and must not make the cell a crowd.
const MAX_EXPECTED: usize = 8;

impl Coordinator {
    /// Whether a player only says where it hangs, and needs neither a parent nor a reply. After a failover nearly all of a crowd do.
    pub(super) fn costs_nothing(&self, desk: &Desk, player: Contact, entrance: &Entrance) -> bool {
        entrance.fresh_at.is_some()
            && self.questions.len() < FULL_QUEUE
            && is_in(desk, player, entrance.login)
            && entrance.perch.is_some_and(|relay| self.audience.would_leave_under(player.id, relay))
    }

    pub(super) fn on_enter(&mut self, desk: &mut Desk, player: Contact, entrance: Entrance) {
        let (now, stays_put) = (desk.env.net.now, self.costs_nothing(desk, player, &entrance));
        let Entrance { login, signature, asked, vitals, perch, config, start, seen, fresh_at, reached, needs_view } =
            entrance;
        let (logged, key) = (desk.env.net.as_logged(player), desk.env.net.player_at(player.id));
        if login.machine(key) != player.id {
            return;
        }
        let lacks_sequel = |seen| reached.is_some_and(|index| desk.group.lacks_sequel(&seen, index));
        if seen.is_some_and(|seen| desk.group.lacks(&seen) || lacks_sequel(seen)) {
            desk.env.raise(self.cell, protocol::Trouble::Forked, Some(key));
            return desk.env.net.answer(&player, self.cell, Answer::Forked);
        }
        if let Some(session) = desk.state.sought_session(key, login) {
            if session.login.bars(login) {
                return desk.env.net.answer(&player, self.cell, Answer::Fenced(session.login));
            }
            if !self.under_way.insert(Repeatable::SessionRequest(player.id, asked)) {
                self.audience.touch(now, player);
                return;
            }
            // One who only renews the proof of a view needs no place either.
            let is_placed = self.traffic.lacks_processor
                && self.audience.is_enrolled(player.id)
                && perch.is_some_and(|relay| self.audience.would_leave_under(player.id, relay));
            match stays_put || is_placed {
                true => self.audience.take_in(&desk.env.net, player, vitals, 0, perch),
                false => self.enrol(desk, player, vitals, perch),
            }
            if desk.env.planted.has(Bug::ServeLaggingView) && session.login == login {
                return self.send_session_reply(desk, PlayerAt::new(key, player), (login, asked), config, true);
            }
            return match is_in(desk, player, login) {
                true => self.ask(now, player, Question::SessionRequest { login, asked, config, fresh_at, needs_view }),
                false => self.log_in(desk, player, login, asked, Box::new(signature)),
            };
        }
        let is_home = family::home_of(&desk.env.net.world, key) == self.cell;
        let lead = desk.state.lead_to(key);
        match start.filter(|start| is_home && desk.env.net.world.contains(start.0.cell)).map(|start| *start) {
            Some((start, hint, signature)) if lead.is_none() => {
                desk.env.routes.follow(&mut desk.env.net, start.cell, player, hint);
                self.submit(now, Command::Register { player: logged, login, start, signature: Box::new(signature) });
            }
            // The avatar has been made, and waits for a way that its player has found meanwhile.
            Some((start, hint, _))
                if lead.is_some_and(|it| it.cell == start.cell && it.crossings == 0)
                    && desk.env.routes.coordinator(start.cell).is_none() =>
            {
                desk.env.routes.follow(&mut desk.env.net, start.cell, player, hint);
                self.redirect(desk, player)
            }
            _ => self.redirect(desk, player),
        }
    }

    /// A new login first logs the old one out. An event names no login, so only the avatar's leaving and return can tell the
    /// old run that the events from there on are not its own.
    pub(super) fn log_in(
        &mut self,
        desk: &mut Desk,
        player: Contact,
        login: Login,
        asked: u32,
        signature: Box<Signature>,
    ) {
        let (now, logged) = (desk.env.net.now, desk.env.net.as_logged(player));
        let kind = Repeatable::Takeover(logged.id);
        match desk.state.session(logged.id) {
            Some((token, session)) if session.login != login && !session.login.bars(login) => {
                if !self.is_its_turn(desk, kind) {
                    return self.ask(now, player, Question::Login { login, asked, signature });
                }
                let former = session.login.machine(logged.id);
                if former != player.id {
                    self.audience.release(former);
                }
                self.submit(now, Command::Logout(token));
                self.submit(now, Command::Login { player: logged, login, asked, signature });
                self.take_turn(desk, player, kind);
            }
            _ => self.submit(now, Command::Login { player: logged, login, asked, signature }),
        }
    }

    pub(super) fn on_goodbye(&mut self, desk: &mut Desk, player: Contact, login: Login) {
        // It may be of an earlier run of the same peer.
        if desk
            .state
            .session(player.id)
            .is_none_or(|(_, session)| session.login == login || session.login.lent.is_some())
        {
            self.audience.on_goodbye(&mut desk.env.net, player.id);
            self.log_out(desk, player.id);
        }
    }

    /// The view, and the proof that the home's coordinator speaks for it, then overlap the commit that makes the avatar.
    pub(super) fn on_expect(&mut self, desk: &mut Desk, player: Contact, vitals: Vitals, (home, hint): (CellId, Hint)) {
        let net = &mut desk.env.net;
        if home != family::home_of(&net.world, net.player_at(player.id)) || self.pacing.is_swamped(net) {
            return;
        }
        if hint.voters.is_empty() {
            // The inviter has had us look for it, with a whole routing table.
            self.await_home(desk, home, Some(player));
        } else {
            desk.env.routes.follow(net, home, player, hint);
        }
        let net = &desk.env.net;
        let has_room = self.audience.len() < desk.state.game.present_count() + MAX_EXPECTED;
        if has_room && !self.audience.is_swamped(net) && !self.audience.is_enrolled(player.id) {
            self.enrol(desk, player, vitals, None);
        }
        self.seek_endorsement(desk, home);
    }

    /// The handshake with the newcomer's home, and its witnesses, then overlap the newcomer's admission.
    pub(super) fn on_invited(&mut self, desk: &mut Desk, inviter: Contact, home: CellId) {
        let net = &mut desk.env.net;
        if desk.state.game.is_present(inviter.id) && net.world.contains(home) && !self.pacing.is_swamped(net) {
            desk.env.routes.warm(net, home);
            self.await_home(desk, home, None);
        }
    }

    pub(super) fn enrol(&mut self, desk: &mut Desk, player: Contact, vitals: Vitals, perch: Option<PeerId>) {
        self.root_feed(desk);
        let attachment = desk.env.feeds.replicated_view(self.cell).and_then(|replicated| replicated.view.attachment());
        let view_bytes =
            VIEW_BYTES.0 + VIEW_BYTES.1 * desk.state.game.present_count() + attachment.map_or(0, |it| it.len as usize);
        let newcomer = desk.state.present_at(player.id).is_none();
        self.audience.enrol(&mut desk.env.net, player, vitals, if newcomer { view_bytes } else { 0 }, perch);
        if newcomer && self.audience.is_direct(player.id) == Some(true) {
            self.charge_arrival(view_bytes);
        }
        if newcomer && self.audience.len() > 1 {
            self.charge(&desk.env.net, ARRIVAL_BYTES);
        } else {
            self.charge(&desk.env.net, SESSION_BYTES);
        }
    }

    pub(super) fn root_feed(&self, desk: &mut Desk) {
        let (Env { net, chunks, feeds, planted, .. }, state) = (&mut *desk.env, desk.state);
        let config = desk.group.config();
        let contacts = config.voters().map(|it| it.contact).collect();
        let voters = Voters::new(config.index, contacts, config.majority(), *planted);
        feeds.host(net, chunks, state, self.epoch, voters);
        if self.audience.len() < CROWD {
            feeds.set_branches(self.cell, self.audience.branches());
        }
    }

    pub(super) fn redirect(&self, desk: &mut Desk, player: Contact) {
        let lead = desk
            .state
            .lead_to(desk.env.net.player_at(player.id))
            .map(|lead| (lead, desk.env.routes.hint(lead.cell).cloned().unwrap_or_default()));
        desk.env.net.answer(&player, self.cell, Answer::Elsewhere(lead));
    }

    /// The player knows the voters of `config`.
    pub(super) fn send_session_reply(
        &mut self,
        desk: &mut Desk,
        asker: PlayerAt,
        (login, asked): (Login, u32),
        config: Index,
        needs_view: bool,
    ) {
        let (key, player) = (asker.player(), asker.peer);
        self.under_way.remove(&Repeatable::SessionRequest(player.id, asked));
        let state = desk.state;
        let Some((_, session)) = state.session(key) else {
            return self.redirect(desk, player);
        };
        if session.login != login {
            return desk.env.net.answer(&player, self.cell, Answer::Fenced(session.login));
        }
        if !self.audience.touch(desk.env.net.now, player) {
            self.enrol(desk, player, Vitals::default(), None);
        }
        let mut reply = Box::new(SessionReply { asked, ..reply_in(desk, state, key, session, config) });
        if needs_view {
            self.answers.send(&mut desk.env.net, self.cell, player, Answer::SessionReply(reply));
        } else {
            reply.private = None;
            desk.env.net.answer(&player, self.cell, Answer::SessionReply(reply));
        }
    }

    /// For the players whom the next entry is to give a view.
    pub(super) fn showings(&self, net: &Net, state: &State) -> impl Iterator<Item = Command> {
        self.questions.iter().filter_map(|question| match question {
            (player, Question::SessionRequest { needs_view: true, .. }, Awaited::Commands(_)) => {
                Some(Command::Show(state.session(net.player_at(player.id))?.0))
            }
            _ => None,
        })
    }

    /// Takes the avatar out of sight, unless another peer has its login by now.
    pub(super) fn log_out(&mut self, desk: &mut Desk, peer: PeerId) {
        if let Some((token, _)) = desk.state.present_at(peer).and_then(|player| desk.state.session(player)) {
            self.submit_casually(desk.env.net.now, Command::Logout(token));
        }
    }
}

fn is_in(desk: &Desk, peer: Contact, login: Login) -> bool {
    let (state, player) = (desk.state, desk.env.net.player_at(peer.id));
    state.sought_session(player, login).is_some_and(|session| session.login == login)
        && state.contact(player) == Some(peer)
        && state.game.is_present(player)
}

/// An unasked reply, as of `state`, to a player who knows the voters of `config`.
pub(super) fn reply_in(
    desk: &Desk,
    state: &State,
    player: PlayerId,
    session: &SessionRecord,
    config: Index,
) -> SessionReply {
    SessionReply {
        login: session.login,
        asked: 0,
        crossings: session.crossings,
        position: desk.group.position(),
        version: state.version,
        tick: state.game.tick(),
        present: state.game.is_present(player),
        private: Some(state.game.cell().private(player)),
        last_action: session.last_action(),
        hint: desk.env.net.hint_of(desk.group).beyond(config),
    }
}
