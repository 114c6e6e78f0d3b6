//! A client's questions about any cell: its audit, a snapshot or a stale read of it, and its chunks. Mail takes the
//! same way.

mod ceilings;
mod changes;
mod collecting;
mod cutting;
mod digests;
mod fetching;
mod posting;
mod reading;

use std::time::Duration;

use protocol::{Audit, Reply, Scene, Staleness, Tag};
use wire::{Blob, CellId, Data, Epoch, Hash, PeerId, Time};

pub use self::ceilings::Ceilings;
use self::changes::Changes;
pub use self::collecting::{Collect, Standings};
pub(crate) use self::digests::Digesting;
use self::fetching::Fetching;
pub use self::fetching::{MAX_FETCHES, PUT_OFF};
use self::reading::ReadMarks;
pub(crate) use self::reading::Reading;
use crate::ClientId;
use crate::backup::{Outline, Patch, Snapshot};
use crate::cell::{Posting, tree};
use crate::env::Env;
use crate::message::{CellRequest, ChunkTalk, CopyTalk, Message, ModerationRequest, RouteTalk};
use crate::net::Net;
use crate::player::{Answer, Clearance, Extent, Player};

/// A player's read is served like the repair of a group that is down to this many voters.
const URGENCY: usize = crate::sizes::SHED_FLOOR;
const ASK_AGAIN: Duration = Duration::from_secs(1);
/// A copy waits for all other traffic, so it may well take this long.
const ASK_AGAIN_FOR_A_COPY: Duration = Duration::from_secs(3);
/// How long friends have to say what has changed. A later answer counts the next time.
const CHANGES_WITHIN: Duration = Duration::from_secs(1);
const DEADLINE: Duration = Duration::from_secs(12);
/// For this long only the coordinator's word on the player's own mailbox will do.
const FIRST_HAND: Duration = Duration::from_secs(2);
const MAX_OPEN: usize = 256;

#[derive(Default)]
pub(crate) struct Inquiries {
    open: Vec<Inquiry>,
    /// Tells a late answer from the answer to a later question.
    serial: Tag,
    wake: Option<Time>,
    pub changes: Changes,
    pub fetching: Fetching,
    pub read_marks: ReadMarks,
    /// The friends who want to know whether the root answers: the serial of our question to it, and of theirs.
    awaiting_life: Vec<(Tag, wire::Contact, Tag)>,
}

struct Inquiry {
    client: ClientId,
    tag: Tag,
    cell: CellId,
    subject: Subject,
    serial: Tag,
    tries: usize,
    /// Answers that were older than what has been shown.
    behind: usize,
    /// The coordinator, as a follower that was asked for the mailbox has named it.
    named: Option<PeerId>,
    /// What the next copy of a post waits for.
    clearance: Option<Clearance>,
    next: Time,
    deadline: Time,
}

impl Inquiry {
    fn answer(&self, extent: Extent, reply: Reply, read: Vec<Hash>) -> Answer {
        let asked = Time(self.deadline.0.saturating_sub(DEADLINE.as_micros() as u64));
        Answer { client: self.client, tag: self.tag, asked, cell: self.cell, extent, reply, read }
    }

    /// A follower hears of a commit only with the next entry, and so may lack a letter that was confirmed.
    fn wants_first_hand(&self, net: &Net) -> bool {
        self.cell == tree::home_of(&net.world, net.player()) && net.now + DEADLINE < self.deadline + FIRST_HAND
    }
}

#[derive(PartialEq)]
pub(crate) enum Subject {
    Audit,
    Snapshot,
    Cut(crate::cell::Cut),
    Copy(Outline),
    Digests(Box<Digesting>),
    /// Of all cells.
    Changes,
    Chunk(Hash),
    StaleRead(Reading),
    Mail(Box<Posting>),
    Collect(Box<Collect>),
    Moderation(ModerationRequest),
}

impl Inquiries {
    pub fn new(net: &mut Net) -> Self {
        Self { serial: net.rng.u32(..), ..Self::default() }
    }

    pub fn begin(&mut self, net: &mut Net, client: ClientId, tag: Tag, cell: CellId, subject: Subject) {
        if !net.world.contains(cell) {
            return fail(
                net,
                client,
                tag,
                format!("this world has no cell {cell}: its cells are 0 to {}", net.world.cells - 1),
            );
        }
        if self.open.len() >= MAX_OPEN {
            return fail(net, client, tag, "too many requests are waiting; try again".into());
        }
        self.serial = self.serial.wrapping_add(1);
        let (serial, next, deadline) = (self.serial, net.now, net.now + DEADLINE);
        self.open.push(Inquiry {
            client,
            tag,
            cell,
            subject,
            serial,
            tries: 0,
            behind: 0,
            named: None,
            clearance: None,
            next,
            deadline,
        });
        self.wake = Some(net.now);
    }

