//! The clients that want to see the player's cell, and the two promises made to them: a view that is not marked stale
//! includes all that was saved before it was asked for, and no client is ever shown less than it has seen.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use group::Era;
use protocol::{Committed, Position, Reply, Scene, Staleness, Tag, Wait};
use wire::{CellId, Epoch, Tick, Time, Version};

use super::shown::{Answer, Extent, Shown};
use crate::feed::ReplicatedView;
use crate::net::Net;
use crate::{ClientId, Rare};

/// How long a client waits for a current view before it is given a stale one. Longer than a failover.
const SETTLE_FOR_STALE: Duration = Duration::from_millis(2500);
/// A subscriber without a view is told why after this long, which spares it the news of an ordinary crossing.
const EXPLAIN: Duration = Duration::from_secs(1);
/// Somewhat before that, stale views are sent for, and one that is still on show is marked.
const GIVE_WARNING: Duration = Duration::from_millis(1500);
const LOOK_DEADLINE: Duration = Duration::from_secs(10);
const MAX_LOOKS: usize = 64;
/// The cells of which a client may say how far it has seen them.
const MAX_SEEN: usize = 1024;

#[derive(Default)]
pub(super) struct Viewers {
    subscribers: BTreeMap<ClientId, Subscriber>,
    looks: Vec<(ClientId, Tag, Request)>,
    pub shown: Shown,
}

/// A wish for a view.
#[derive(Clone, Copy)]
struct Request {
    /// The first of the player's session requests that was made after it.
    asked: u32,
    since: Time,
}

struct Subscriber {
    /// How far the client says that it has seen. It binds this client alone, since a client may be wrong.
    seen: Vec<Position>,
    feed: Feed,
    /// The cell that it has a view of, and whether it has been told that this is stale.
    showing: Option<(CellId, bool)>,
}

enum Feed {
    Wanting { request: Request, resume: Option<Position>, told: Option<Wait> },
    Following,
}

/// What the player has to show just now.
pub(super) struct Showing<'a> {
    /// The last session request that this includes all before, unless it is stale.
    pub fresh: u32,
    pub stale: Option<Staleness>,
    /// Events are coming in. So if it is stale, it is about to be current again.
    pub is_moving: bool,
    pub position: Position,
    pub epoch: Epoch,
    /// False while a new attachment is on its way.
    pub complete: bool,
    /// `None` for a member's stale read, which no events follow.
    pub history: Option<History<'a>>,
    pub scene: &'a dyn Fn() -> Scene,
}

impl Showing<'_> {
    fn extent(&self) -> Extent {
        Extent::new(self.epoch, self.position.version, 0)
    }

    fn is_behind(&self, shown: &Shown) -> bool {
        !shown.is_included_in(self.position.cell, self.extent())
    }
}

/// The events that led to what is shown.
#[derive(Clone, Copy)]
pub(super) struct History<'a> {
    pub replicated: &'a ReplicatedView,
    /// The avatar has been here from this version on. Of what it did elsewhere, earlier events do not tell.
    pub since: Version,
}

impl Viewers {
    pub fn subscribe(
        &mut self,
        now: Time,
        client: ClientId,
        asked: u32,
        resume: Option<Position>,
        mut seen: Vec<Position>,
    ) {
        // What a client has seen it has seen, whatever it says when it subscribes again.
        seen.truncate(MAX_SEEN);
        seen.extend(resume.into_iter().chain(self.subscribers.remove(&client).into_iter().flat_map(|it| it.seen)));
        seen.sort_by_key(|seen| (seen.cell, Reverse(seen.version)));
        seen.dedup_by_key(|seen| seen.cell);
        seen.truncate(2 * MAX_SEEN);
        let feed = Feed::Wanting { request: Request { asked, since: now }, resume, told: None };
        self.subscribers.insert(client, Subscriber { seen, feed, showing: resume.map(|resume| (resume.cell, false)) });
    }

    pub fn look(&mut self, net: &mut Net, client: ClientId, tag: Tag, asked: u32) {
        if self.looks.len() < MAX_LOOKS {
            self.looks.push((client, tag, Request { asked, since: net.now }));
        } else {
            net.reply(client, Reply::Error { tag: Some(tag), message: "too many looks are waiting; try again".into() });
        }
    }

    /// Passes a host's answer on, unless that would take the client back.
    pub fn answer(&mut self, net: &mut Net, answer: Answer) -> bool {
        let position = Position { cell: answer.cell, version: answer.extent.version };
        !self.subscribers.get(&answer.client).is_some_and(|it| is_behind(position, &it.seen))
            && self.shown.admit(net, answer)
    }

    /// Whether a subscriber has yet to be given a current view, and can still hope for one.
    pub fn keeps_a_subscriber_waiting(&self) -> bool {
        let waits = |feed: &Feed| matches!(feed, Feed::Wanting { told, .. } if *told != Some(Wait::SetBack));
        self.subscribers.values().any(|subscriber| waits(&subscriber.feed)) || self.shown.holds_up_a_view()
    }

