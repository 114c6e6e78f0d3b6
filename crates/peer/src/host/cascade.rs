//! A follower's part in cascading replication (`coordinator/cascade.rs`).

use wire::{CellId, Contact};

use super::Host;
use crate::message::{AppendTalk, Message, SIGNED_APPEND};
use crate::net::Net;

impl Host {
    /// Passes on what is for others. Returns this peer's own append, and who is proven to have sent it.
    pub fn unwrap_append(
        &self,
        net: &mut Net,
        from: Contact,
        cell: CellId,
        talk: AppendTalk,
    ) -> Option<(Contact, group::Message)> {
        let group = self.replicas.get(&cell).map(|replica| &replica.group);
        let (sender, append) = match talk {
            AppendTalk::Share { own, onward } => {
                let led = group.filter(|group| group.coordinator().is_some_and(|it| it.id == from.id));
                for member in led.iter().flat_map(|group| &group.config().members) {
                    if let Some((_, append, signature)) = onward.iter().find(|(to, ..)| *to == member.contact.id) {
                        let mut append = Box::new(append.clone());
                        own.iter().for_each(|own| append.replace_entries(own.entries().to_vec()));
                        let shared = AppendTalk::Shared { coordinator: from.id, append, signature: *signature };
                        net.send(&member.contact, Message::Append(cell, shared));
                    }
                }
                (from, own?)
            }
            AppendTalk::Shared { coordinator, append, signature } => {
                let config = group?.config();
                let sender = config.on_peer(from.id).and(config.on_peer(coordinator))?.contact;
                let signed = AppendTalk::signed_form(&net.world, cell, &append);
                coordinator.signed(SIGNED_APPEND, &signed, &signature).then_some((net.freshen(sender), append))?
            }
        };
        append.progress().is_some().then_some((sender, *append))
    }
}
