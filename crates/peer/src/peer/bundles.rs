//! Opening a partner's bundle. Each message in it passes the same gates as one that came alone.

use wire::{Blob, Contact};

use super::Peer;
use crate::message::{Bundle, Item, Message};
use crate::net::Manner;

impl Peer {
    pub(super) fn on_bundle(&mut self, from: Contact, Bundle { serial, is_busy, items }: Bundle) {
        let net = &mut self.env.net;
        // A stranger gets no lane, and so no say in what we begin.
        let has_lane = net.lineages.is_admitted(from.id) || net.links.partners().any(|it| it.id == from.id);
        let slowness = net.slowness_of(from.id) + net.links.lateness(net.now, from.id);
        if has_lane {
            net.bundles.on_bundle(net.now, &from, is_busy);
        }
        let (needs_reply, mut unclear) = (items.iter().any(Item::is_message), Vec::new());
        for (place, item) in items.into_iter().enumerate() {
            let net = &mut self.env.net;
            net.bundles.manner = Manner { is_bundled: has_lane, begins_nothing: true, ..Manner::default() };
            let message = match item {
                Item::Done { serial, credit } => {
                    net.bundles.on_done(net.now, from.id, serial, credit, slowness);
                    None
                }
                Item::Unclear { serial, place } => {
                    net.bundles.on_unclear(net.now, from.id, serial, place);
                    None
                }
                Item::Whole(bytes) => wire::decode(&bytes).ok().filter(|it: &Message| it.upkeep_of().is_some()),
                Item::Brief(cell, brief) => {
                    let message = self.host.expand(from.id, cell, *brief);
                    unclear.extend(message.is_none().then_some(Item::Unclear { serial, place }));
                    message.map(|it| Message::Group(cell, it))
                }
            };
            if let Some(message) = message
                && self.allowances.admit(net.now, from.id, &message, wire::encoded_len(&message))
            {
                self.dispatch(from, message, Blob::default());
            }
        }
        let net = &mut self.env.net;
        net.bundles.manner = Manner::default();
        if needs_reply && has_lane {
            net.bundles.note_read(net.now, &from, serial, unclear);
        } else if needs_reply && !net.is_backed_up() {
            unclear.push(Item::Done { serial, credit: 0 });
            net.send(&from, Message::Bundle(Bundle { serial: 0, is_busy: false, items: unclear }));
        }
    }
}
