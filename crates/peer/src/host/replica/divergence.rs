//! Exchanging digests with the other members, and halting a replica whose state is not theirs.

use group::Role;
use protocol::Trouble;
use wire::PeerId;

use super::Replica;
use super::consistency::Finding;
use crate::Edit;
use crate::cell::Digest;
use crate::env::Env;
use crate::io::diverged_key;
use crate::message::{Comparison, Message};

impl Replica {
    /// Takes no further part in the cell. What is on disk stays until the group has removed this member.
    pub fn halt(&mut self, env: &mut Env, trouble: Trouble) {
        self.group.halt(env.net.now);
        self.unload(env);
        self.drop_controller(env);
        env.raise(self.cell, trouble, None);
    }

    pub fn on_digest(&mut self, env: &mut Env, member: PeerId, digest: Digest) {
        if self.group.config().on_peer(member).is_some() {
            self.consistency.hear(member, digest);
            self.heed(env, Vec::new());
        }
    }

    /// Takes digests of our own state, which may halt this replica.
    pub(super) fn compare(&mut self, env: &mut Env, digests: impl IntoIterator<Item = Digest>) {
        for digest in digests {
            let announcement = self.consistency.take(digest, self.group.role() == Role::Coordinator);
            self.heed(env, Vec::from_iter(announcement));
        }
    }

    fn heed(&mut self, env: &mut Env, mut findings: Vec<Finding>) {
        findings.extend(self.consistency.review(self.group.config()));
        for finding in findings {
            match finding {
                _ if self.group.is_halted() => {}
                Finding::Announce(digest) => {
                    let me = env.net.me.id;
                    for member in self.members().filter(|member| member.id != me) {
                        env.net.send(&member, Message::Compare(self.cell, Comparison::State(digest)));
                    }
                }
                Finding::Outvoted => {
                    env.disk.edit(Edit::Put(diverged_key(self.cell), wire::Bytes::new()));
                    self.halt(env, Trouble::Diverged);
                }
                Finding::Disputed(with) => env.raise(self.cell, Trouble::Disputed, Some(with)),
            }
        }
    }
}
