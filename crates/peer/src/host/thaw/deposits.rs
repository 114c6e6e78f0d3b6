//! Holding a frozen cell's best log for its custodian, and founding the successor from it.
//!
//! A deposit is only chunks that are pinned. It gives no vote, so it may be held twice, or lost, without harm.

use std::collections::BTreeMap;
use std::time::Duration;

use group::LogSnapshot;
use link::Condition;
use protocol::Trouble;
use wire::{Blob, Bytes, CellId, Contact, Hash, Index, Time, decode};

use super::policy::{Part, part};
use crate::cell::{Clock, Contents, Founding, tree};
use crate::chunks::{Reader, Source};
use crate::coordinator::VISIT_EVERY;
use crate::disk::Waiter;
use crate::env::Env;
use crate::host::Host;
use crate::host::recovery::sleeping::Reason;
use crate::host::replica::Replica;
use crate::host::storage::new_chunks::remake;
use crate::message::{CellRequest, DepositTalk, Message, ThawTalk};
use crate::net::Peers;
use crate::sizes::ENDANGERED;

/// A copy that has not ended goes on for this long after it was last asked for.
const COPY_PATIENCE: Duration = Duration::from_secs(30);
/// Visits that may be missed. After that the chunks are spare, and so are still kept while there is room.
const MISSED_VISITS: u32 = 4;
/// Time to commit an entry and tell the followers so. It is far less than a voter waits before it promises.
const TRIAL: Duration = Duration::from_secs(5);
const MAX_DEPOSITS: usize = 1024;
const MAX_SOURCES: usize = 48;

#[derive(Default)]
pub(in crate::host) struct Deposits {
    /// By ward, and by whether the log is only claimed.
    held: BTreeMap<(CellId, bool), Deposit>,
    /// By ward and custodian.
    trials: BTreeMap<(CellId, CellId), Trial>,
}

/// A replica that takes its group to run may be out of date, and its word would void the promises of voters who have
/// gone. So it waits for the group to commit an entry that it did not have when it was asked.
struct Trial {
    asker: Contact,
    after: Index,
    until: Time,
}

struct Deposit {
    contents: Contents,
    until: Time,
    /// What is to be done once all is on disk, for the coordinator of which custodian.
    job: Option<(Contact, CellId, Job)>,
}

enum Job {
    Hold {
        seat: bool,
    },
    /// With the ward's clock, and the parts of the snapshot that have been read.
    Wake(Founding, Clock, BTreeMap<Hash, Bytes>),
}

impl Deposits {
    pub fn expire(&mut self, env: &mut Env) {
        for (_, lapsed) in self.held.extract_if(.., |_, deposit| env.net.now >= deposit.until) {
            env.chunks.unpin(env.net.now, &lapsed.contents.all());
        }
    }
}

/// It is sent once all that has been written so far is durable.
fn answer(env: &mut Env, to: Contact, custodian: CellId, ward: CellId, talk: ThawTalk) {
    env.disk.wait(Waiter::Send(to, Box::new(Message::Request(custodian, CellRequest::Thaw(ward, talk)))));
}

