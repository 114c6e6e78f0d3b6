//! Passes each message through the gates, and then to the part of the peer that it concerns.

use group::Era;
use link::{Condition, Health};
use wire::{Blob, CellId, Contact, NamedPeer};

use super::Peer;
use crate::cell::tree::ROOT;
use crate::feed::WithReceipt;
use crate::message::{
    Answer, BanTalk, ChunkTalk, CopyTalk, FeedTalk, Message, OrderTalk, PollTalk, RouteTalk, SerialTalk, WordTalk,
};
use crate::net::Signal;
use crate::{Effect, admission};

/// So many signals in a row are a loop, on which a test should fail rather than hang.
const ENDLESS: u64 = 1_000_000;

impl Peer {
    /// Each of these returns whether some part may now have more to do.
    pub(super) fn drain_signals(&mut self) -> bool {
        let stirred = !self.env.net.signals.is_empty();
        let mut handled = 0;
        while let Some(signal) = self.env.net.signals.pop_front() {
            handled += 1;
            debug_assert!(handled < ENDLESS, "the parts of the peer signal to each other without end");
            let env = &mut self.env;
            match signal {
                Signal::Own(message, body) => self.dispatch(self.env.net.me, *message, body),
                Signal::Proven(from, message) => self.obey(from, *message, Blob::default()),
                Signal::Routed(cell) => {
                    self.filer.on_routed(env.net.now, cell);
                    env.routes.on_routed(&mut env.net, cell);
                    self.host.on_routed(env, cell);
                    self.player.on_routed(env, cell);
                    self.greeter.on_routed(env, cell);
                    self.inquiries.on_routed(env.net.now, cell);
                    self.requests.hurry(&env.net, Some(cell));
                    self.applicant.iter_mut().for_each(|applicant| applicant.on_routed(env.net.now, cell));
                }
                Signal::Ordered => self.on_ordered(),
                Signal::Held(filings) => self.on_held(filings),
                Signal::Copied(cell) => self.host.on_copied(env, cell),
                Signal::SnapshotRead(cell, hash, contents) => self.host.on_snapshot_read(env, cell, hash, contents),
                Signal::ChunkRead(hash, contents) => env.on_chunk_read(hash, Some(contents)),
                Signal::ChunkLost(hash) => self.host.on_chunk_lost(env, hash),
            }
        }
        stirred
    }

