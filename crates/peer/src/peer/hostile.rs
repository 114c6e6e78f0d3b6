//! What a peer that runs altered code might say. The lab's stories attack with it, and nothing else calls it.

use protocol::Outcome;
use wire::{ActionId, Bytes, CellId, Contact, Epoch, Index, MemberId, PlayerId, Tick, Version};

pub use crate::cell::RequestKey;
use crate::cell::{
    Contents, Delivery, Founding, Instance, Login, Passport, Report, State, TransferNumber, Traveller, Whereabouts,
    tree,
};
use crate::feed::Batch;
use crate::host::referrals_key;
use crate::message::{
    AdmissionTalk, Answer, ChunkTalk, Comparison, DepositTalk, Entrance, FeedTalk, Hint, InviteRequest, Known, Message,
    OfferTalk, Petition, PollTalk, Referrals, RouteTalk, Sealed, SeatTalk, ThawTalk, Wants, Word, kinds,
};
use crate::{Key, Peer};

/// Each is said in the name of some cell.
#[derive(Clone, Debug)]
pub enum Lie {
    /// I coordinate it for ever, and these are my fellow voters.
    Coordinating { with: Vec<Contact> },
    /// Here is an avatar for you.
    Deliver { to: CellId, player: PlayerId },
    /// I have the first avatar that ever left you.
    Delivered { to: CellId },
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
    /// To a player: I have no trace of your avatar.
    Gone,
    /// To a player: your avatar is in that cell.
    Elsewhere(CellId),
    /// To a player: take your events from me. After this version, an age has gone by.
    Feed(Version, Epoch),
    /// To the member with this id: I have joined the group since you last heard, and coordinate it.
    Usurp(MemberId),
    /// To the member with this id: you have been removed.
    Dismiss(MemberId),
    /// To the member with this id: here is your log, with these chunks. With `is_later`, I have joined since you last heard.
    Image { to: MemberId, chunks: Vec<wire::ChunkRef>, is_later: bool },
    /// To the member with this id: I was your fellow, and have another history.
    Fork(MemberId),
    /// To the member whose shelf this is: I have joined since you last heard, and here is your log with a roster of us two.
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
    /// Your history is part of mine, so you can give up your replica.
    Superseded,
    /// I came by my seat as the member did whose shelf this is.
    Referred(Vec<(Key, Bytes)>),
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
    /// I host it, and these are its voters, of whom the first coordinates. The number is of the epoch and the roster.
    Hosts(Vec<Contact>, u64),
    /// Take a seat in my group, and copy these.
    Copy(Vec<wire::ChunkRef>),
    /// The same, from these holders.
    CopyFrom(Vec<wire::ChunkRef>, Vec<Contact>),
    /// You have lost your seat beside me. Here is the log, with these chunks and so many empty entries.
    LongLog(Vec<wire::ChunkRef>, usize),
    /// You have lost your seat beside me. Here is the log, with these chunks.
    LostSeat(Vec<wire::ChunkRef>),
    /// You have lost your seat beside me. Here is the log that is on this shelf, with a later roster of us two.
    LostSeatIn(Vec<(Key, Bytes)>),
    /// To the question with this serial: here is the audit of a newborn, in a later era.
    Audit(protocol::Tag),
    /// This is my lineage.
    Lineage(wire::Chain),
}

/// The log goes on by some entries, under another roster.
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
    Knock(u32),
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

/// Whether a packet lets its receiver into a cell, or shows it any of the contents.
pub fn shows_a_cell(head: &[u8]) -> bool {
    matches!(message_in(head), Some(Message::Answer(..) | Message::Feed(..) | Message::Chunk(..)))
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
    if let Message::Petition(_, Petition::Audit(serial)) = message_in(head)? { Some(serial) } else { None }
}

/// What an applicant is given.
pub fn stub_in(head: &[u8]) -> Option<wire::Stub> {
    if let Message::Answer(_, Answer::Admission(Ok(granted))) = message_in(head)? { Some(granted.1) } else { None }
}

pub fn is_a_permit(head: &[u8]) -> bool {
    matches!(message_in(head), Some(Message::Petition(_, Petition::Invites(_, InviteRequest::Record(_)))))
}

pub fn is_of_a_group(head: &[u8]) -> bool {
    matches!(message_in(head), Some(Message::Group(..)))
}

pub fn is_a_lineage(head: &[u8]) -> bool {
    matches!(message_in(head), Some(Message::Admission(AdmissionTalk::Lineage(..))))
}

pub fn wakes_a_founder(head: &[u8]) -> bool {
    matches!(message_in(head), Some(Message::Seat(_, SeatTalk::Wake { .. })))
}

