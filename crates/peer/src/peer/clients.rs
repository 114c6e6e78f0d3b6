//! The client API's requests, each passed to whoever can answer it.

use std::cmp::Reverse;
use std::net::SocketAddr;

use group::{Doubt, Standing};
use link::{Class, Condition};
use protocol::{
    API_VERSION, Alarm, InviteOptions, Outcome, Refusal, Reply, Request, Restored, Status, Trouble, Uplink, WorldInfo,
};
use wire::{Code, Contact, Invite, Permit, Reach, Terms};

use super::invites::Task;
use crate::admission::Walk;
use crate::cell::{Mail, tree};
use crate::inquiries::{Reading, Subject};
use crate::player::Asked;
use crate::{ClientId, Peer};

/// Beside the inviter. With half of all peers gone every 45 minutes, one of them is likely still there two hours later.
const INVITE_CONTACTS: usize = 5;
/// So many of them are online, even if peers that are away are likelier to be open.
const INVITE_PRESENT: usize = 2;
/// Each makes an invite some ninety letters longer.
const INVITE_NAMES: usize = 2;

impl Peer {
    pub(super) fn greet(&mut self, client: ClientId) {
        let (world, player) = (self.env.net.world, self.env.net.player());
        let world = WorldInfo {
            id: world.id(),
            seed: world.seed,
            width: world.width,
            cells: world.cells,
            sandbox: world.sandbox,
        };
        self.env.net.reply(client, Reply::Hello { api: API_VERSION, player, world });
    }

    /// Why no host will answer this player, if that is so.
    fn why_turned_away(&self) -> Option<String> {
        let admission = self.admission();
        admission.is_turned_away().then(|| admission.to_string())
    }

    pub(super) fn tend_inquiries(&mut self) {
        let why = self.why_turned_away();
        self.inquiries.tend(&mut self.env, &mut self.player, why);
    }