    pub(super) fn drain_links(&mut self) -> bool {
        let mut stirred = false;
        while let Some(output) = self.env.net.links.poll() {
            stirred = true;
            let net = &mut self.env.net;
            match output {
                link::Output::Diverted { to, packet } => net.effects.push(Effect::Diverted { to, packet }),
                link::Output::Strained => {
                    self.host.on_strained();
                    self.env.feeds.report_uplink(net, &mut self.env.routes);
                }
                link::Output::Message { from, head, body } => {
                    self.serials.on_heard(net, from);
                    match admission::read(&mut self.env, &self.host, from, &head) {
                        Some(message) if from.id.is_visitor() && !message.may_come_from_a_visitor() => {}
                        // Its answer is no longer than itself, so it takes no allowance. Every new acquaintance sends one.
                        Some(Message::Order(OrderTalk::Rank(rank))) if rank >= self.env.net.orders.rank() => {
                            self.dispatch(from, Message::Order(OrderTalk::Rank(rank)), body)
                        }
                        Some(message) if self.allowances.admit(self.env.net.now, from.id, &message, head.len()) => {
                            // A friend who returns is needed at once, and its own lookups may be held up by all who have left.
                            if self.env.net.is_small_world() && self.env.net.standing(from.id) == group::Standing::Up {
                                admission::heard(&mut self.env.net, from);
                            }
                            self.dispatch(from, message, body)
                        }
                        Some(_) => tracing::debug!(from = ?from.id, "dropped a message of a flood"),
                        None => {}
                    }
                }
                link::Output::Question { from, head, asked } => self.on_question(from, &head, asked),
                link::Output::Met(contact) => admission::heard(net, contact),
                link::Output::Health { peer, health, firsthand } => {
                    tracing::debug!(?peer, ?health, firsthand, "health");
                    match health {
                        Health::Suspect => {
                            net.links.alarm(net.now, peer, &self.host.partners(net, peer));
                            // A player who waits on its coordinator may be the first to miss it, and the members must know.
                            let routes = &mut self.env.routes;
                            let led = |&cell: &CellId| routes.coordinator(cell).is_some_and(|it| it.id == peer);
                            self.player.cell().filter(led).into_iter().for_each(|cell| routes.doubt(net, cell));
                        }
                        Health::Down => net.overlay.lost(peer),
                        Health::Up => {
                            net.links.contact(peer).into_iter().for_each(|it| admission::heard(net, it));
                            self.serials.on_back(net, peer);
                        }
                    }
                    if self.rendezvous_peers.includes(peer) {
                        self.rendezvous_peers.tend(net);
                    }
                    self.host.on_peer(peer, health == Health::Up);
                }
                link::Output::Condition { peer, condition } => {
                    if condition.is_leaving() {
                        net.goodbye
                            .iter_mut()
                            .for_each(|goodbye| (goodbye.overlaps, goodbye.changed_at) = (true, net.now));
                        net.overlay.lost(peer);
                    }
                    if self.rendezvous_peers.includes(peer) {
                        self.rendezvous_peers.tend(net);
                    }
                    self.host.on_peer(peer, condition == Condition::Well);
                }
                link::Output::Reset(peer) => {
                    net.bundles.on_reset(peer);
                    self.host.on_peer(peer, true)
                }
                link::Output::Restarted(peer) => {
                    self.env.feeds.on_restart(peer);
                    self.friends.on_restart(peer);
                    self.serials.on_back(net, peer);
                    self.doors.on_restart(net, peer);
                    self.successors.on_restart(peer);
                    net.lineages.on_restart(peer);
                    net.bundles.on_reset(peer);
                    self.host.on_restart(peer);
                    self.host.on_peer(peer, true)
                }
                link::Output::Moved(contact) if contact.id == net.me.id => {
                    tracing::debug!(?contact, reach = ?net.links.own_vitals().reach, "moved");
                    net.me = contact;
                    net.overlay.join(net.now);
                    self.player.on_moved(net.now);
                }
                link::Output::Moved(contact) => admission::heard(net, contact),
                // Its neighbours know the way. The lookup asks it too, and so calls it by that way.
                link::Output::Seek(peer) => _ = net.overlay.find_peer(net.now, peer),
            }
        }
        stirred
    }

    pub(super) fn dispatch(&mut self, from: Contact, mut message: Message, body: Blob) {
        let mut is_heard = self.is_concerned_by(&message);
        self.env.alter(|lie, env| is_heard = is_heard && lie.hears(env, from, &mut message));
        if is_heard && let Some(message) = self.screen(from, message) {
            self.obey(from, message, body);
        }
    }

    /// The one way in: it asks for the standing that a message needs, and then for the seat that it claims.
    pub(super) fn screen(&mut self, from: Contact, message: Message) -> Option<Message> {
        let message = self.gate.screen(&mut self.env.net, &self.host, from, message)?;
        let message = (!self.breaks_probation(from, &message)).then_some(message)?;
        let message = (!self.host.puts_off(&mut self.env, from, &message)).then_some(message)?;
        let claimed = match &message {
            Message::Feed(cell, FeedTalk::Assign { epoch, .. }) => {
                self.env.feeds.would_heed_anew(*cell, *epoch, from.id, self.player.is_on_the_move()).then_some(*cell)
            }
            message => message.speaks_for().filter(|_| !self.host.knows_promiser(from.id, message)),
        };
        match claimed {
            Some(cell) if message.account().is_some_and(|it| self.host.is_of_a_given_up_birth(&self.env, cell, it)) => {
                None
            }
            Some(cell) => self.env.routes.screen(&mut self.env.net, cell, from, message),
            None => Some(message),
        }
    }