pub fn is_a_petition_to(head: &[u8], cell: CellId) -> bool {
    matches!(message_in(head), Some(Message::Petition(to, _)) if to == cell)
}

pub fn is_within_the_group(head: &[u8], of: CellId) -> bool {
    matches!(message_in(head), Some(Message::Group(cell, _)) if cell == of)
}

/// Whether a packet has an image of this cell.
pub fn brings_an_image(head: &[u8], of: CellId) -> bool {
    matches!(message_in(head), Some(Message::Group(cell, message)) if cell == of && message.image().is_some())
}

pub fn delivers_an_avatar(head: &[u8]) -> bool {
    matches!(message_in(head), Some(Message::Petition(_, Petition::Word { word: Word::Deliver(_), .. })))
}

pub fn tells_of_expulsions(head: &[u8]) -> bool {
    matches!(message_in(head), Some(Message::Admission(AdmissionTalk::Expulsions { .. })))
}

impl Peer {
    /// Gives this peer a bug that the others lack.
    pub fn plant(&mut self, planted: wire::Planted) {
        self.env.planted = planted;
    }

    /// Has a cell thawed that it votes in, though the cell is not frozen, and the world too small for that.
    pub fn give_up_on(&mut self, cell: CellId) {
        self.host.give_up_on(&mut self.env, cell);
    }

    /// What a liar would have to guess of this peer's open request.
    pub fn request_key(&self, id: ActionId) -> Option<RequestKey> {
        self.player.open_request(id)
    }