impl Host {
    pub fn on_deposit(&mut self, env: &mut Env, from: Contact, custodian: CellId, ward: CellId, talk: DepositTalk) {
        let is_willing = env.net.condition() == Condition::Well && part(&env.net) >= Part::Holds;
        if !tree::custodians(&env.net.world, ward).contains(&custodian) {
            return;
        }
        let group = self.replicas.get(&ward).map(|replica| &replica.group);
        let key = (ward, matches!(talk, DepositTalk::Hold { is_claimed: true, .. }));
        let (contents, mut sources, job) = match talk {
            DepositTalk::WhoVotes => {
                let voters = group.filter(|it| it.is_free_to_vote()).map(|it| env.net.hint_of(it).voters);
                let talk = ThawTalk::Voters(voters.unwrap_or_default());
                return env.net.send(&from, Message::Request(custodian, CellRequest::Thaw(ward, talk)));
            }
            _ if !is_willing => return,
            DepositTalk::Hold { .. }
                if group.is_some_and(|it| {
                    it.coordinator().is_some() && it.has_majority_up(&Peers { net: &env.net, crowd: 0 })
                }) =>
            {
                return self.test_group(env, from, custodian, ward);
            }
            DepositTalk::Hold { contents, .. } if !self.may_copy(env, ward, &contents.all()) => return,
            DepositTalk::Hold { seat: true, .. } if !self.may_be_succeeded(&env.net, ward) => return,
            DepositTalk::Hold { contents, sources, seat, .. } => (contents, sources, Job::Hold { seat }),
            DepositTalk::Wake { founding, .. } if self.founders_seat(ward, &founding).is_none() => {
                return answer(env, from, custodian, ward, ThawTalk::Woken);
            }
            DepositTalk::Wake { founding, sources, certificate, tick } => {
                if !certificate.certifies(founding.subject(&env.net.world, custodian, ward)) {
                    return;
                }
                if !env.routes.knows_signers(custodian, &certificate) && !env.planted.has(wire::Bug::WakeOnAnySignature)
                {
                    let talk = Box::new(DepositTalk::Wake { founding, sources, certificate, tick });
                    let again = (from, Message::Deposit { ward, custodian, talk });
                    return env.routes.seek_signers(&mut env.net, custodian, Some(again));
                }
                let mut clock = Clock::new(env.net.now);
                if clock.tolerates(tick, env.net.now) {
                    clock.observe(tick, env.net.now);
                }
                (founding.contents.clone(), sources, Job::Wake(founding, clock, BTreeMap::new()))
            }
        };
        if self.deposits.held.len() >= MAX_DEPOSITS && !self.deposits.held.contains_key(&key) {
            return;
        }
        if !self.bequests.admit_chunks(env, from.id, &contents.all()) {
            return;
        }
        answer(env, from, custodian, ward, ThawTalk::Copying);
        let (now, all) = (env.net.now, contents.all());
        env.chunks.go_without(now, ward, &contents.gaps);
        env.chunks.pin(&all);
        let deposit = Deposit { contents, until: now + COPY_PATIENCE, job: Some((from, custodian, job)) };
        self.deposits.held.insert(key, deposit).inspect(|earlier| env.chunks.unpin(now, &earlier.contents.all()));
        sources.truncate(MAX_SOURCES);
        // Its source may not stay, but a live group that is about to freeze comes first.
        env.chunks.fetch(&mut env.net, ward, &all, Source { holders: sources, ahead: ENDANGERED - 1 });
    }

    fn test_group(&mut self, env: &mut Env, asker: Contact, custodian: CellId, ward: CellId) {
        let Some(Replica { group, .. }) = self.touch(ward) else { return };
        let (Some(coordinator), after) = (group.coordinator(), group.last_index()) else { return };
        // If the group has gone on without this member, that is how it learns.
        group.probe_coordinator();
        env.net.send(&coordinator, Message::Request(ward, CellRequest::Thaw(ward, ThawTalk::Ask)));
        self.deposits.trials.entry((ward, custodian)).or_insert(Trial { asker, after, until: env.net.now + TRIAL });
    }

    pub(in crate::host) fn end_trials(&mut self, env: &mut Env) {
        self.deposits.trials.retain(|&(ward, custodian), trial| {
            let Some(replica) = self.replicas.get(&ward).filter(|_| env.net.now < trial.until) else { return false };
            let runs = replica.group.applied() > trial.after && replica.group.coordinator().is_some();
            if runs {
                env.net.send(&trial.asker, Message::Request(custodian, CellRequest::Thaw(ward, ThawTalk::Running)));
            }
            !runs
        });
    }