    /// A client that has left is shown no more letters. Those that it has named as shown are still marked.
    pub fn forget(&mut self, client: ClientId) {
        self.fetching.forget(client);
        self.open.retain(|it| it.client != client || it.subject != Subject::StaleRead(Reading::All));
    }

    pub fn on_routed(&mut self, now: Time, cell: CellId) {
        for inquiry in self.open.iter_mut().filter(|it| it.cell == cell && it.subject != Subject::Changes) {
            (inquiry.next, self.wake) = (now, Some(now));
        }
    }

    pub fn on_audit(&mut self, net: &mut Net, player: &mut Player, serial: Tag, epoch: Epoch, audit: Box<Audit>) {
        let is_answered = |it: &Inquiry| it.subject == Subject::Audit && (it.serial, it.cell) == (serial, audit.cell);
        let Some(at) = self.open.iter().position(is_answered) else { return };
        let (inquiry, extent) = (&self.open[at], Extent::new(epoch, audit.version, 0));
        let answer = inquiry.answer(extent, Reply::Audit { tag: inquiry.tag, audit }, Vec::new());
        self.show(net, player, at, answer);
    }

    fn show(&mut self, net: &mut Net, player: &mut Player, at: usize, answer: Answer) {
        if player.show_answer(net, answer) {
            self.open.remove(at);
            return;
        }
        let inquiry = &mut self.open[at];
        inquiry.behind += 1;
        if inquiry.behind == 1 {
            (inquiry.next, self.wake) = (net.now, Some(net.now));
        }
    }

    pub fn on_snapshot(&mut self, net: &mut Net, serial: Tag, snapshot: &Snapshot) {
        // The answers to later questions may be behind this one on a thin line, and each repeat would bring the whole cell.
        let later = self.open.iter_mut().skip_while(|it| it.serial != serial);
        for inquiry in later.filter(|it| it.subject == Subject::Snapshot && it.tries > 0) {
            inquiry.next = inquiry.next.max(net.now + ASK_AGAIN);
        }
        if let Some(Inquiry { client, tag, .. }) = self.close(|it| *it == Subject::Snapshot, serial, snapshot.cell) {
            net.reply(client, Reply::Read { tag, data: Data(wire::encode(snapshot)) });
        }
    }

    pub fn on_copy(&mut self, net: &mut Net, serial: Tag, cell: CellId, patch: &Patch) {
        if let Some(Inquiry { client, tag, .. }) = self.close(|it| matches!(it, Subject::Copy(_)), serial, cell) {
            self.changes.on_copied(cell);
            net.reply(client, Reply::Read { tag, data: Data(wire::encode(patch)) });
        }
    }

    pub fn on_stale_read(
        &mut self,
        Env { net, game, .. }: &mut Env,
        player: &mut Player,
        from: PeerId,
        serial: Tag,
        proposals: u64,
        (mut scene, hashes): (Box<Scene>, Option<Vec<Hash>>),
    ) {
        let is_answered =
            |it: &Inquiry| matches!(it.subject, Subject::StaleRead(_)) && (it.serial, it.cell) == (serial, scene.cell);
        let Some(at) = self.open.iter().position(is_answered) else { return };
        let inquiry = &mut self.open[at];
        if let Some(named) = scene.coordinator.filter(|&it| it != from && inquiry.wants_first_hand(net)) {
            if inquiry.named.replace(named).is_none() {
                (inquiry.next, self.wake) = (net.now, Some(net.now));
            }
            return;
        }
        scene.stale.get_or_insert(Staleness::OutOfTouch);
        let Subject::StaleRead(reading) = &inquiry.subject else { return };
        let read = reading.among(game.letters(&scene.private), hashes.unwrap_or_default());
        let unseal =
            || game.unseal(scene.private.clone(), net.player(), &|sender| wire::Seal::between(&net.identity, sender));
        let Some(private) = net.identity.attempt(unseal) else { return };
        scene.private = private;
        let extent = Extent::new(scene.epoch, scene.version, proposals);
        let answer = inquiry.answer(extent, Reply::Peek { tag: inquiry.tag, scene }, read);
        self.show(net, player, at, answer);
    }

    /// A visitor's page has answered, perhaps by opening the letters that a stale read had brought.
    pub fn on_signed(&mut self, now: Time) {
        for inquiry in self.open.iter_mut().filter(|it| matches!(it.subject, Subject::StaleRead(_))) {
            (inquiry.next, self.wake) = (now, Some(now));
        }
    }

