//! What a peer that runs altered code might say. The lab's stories attack with it, and nothing else calls it.

use protocol::Outcome;
use wire::{ActionId, Bytes, CellId, Contact, Epoch, Index, MemberId, PlayerId, Tick, Version};

pub use link::is_ping;

pub use crate::cell::RequestKey;
use crate::cell::{
    Consent, Contents, Delivery, Departure, Export, Founding, Import, Instance, Login, Report, SessionRecord, State,
    TransferNotice, TransferNumber, Traveller, Whereabouts, tree,
};
use crate::feed::EventBatch;
use crate::message::{
    AdmissionTalk, Answer, CellMessage, CellRequest, ChunkTalk, Comparison, DepositTalk, Entrance, FeedTalk, Hint,
    InviteRequest, Known, Message, OfferTalk, PollTalk, RouteTalk, SealedBatch, SeatTalk, ThawTalk, Wants, kinds,
};
use crate::{Key, Peer};

/// Each is said in the name of some cell.
#[derive(Clone, Debug)]
pub enum Lie {
    /// I coordinate it for ever, and these are my fellow voters.
    Coordinating { with: Vec<Contact> },
    /// Here is an avatar for you.
    Deliver { to: CellId, player: PlayerId },
    /// The same, with the last number that there is, and all before it are finished.
    DeliverLast { to: CellId, player: PlayerId },
    /// I have the first avatar that ever left you, which is this player's and left in this epoch.
    Delivered { to: CellId, player: PlayerId, epoch: Epoch },
    /// There is room for this player, who may depart.
    Reserved { to: CellId, player: PlayerId, id: ActionId },
    /// To a player's home: the avatar is here, after more crossings than it will ever make.
    Moved(PlayerId),
    /// To a player: your action was saved.
    Saved(RequestKey),
    /// To a player: a copy of your action was turned away.
    Overloaded(RequestKey),
    /// To a player: you have logged in elsewhere.
    Fenced,
    /// To a player: you have seen another history.
    Forked,
    /// To the member with this id: your log is older than all that I remember.
    TooOld(MemberId),
    /// To a player: I have no trace of your avatar.
    Gone,
    /// To a player: your avatar is in that cell.
    Elsewhere(CellId),
    /// To a player: take your events from me. After this version, an age has gone by.
    Feed(Version, Epoch),
    /// The same, and after this version that has happened.
    Event(Version, Epoch, protocol::Committed),
    /// To the member with this id: I have joined the group since you last heard, and coordinate it.
    Usurp(MemberId),
    /// To the member with this id: you have been removed.
    Dismiss(MemberId),
    /// To the member with this id: here is your log, with these chunks. With `is_later`, I have joined since you last heard.
    Snapshot { to: MemberId, chunks: Vec<wire::ChunkRef>, is_later: bool },
    /// To the member with this id: I was your fellow, and have another history.
    Fork(MemberId),
    /// To the member whose shelf this is: I have joined since you last heard, and here is your log with a configuration
    /// of us two.
    Sequel(Vec<(Key, Bytes)>),
    /// To a member: here is the log that is on this shelf, altered.
    Forgery(Vec<(Key, Bytes)>, Forgery),
    /// To a member: here is the later log that is on this shelf, perhaps with a newborn's state, or with a seat for me.
    Replay { shelf: Vec<(Key, Bytes)>, to: MemberId, is_blank: bool, is_seated: bool },
    /// As the first member to the second: you have been removed.
    DismissAs(MemberId, MemberId),
    /// To the member with this id: here is an entry that follows nothing that you have.
    Junk(MemberId),
    /// To the member with this id: I am your coordinator no more.
    Resign(MemberId),
    /// To an applicant: I know of no such invite.
    Reject,
    /// Here is a chunk.
    Chunk(wire::Blob),
    /// To the member with this id: your history is part of mine, so you can give up your replica.
    Superseded(MemberId),
    /// The same, with the certificates that are on this shelf.
    Credentials(MemberId, Vec<(Key, Bytes)>),
    /// Take a seat in my group.
    Invite,
    /// Keep a seat in this child of mine.
    Prepare(CellId),
    /// This child of mine is born, with these founders.
    Wake(CellId, Vec<(MemberId, Contact)>),
    /// To this custodian: we are frozen, so thaw us.
    Frozen(CellId),
    /// Keep a seat in the successor of this ward of mine.
    Succeed(CellId),
    /// This ward of mine has a successor, of the seat that is kept on this shelf alone, and from the log that is there.
    Thawed(CellId, Vec<(Key, Bytes)>),
    /// This ward of mine was thawed long ago.
    Succeeded(CellId),
    /// To the poll with this nonce: I host far more of it than you do.
    Ahead(u64),
    /// I host it, and these are its voters, of whom the first coordinates. The number is of the epoch and the
    /// configuration.
    Hosts(Vec<Contact>, u64),
    /// Take a seat in my group, and copy these.
    Copy(Vec<wire::ChunkRef>),
    /// The same, from these holders.
    CopyFrom(Vec<wire::ChunkRef>, Vec<Contact>),
    /// You have lost your seat beside me. Here is the log, with these chunks and so many empty entries.
    LongLog(Vec<wire::ChunkRef>, usize),
    /// You have lost your seat beside me. Here is the log, with these chunks.
    LostSeat(Vec<wire::ChunkRef>),
    /// You have lost your seat beside me. Here is the log that is on this shelf, with a later configuration of us two.
    LostSeatIn(Vec<(Key, Bytes)>),
    /// To the question with this serial: here is the audit of a newborn, in a later era.
    Audit(protocol::Tag),
    /// This is my lineage.
    Lineage(wire::Chain),
}