    /// The seat that this peer has prepared in that successor, unless it is filled or gone.
    fn founders_seat(&self, ward: CellId, founding: &Founding) -> Option<wire::MemberId> {
        let is_superseded = self.replicas.get(&ward).is_none_or(|old| old.group.config().index < founding.config);
        self.seats.prepared(ward).filter(|seat| is_superseded && founding.founders.iter().any(|(id, _)| id == seat))
    }

    pub(in crate::host) fn on_deposit_copied(&mut self, env: &mut Env, ward: CellId) {
        [false, true].into_iter().for_each(|is_claimed| self.run_job(env, ward, is_claimed));
    }

    fn run_job(&mut self, env: &mut Env, ward: CellId, is_claimed: bool) {
        let Some(deposit) =
            self.deposits.held.get_mut(&(ward, is_claimed)).filter(|it| env.chunks.has_all(&it.contents.all()))
        else {
            return;
        };
        deposit.until = env.net.now + VISIT_EVERY * MISSED_VISITS;
        match deposit.job {
            Some((asker, custodian, Job::Hold { seat })) => {
                deposit.job = None;
                let (snapshot, seat) = (deposit.contents.snapshot.clone(), seat.then(|| self.seats.keep(env, ward)));
                answer(env, asker, custodian, ward, ThawTalk::Held { snapshot, seat });
            }
            Some((.., Job::Wake(..))) => {
                deposit
                    .contents
                    .snapshot
                    .iter()
                    .for_each(|it| _ = env.chunks.read(&mut env.net, it.hash, Reader::LogSnapshot(ward)));
            }
            None => {}
        }
    }

    /// Whatever fails here is tried again when the custodian next asks.
    pub fn on_snapshot_read(&mut self, env: &mut Env, ward: CellId, hash: Hash, contents: Blob) {
        let Some(deposit) = self.deposits.held.get_mut(&(ward, false)) else { return };
        let (Some((asker, custodian, Job::Wake(founding, clock, parts))), Blob::Bytes(part)) =
            (&mut deposit.job, contents)
        else {
            return;
        };
        parts.insert(hash, part);
        let parts: Option<Vec<_>> =
            founding.contents.snapshot.iter().map(|it| Some(&parts.get(&it.hash)?[..])).collect();
        let Some(encoded) = parts.map(|parts| parts.concat()) else { return };
        let (asker, custodian, founding, clock) = (*asker, *custodian, founding.clone(), *clock);
        deposit.job = None;

        let snapshot =
            decode::<LogSnapshot>(&encoded).ok().and_then(|it| it.succeeded_by(&founding.founders, founding.after));
        let is_here = |chunk: &_| founding.contents.gaps.contains(chunk) || env.chunks.has_all(&[*chunk]);
        let snapshot = snapshot
            .filter(|it| it.config.index == founding.config && it.checkpoint.chunks.to_vec().iter().all(is_here));
        let Some((snapshot, member)) = snapshot.zip(self.founders_seat(ward, &founding)) else { return };
        if let Some(old) = self.replicas.get(&ward) {
            // Its log may be the last that makes one of the gaps, and is kept until that is on disk.
            let gaps = &founding.contents.gaps;
            remake(env, || old.group.snapshot(), gaps);
            env.chunks.store_held(&mut env.net, gaps);
            if gaps.iter().any(|gap| env.chunks.is_present(gap.hash) && !env.chunks.has(gap.hash)) {
                return;
            }
        }
        if self.replicas.get(&ward).is_some_and(|old| !old.group.is_succeeded_by(&snapshot)) {
            env.raise(ward, Trouble::Forked, Some(asker.id));
        } else if let Some(mut seat) = self.seats.seat(env.net.now, ward, member)
            && self.may_be_succeeded(&env.net, ward)
        {
            self.put_to_sleep(env, ward, Reason::Superseded);
            tracing::info!(cell = ward.0, custodian = custodian.0, "founding the successor of a frozen group");
            seat.clock = clock;
            self.fill(env, ward, member, seat, snapshot);
            self.drive(env);
            answer(env, asker, custodian, ward, ThawTalk::Woken);
        }
    }
}