    pub fn forget(&mut self, client: ClientId) {
        self.subscribers.remove(&client);
        self.shown.forget(client);
        self.looks.retain(|&(asker, ..)| asker != client);
    }

    pub fn pass_on(&mut self, net: &mut Net, cell: CellId, epoch: Epoch, tick: Tick, events: &Arc<[Committed]>) {
        events.last().inspect(|last| self.shown.note(cell, Extent::new(epoch, last.version, 0)));
        for (&client, _) in self.subscribers.iter().filter(|(_, subscriber)| matches!(subscriber.feed, Feed::Following))
        {
            self.shown.tell(net, client, Reply::Events { cell, epoch, tick, events: events.clone() });
        }
    }

    /// No more events follow what the subscribers have. They are still in that cell unless they `departed`. What they
    /// have `lapses` at a time that this must not put off.
    pub fn interrupt(&mut self, now: Time, departed: bool, lapses: Time) {
        let hurry = GIVE_WARNING.saturating_sub(lapses - now);
        let request = Request { asked: 0, since: Time(now.0.saturating_sub(hurry.as_micros() as u64)) };
        for subscriber in self.subscribers.values_mut() {
            if matches!(subscriber.feed, Feed::Following) {
                subscriber.feed = Feed::Wanting { request, resume: None, told: None };
            }
            subscriber.showing.take_if(|_| departed);
        }
    }

    /// The earliest session request that somebody waits for.
    pub fn earliest_asked(&self) -> Option<u32> {
        let wanting = self.subscribers.values().filter_map(|subscriber| match subscriber.feed {
            Feed::Wanting { request, .. } => Some(request),
            Feed::Following => None,
        });
        wanting
            .chain(self.looks.iter().map(|&(.., request)| request))
            .map(|request| request.asked)
            .filter(|&asked| asked > 0)
            .min()
    }

    /// Whether somebody has waited so long that a stale view would do.
    pub fn would_settle(&self, now: Time) -> bool {
        let unshown = self.subscribers.values().filter_map(|subscriber| match subscriber.feed {
            Feed::Wanting { request, .. } if subscriber.showing.is_none() => Some(request),
            _ => None,
        });
        unshown
            .chain(self.looks.iter().map(|&(.., request)| request))
            .any(|request| now >= request.since + GIVE_WARNING)
    }