    pub fn lie(&mut self, victim: Contact, cell: CellId, lie: Lie) {
        let (me, world, epoch) = (self.env.net.me, self.env.net.world, Epoch(1 << 40));
        let hint = |voters| Hint { epoch, coordinator: Some(me), roster: Index(1 << 40), voters, ..Hint::default() };
        let word = |to, word| Message::Petition(to, Petition::Word { from: cell, hint: hint(vec![me]), word });
        let (number, far) = (TransferNumber::FIRST, |cell| Whereabouts { cell, crossings: 1 << 40 });
        let read = |shelf: &[(Key, Bytes)]| group::records::Stored::read(shelf.iter().map(|(key, it)| (key.slot, it)));
        let sequel = |mut image: group::Image, to| {
            image.entries.push(group::Entry { epoch, payload: group::Payload::Data(Bytes::new()) });
            image.committed = image.end().1;
            image.roster = group::Roster::of_voters(&[(MemberId(1), me), (to, victim)]);
            image.roster.index = image.committed;
            image
        };
        let invite = |chunks, voters| {
            let referrals = Referrals::default();
            Message::Seat(cell, SeatTalk::Invite { chunks, voters, ahead: 1, tick: Tick(0), referrals })
        };
        let message = match lie {
            Lie::Coordinating { with } => Message::Route(cell, RouteTalk::Here(hint([vec![me], with].concat()))),
            Lie::Deliver { to, player } => {
                let (avatar, passport) =
                    (self.env.game.avatar(player, "Impostor"), Passport::new(Login::default(), me.addr));
                let traveller = Traveller { player, avatar, passport, beside: None, epoch: Epoch(1) };
                word(
                    to,
                    Word::Deliver(Box::new(Delivery { number, floor: number, traveller, past: Default::default() })),
                )
            }
            Lie::Delivered { to } => word(to, Word::Delivered(number)),
            Lie::Reserved { to, player, id } => word(to, Word::Reserved { player, id, room: true }),
            Lie::Moved(player) => word(tree::home_of(&world, player), Word::Moved(player, far(cell))),
            Lie::Saved(key) => {
                Message::Answer(cell, Answer::Outcome(key, Outcome::Saved { cell, version: Version(1) }))
            }
            Lie::Overloaded(key) => Message::Answer(cell, Answer::Overloaded(key)),
            Lie::Fenced => Message::Answer(cell, Answer::Fenced(Login { number: u32::MAX, nonce: [0; 8] })),
            Lie::Forked => Message::Answer(cell, Answer::Forked),
            Lie::Gone => Message::Answer(cell, Answer::Elsewhere(None)),
            Lie::Elsewhere(to) => Message::Answer(cell, Answer::Elsewhere(Some((far(to), hint(vec![me]))))),
            Lie::Feed(after, epoch) => {
                let assign = FeedTalk::Assign { epoch, parent: me, relay: false, pass: None };
                self.env.net.shout(&victim, &Message::Feed(cell, assign));
                let batch = wire::encode(&Batch::new(epoch, after, Tick(1 << 40), Vec::new()));
                Message::Feed(cell, FeedTalk::Batch(Sealed { batch, signature: None }))
            }
            Lie::Usurp(member) => Message::Group(cell, group::Message::forged(member, false)),
            Lie::Dismiss(member) => Message::Group(cell, group::Message::forged(member, true)),
            Lie::Image { to, chunks, is_later } => {
                let roster = group::Roster::of_voters(&[(MemberId(1), me), (to, victim)]);
                let image = group::Image::first(roster, Bytes::new(), chunks.into_iter().collect());
                Message::Group(cell, group::Message::forged_image(to, image, is_later))
            }
            Lie::Sequel(shelf) => {
                let Some(group::records::Stored { me: to, image, .. }) = read(&shelf) else { return };
                let image = sequel(image, to);
                Message::Group(cell, group::Message::forged_image(to, image, true))
            }
            Lie::Forgery(shelf, Forgery { from, to, voters, learners, entries, epoch, is_blank, is_returned }) => {
                let Some(mut image) = read(&shelf).map(|it| it.image) else { return };
                let entry = group::Entry { epoch, payload: group::Payload::Data(Bytes::new()) };
                image.entries.extend(vec![entry; entries as usize]);
                image.committed = image.end().1;
                image.roster = group::Roster { index: image.committed, ..group::Roster::of_voters(&voters) };
                let learner = |(id, contact)| group::Member { id, contact, voter: false };
                image.roster.members.extend(learners.into_iter().map(learner));
                if is_blank {
                    image = self.blanked(cell, image);
                }
                let message = match is_returned {
                    true => group::Message::forged_return(to, image),
                    false => group::Message::forged_image(to, image, true),
                };
                Message::Group(cell, message.forged_as(from, epoch))
            }
            Lie::Replay { shelf, to, is_blank, is_seated } => {
                let Some(mut image) = read(&shelf).map(|it| it.image) else { return };
                let (from, epoch) = (MemberId(1), image.end().0);
                image.roster.members.extend(is_seated.then_some(group::Member { id: from, contact: me, voter: false }));
                if is_blank {
                    image = self.blanked(cell, image);
                }
                Message::Group(cell, group::Message::forged_image(to, image, true).forged_as(from, epoch))
            }
            Lie::DismissAs(from, to) => Message::Group(cell, group::Message::forged(to, true).forged_as(from, epoch)),
            Lie::Junk(member) => Message::Group(cell, group::Message::forged_append(member)),
            Lie::Resign(member) => Message::Group(cell, group::Message::forged_resignation(member)),
            Lie::Fork(member) => Message::Group(cell, group::Message::forged_fork(member)),
            Lie::Chunk(body) => {
                return self.env.net.send_with(&victim, Message::Chunk(body.name().hash, ChunkTalk::Have), body);
            }
            Lie::Reject => Message::Answer(cell, Answer::Admission(Err(protocol::Rejection::Unknown))),
            Lie::Superseded => {
                Message::Compare(cell, Comparison::Compatible { lacked: Vec::new(), seat: None, is_secondhand: false })
            }
            Lie::Referred(shelf) => {
                let record = shelf.iter().find(|(key, _)| *key == referrals_key(cell)).map(|(_, record)| record);
                Message::Compare(cell, Comparison::Referred(Referrals::read(record)))
            }
            Lie::Invite => invite(Vec::new(), vec![me]),
            Lie::Prepare(child) => Message::Seat(child, SeatTalk::Prepare { parent: cell }),
            Lie::Wake(child, voters) => {
                Message::Seat(child, SeatTalk::Wake { parent: cell, era: Default::default(), voters })
            }
            Lie::Frozen(custodian) => {
                Message::Petition(custodian, Petition::Thaw(cell, ThawTalk::Begin(hint(vec![me]))))
            }
            Lie::Succeed(ward) => {
                let contents = Contents::default();
                let talk = Box::new(DepositTalk::Hold { contents, sources: Vec::new(), seat: true, is_claimed: false });
                Message::Deposit { ward, custodian: cell, talk }
            }
            Lie::Thawed(ward, shelf) => {
                let log = group::records::Stored::read(shelf.iter().map(|(key, value)| (key.slot, value)));
                let Some(log) = log.map(|stored| stored.image) else { return };
                let seat = shelf.iter().find(|(key, _)| key.slot == group::records::SPARE.start);
                let Some(Ok((seat, _))) = seat.map(|(_, it)| wire::decode::<(MemberId, bool)>(it)) else { return };
                let image = wire::Blob::Bytes(wire::encode(&log));
                let contents = Contents { image: vec![image.name()], ..Contents::default() };
                self.env.chunks.pin(&contents.image);
                self.env.chunks.store(&mut self.env.net, image.name(), image);
                let founding = Founding {
                    roster: log.rank().successor(),
                    contents,
                    after: Epoch(1),
                    founders: vec![(seat, victim)],
                };
                Message::Deposit {
                    ward,
                    custodian: cell,
                    talk: Box::new(DepositTalk::Wake { founding, sources: vec![me], referrals: Referrals::default() }),
                }
            }
            Lie::Succeeded(ward) => {
                let (round, successor, moves) = (Default::default(), Index(1 << 50), Vec::new());
                let report = Report { round, successor, thaw: None, claimant: None, moves, has_room: true };
                Message::Answer(cell, Answer::Thaw { ward, report, wants: Wants { promises: false, log: false } })
            }
            Lie::Ahead(nonce) => Message::Poll(nonce, PollTalk::Answer(vec![(cell, Known::Hosted(Index(1 << 40)))])),
            Lie::Hosts(voters, number) => {
                let (epoch, roster, coordinator) = (Epoch(number), Index(number), voters.first().copied());
                Message::Route(cell, RouteTalk::Here(Hint { epoch, coordinator, roster, voters, ..Hint::default() }))
            }
            Lie::Copy(chunks) => invite(chunks, vec![me]),
            Lie::CopyFrom(chunks, holders) => invite(chunks, holders),
            Lie::LongLog(chunks, entries) => {
                let roster = group::Roster::of_voters(&[(MemberId(1), me), (MemberId(2), victim)]);
                let mut image = group::Image::first(roster, Bytes::new(), chunks.into_iter().collect());
                image.entries =
                    vec![group::Entry { epoch: Epoch(1), payload: group::Payload::Data(Bytes::new()) }; entries];
                Message::Group(cell, group::Message::forged_return(MemberId(2), image))
            }
            Lie::LostSeat(chunks) => {
                let roster = group::Roster::of_voters(&[(MemberId(1), me), (MemberId(2), victim)]);
                let image = group::Image::first(roster, Bytes::new(), chunks.into_iter().collect());
                Message::Group(cell, group::Message::forged_return(MemberId(2), image))
            }
            Lie::LostSeatIn(shelf) => {
                let Some(stored) = read(&shelf) else { return };
                Message::Group(cell, group::Message::forged_return(MemberId(2), sequel(stored.image, MemberId(2))))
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
    fn blanked(&self, cell: CellId, image: group::Image) -> group::Image {
        let (state, chunks) = State::new(Instance::create(self.env.game, &self.env.net.world, cell)).checkpoint();
        image.forged_at_its_end(state, chunks)
    }

    pub fn demand(&mut self, victim: Contact, cell: CellId, demand: Demand) {
        let net = &mut self.env.net;
        let message = match demand {
            Demand::Act { login, id, action } => {
                let (key, is_astray) = (RequestKey::new(id, None, &action), false);
                Message::Petition(
                    cell,
                    Petition::Act { login, key, action, is_astray, signature: None, waited_ms: 0, way: None },
                )
            }
            Demand::Knock(asked) => {
                let login = Login { number: 1 << 20, nonce: [0; 8] };
                Message::Petition(
                    cell,
                    Petition::Enter(Box::new(Entrance {
                        login,
                        asked,
                        vitals: net.links.own_vitals(),
                        perch: None,
                        roster: Index(0),
                        start: None,
                        seen: None,
                    })),
                )
            }
            Demand::Lookup => Message::Overlay(overlay::Message::query(net.key(cell), cell)),
            Demand::Where => Message::Route(cell, RouteTalk::Where { doubt: true, roster: Index(0) }),
            Demand::Peek => Message::Route(cell, RouteTalk::Peek),
            Demand::Audit => Message::Petition(cell, Petition::Audit(0)),
            Demand::Events => {
                Message::Feed(cell, FeedTalk::Tap { have: Some(Version(1)), attachment: None, relay: true, pass: None })
            }
            Demand::Poll(times) => Message::Poll(0, PollTalk::Ask(vec![(cell, Default::default(), Index(0)); times])),
            Demand::Chunk(hash) => Message::Chunk(hash, ChunkTalk::Want { ahead: 0 }),
            Demand::Withdraw(maker, code) => {
                Message::Petition(cell, Petition::Invites(0, InviteRequest::Withdraw(maker, code)))
            }
        };
        net.shout(&victim, &message);
    }
}

impl crate::net::Net {
    /// Ahead of everything else, and unpaced.
    fn shout(&mut self, to: &Contact, message: &Message) {
        self.links.send(self.now, to, link::Class::Vote, wire::encode(message), wire::Blob::default());
    }
}
