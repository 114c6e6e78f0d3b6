//! How much one peer may ask of this one.
//!
//! A question is a few bytes and its answer may be thousands, so a flood of questions would fill the uplink that
//! everybody shares. Each question therefore costs its sender some time, and those of a sender who is too far in debt
//! are dropped. All are repeated by whoever needs them.

use std::time::Duration;

use wire::{Map, PeerId, Time};

use crate::io::Part;
use crate::message::{
    AdmissionTalk, BanTalk, CellRequest, Comparison, CopyTalk, DepositTalk, FeedTalk, Message, OverviewTalk, PollTalk,
    RouteTalk, SeatTalk, ThawTalk, VettingTalk, WordTalk,
};

/// Enough for a peer that begins every lookup that it may at once.
const CREDIT: Duration = Duration::from_secs(3);
/// As many as a peer can have connections. Those beyond it are served, since they cannot be told from the first.
const MAX_DEBTORS: usize = 4096;

/// What a request carries may go into a log. A promise names all the chunks of a cell.
const MAX_PROMISE: usize = 257 << 10;
/// Several times a traveller with all that it can carry.
const MAX_REQUEST: usize = 16 << 10;
/// What goes with an action: a signature, and the voters of the cell that it leads to.
const MAX_WRAPPING: usize = 4 << 10;

/// A list of more chunks than this is charged for each, so that the longest can come about once a second.
const LONG_LIST: usize = 2048;
const LISTED_CHUNK: Duration = Duration::from_micros(60);

/// When each sender's debts will be paid.
#[derive(Default)]
pub(crate) struct Allowances(Map<(PeerId, Account), Time>);

/// A backup has its own, or a player who keeps crossing would leave nothing for it.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Account {
    Backup,
    /// A reserve for the questions and answers of a poll for bans and expulsions.
    Poll,
    /// An eavesdropper can repeat these, and must not use up the others.
    Unproven,
    Other,
}

impl Allowances {
    pub fn admit(&mut self, now: Time, from: PeerId, message: &Message, len: usize) -> bool {
        let longest = match message {
            Message::Request(_, CellRequest::Act { action, .. }) if action.len() > game::MAX_ACTION => return false,
            Message::Request(_, CellRequest::Act { .. } | CellRequest::Mail(..)) => game::MAX_ACTION + MAX_WRAPPING,
            Message::Request(_, CellRequest::Thaw(_, ThawTalk::Promise(_) | ThawTalk::Cede(..))) => MAX_PROMISE,
            Message::Request(_, CellRequest::Moderation(..)) => game::MAX_INTERVENTION + MAX_WRAPPING,
            Message::Admission(AdmissionTalk::Have { .. }) => 2 * MAX_REQUEST,
            Message::Request(..) | Message::Admission(_) | Message::Signing(..) | Message::Vetting(..) => MAX_REQUEST,
            Message::Bans(_) => 2 * MAX_REQUEST,
            Message::Overview(_) => 4 * MAX_REQUEST,
            Message::Successor(_) => crate::message::Notice::MAX_LEN,
            _ => link::MAX_MESSAGE,
        };
        let chunks = chunks_named(message);
        if len > longest || chunks > crate::cell::MAX_LISTED {
            return false;
        }
        let listing = (chunks > LONG_LIST).then(|| LISTED_CHUNK * chunks as u32);
        let Some(cost) = cost_of(message).max(listing) else { return true };
        let accounts: &[_] = match message {
            Message::Request(_, CellRequest::Snapshot(_) | CellRequest::Cut(..)) => &[Account::Backup],
            Message::Admission(AdmissionTalk::Who | AdmissionTalk::Lineage(..))
            | Message::Bans(BanTalk::Compare { .. }) => &[Account::Other, Account::Poll],
            _ => &[Account::Other],
        };
        accounts.iter().any(|&account| self.charge(now, (from, account), cost))
    }

    pub fn admit_unproven(&mut self, now: Time, from: PeerId, message: &Message) -> bool {
        cost_of(message).is_none_or(|cost| self.charge(now, (from, Account::Unproven), cost))
    }

    fn charge(&mut self, now: Time, debtor: (PeerId, Account), cost: Duration) -> bool {
        if self.0.len() >= 2 * MAX_DEBTORS && !self.0.contains_key(&debtor) {
            return true;
        }
        let paid_at = self.0.entry(debtor).or_insert(now);
        let admitted = *paid_at - now <= CREDIT;
        if admitted {
            *paid_at = now.max(*paid_at) + cost;
        }
        admitted
    }

    pub fn forget_the_paid(&mut self, now: Time) {
        self.0.retain(|_, paid_at| now < *paid_at);
        self.0.shrink_to(2 * self.0.len());
    }
}

/// How many chunks its receiver would keep track of.
fn chunks_named(message: &Message) -> usize {
    match message {
        Message::Group(_, message) => {
            message.snapshot().map_or(0, |snapshot| snapshot.checkpoint.chunks.to_vec().len())
        }
        Message::Seat(_, SeatTalk::Invite { chunks, .. })
        | Message::Compare(_, Comparison::Later { lacked: chunks, .. }) => chunks.len(),
        Message::Deposit { talk, .. } => match &**talk {
            DepositTalk::Hold { contents, .. } => contents.all().len() + contents.gaps.len(),
            DepositTalk::Wake { founding, .. } => founding.contents.all().len() + founding.contents.gaps.len(),
            DepositTalk::WhoVotes => 0,
        },
        _ => 0,
    }
}