/// The log goes on by some entries, under another configuration.
#[derive(Clone, Debug)]
pub struct Forgery {
    /// The member that the liar speaks as.
    pub from: MemberId,
    pub to: MemberId,
    pub voters: Vec<(MemberId, Contact)>,
    pub learners: Vec<(MemberId, Contact)>,
    pub entries: u64,
    /// That of the entries.
    pub epoch: Epoch,
    /// The state is that of a newborn cell.
    pub is_blank: bool,
    /// As if it had been asked for to fill a lost seat.
    pub is_returned: bool,
}

/// Each is asked about some cell. Anybody may, but not without end.
#[derive(Clone, Debug)]
pub enum Demand {
    Act {
        login: u32,
        id: ActionId,
        action: Bytes,
    },
    SessionRequest(u32),
    Lookup,
    Where,
    Peek,
    Audit,
    Events,
    /// It names the cell so many times.
    Poll(usize),
    Chunk(wire::Hash),
    /// An invite, by its maker and the id of its code.
    Withdraw(PlayerId, wire::CodeId),
}

/// The message in a packet's head, after the one byte of its frame.
fn message_in(head: &[u8]) -> Option<Message> {
    wire::decode(head.strip_prefix(&[0])?).ok()
}

/// The kinds of the message that these bytes begin with, such as `Message Seat` and `SeatTalk Wake`, and its length.
pub fn kinds_of(bytes: &[u8]) -> Option<(Vec<String>, usize)> {
    let (message, rest) = postcard::take_from_bytes(bytes).ok()?;
    Some((kinds(&message), bytes.len() - rest.len()))
}

/// The cell whose coordinator appends by this packet.
pub fn appends_to(head: &[u8]) -> Option<CellId> {
    if let Message::Group(cell, message) = message_in(head)? { message.progress().map(|_| cell) } else { None }
}

pub fn is_a_bundle(head: &[u8]) -> bool {
    matches!(message_in(head), Some(Message::Bundle(_)))
}

/// Whether a packet lets its receiver into a cell, or shows it any of the contents.
pub fn shows_a_cell(head: &[u8]) -> bool {
    match message_in(head) {
        // A peer that has been rejected applies again every few seconds.
        Some(Message::Answer(_, Answer::Admission(Err(_)))) => false,
        other => matches!(other, Some(Message::Answer(..) | Message::Feed(..) | Message::Chunk(..))),
    }
}

/// The nonce of a poll's question.
pub fn poll_in(head: &[u8]) -> Option<u64> {
    if let Message::Poll(nonce, PollTalk::Ask(_)) = message_in(head)? { Some(nonce) } else { None }
}