    fn obey(&mut self, from: Contact, message: Message, body: Blob) {
        let (env, host) = (&mut self.env, &mut self.host);
        tracing::trace!(own = from.id == env.net.me.id, kinds = crate::message::kinds(&message).join(", "), "obey");
        if let Some(cell) = message.looks_at().filter(|_| env.net.asker.is_none()) {
            host.tell_serial_to(env, cell, from);
        }
        match message {
            _ if host.gainsays(&env.net, from.id, &message) => {}
            Message::Overlay(message) => {
                let hint = message.cell().and_then(|cell| host.hint(&env.net, cell));
                if let overlay::Message::Query { nonce, cell: Some(cell), takes_directions, .. } = message
                    && let Some(way) = env.routes.signpost(&mut env.net, cell, hint.as_ref(), takes_directions)
                {
                    let answer = overlay::Message::Answer { nonce, contacts: Vec::new(), value: Some(way) };
                    return env.net.send(&from, Message::Overlay(answer));
                }
                let elsewhere = message.cell().filter(|_| hint.is_none());
                let is_trusted = env.net.asker.is_none() && admission::is_trusted(&mut env.net, from);
                env.net.overlay.receive_from(env.net.now, from, is_trusted, message, |_| hint);
                // Its last words would put it back into the table.
                env.net.is_leaving(from.id).then(|| env.net.overlay.lost(from.id));
                self.host_names.tell(&mut env.net, &from);
                self.doors.greet(&mut env.net, &from);
                elsewhere.inspect(|&cell| self.direct_newcomer(from, cell));
            }
            Message::Successor(talk) => {
                if talk.is_first_hand(from.id) {
                    self.doors.on_gone_to_a_successor(&mut env.net, from.id);
                }
                self.successors.on_talk(&mut self.env, &self.host, from, talk)
            }
            Message::Bans(BanTalk::LeftBehind(part)) => self.on_left_behind(from, *part),
            Message::Bans(BanTalk::Noted) => self.on_left_behind_noted(from.id),
            Message::Bans(talk) => self.on_ban_talk(from, talk),
            Message::Admission(talk) => self.on_admission_talk(from, talk),
            Message::Answer(cell, Answer::Queued(ticket)) => self.on_queued(cell, *ticket),
            Message::Answer(cell, Answer::Admission(verdict)) => self.on_verdict(cell, verdict),
            Message::Answer(cell, Answer::Invites(serial, listing)) => self.on_invites(cell, serial, &listing),
            Message::Answer(cell, Answer::Moderation(serial, answer)) if self.filer.awaits(cell, serial) => {
                self.on_filing_answer(*answer)
            }
            Message::Answer(cell, Answer::Moderation(serial, answer)) => self.on_moderation(cell, serial, *answer),
            Message::Answer(cell, Answer::Listed(is_listed)) => self.on_listed(cell, is_listed),
            Message::Answer(ROOT, Answer::Order(serial, answer)) => self.on_roots_order(from, serial, *answer),
            Message::HostName(name) => self.host_names.learn(&mut env.disk, NamedPeer { id: from.id, host: name }),
            Message::Doors(doors) => self.doors.on_told(env, from, doors),
            Message::Order(OrderTalk::Rank(rank)) => env.net.on_rank(&from, rank),
            Message::Order(OrderTalk::Latest(order)) => self.on_told_order(*order),
            Message::Overview(talk) => self.on_overview_talk(from, talk),
            Message::Providers(None) => env.net.serve_providers(from),
            Message::Providers(Some(table)) => env.take_providers(table),
            Message::Group(cell, message) => host.on_group(env, from, cell, message),
            Message::Append(cell, talk) => {
                if let Some((coordinator, append)) = host.unwrap_append(&mut env.net, from, cell, talk) {
                    self.dispatch(coordinator, Message::Group(cell, append), body);
                }
            }
            Message::Bundle(bundle) => self.on_bundle(from, bundle),
            Message::Signing(cell, talk) => host.on_signing(env, from, cell, talk),
            Message::Vetting(cell, talk) => host.on_vetting(env, from, cell, talk),
            Message::Compare(cell, comparison) => host.on_comparison(env, from, cell, comparison),
            Message::Request(cell, request) => host.on_request(env, from, cell, request),
            Message::Seat(cell, talk) => host.on_seat(env, from, cell, talk),
            Message::Offer(cell, offer) => host.on_offer(env, from, cell, offer),
            Message::Answer(cell, Answer::Audit(serial, epoch, audit)) if audit.cell == cell => {
                self.overviews.on_audit(&mut env.net, &env.routes, from.id, cell, serial);
                self.inquiries.on_audit(&mut env.net, &mut self.player, serial, epoch, audit)
            }
            Message::Answer(cell, Answer::Snapshot(serial, snapshot)) if snapshot.cell == cell => {
                self.inquiries.on_snapshot(&mut env.net, serial, &snapshot)
            }
            Message::Answer(cell, Answer::Cut(serial, answer)) => {
                host.name_signers(env, cell);
                self.inquiries.on_cut(env, from, serial, cell, answer)
            }
            Message::Answer(cell, Answer::Copy(serial, it)) => self.inquiries.on_copy(&mut env.net, serial, cell, &it),
            Message::Answer(cell, Answer::Afar(serial, proposals, scene, hashes)) if scene.cell == cell => {
                self.inquiries.on_stale_read(env, &mut self.player, from.id, serial, proposals, (scene, hashes))
            }
            Message::Answer(cell, Answer::Unstamped(serial, stamp)) => {
                self.inquiries.on_unstamped(env.net.now, serial, cell, stamp)
            }
            Message::Answer(cell, Answer::Posted(serial, breach)) => {
                self.inquiries.on_posted(&mut env.net, serial, cell, breach)
            }
            Message::Answer(custodian, Answer::Thaw { ward, report, wants }) => {
                host.on_thaw_report(env, custodian, ward, report, wants)
            }
            Message::Deposit { ward, custodian, talk } => host.on_deposit(env, from, custodian, ward, *talk),
            Message::Answer(cell, _) if !env.net.world.contains(cell) => {}
            Message::Answer(cell, Answer::Born(child, hint)) => {
                env.routes.on_born(&mut env.net, from, cell, child, hint)
            }
            Message::Answer(cell, Answer::Unborn(child)) => env.routes.on_unborn(env.net.now, cell, child),
            Message::Answer(cell, answer) => {
                self.player.on_answer(env, from, cell, answer);
                self.inquiries.on_news_of_login(env.net.now, &self.player);
            }
            Message::Route(cell, RouteTalk::Where { doubt, config }) => {
                host.offer_to_witness(&mut env.net, from, cell, config);
                host.on_where(env, from, cell, doubt, config)
            }
            Message::Route(cell, RouteTalk::WhichWay) => host.give_directions(&mut env.net, from, cell),
            Message::Copies(talk) => self.on_copy_talk(from, talk),
            Message::Route(cell, RouteTalk::Check(assertion)) => host.on_check(env, from, cell, assertion),
            Message::Route(cell, RouteTalk::Checked(assertion, holds)) => {
                self.player.on_checked(env.net.now, from.id, (cell, *assertion), holds)
            }
            Message::Route(cell, RouteTalk::Peek) => host.on_peek(env, from, cell, None),
            Message::Route(cell, RouteTalk::Afar(tag)) => host.on_peek(env, from, cell, Some(tag)),
            Message::Route(cell, RouteTalk::Here(hint)) => {
                let is_hearsay = hint.is_hearsay();
                self.overviews.on_hint(&env.net, &env.routes, from.id, cell, &hint);
                host.on_hint(env, from, cell, hint);
                is_hearsay.then(|| env.routes.on_directions(&mut env.net, cell));
            }
            Message::Route(cell, RouteTalk::NotHere) => env.routes.on_not_here(&mut env.net, cell, from.id),
            Message::Route(cell, RouteTalk::WhyStalled) => host.on_why_stalled(&mut env.net, from, cell),
            Message::Route(cell, RouteTalk::NotStalled) => host.on_not_stalled(env.net.now, from.id, cell),
            Message::Route(cell, RouteTalk::Stalled(stall)) => {
                host.on_stalled(&env.net, from.id, cell, &stall);
                env.routes.on_stalled(env.net.now, cell, from.id, *stall)
            }
            Message::Route(invited_to, RouteTalk::WhereAreYou { sought }) => {
                self.greet_newcomer(from, invited_to, sought)
            }
            Message::Feed(cell, FeedTalk::Subscribe { pass, .. })
                if !host
                    .feeds_directly(cell, from.id)
                    .unwrap_or_else(|| env.feeds.admits(&env.net, cell, from.id, pass.as_deref())) => {}
            Message::Feed(cell, FeedTalk::Renew) if host.feeds_directly(cell, from.id) == Some(false) => {}
            Message::Feed(cell, talk @ (FeedTalk::Watchers(_) | FeedTalk::Notify(..))) => {
                host.on_notify(env, from, cell, talk)
            }
            Message::Feed(cell, FeedTalk::Draft(receipt, draft)) => {
                env.on_receipt(from, cell, receipt, WithReceipt::Draft(draft))
            }
            Message::Feed(cell, FeedTalk::Word(WordTalk::PassedOutcome(voter, key, code))) => {
                self.player.on_outcome_code(env, cell, voter, key, code)
            }
            Message::Feed(cell, FeedTalk::Word(WordTalk::Passed(config, words))) => {
                env.feeds.on_passed_words(&mut env.net, cell, from, config, words)
            }
            Message::Feed(cell, FeedTalk::Word(WordTalk::Joint(config, word))) => {
                env.feeds.on_joint_word(&mut env.net, cell, from, config, word)
            }
            Message::Feed(cell, FeedTalk::Word(WordTalk::Wanted)) => {
                env.feeds.on_words_wanted(&mut env.net, cell, from)
            }
            Message::Feed(cell, FeedTalk::Word(talk)) => host.on_word(env, from, cell, talk),
            Message::Feed(cell, FeedTalk::Receipt(receipt, shares, said)) => {
                host.on_receipt(env, from.id, cell, receipt);
                if env.routes.is_voter(&env.net, cell, from.id) {
                    env.feeds.on_said(&mut env.net, cell, from.id, said);
                }
                env.on_receipt(from, cell, receipt, WithReceipt::Shares(shares))
            }
            Message::Feed(cell, talk) => {
                env.feeds.on_talk(&mut env.net, from, cell, talk, body, self.player.is_on_the_move())
            }
            Message::Poll(nonce, PollTalk::Ask(cells)) => {
                let seen = |cell| {
                    self.player
                        .ever_seen(cell)
                        .max(env.feeds.replicated_view(cell).map(|it| (Era::of(it.epoch), it.version)))
                };
                let answer = host.answer_poll(from.id, &cells, seen);
                env.net.send(&from, Message::Poll(nonce, PollTalk::Answer(answer, self.serials.of(from.id))));
            }
            Message::Poll(nonce, PollTalk::Answer(known, serials)) => {
                host.on_serials_shown(env, from.id, &serials);
                host.on_poll_answer(env, from.id, nonce, &known)
            }
            Message::Serial(SerialTalk::Tell(serial)) => {
                self.serials.on_told(&mut env.net, &mut env.disk, from, serial);
                // A visitor's peer dies with its door, and its write costs no sync. The page has this before it is told `saved`.
                if self.visitor.is_some() && self.player.is_acting() {
                    self.serials.save(&mut env.disk);
                }
            }
            Message::Serial(SerialTalk::Show(serials)) => {
                host.on_serials_shown(env, env.net.player_at(from.id), &serials)
            }
            Message::Friends { known, answer } => self.friends.on_told(&mut env.net, from, known, answer),
            Message::Chunk(hash, talk) => {
                matches!(talk, ChunkTalk::Have).then(|| self.inquiries.on_chunk(&mut env.net, hash, &body));
                matches!(talk, ChunkTalk::Lack).then(|| self.inquiries.on_lack(&mut env.net, from.id, hash));
                if matches!(talk, ChunkTalk::Lack | ChunkTalk::Busy) {
                    self.inquiries.fetching.on_refusal(env.net.now, from.id, hash, matches!(talk, ChunkTalk::Busy));
                }
                match talk {
                    ChunkTalk::Want { ahead } => {
                        let class = host.class_of_copy(&env.net, hash, ahead);
                        env.chunks.serve(&mut env.net, from, hash, class, ahead)
                    }
                    answer => env.chunks.on_answer(&mut env.net, from, hash, answer, &body),
                }
            }
        }
    }

