//! What a shell asks of its peer on the way to a successor.

use group::Standing;
use protocol::{Reply, Tag};
use wire::{Contact, Data, Set, encode};

use crate::admission::{Asker, Completeness};
use crate::authority;
use crate::cell::tree;
use crate::disk::Record;
use crate::inquiries::{Collect, Standings, Subject};
use crate::message::Message;
use crate::{ClientId, Peer};

/// What the shell has said of backups, for `status`.
#[derive(Default)]
pub(super) struct BackupNews {
    pub births_wait: Option<String>,
    pub failure: Option<String>,
}

impl Peer {
    /// Before the first input: it has come only to collect. It takes no seat and does not log in, so its folder can be thrown
    /// away, and another folder of the same key loses nothing by it.
    pub fn only_visit(&mut self) {
        self.only_collects = true;
        self.player.stand_by();
    }

    pub(super) fn is_concerned_by(&self, message: &Message) -> bool {
        use Message::{Admission, Bans, Chunk, Copies, Friends, Order, Overlay, Route, Successor};
        if self.visitor.is_some() {
            return message.concerns_a_visitor();
        }
        !self.only_collects
            // By these it finds out whether the world still runs.
            || matches!(message, Route(..) | Message::Answer(..))
            || matches!(
                message,
                Overlay(_) | Admission(_) | Bans(_) | Order(_) | Friends { .. } | Successor(_) | Copies(_) | Chunk(..)
            )
    }

    /// Before the first input: the shell keeps copies of cells beside the replicas. Once the peer
    /// [knows of a successor](Self::knows_of_a_successor), it shows that only after [`CopiesRead`](crate::Input::CopiesRead).
    pub fn expect_copies(&mut self) {
        self.successors.expect_copies();
    }

    /// Before the first input: the shell has this peer's folder of the `old` world, and reads a chunk from that if need be.
    pub fn inherit_chunks(&mut self, old: wire::World) {
        self.env.chunks.inherit(old, self.announcer.as_ref().and_then(|it| it.founder()));
    }

    /// Whether its world is a successor that this key has founded.
    pub fn has_refounded(&self) -> bool {
        self.announcer.as_ref().is_some_and(|it| it.founder() == Some(self.env.net.me.id))
    }

    pub fn knows_of_a_successor(&self) -> bool {
        self.successors.notices(&self.env.net.lineages).next().is_some()
    }

    /// Has the peers of any successor tell of it again, since this folder may be from before they did.
    pub fn ask_for_successors(&mut self) {
        self.successors.ask_again();
    }

    pub(super) fn collect(&mut self, client: ClientId, tag: Tag, what: Collect) {
        let net = &mut self.env.net;
        let data = match what {
            Collect::Friends => {
                self.successors.ask_again();
                let mut friends = net.acquaintances();
                friends.extend(net.links.partners());
                let mut seen = Set::default();
                friends.retain(|it| net.is_responsive(it.id) && seen.insert(it.id));
                // One for whom the routing table has no place has not been asked who it is.
                for stranger in Vec::from_iter(friends.iter().filter(|it| net.lineage(it.id).is_none())) {
                    net.ask_lineage(stranger);
                }
                friends.retain(|it| net.lineages.is_admitted(it.id));
                encode(&friends)
            }
            Collect::Lineage => {
                encode(&net.lineages.own.as_ref().map(|it| (Record::Lineage.key(), encode(&it.chain()))))
            }
            Collect::Uptime => encode(&(net.now - net.booted)),
            Collect::IsOut(peer) => encode(&net.lineages.of(peer).is_some_and(|it| net.lineages.is_out(it))),
            Collect::Standings(number) => {
                let root = self.host.hint(net, tree::ROOT).and_then(|it| it.coordinator);
                self.ban_sync.poll(net, Asker::Backup(number), root.or(self.env.routes.coordinator(tree::ROOT)));
                encode(&match self.ban_sync.completeness(net, Asker::Backup(number)) {
                    Completeness::Unknown | Completeness::Lacking => Standings::Pending,
                    Completeness::Alone if root.is_none_or(|it| it.id != net.me.id) => Standings::Unknown,
                    Completeness::Alone | Completeness::Whole => {
                        Standings::Whole(authority::records_of(&net.orders, &net.lineages))
                    }
                })
            }
            Collect::Cut(cell, cut) => return self.inquiries.begin(net, client, tag, cell, Subject::Cut(cut)),
            Collect::Digests(cell, stretch) => {
                let subject = Subject::Digests(Box::new(crate::inquiries::Digesting::of(stretch)));
                return self.inquiries.begin(net, client, tag, cell, subject);
            }
            Collect::Fetch(cell, chunk) => return self.inquiries.fetching.begin(net, client, tag, cell, chunk),
            Collect::Hosts(cell) => {
                let hint =
                    self.host.hint(net, cell).or_else(|| self.env.routes.hint(cell).cloned()).unwrap_or_default();
                let is_in_reach = |it: &Contact| net.standing(it.id) != Standing::Down;
                let is_led = !hint.is_stranded() && hint.coordinator.as_ref().is_some_and(is_in_reach);
                encode(&(Vec::from_iter(hint.voters.into_iter().filter(is_in_reach)), is_led))
            }
            _ => return self.inquiries.begin(net, client, tag, tree::ROOT, Subject::Collect(Box::new(what))),
        };
        net.reply(client, Reply::Read { tag, data: Data(data) });
    }
}