    /// Serves whoever can be served, and returns when to be called again. `lapse` is why a view would be stale.
    pub fn serve(&mut self, net: &mut Net, showing: Option<Showing>, wait: Wait, lapse: Staleness) -> Time {
        let now = net.now;
        let followed = showing.as_ref().map_or(Some(lapse), |showing| showing.stale);
        // A cell that has opened a session with this run has all that was committed before, unless it has been set
        // back.
        if let Some(opened) = showing.as_ref().filter(|it| it.history.is_some() && it.is_behind(&self.shown)) {
            self.shown.overrule(opened.position.cell);
        }
        let showing = showing.filter(|it| !it.is_behind(&self.shown));
        // `Some(stale)` if the request can be met.
        let verdict = |request: Request| {
            let showing = showing.as_ref()?;
            let current = showing.stale.is_none() && showing.fresh >= request.asked;
            if current && !showing.complete && now < request.since + GIVE_WARNING {
                return None;
            }
            let given_up =
                now >= request.since + SETTLE_FOR_STALE || showing.stale.is_some() && showing.history.is_some();
            (current || given_up).then_some((showing, showing.stale.or(Some(lapse)).filter(|_| !current)))
        };
        let mut wake = Time::NEVER;
        let mut await_next = |request: Request| {
            let steps = [EXPLAIN, GIVE_WARNING, SETTLE_FOR_STALE, LOOK_DEADLINE].map(|step| request.since + step);
            wake = steps.into_iter().filter(|&time| time > now).fold(wake, Time::min);
        };
        let mut shown = None;
        let show = |net: &mut Net, showing: &Showing, stale: Option<Staleness>| {
            stale.inspect(|_| net.rare(showing.position.cell, Rare::StaleViewServed));
            Box::new(Scene { stale, ..(showing.scene)() })
        };

        self.looks.retain(|&(client, tag, request)| {
            let subscriber = self.subscribers.get(&client);
            let backward = |it: &Showing| subscriber.is_some_and(|subscriber| is_behind(it.position, &subscriber.seen));
            let is_premature = |it: &Showing| it.is_moving && now < request.since + EXPLAIN;
            let answer =
                match verdict(request).filter(|(it, stale)| stale.is_none() || !backward(it) && !is_premature(it)) {
                    Some((showing, stale)) => {
                        shown = Some((showing.position.cell, showing.extent()));
                        Reply::Look { tag, scene: show(net, showing, stale) }
                    }
                    None if now >= request.since + LOOK_DEADLINE => {
                        Reply::Error { tag: Some(tag), message: wait.to_string() }
                    }
                    None => {
                        await_next(request);
                        return true;
                    }
                };
            // A subscription shows as much as a current look, but may stay behind a stale one.
            if subscriber.is_some() && !matches!(&answer, Reply::Look { scene, .. } if scene.stale.is_some()) {
                self.shown.tell(net, client, answer);
            } else {
                self.shown.hold(net, (client, request.since), answer);
            }
            false
        });

        for (&client, subscriber) in &mut self.subscribers {
            let Feed::Wanting { request, resume, told } = &mut subscriber.feed else {
                subscriber.mark(net, &mut self.shown, client, followed);
                continue;
            };
            let request = *request;
            let behind = |it: &Showing| is_behind(it.position, &subscriber.seen);
            match verdict(request)
                .filter(|(showing, stale)| !behind(showing) && (stale.is_none() || subscriber.showing.is_none()))
            {
                Some((showing, stale)) => {
                    // Whether by a view or by the events that it missed.
                    shown = Some((showing.position.cell, showing.extent()));
                    let cell = showing.position.cell;
                    // Where a loss was ever accepted, one version may be of two histories.
                    let is_one_history = Era::of(showing.epoch) == Era::default();
                    let resume = resume.take().filter(|it| it.cell == cell && stale.is_none() && is_one_history);
                    match resume
                        .zip(showing.history)
                        .and_then(|(from, history)| {
                            Some((from.version, history, history.replicated.since(from.version)?))
                        })
                        .filter(|(from, history, _)| *from >= history.since)
                    {
                        Some((version, History { replicated, .. }, missed)) => {
                            self.shown.tell(
                                net,
                                client,
                                Reply::Resumed { cell, version, through: showing.position.version },
                            );
                            for recent in missed {
                                self.shown.tell(
                                    net,
                                    client,
                                    Reply::Events {
                                        cell,
                                        epoch: replicated.epoch,
                                        tick: recent.tick,
                                        events: recent.events_after(version),
                                    },
                                );
                            }
                        }
                        None => {
                            let scene = show(net, showing, stale);
                            self.shown.tell(net, client, Reply::View { scene });
                        }
                    }
                    subscriber.showing = Some((cell, stale.is_some()));
                    // After a stale view it still waits for a current one.
                    if stale.is_none() {
                        subscriber.feed = Feed::Following;
                    }
                }
                None => {
                    await_next(request);
                    // The cell as it is now lacks what the client has seen.
                    let is_set_back =
                        verdict(request).is_some_and(|(showing, stale)| stale.is_none() && behind(showing));
                    resume.take_if(|_| is_set_back);
                    let why = if is_set_back || *told == Some(Wait::SetBack) && wait == Wait::Joining {
                        Wait::SetBack
                    } else {
                        wait
                    };
                    // To one that has a view, the stale mark says all there is to say of the search for that cell.
                    let is_news =
                        subscriber.showing.is_none_or(|(to, _)| why != Wait::Joining && why != Wait::InTransit { to });
                    if is_news && *told != Some(why) && now >= request.since + EXPLAIN {
                        *told = Some(why);
                        self.shown.tell(net, client, Reply::Waiting { why });
                    }
                    if now >= request.since + GIVE_WARNING {
                        subscriber.mark(net, &mut self.shown, client, Some(lapse));
                    }
                }
            }
        }
        shown.inspect(|&(cell, extent)| self.shown.note(cell, extent));
        wake
    }
}

impl Subscriber {
    fn mark(&mut self, net: &mut Net, shown: &mut Shown, client: ClientId, why: Option<Staleness>) {
        if let Some((cell, marked)) = self.showing.as_mut().filter(|(_, marked)| *marked != why.is_some()) {
            *marked = why.is_some();
            shown.tell(net, client, Reply::Stale { cell: *cell, why });
        }
    }
}

fn is_behind(position: Position, seen: &[Position]) -> bool {
    seen.iter().any(|seen| seen.cell == position.cell && seen.version > position.version)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Effect;

    const CELL: CellId = CellId(0);

    #[test]
    fn what_a_resumed_client_was_sent_binds_every_later_view() {
        let (mut net, mut viewers) = (Net::of_a_lone_peer(), Viewers::default());
        let at = |version| Position { cell: CELL, version: Version(version) };
        let replicated =
            ReplicatedView::new(Box::new(rules::Cell::new(&net.world, CELL).view()), Version(41), Tick(0), Epoch(1));
        let serve = |viewers: &mut Viewers, net: &mut Net, position, stale, replicated: Option<&ReplicatedView>| {
            let history = replicated.map(|replicated| History { replicated, since: Version(0) });
            let scene = || panic!("a view of {position:?} was shown");
            let showing = Showing {
                fresh: 1,
                stale,
                is_moving: false,
                position,
                epoch: Epoch(1),
                complete: true,
                history,
                scene: &scene,
            };
            viewers.serve(net, Some(showing), Wait::Joining, Staleness::OutOfTouch);
        };
        viewers.subscribe(net.now, ClientId(1), 1, Some(at(41)), Vec::new());
        serve(&mut viewers, &mut net, at(41), None, Some(&replicated));
        assert!(matches!(net.effects[..], [Effect::Reply(_, Reply::Resumed { .. })]));

        viewers.look(&mut net, ClientId(2), 1, 2);
        net.now += SETTLE_FOR_STALE;
        serve(&mut viewers, &mut net, at(40), Some(Staleness::NoMajority), None);
    }
}