    pub(super) fn on_copy_talk(&mut self, from: Contact, talk: CopyTalk) {
        let net = &mut self.env.net;
        match talk {
            CopyTalk::Ask { since } => self.host.tell_changes(net, from, since),
            CopyTalk::Tell { until, cells } => self.inquiries.changes.on_told(net, from.id, until, cells),
            CopyTalk::Collect { serial, cell } => self.host.serve_collector(net, from, serial, cell),
            CopyTalk::CollectPart { serial, part } => {
                let inbox = net.lineages.bans.authority_of(&net.world, from.id).and(net.inbox_cell());
                net.effects.push(Effect::ReadPart(Box::new(crate::io::Collector { friend: from, serial, part, inbox })))
            }
            CopyTalk::Clocks { serial } => self.host.serve_clocks(net, from, serial),
            CopyTalk::SignOfLife { serial } => self.inquiries.seek_a_sign_of_life(&mut self.env, from, serial),
            CopyTalk::Collected { serial, data } => self.inquiries.on_collected(net, from.id, serial, data),
            CopyTalk::Digest { serial, cell, stretch } => self.host.serve_digest(net, from, serial, cell, stretch),
            CopyTalk::Digested { serial, digest } => self.inquiries.on_digest(net, from.id, serial, digest),
            CopyTalk::Want { cell, serial, have } => self.host.serve_copy(net, from, cell, serial, &have),
        }
    }
}