/// `None` if the answer is no longer than the question, or if something else bounds it: a player's open actions, the
/// claims of one sender, or the pace of chunks.
fn cost_of(message: &Message) -> Option<Duration> {
    let millis = match message {
        // They answer a custodian, which asks many peers about many wards.
        Message::Request(
            _,
            CellRequest::Thaw(_, ThawTalk::Copying | ThawTalk::Held { .. } | ThawTalk::Running | ThawTalk::Woken),
        )
        | Message::Request(_, CellRequest::Thaw(_, ThawTalk::Voters(_))) => return None,
        // A voter may have hundreds of frozen cells with one custodian, and half a minute for all.
        Message::Request(_, CellRequest::Thaw(_, ThawTalk::Ask)) => 5,
        Message::Request(
            _,
            CellRequest::Thaw(_, ThawTalk::Begin(_) | ThawTalk::Promise(_) | ThawTalk::Release { .. }),
        ) => 2,
        // A datagram, or a small command in the log.
        Message::Overlay(overlay::Message::Query { .. } | overlay::Message::Addresses { .. })
        | Message::Route(_, RouteTalk::Where { .. } | RouteTalk::WhereAreYou { .. } | RouteTalk::WhyStalled)
        | Message::Route(_, RouteTalk::WhichWay)
        | Message::Seat(_, SeatTalk::PollCandidate { .. })
        | Message::Request(_, CellRequest::Thaw(..) | CellRequest::IsBorn(_))
        | Message::Request(
            _,
            CellRequest::CreateChild(..) | CellRequest::Starved(_) | CellRequest::Goodbye(_) | CellRequest::Gauged(_),
        ) => 20,
        Message::Request(_, CellRequest::Enter(_) | CellRequest::Audit(_) | CellRequest::Snapshot(_)) => 50,
        // A lineage to send or to check, which for the most part has been checked before.
        Message::Admission(AdmissionTalk::Who | AdmissionTalk::Lineage(..) | AdmissionTalk::Digest(_)) => 20,
        Message::Admission(_) | Message::Request(_, CellRequest::Invites(..)) => 100,
        Message::Request(_, CellRequest::Apply(_) | CellRequest::Approach { .. } | CellRequest::Expect { .. }) => 250,
        Message::Request(_, CellRequest::Relayed { .. }) | Message::Vetting(_, VettingTalk::Unanswered(..)) => 50,
        Message::Request(_, CellRequest::Unanswered(_)) => 250,
        Message::Vetting(_, VettingTalk::Recruit(_)) => 5,
        Message::Request(_, CellRequest::Moderation(..) | CellRequest::AskApproval(_)) => 100,
        Message::Request(_, CellRequest::Order { .. } | CellRequest::Cut(..)) => 50,
        Message::Bans(BanTalk::Want { .. } | BanTalk::IsApproved(_)) => 400,
        Message::Bans(_) => 100,
        // A whole view, or many events.
        Message::Route(_, RouteTalk::Peek) | Message::Feed(_, FeedTalk::Subscribe { .. }) => 250,
        // A question to each voter.
        Message::Feed(_, FeedTalk::Word(WordTalk::Wanted)) => 100,
        // The same, but a client that reconnects may retry dozens of actions at once.
        Message::Feed(_, FeedTalk::Word(WordTalk::WantedOutcome(_))) => 40,
        // A log to replay.
        Message::Route(_, RouteTalk::Check(_)) => 100,
        // A look at every cell that it names.
        Message::Poll(_, PollTalk::Ask(_)) => 250,
        // Signatures to check, or a chain to look through.
        Message::Compare(_, Comparison::Later { proof, .. } | Comparison::Present { proof, .. }) => {
            proof.signatures() as u64 / 4
        }
        Message::Compare(_, Comparison::History(..) | Comparison::RollCall { .. }) => 1,
        // A few kilobytes, and a write.
        Message::Friends { .. } => 250,
        Message::Route(_, RouteTalk::Afar(..)) | Message::Request(_, CellRequest::Mail(..)) => 100,
        // A cell to hash. What is sent of it is paced as chunks are.
        Message::Copies(CopyTalk::Want { .. } | CopyTalk::Collect { .. } | CopyTalk::Digest { .. }) => 20,
        // A piece to read, which is then paced in the same way, or the whole folder.
        Message::Copies(CopyTalk::CollectPart { part: Part::Piece(..), .. }) => 2,
        Message::Copies(CopyTalk::CollectPart { part: Part::Index, .. }) => 1000,
        // A look at every replica.
        Message::Copies(CopyTalk::Ask { .. } | CopyTalk::Clocks { .. } | CopyTalk::SignOfLife { .. }) => 250,
        // The same, or a few dozen questions to pass on.
        Message::Overview(OverviewTalk::Count { .. }) => 100,
        // A lineage to check, and an inventory to hash.
        Message::Successor(_) => 250,
        // Some kilobytes to send, or two signatures to check.
        Message::Order(_) => 250,
        // A lookup.
        Message::Request(_, CellRequest::Invited(_)) => 2000,
        // A write to the disk.
        Message::HostName(_) | Message::Doors(_) => 1000,
        // Up to half a megabyte to send, or to hash.
        Message::Providers(_) => 2000,
        _ => return None,
    };
    Some(Duration::from_millis(millis))
}

#[test]
fn a_player_who_is_deep_in_debt_can_make_a_backup_but_not_a_flood_of_them() {
    let (mut allowances, cell) = (Allowances::default(), wire::CellId(0));
    let mut admitted = |message| (0..1000).filter(|_| allowances.admit(Time(0), PeerId([1; 32]), &message, 9)).count();
    assert_eq!(admitted(Message::Route(cell, RouteTalk::Peek)), 13);
    assert_eq!(admitted(Message::Request(cell, CellRequest::Snapshot(0))), 61);
    assert_eq!(admitted(Message::Admission(AdmissionTalk::Who)), 151);
}
