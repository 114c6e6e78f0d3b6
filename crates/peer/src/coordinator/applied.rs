//! Passing on what a committed entry came to: events to the watchers, and answers to those who asked.

use protocol::Outcome;
use wire::{Contact, Index, PlayerId, Version};

use super::outbox::OutboxItem;
use super::{Awaited, Coordinator, Desk, Question, Repeatable};
use crate::Rare;
use crate::backup::Snapshot;
use crate::cell::{Applied, Export, Fact, RequestKey, TransferNotice};
use crate::env::Env;
use crate::feed::{EventBatch, Place};
use crate::message::{Answer, FeedTalk, Message, PlayerAt, WordTalk};
use crate::sizes::CROWD;

impl Coordinator {
    /// Passes on what has just been applied. The cell's version was `before` until then.
    pub fn on_applied(&mut self, desk: &mut Desk, before: Version, Applied { events, facts, answers, .. }: Applied) {
        self.answers.open(answers);
        self.committed_at = Some(desk.env.net.now);
        if !self.audience.is_empty() {
            let mut batch = EventBatch::new(self.epoch, before, desk.state.game.tick(), events);
            batch.place =
                (self.audience.len() >= CROWD).then(|| Place::of(desk.group.applied(), desk.state, desk.group));
            let is_drafted = self.drafts.has_gone_ahead(desk.group.applied(), desk.env.net.now);
            self.had_events = batch.version() > before;
            batch.load = self.load();
            self.traffic.published += wire::encoded_len(&batch);
            let Env { net, feeds, .. } = &mut *desk.env;
            if self.audience.needs_signatures() {
                let drafted = self.drafts.digest_after(desk.group.applied());
                batch.digest = drafted.or_else(|| Some(EventBatch::digest_of(&desk.state.game.cell().view())));
            }
            feeds.note_commit(self.cell, self.epoch, desk.group.applied());
            // If the root's replicated view is not at `before`, it starts afresh from the state after the batch.
            let bytes = feeds.publish(net, desk.state, batch, is_drafted);
            let bytes = self.audience.count_published(net.now, bytes);
            self.charge(net, bytes * self.audience.direct());
            if self.audience.len() >= CROWD && self.audience.has_relays() {
                self.charge_relays(net.now, bytes);
            }
            self.root_feed(desk);
        }
        for fact in facts {
            self.on_fact(desk, fact);
        }
        super::switch::spread_applied_order(desk);
        self.spread_held_rulings(desk);
        let applied = desk.group.applied();
        let ripe = self.questions.extract_if(.., |(.., it)| matches!(*it, Awaited::Entry(index) if index <= applied));
        for (asker, question, _) in ripe.collect::<Vec<_>>() {
            match question {
                Question::Audit(tag) => desk.env.net.answer(
                    &asker,
                    self.cell,
                    Answer::Audit(tag, desk.group.epoch(), Box::new(desk.state.audit())),
                ),
                Question::Snapshot(tag) => {
                    if let Some(snapshot) = Snapshot::of(self.cell, desk.group) {
                        desk.env.net.answer(&asker, self.cell, Answer::Snapshot(tag, Box::new(snapshot)))
                    }
                }
                Question::SessionRequest { asked, fresh_at: Some(seen), .. } if seen <= desk.state.version => {
                    self.under_way.remove(&Repeatable::SessionRequest(asker.id, asked));
                }
                Question::SessionRequest { login, asked, config, needs_view, .. } => {
                    let asker = PlayerAt::new(desk.env.net.player_at(asker.id), asker);
                    self.send_session_reply(desk, asker, (login, asked), config, needs_view)
                }
                Question::Cut(tag, cut) => self.show_image(desk, asker, tag, cut),
                Question::Order(question) => self.answer_order(desk, asker, question),
                Question::EndOfTurn(kind) => _ = self.under_way.remove(&kind),
                Question::Login { login, asked, signature } => self.log_in(desk, asker, login, asked, signature),
                Question::Mail(serial, mail) => self.judge_mail(desk, asker, serial, mail, true),
                Question::LastPages(serial, signer) => self.show_last_pages(desk, asker, serial, signer),
                Question::Inbox(serial) => self.show_inbox(desk, asker, serial),
                Question::Invites { serial, maker } => self.list_invites(desk, asker, serial, maker),
                Question::Admission(maker, code) => self.answer_application(desk, asker, maker, code),
            }
        }
        self.answers.close(desk);
    }