    pub fn on_posted(&mut self, net: &mut Net, serial: Tag, cell: CellId, breach: Option<game::Breach>) {
        self.read_marks.on_posted(net, serial, cell);
        if let Some(Inquiry { client, tag, .. }) = self.close(|it| matches!(it, Subject::Mail(_)), serial, cell) {
            net.reply(client, Reply::Posted { tag, breach });
        }
    }

    /// Returns who asked.
    pub fn on_moderation(&mut self, serial: Tag, cell: CellId) -> Option<(ClientId, Tag)> {
        self.close(|it| matches!(it, Subject::Moderation(_)), serial, cell).map(|it| (it.client, it.tag))
    }

    /// The avatar that is sought has gone on to `next`.
    pub fn follow_trail(&mut self, at: Time, serial: Tag, cell: CellId, next: CellId) {
        let seeks = |it: &&mut Inquiry| matches!(it.subject, Subject::Moderation(ModerationRequest::Locate(_)));
        if let Some(inquiry) = self.open.iter_mut().filter(seeks).find(|it| (it.serial, it.cell) == (serial, cell)) {
            (inquiry.cell, inquiry.tries, inquiry.next) = (next, 0, at);
            self.wake = Some(self.wake.map_or(at, |wake| wake.min(at)));
        }
    }

    /// Whose avatar that inquiry looks for.
    pub fn sought(&self, serial: Tag) -> Option<wire::PlayerId> {
        self.open.iter().find_map(|it| match it.subject {
            Subject::Moderation(ModerationRequest::Locate(player)) if it.serial == serial => Some(player),
            _ => None,
        })
    }

    fn close(&mut self, is_about: fn(&Subject) -> bool, serial: Tag, cell: CellId) -> Option<Inquiry> {
        self.open.extract_if(.., |it| is_about(&it.subject) && (it.serial, it.cell) == (serial, cell)).next()
    }

    pub fn on_chunk(&mut self, net: &mut Net, hash: Hash, contents: &Blob) {
        let is_fetched = self.fetching.wants(hash);
        let is_wanted = is_fetched || self.open.iter().any(|inquiry| inquiry.subject.chunk() == Some(hash));
        let Some(name) = is_wanted.then(|| contents.name()).filter(|name| name.hash == hash) else { return };
        let data = match contents {
            Blob::Bytes(bytes) => Data(bytes.clone()),
            Blob::StandIn(_) => Data::default(),
        };
        if is_fetched {
            self.fetching.on_chunk(net, name, &data);
        }
        for Inquiry { client, tag, .. } in self.open.extract_if(.., |inquiry| inquiry.subject.chunk() == Some(hash)) {
            net.reply(client, Reply::Read { tag, data: data.clone() });
        }
    }

    pub fn wake(&self) -> Time {
        self.wake.unwrap_or(Time::NEVER).min(self.read_marks.wake()).min(self.fetching.wake)
    }