/// The seat that a recruit is ready to fill.
pub fn seat_in(head: &[u8]) -> Option<MemberId> {
    if let Message::Offer(_, OfferTalk::Ready(seat)) = message_in(head)? { Some(seat) } else { None }
}

/// The serial of a request for an audit.
pub fn audit_in(head: &[u8]) -> Option<protocol::Tag> {
    if let Message::Request(_, CellRequest::Audit(serial)) = message_in(head)? { Some(serial) } else { None }
}

/// What an applicant is given.
pub fn stub_in(head: &[u8]) -> Option<wire::Stub> {
    if let Message::Answer(_, Answer::Admission(Ok(granted))) = message_in(head)? { Some(granted.stub) } else { None }
}

pub fn is_a_permit(head: &[u8]) -> bool {
    matches!(message_in(head), Some(Message::Request(_, CellRequest::Invites(_, InviteRequest::Record(_)))))
}

pub fn is_of_a_group(head: &[u8]) -> bool {
    matches!(message_in(head), Some(Message::Group(..)))
}

pub fn is_of_an_overview(head: &[u8]) -> bool {
    matches!(message_in(head), Some(Message::Overview(_)))
}

/// Whether it is the overview of a range in which no cell is frozen.
pub fn sums_up_a_sound_range(head: &[u8]) -> bool {
    let Some(Message::Overview(crate::message::OverviewTalk::Sum { depth, figures, .. })) = message_in(head) else {
        return false;
    };
    depth < crate::overview::ONE_PEER && figures.frozen.named.is_empty()
}

pub fn is_a_shared_append(head: &[u8]) -> bool {
    matches!(message_in(head), Some(Message::Append(_, crate::message::AppendTalk::Shared { .. })))
}

/// Whether it is a session reply, or names a watcher's parent.
pub fn answers_a_session_request(head: &[u8]) -> bool {
    matches!(
        message_in(head),
        Some(Message::Answer(_, Answer::SessionReply(_)) | Message::Feed(_, FeedTalk::Assign { .. }))
    )
}

pub fn is_a_lineage(head: &[u8]) -> bool {
    matches!(message_in(head), Some(Message::Admission(AdmissionTalk::Lineage(..))))
}

pub fn wakes_a_founder(head: &[u8]) -> bool {
    matches!(message_in(head), Some(Message::Seat(_, SeatTalk::Wake { .. })))
}

pub fn is_a_request_to(head: &[u8], cell: CellId) -> bool {
    matches!(message_in(head), Some(Message::Request(to, _)) if to == cell)
}

pub fn asks_who_coordinates(head: &[u8], cell: CellId) -> bool {
    matches!(message_in(head), Some(Message::Route(of, RouteTalk::Where { .. })) if of == cell)
}

pub fn is_within_the_group(head: &[u8], of: CellId) -> bool {
    matches!(message_in(head), Some(Message::Group(cell, _)) if cell == of)
}

/// Whether a packet has a snapshot of this cell.
pub fn brings_an_snapshot(head: &[u8], of: CellId) -> bool {
    matches!(message_in(head), Some(Message::Group(cell, message)) if cell == of && message.snapshot().is_some())
}

pub fn delivers_an_avatar(head: &[u8]) -> bool {
    matches!(message_in(head), Some(Message::Request(_, CellRequest::FromCell { body: CellMessage::Deliver(..), .. })))
}

pub fn has_a_whole_certificate(head: &[u8]) -> bool {
    matches!(message_in(head), Some(Message::Request(_, CellRequest::FromCell { body: CellMessage::Deliver(_, it), .. })) if it.certificate.names_a_majority())
}

pub fn tells_of_expulsions(head: &[u8]) -> bool {
    matches!(message_in(head), Some(Message::Admission(AdmissionTalk::Expulsions { .. })))
}

impl Peer {
    /// Gives this peer a bug that the others lack.
    pub fn plant(&mut self, planted: wire::Planted) {
        self.env.planted = planted;
    }

    pub fn planted(&self) -> wire::Planted {
        self.env.planted
    }