    pub(super) fn on_request(&mut self, client: ClientId, request: Request) {
        if let Request::Peek { tag, .. } | Request::Mailbox { tag, .. } | Request::Post { tag, .. } = request
            && let Some(message) = self.why_turned_away()
        {
            return self.env.net.reply(client, Reply::Error { tag: Some(tag), message });
        }
        match &request {
            // A retry may have been saved, under an approval that has since been undone.
            Request::Act { id, action, retry: false, .. } if self.is_barred(self.env.net.me.id, action) => {
                let outcome = Outcome::Refused { why: Refusal::OnProbation };
                return self.env.net.reply(client, Reply::Outcome { id: *id, outcome });
            }
            Request::Post { tag, action, .. } if self.is_barred(self.env.net.me.id, action) => {
                let message = Refusal::OnProbation.to_string();
                return self.env.net.reply(client, Reply::Error { tag: Some(*tag), message });
            }
            Request::Expel { tag, .. } if self.is_replaced_first_key() => return self.refuse_replaced(client, *tag),
            Request::Withdraw { tag, maker, .. } if *maker != self.env.net.me.id && self.is_replaced_first_key() => {
                return self.refuse_replaced(client, *tag);
            }
            _ => {}
        }
        let env = &mut self.env;
        match request {
            Request::Subscribe { resume, seen } => self.player.subscribe(env.net.now, client, resume, seen),
            Request::Act { id, action, retry, nonce, cell } => {
                self.player.act(env, client, Asked { id, action, retry, nonce, cell })
            }
            Request::Look { tag } => self.player.look(env, client, tag),
            Request::Audit { tag, cell } => self.inquiries.begin(&mut env.net, client, tag, cell, Subject::Audit),
            Request::Snapshot { tag, cell } => self.inquiries.begin(&mut env.net, client, tag, cell, Subject::Snapshot),
            Request::Copy { tag, cell, have } => {
                let subject = Subject::Copy(wire::decode(&have.0).unwrap_or_default());
                self.inquiries.begin(&mut env.net, client, tag, cell, subject)
            }
            Request::Collect { tag, what } => match wire::decode(&what.0) {
                Ok(what) => self.collect(client, tag, what),
                Err(error) => env.net.reply(client, Reply::Error { tag: Some(tag), message: error.to_string() }),
            },
            Request::Changes { tag } => self.inquiries.begin(&mut env.net, client, tag, tree::ROOT, Subject::Changes),
            Request::Peek { tag, cell: Some(cell) } => {
                self.inquiries.begin(&mut env.net, client, tag, cell, Subject::StaleRead(Reading::UpTo(Vec::new())))
            }
            Request::Peek { tag, cell: None } => self.read_mailbox(client, tag, Reading::All),
            Request::Mailbox { tag, shown } => self.read_mailbox(client, tag, Reading::UpTo(shown)),
            Request::Post { tag, to, action, nonce } => {
                if let Err(breach) = env.game.check_length(&action, true) {
                    return env.net.reply(client, Reply::Posted { tag, breach: Some(breach) });
                }
                if action.len() > game::MAX_ACTION {
                    let message = format!("that was not posted: it has over {} bytes", game::MAX_ACTION);
                    return env.net.reply(client, Reply::Error { tag: Some(tag), message });
                }
                let action = match wire::Seal::between(&env.net.identity, to).map(|seal| env.game.seal(action, &seal)) {
                    Some(Ok(sealed)) => sealed,
                    Some(Err(breach)) => return env.net.reply(client, Reply::Posted { tag, breach: Some(breach) }),
                    None => {
                        let message = format!("that was not posted: {to} is no player's key");
                        return env.net.reply(client, Reply::Error { tag: Some(tag), message });
                    }
                };
                let nonce = nonce.unwrap_or_else(|| env.net.rng.u64(..));
                let cell = tree::home_of(&env.net.world, to);
                let mail = Mail::signed(&env.net.identity, &env.net.world, to, action, nonce);
                self.inquiries.begin(
                    &mut env.net,
                    client,
                    tag,
                    cell,
                    Subject::Mail(Box::new(self.player.posting(mail))),
                )
            }
            Request::Read { tag, cell, hash } => {
                self.inquiries.begin(&mut env.net, client, tag, cell, Subject::Chunk(hash))
            }
            Request::Status { tag } => self.on_status(client, tag),
            Request::Invite { tag, options: InviteOptions { uses, seconds, label, long, screening } } => {
                let expires = seconds.map(|seconds| env.net.date().as_secs() + u64::from(seconds));
                let (me, terms) = (env.net.me.id, Terms { uses, expires, label: label.unwrap_or_default() });
                let task = Task::Make { terms, screening: screening.unwrap_or_default(), long: long == Some(true) };
                self.requests.begin(&mut env.net, (client, tag), me, task)
            }
            Request::Invitations { tag, maker } => self.requests.begin(&mut env.net, (client, tag), maker, Task::List),
            Request::Withdraw { tag, maker, invite } => {
                self.requests.begin(&mut env.net, (client, tag), maker, Task::Withdraw(invite, None))
            }
            Request::WithdrawLong { tag, invite } => self.withdraw_long((client, tag), &invite),
            Request::Expel { tag, maker, invite, guest } => {
                self.requests.begin(&mut env.net, (client, tag), maker, Task::Expel(invite, guest))
            }
            Request::Moderate { tag, change, nonce } => {
                if change.is_none() || nonce.is_none_or(|nonce| env.net.take_once(client, tag, nonce)) {
                    self.moderate(client, tag, change)
                }
            }
            Request::Report { tag, player, text } => self.report((client, tag), player, &text),
            Request::Inbox { tag } => self.read_inbox((client, tag)),
            Request::Resolve { tag, reports } => self.resolve((client, tag), reports),
            Request::Locate { tag, player } => self.locate((client, tag), player),
            Request::Intervene { tag, cell, action, nonce } => self.intervene((client, tag), cell, action, nonce),
            Request::DrawKey { tag } => {
                let data = wire::Data(self.draw_key().0.into());
                self.env.net.reply(client, Reply::Read { tag, data })
            }
            Request::Forecast { tag, targets } => {
                let (me, walk) = (env.net.me.id, Walk::new(&env.net.lineages, targets));
                self.requests.begin(&mut env.net, (client, tag), me, Task::Forecast(Box::new(walk)))
            }
            Request::Order { tag, amendment, dry_run } => self.give_order(client, tag, amendment, dry_run),
            Request::Publish { tag, order } => self.publish_order(client, tag, &order.0),
            Request::Tables { tag } => self.tell_tables(client, tag),
            Request::Overview { tag, within_ms } => self.overviews.on_request(&mut env.net, client, tag, within_ms),
            Request::Vouch { tag, accept_loss: true } => {
                env.net.reply(client, Reply::Error { tag: Some(tag), message: protocol::NO_ROLLBACK.into() })
            }
            Request::Vouch { tag, .. } => {
                let cells = self.host.take_owners_word(&mut self.env);
                self.env.net.reply(client, Reply::Vouched { tag, cells });
            }
        }
    }