    /// Entries are about to be applied, whose events must follow on from the root's replicated view.
    pub fn before_applying(&self, desk: &mut Desk) {
        if !self.audience.is_empty() {
            self.root_feed(desk);
        }
    }

    /// Outside crowds, a player believes `saved` only from a majority (`player/confirming.rs`).
    pub fn have_borne_out(&self, desk: &mut Desk, player: PlayerId, key: RequestKey, outcome: Outcome) {
        if matches!(outcome, Outcome::Saved { .. }) && desk.state.game.present_count() < CROWD {
            let question = Message::Feed(self.cell, FeedTalk::Word(WordTalk::AskOutcome(player, key)));
            desk.env.net.ask_voters(desk.group.config().voters().map(|it| &it.contact), question);
        }
    }

    fn answer_logged(&self, desk: &mut Desk, logged: Contact, answer: Answer) {
        desk.env.net.answer(&desk.env.net.sender_of(logged), self.cell, answer);
    }

    fn on_fact(&mut self, desk: &mut Desk, fact: Fact) {
        let now = desk.env.net.now;
        match fact {
            Fact::Posted(from, serial, breach) => self.answer_logged(desk, from, Answer::Posted(serial, breach)),
            Fact::Unstamped(from, serial, stamp) => self.answer_logged(desk, from, Answer::Unstamped(serial, stamp)),
            Fact::Moderated(from, serial, result) => {
                self.answer_submission(desk, desk.env.net.sender_of(from), serial, result)
            }
            Fact::Listed(player, is_listed) => self.answer_logged(desk, player, Answer::Listed(is_listed)),
            Fact::Acted { token, player, key, outcome, evident } => {
                if let Some(undecided) = self.undecided.get_mut(&token) {
                    undecided.retain(|&(other, _)| other != key);
                    if undecided.is_empty() {
                        self.undecided.remove(&token);
                    }
                }
                let Some(((player, peer), outcome)) = player.zip(outcome) else { return };
                let departed = matches!(outcome, Outcome::Saved { .. }) && desk.state.session(player).is_none();
                if !departed {
                    self.audience.hear(&mut desk.env.net, peer);
                }
                if !evident {
                    self.answers.send(&mut desk.env.net, self.cell, peer, Answer::Outcome(key, outcome));
                }
                self.release_early(desk, player);
                // A departure is among the events.
                if !evident && !departed {
                    self.have_borne_out(desk, player, key, outcome);
                }
            }
            Fact::SessionOpened { player, login, asked } => {
                let peer = Contact { id: login.machine(player.id), ..player };
                self.send_session_reply(desk, PlayerAt::new(player.id, peer), (login, asked), Index(0), true)
            }
            Fact::LoginIgnored { peer, asked } => _ = self.under_way.remove(&Repeatable::SessionRequest(peer, asked)),
            Fact::Arrived(player) => {
                if let Some((contact, (_, session))) = desk.state.contact(player).zip(desk.state.session(player)) {
                    self.send_session_reply(desk, PlayerAt::new(player, contact), (session.login, 0), Index(0), true);
                }
            }
            Fact::Reserved { player, from, id, room } => {
                self.under_way.remove(&Repeatable::Reservation(player));
                self.answer_crossing(desk, player, from, id, room);
            }
            Fact::Shown(_) => {}
            Fact::NewsForHome(player) => self.outbox.add(now, OutboxItem::TellHome(player)),
            Fact::Aborted => desk.env.net.rare(self.cell, Rare::TransferAborted),
            Fact::Departed { player, number } => {
                self.audience.release(desk.state.last_session(player).map_or(player, |it| it.login.machine(player)));
                self.outbox.add(now, OutboxItem::Deliver(number));
            }
            Fact::Delivered { from, departure, player, receipt } => {
                self.under_way.remove(&Repeatable::Arrival(from, departure.number));
                self.answer_delivery(desk, from, (departure, player), receipt);
            }
            Fact::Undeliverable { from, number } => {
                self.under_way.remove(&Repeatable::Arrival(from, number));
                tracing::warn!(
                    cell = self.cell.0,
                    from = from.0,
                    "an arriving avatar cannot be read, and stays on its way"
                );
            }
            Fact::Noted { player, crossings, teller } => {
                self.export(desk, teller, Export::Notice(TransferNotice::Noted(player, crossings)));
            }
            Fact::ChildCreated(child) => self.on_child_created(desk, child),
            Fact::Thaw(ward) => self.custodian.on_applied(desk, ward),
        }
    }
}
