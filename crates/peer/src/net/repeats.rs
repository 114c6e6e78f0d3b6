//! A client that connects again repeats its unanswered requests. One that has a nonce is carried out once, and each copy
//! gets the first answer.

use std::collections::VecDeque;

use protocol::{Reply, Tag};

use super::Net;
use crate::{ClientId, Effect};

/// A client repeats for 13 s, and an answer is some kilobytes.
const REMEMBERED: usize = 256;

/// The oldest first.
#[derive(Default)]
pub(crate) struct Repeats(VecDeque<Known>);

struct Known {
    nonce: u64,
    tag: Tag,
    state: State,
}

enum State {
    UnderWay { first: ClientId, latest: ClientId },
    Answered(Box<Reply>),
}

impl Repeats {
    /// Returns the client that now waits for this reply.
    pub(super) fn on_reply(&mut self, client: ClientId, reply: &Reply) -> ClientId {
        let (Reply::Bans { tag, .. } | Reply::Error { tag: Some(tag), .. }) = reply else { return client };
        for known in self.0.iter_mut().filter(|it| it.tag == *tag) {
            if let State::UnderWay { first, latest } = known.state
                && first == client
            {
                known.state = State::Answered(Box::new(reply.clone()));
                return latest;
            }
        }
        client
    }
}

impl Net {
    /// Whether the request is new. If not, this sees to its answer.
    pub fn take_once(&mut self, client: ClientId, tag: Tag, nonce: u64) -> bool {
        let all = &mut self.repeats.0;
        let Some(known) = all.iter_mut().find(|it| (it.nonce, it.tag) == (nonce, tag)) else {
            all.push_back(Known { nonce, tag, state: State::UnderWay { first: client, latest: client } });
            all.drain(..all.len().saturating_sub(REMEMBERED));
            return true;
        };
        match &mut known.state {
            State::UnderWay { latest, .. } => *latest = client,
            State::Answered(reply) => self.effects.push(Effect::Reply(client, (**reply).clone())),
        }
        false
    }
}