    fn read_mailbox(&mut self, client: ClientId, tag: protocol::Tag, reading: Reading) {
        let net = &mut self.env.net;
        self.inquiries.begin(net, client, tag, tree::home_of(&net.world, net.player()), Subject::StaleRead(reading))
    }

    pub(super) fn invite_with(&self, code: Code, permit: Permit) -> Invite {
        let net = &self.env.net;
        let cell = self.player.cell().unwrap_or(tree::middle(&net.world));
        let (contacts, names) = (self.best_contacts(), self.host_names.all(net.me.id).take(INVITE_NAMES).collect());
        Invite {
            world: net.world,
            rules: self.rules_in_force(),
            code,
            permit: Some(Box::new(permit)),
            cell,
            contacts,
            names,
            expelled: net.lineages.expulsions.filter(),
            doors: self.doors.for_an_invite(net),
        }
    }

    /// This peer, then the others that a stranger could best call.
    pub(super) fn best_contacts(&self) -> Vec<Contact> {
        let net = &self.env.net;
        // A peer behind a NAT can be called only through an open one. So an open peer that is away just now is worth more,
        // and a peer that is cut off still has somebody to name.
        let all = net.overlay.contacts();
        // A peer that does not know its reach may be open, or hidden and new. The more use it as their go-between,
        // the likelier it is open.
        let served = |peer| all.iter().filter(|other| other.via.is_some_and(|via| via.id == peer)).count();
        let rank = |(place, contact): (usize, &Contact)| {
            let link::Vitals { reach, condition, .. } = net.vitals(contact.id);
            let is_absent = place >= net.overlay.len() || condition.is_leaving();
            let doubt = (reach != Reach::Open).then(|| Reverse(served(contact.id)));
            ((contact.via.is_some() || reach.is_hidden(), is_absent, doubt), *contact)
        };
        let mut known: Vec<_> = all.iter().enumerate().map(rank).collect();
        known.sort_by_key(|(rank, _)| *rank);
        // Those of whom nothing is known may all be hidden, so most places go to any that seem open, here or not.
        let rest = known.get_mut(INVITE_PRESENT..).unwrap_or_default();
        rest.sort_by_key(|((is_hidden, _, doubt), _)| (*is_hidden, *doubt == Some(Reverse(0))));
        let others = known.into_iter().map(|(_, contact)| contact).take(INVITE_CONTACTS);
        [net.me].into_iter().chain(others).collect()
    }

    /// Whether strangers can call this peer, and where others see it.
    pub fn reach(&self) -> (Reach, SocketAddr) {
        (self.env.net.links.own_vitals().reach, self.env.net.me.addr)
    }

    pub fn is_leaving(&self) -> bool {
        self.env.net.goodbye.is_some()
    }