    /// A peer that has been `turned_away` meanwhile gives that as the reason for a silence.
    pub fn tend(&mut self, env: &mut Env, player: &mut Player, turned_away: Option<String>) {
        let now = env.net.now;
        if now >= self.fetching.wake {
            self.fetching.tend(env);
        }
        self.hold_posts(env, player);
        self.read_marks.tend(env, player, &mut self.serial);
        for Inquiry { client, tag, cell, tries, clearance, .. } in self.open.extract_if(.., |it| now >= it.deadline) {
            let silence = || match player.cell().filter(|_| tries == 0 && clearance.is_some()) {
                Some(own) => format!(
                    "that was not posted: the hosts of cell {own} did not answer, and only they know that this key has not \
                     logged in somewhere else; try again later"
                ),
                None => format!("the hosts of cell {cell} did not answer, or do not have that; try again later"),
            };
            fail(&mut env.net, client, tag, turned_away.clone().unwrap_or_else(silence));
        }
        let is_over = |it: &mut Inquiry| it.subject == Subject::Changes && it.tries > 0 && now >= it.next;
        for Inquiry { client, tag, .. } in self.open.extract_if(.., is_over) {
            env.net.reply(client, Reply::Read { tag, data: Data(self.changes.encode()) });
        }
        self.answer_with_digests(&mut env.net);
        for inquiry in self.open.iter_mut().filter(|inquiry| now >= inquiry.next) {
            let voters = env.routes.hint(inquiry.cell).map_or(&[][..], |hint| &hint.voters);
            let unknown = voters.is_empty();
            match inquiry.subject {
                Subject::Audit => _ = env.request(inquiry.cell, CellRequest::Audit(inquiry.serial)),
                Subject::Snapshot => _ = env.request(inquiry.cell, CellRequest::Snapshot(inquiry.serial)),
                Subject::Cut(cut) => _ = env.request(inquiry.cell, CellRequest::Cut(inquiry.serial, cut)),
                Subject::Mail(ref mail) => {
                    let posting = crate::cell::Posting { login: player.login(), ..(**mail).clone() };
                    env.request(inquiry.cell, CellRequest::Mail(inquiry.serial, Box::new(posting)));
                }
                Subject::Moderation(ref request) => {
                    _ = env.request(inquiry.cell, CellRequest::Moderation(inquiry.serial, request.clone()))
                }
                // Each asker keeps to a voter of its own, so that a cell at which a whole world looks has nine uplinks.
                Subject::StaleRead(_) if !unknown => {
                    let turn = usize::from(env.net.me.id.0[0]) + inquiry.tries;
                    let wants_latest =
                        inquiry.wants_first_hand(&env.net) || inquiry.behind > 0 && inquiry.tries % 3 == 1;
                    let named = voters.iter().copied().find(|voter| Some(voter.id) == inquiry.named);
                    let ahead = named.or(env.routes.coordinator(inquiry.cell)).filter(|_| wants_latest);
                    let voter = ahead.unwrap_or(voters[turn % voters.len()]);
                    env.net.send(&voter, Message::Route(inquiry.cell, RouteTalk::Afar(inquiry.serial)));
                }
                Subject::Chunk(hash) if env.chunks.has(hash) => {
                    let me = env.net.me;
                    env.net.send(&me, Message::Chunk(hash, ChunkTalk::Want { ahead: URGENCY }));
                }
                Subject::Collect(ref what) => what.ask(&mut env.net, inquiry.serial),
                Subject::Digests(ref mut it) => it.ask(&mut env.net, inquiry.cell, inquiry.serial, voters),
                Subject::Changes => self.changes.ask(&mut env.net),
                // The coordinator's is the newest, but any voter's will do.
                Subject::Copy(ref outline) if !unknown => {
                    let turn = usize::from(env.net.me.id.0[0]) + inquiry.tries;
                    let first = env.routes.coordinator(inquiry.cell).filter(|_| inquiry.tries <= 1);
                    let question = CopyTalk::Want { cell: inquiry.cell, serial: inquiry.serial, have: outline.clone() };
                    env.net.send(&first.unwrap_or(voters[turn % voters.len()]), Message::Copies(question));
                }
                Subject::StaleRead(_) | Subject::Copy(_) => {}
                Subject::Chunk(_) if unknown => {}
                Subject::Chunk(hash) => {
                    let holder = voters[(hash.short() as usize).wrapping_add(inquiry.tries) % voters.len()];
                    env.net.send(&holder, Message::Chunk(hash, ChunkTalk::Want { ahead: URGENCY }));
                }
            }
            match inquiry.subject {
                _ if !unknown && inquiry.tries == 0 => {}
                Subject::Changes | Subject::Collect(_) => {}
                // A late copy says nothing against the coordinator.
                Subject::Copy(_) | Subject::Digests(_) => env.routes.search(&mut env.net, inquiry.cell),
                // Looking at a cell is no reason for it to be born, and one that was not found is sought only once.
                Subject::StaleRead(_) if inquiry.tries == 0 || inquiry.named.is_some() => {
                    env.routes.search(&mut env.net, inquiry.cell)
                }
                Subject::StaleRead(_) => env.routes.warm(&mut env.net, inquiry.cell),
                _ => env.doubt(inquiry.cell),
            }
            let patience = match inquiry.subject {
                Subject::Changes => CHANGES_WITHIN,
                Subject::Copy(_) if !unknown => ASK_AGAIN_FOR_A_COPY,
                Subject::Collect(_) => ASK_AGAIN_FOR_A_COPY,
                Subject::Snapshot if !unknown && inquiry.tries > 0 => ASK_AGAIN_FOR_A_COPY,
                // The question or its answer may be long.
                Subject::Moderation(_) if inquiry.tries > 1 => ASK_AGAIN_FOR_A_COPY,
                _ => ASK_AGAIN,
            };
            (inquiry.tries, inquiry.next) = (inquiry.tries + 1, now + patience);
        }
        self.wake = self.open.iter().map(|inquiry| inquiry.next.min(inquiry.deadline)).min();
    }
}

fn fail(net: &mut Net, client: ClientId, tag: Tag, message: String) {
    net.reply(client, Reply::Error { tag: Some(tag), message });
}
