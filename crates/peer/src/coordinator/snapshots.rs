//! Requests for the whole cell, which a backup repeats until it has an answer.

use link::Class;
use protocol::Tag;
use wire::Contact;

use super::{Coordinator, MAX_AUDITS, Question};
use crate::net::Net;

impl Coordinator {
    /// A repeat is passed over while its answer may still wait for the uplink, where a second would only hold up the next.
    pub(super) fn on_snapshot_request(&mut self, net: &Net, from: Contact, tag: Tag) {
        if !self.snapshot_requests.contains(&(from.id, tag)) {
            self.snapshot_requests.insert(0, (from.id, tag));
            self.snapshot_requests.truncate(MAX_AUDITS);
        } else if net.links.has_backlog_for(from.id, Class::View) {
            return;
        }
        self.ask(net.now, from, Question::Snapshot(tag));
    }
}