    pub fn status(&self) -> Status {
        let net = &self.env.net;
        let (partners, usage) = (self.host.partners(net, net.me.id), net.links.usage());
        let by_class =
            Class::ALL.into_iter().map(|class| (format!("{class:?}").to_lowercase(), usage.sent[class as usize]));
        let others = [("probing", usage.probing), ("forwarded", usage.forwarded), ("dht", self.dht.sent)];
        let sent = by_class.chain(others.map(|(kind, sent)| (kind.into(), sent))).collect();
        let (hosted, copying) = self.host.status(&self.env);
        let bereft = self.env.chunks.losses.cells().filter(|cell| hosted.iter().any(|it| it.cell == *cell));
        let bereft = bereft.map(|cell| Alarm { cell, trouble: Trouble::ChunkLost, with: None, cause: None });
        let alarms = self.env.alarms.iter().cloned().chain(bereft).collect();
        let is_up = |peer| net.links.heard_at(peer) >= Some(self.caught_up_at) && net.standing(peer) == Standing::Up;
        Status {
            peer: net.player(),
            world: net.world.id(),
            admission: self.admission(),
            lineage: self.ancestry(),
            addr: net.me.addr,
            reach: net.links.proven_reach(),
            is_hidden: net.links.own_vitals().reach.is_hidden(),
            go_between: net.me.via.map(|via| via.id),
            mapped: self.mapped,
            through_door: net.links.answering_door().and_then(|door| Some(self.doors.url_of(door.id)?.to_string())),
            dht_answers: self.dht.answers,
            dht_refuses: self.dht.refuses,
            symmetric_routers: self.dht.routers,
            cell: self.player.cell(),
            contacts: net.overlay.len() as u32,
            contact_addrs: net
                .overlay
                .closest(overlay::Key::of_peer(net.me.id), INVITE_CONTACTS)
                .iter()
                .map(|it| it.addr)
                .collect(),
            homestead: self.player.private().and_then(|private| self.env.game.homestead(private)),
            friends: self.friends.releases(net),
            on_backup: self.host.cells_on_backup() as u32,
            births_wait: self.host.births_wait(&self.env, self.backups.births_wait.as_ref()),
            backup_failure: self.backups.failure.clone(),
            knows_homestead: self.player.private().is_some(),
            home_is_full: !net
                .world
                .admission
                .has_room(net.me, net.overlay.closest(overlay::Key::of_peer(net.me.id), usize::MAX)),
            partners: partners.len() as u32,
            partners_down: partners.iter().filter(|partner| net.standing(partner.id) == Standing::Down).count() as u32,
            partners_up: partners.iter().filter(|partner| is_up(partner.id)).count() as u32,
            detours: partners.iter().filter(|partner| !net.links.is_direct(partner.id)).count() as u32,
            round_trip_ms: net.links.own_round_trip_ms().map(u32::from),
            narrow_paths: net.links.narrow_paths() as u32,
            disk_stalled: net.condition() == Condition::Sick,
            restored: match self.host.doubt() {
                None | Some(Doubt::Unproven) => None,
                Some(Doubt::Contested) => Some(Restored::Contested),
                Some(Doubt::Copied) => Some(Restored::Copied),
                Some(Doubt::Outdated) => Some(Restored::Outdated),
            },
            at_limit: self.host.at_limit(&self.env.chunks),
            chunk_bytes: self.env.chunks.stored_bytes(),
            uplink: Uplink {
                kbit: Some(net.links.own_vitals().uplink_kbit).filter(|&kbit| kbit > 0),
                is_shared: net.links.is_uplink_shared(),
                sent,
            },
            successors: self.successors.status(net),
            dominated: net.dominated(&hosted),
            hosted,
            copying,
            feeding: self.env.feeds.children() as u32,
            alarms,
            waiting: self.waiting(),
            in_force: self.in_force(),
            unsettled: self.is_unsettled(),
        }
    }
}