    /// As faulty memory might: this peer's state of `cell` takes an action that no log has, and no event shows.
    pub fn spoil(&mut self, cell: CellId, player: PlayerId, action: &[u8]) -> bool {
        self.host.state_to_spoil(cell).is_some_and(|state| state.spoil(player, action))
    }

    /// Has a cell thawed that it votes in, though the cell is not frozen, and the world too small for that.
    pub fn give_up_on(&mut self, cell: CellId) {
        self.host.give_up_on(&mut self.env, cell);
    }

    /// What a liar would have to guess of this peer's open request.
    pub fn request_key(&self, id: ActionId) -> Option<RequestKey> {
        self.player.open_request(id)
    }

    /// Whom this peer takes the cell's events from, as a liar would like to be.
    pub fn source_of(&self, cell: CellId) -> Option<wire::PeerId> {
        self.env.feeds.perch(cell)
    }

    pub fn lie(&mut self, victim: Contact, cell: CellId, lie: Lie) {
        let (me, world, epoch) = (self.env.net.me, self.env.net.world, Epoch(1 << 40));
        let hint = |voters| Hint { epoch, coordinator: Some(me), config: Index(1 << 40), voters, ..Hint::default() };
        let from_cell =
            |to, body| Message::Request(to, CellRequest::FromCell { from: cell, hint: hint(vec![me]), body });
        let export = |to, export| {
            let import = Import::on_the_word_of(&self.env.net.identity, &world, (cell, to), export);
            from_cell(to, CellMessage::of(import.export, import.cut, import.certificate))
        };
        let number = if matches!(lie, Lie::DeliverLast { .. }) { TransferNumber::LAST } else { TransferNumber::FIRST };
        let far = |cell| Whereabouts { cell, crossings: 1 << 40 };
        let read = |shelf: &[(Key, Bytes)]| group::records::Stored::read(shelf.iter().map(|(key, it)| (key.slot, it)));
        let sequel = |mut snapshot: group::LogSnapshot, to| {
            snapshot.entries.push(group::Entry { epoch, payload: group::Payload::Data(Bytes::new()) });
            snapshot.committed = snapshot.end().1;
            snapshot.config = group::Configuration::of_voters(&[(MemberId(1), me), (to, victim)]);
            snapshot.config.index = snapshot.committed;
            snapshot
        };
        let invite = |chunks, voters| {
            Message::Seat(cell, SeatTalk::Invite { chunks, voters, ahead: 1, tick: Tick(0), is_for_crowd: false })
        };
        let later = |member, proof| {
            Message::Compare(
                cell,
                Comparison::Later { member, ancestry: crate::message::Ancestry::Shared, proof, lacked: Vec::new() },
            )
        };
        let message = match lie {
            Lie::Coordinating { with } => Message::Route(cell, RouteTalk::Here(hint([vec![me], with].concat()))),
            Lie::Deliver { to, player } | Lie::DeliverLast { to, player } => {
                let (avatar, session) =
                    (self.env.game.avatar(player, "Impostor"), SessionRecord::new(Login::default(), me.addr));
                let traveller = Traveller { player, avatar, session, landing: Default::default(), epoch: Epoch(1) };
                export(
                    to,
                    Export::Delivery(Box::new(Delivery { number, floor: number, traveller, past: Default::default() })),
                )
            }
            Lie::Delivered { to, player, epoch } => {
                export(to, Export::Notice(TransferNotice::Delivered(Departure { number, epoch }, player)))
            }
            Lie::Reserved { to, player, id } => {
                from_cell(to, CellMessage::Reserved { player, id, room: true, rules: u16::MAX, is_crowded: false })
            }
            Lie::Moved(player) => {
                export(tree::home_of(&world, player), Export::Notice(TransferNotice::Moved(player, far(cell))))
            }
            Lie::Saved(key) => {
                Message::Answer(cell, Answer::Outcome(key, Outcome::Saved { cell, version: Version(1) }))
            }
            Lie::Overloaded(key) => Message::Answer(cell, Answer::Overloaded(key)),
            Lie::Fenced => Message::Answer(cell, Answer::Fenced(Login::new(u32::MAX, [0; 8]))),
            Lie::Forked => Message::Answer(cell, Answer::Forked),
            Lie::TooOld(member) => {
                let (ancestry, (proof, lacked)) = (crate::message::Ancestry::TooOldToTell, Default::default());
                Message::Compare(cell, crate::message::Comparison::Later { member, ancestry, proof, lacked })
            }
            Lie::Gone => Message::Answer(cell, Answer::Elsewhere(None)),
            Lie::Elsewhere(to) => Message::Answer(cell, Answer::Elsewhere(Some((far(to), hint(vec![me]))))),
            Lie::Feed(after, epoch) => {
                let assign = FeedTalk::Assign { epoch, parent: me, relay: false, pass: None };
                self.env.net.shout(&victim, &Message::Feed(cell, assign));
                let batch = wire::encode(&EventBatch::new(epoch, after, Tick(1 << 40), Vec::new()));
                Message::Feed(cell, FeedTalk::Batch(SealedBatch { batch, signature: None }, None))
            }
            Lie::Event(after, epoch, committed) => {
                let assign = FeedTalk::Assign { epoch, parent: me, relay: false, pass: None };
                self.env.net.shout(&victim, &Message::Feed(cell, assign));
                let batch = wire::encode(&EventBatch::new(epoch, after, committed.tick, vec![committed]));
                Message::Feed(cell, FeedTalk::Batch(SealedBatch { batch, signature: None }, None))
            }
            Lie::Usurp(member) => Message::Group(cell, group::Message::forged(member, false)),
            Lie::Dismiss(member) => Message::Group(cell, group::Message::forged(member, true)),
            Lie::Snapshot { to, chunks, is_later } => {
                let config = group::Configuration::of_voters(&[(MemberId(1), me), (to, victim)]);
                let snapshot = group::LogSnapshot::first(config, Bytes::new(), chunks.into_iter().collect());
                Message::Group(cell, group::Message::forged_snapshot(to, snapshot, is_later))
            }
            Lie::Sequel(shelf) => {
                let Some(group::records::Stored { me: to, snapshot, .. }) = read(&shelf) else { return };
                let snapshot = sequel(snapshot, to);
                Message::Group(cell, group::Message::forged_snapshot(to, snapshot, true))
            }
            Lie::Forgery(shelf, Forgery { from, to, voters, learners, entries, epoch, is_blank, is_returned }) => {
                let Some(mut snapshot) = read(&shelf).map(|it| it.snapshot) else { return };
                let entry = group::Entry { epoch, payload: group::Payload::Data(Bytes::new()) };
                snapshot.entries.extend(vec![entry; entries as usize]);
                snapshot.committed = snapshot.end().1;
                snapshot.config =
                    group::Configuration { index: snapshot.committed, ..group::Configuration::of_voters(&voters) };
                let learner = |(id, contact)| group::Member { id, contact, voter: false };
                snapshot.config.members.extend(learners.into_iter().map(learner));
                if is_blank {
                    snapshot = self.blanked(cell, snapshot);
                }
                let message = match is_returned {
                    true => group::Message::forged_return(to, snapshot),
                    false => group::Message::forged_snapshot(to, snapshot, true),
                };
                Message::Group(cell, message.forged_as(from, epoch))
            }
            Lie::Replay { shelf, to, is_blank, is_seated } => {
                let Some(mut snapshot) = read(&shelf).map(|it| it.snapshot) else { return };
                let (from, epoch) = (MemberId(1), snapshot.end().0);
                snapshot.config.members.extend(is_seated.then_some(group::Member {
                    id: from,
                    contact: me,
                    voter: false,
                }));
                if is_blank {
                    snapshot = self.blanked(cell, snapshot);
                }
                Message::Group(cell, group::Message::forged_snapshot(to, snapshot, true).forged_as(from, epoch))
            }
            Lie::DismissAs(from, to) => Message::Group(cell, group::Message::forged(to, true).forged_as(from, epoch)),
            Lie::Junk(member) => Message::Group(cell, group::Message::forged_append(member)),
            Lie::Resign(member) => Message::Group(cell, group::Message::forged_resignation(member)),
            Lie::Fork(member) => Message::Group(cell, group::Message::forged_fork(member)),
            Lie::Chunk(body) => {
                return self.env.net.send_with(&victim, Message::Chunk(body.name().hash, ChunkTalk::Have), body);
            }
            Lie::Reject => Message::Answer(cell, Answer::Admission(Err(protocol::Rejection::Unknown))),
            Lie::Superseded(member) => later(member, group::Proof::default()),
            Lie::Credentials(member, shelf) => {
                let Some(log) = read(&shelf) else { return };
                let log = group::Group::resume(
                    wire::Time(0),
                    log,
                    true,
                    self.env.net.signer(cell),
                    wire::Rng::with_seed(0),
                    self.env.planted,
                );
                later(member, log.credentials().unwrap_or_default())
            }
            Lie::Invite => invite(Vec::new(), vec![me]),
            Lie::Prepare(child) => {
                Message::Seat(child, SeatTalk::Prepare { parent: cell, account: Box::default(), is_dormant: false })
            }
            Lie::Wake(child, voters) => Message::Seat(
                child,
                SeatTalk::Wake { parent: cell, era: Default::default(), rules: 0, voters, is_dormant: false },
            ),
            Lie::Frozen(custodian) => {
                Message::Request(custodian, CellRequest::Thaw(cell, ThawTalk::Begin(hint(vec![me]))))
            }
            Lie::Succeed(ward) => {
                let contents = Contents::default();
                let talk = Box::new(DepositTalk::Hold { contents, sources: Vec::new(), seat: true, is_claimed: false });
                Message::Deposit { ward, custodian: cell, talk }
            }
            Lie::Thawed(ward, shelf) => {
                let log = group::records::Stored::read(shelf.iter().map(|(key, value)| (key.slot, value)));
                let Some(log) = log.map(|stored| stored.snapshot) else { return };
                let seat = shelf.iter().find(|(key, _)| key.slot == group::records::SPARE.start);
                let Some(Ok((seat, _))) = seat.map(|(_, it)| wire::decode::<(MemberId, bool)>(it)) else { return };
                let snapshot = wire::Blob::Bytes(wire::encode(&log));
                let contents = Contents { snapshot: vec![snapshot.name()], ..Contents::default() };
                self.env.chunks.pin(&contents.snapshot);
                self.env.chunks.store(&mut self.env.net, snapshot.name(), snapshot);
                let founding = Founding {
                    config: log.rank().successor(),
                    contents,
                    after: Epoch(1),
                    founders: vec![(seat, victim)],
                };
                // It names itself as all of the custodian's voters.
                let (net, mut certificate) = (&self.env.net, group::ExportCertificate::unsigned(vec![me.id]));
                let subject = founding.subject(&net.world, cell, ward);
                certificate.add(subject, me.id, certificate.attest(&net.identity, subject, None));
                Message::Deposit {
                    ward,
                    custodian: cell,
                    talk: Box::new(DepositTalk::Wake {
                        founding,
                        sources: vec![me],
                        certificate,
                        tick: Default::default(),
                    }),
                }
            }
            Lie::Succeeded(ward) => {
                let (round, successor, moves) = (Default::default(), Index(1 << 50), Vec::new());
                let report = Report { round, successor, thaw: None, claimant: None, moves, has_room: true };
                Message::Answer(cell, Answer::Thaw { ward, report, wants: Wants { promises: false, log: false } })
            }
            Lie::Ahead(nonce) => {
                Message::Poll(nonce, PollTalk::Answer(vec![(cell, Known::Hosted(Index(1 << 40)))], Vec::new()))
            }
            Lie::Hosts(voters, number) => {
                let (epoch, config, coordinator) = (Epoch(number), Index(number), voters.first().copied());
                Message::Route(cell, RouteTalk::Here(Hint { epoch, coordinator, config, voters, ..Hint::default() }))
            }
            Lie::Copy(chunks) => invite(chunks, vec![me]),
            Lie::CopyFrom(chunks, holders) => invite(chunks, holders),
            Lie::LongLog(chunks, entries) => {
                let config = group::Configuration::of_voters(&[(MemberId(1), me), (MemberId(2), victim)]);
                let mut snapshot = group::LogSnapshot::first(config, Bytes::new(), chunks.into_iter().collect());
                snapshot.entries =
                    vec![group::Entry { epoch: Epoch(1), payload: group::Payload::Data(Bytes::new()) }; entries];
                Message::Group(cell, group::Message::forged_return(MemberId(2), snapshot))
            }
            Lie::LostSeat(chunks) => {
                let config = group::Configuration::of_voters(&[(MemberId(1), me), (MemberId(2), victim)]);
                let snapshot = group::LogSnapshot::first(config, Bytes::new(), chunks.into_iter().collect());
                Message::Group(cell, group::Message::forged_return(MemberId(2), snapshot))
            }
            Lie::LostSeatIn(shelf) => {
                let Some(stored) = read(&shelf) else { return };
                Message::Group(cell, group::Message::forged_return(MemberId(2), sequel(stored.snapshot, MemberId(2))))
            }
            Lie::Audit(serial) => {
                let audit = State::new(Instance::create(self.env.game, &world, cell)).audit();
                Message::Answer(cell, Answer::Audit(serial, epoch, Box::new(audit)))
            }
            Lie::Lineage(chain) => Message::Admission(AdmissionTalk::Lineage(chain, None)),
        };
        self.env.net.shout(&victim, &message);
    }

    /// The same chain, with the state of a newborn cell.
    fn blanked(&self, cell: CellId, snapshot: group::LogSnapshot) -> group::LogSnapshot {
        let (state, chunks) = State::new(Instance::create(self.env.game, &self.env.net.world, cell)).checkpoint();
        snapshot.forged_at_its_end(state, chunks)
    }

    pub fn demand(&mut self, victim: Contact, cell: CellId, demand: Demand) {
        let net = &mut self.env.net;
        let message = match demand {
            Demand::Act { login, id, action } => {
                let sequence = crate::cell::Sequence::new(crate::cell::Ordinal(id.0), None);
                let (key, is_astray) = (RequestKey::new(id, None, &action), false);
                let signature = Consent::Action(cell, login, key, sequence, wire::Hash::of(&action))
                    .sign(&net.world, &net.identity);
                Message::Request(
                    cell,
                    CellRequest::Act {
                        login,
                        key,
                        sequence,
                        action,
                        is_astray,
                        is_repeat: false,
                        signature,
                        waited_ms: 0,
                        way: None,
                    },
                )
            }
            Demand::SessionRequest(asked) => {
                let login = Login::new(1 << 10, [0; 8]);
                Message::Request(
                    cell,
                    CellRequest::Enter(Box::new(Entrance {
                        login,
                        signature: Consent::Login(login).sign(&net.world, &net.identity),
                        asked,
                        vitals: net.links.own_vitals(),
                        perch: None,
                        config: Index(0),
                        start: None,
                        seen: None,
                        fresh_at: None,
                        reached: None,
                        needs_view: true,
                    })),
                )
            }
            Demand::Lookup => Message::Overlay(overlay::Message::query(net.key(cell), cell)),
            Demand::Where => Message::Route(cell, RouteTalk::Where { doubt: true, config: Index(0) }),
            Demand::Peek => Message::Route(cell, RouteTalk::Peek),
            Demand::Audit => Message::Request(cell, CellRequest::Audit(0)),
            Demand::Events => Message::Feed(
                cell,
                FeedTalk::Subscribe { have: Some(Version(1)), attachment: None, relay: true, pass: None },
            ),
            Demand::Poll(times) => Message::Poll(0, PollTalk::Ask(vec![(cell, Default::default(), Index(0)); times])),
            Demand::Chunk(hash) => Message::Chunk(hash, ChunkTalk::Want { ahead: 0 }),
            Demand::Withdraw(maker, code) => {
                Message::Request(cell, CellRequest::Invites(0, InviteRequest::Withdraw(maker, code)))
            }
        };
        net.shout(&victim, &message);
    }
}

impl crate::net::Net {
    /// Ahead of everything else, and unpaced. Only one who is alone lies to itself.
    fn shout(&mut self, to: &Contact, message: &Message) {
        if to.id == self.me.id && self.overlay.is_empty() {
            return self.send(to, message.clone());
        }
        self.links.send(self.now, to, link::Class::Vote, wire::encode(message), wire::Blob::default());
    }
}
