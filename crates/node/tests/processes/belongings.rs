//! What must be found again after a fault: every avatar, item and line of chat.

use std::collections::{BTreeMap, BTreeSet};

use rules::{Action, Item, Kind, NodeId, Place, Who};
use wire::{CellId, PlayerId};

use crate::Client;
use crate::world::{eventually, fresh, save};

/// What the players were told they have, and have said.
#[derive(Default)]
pub struct Belongings {
    pub avatars: BTreeMap<PlayerId, (CellId, Vec<Item>)>,
    pub chat: BTreeMap<CellId, Vec<String>>,
}

impl Belongings {
    pub async fn say(&mut self, client: &Client, text: String) {
        save(client, Action::Say { text: text.clone() }).await;
        let scene = fresh(client).await;
        self.chat.entry(scene.cell).or_default().push(text);
        self.avatars.insert(client.player(), (scene.cell, scene.satchel.all().collect()));
    }

    /// Reads every cell that anybody has been in, and finds exactly these things.
    pub async fn check(&self, reader: &Client) {
        let mut found = BTreeSet::new();
        for (cell, said) in &self.chat {
            let audit = eventually("an audit", async || reader.audit(*cell).await.ok()).await;
            assert_eq!(&audit.view.chat.into_iter().map(|line| line.text).collect::<Vec<_>>(), said, "in cell {cell}");
            let residents = self.avatars.iter().filter(|(_, (at, _))| at == cell).map(|(player, _)| *player);
            assert_eq!(BTreeSet::from_iter(audit.ledger.avatars), residents.collect(), "in cell {cell}");
            found.extend(audit.ledger.items.into_iter().map(|(item, place)| (*cell, item, place)));
        }
        let owned = self.avatars.iter().flat_map(|(player, (cell, items))| {
            items.iter().map(|item| (*cell, *item, Place::Avatar(Who::Player(*player))))
        });
        assert_eq!(found, owned.collect());
    }

    pub async fn check_player(&self, client: &Client) {
        let scene = fresh(client).await;
        assert_eq!((scene.cell, scene.satchel.all().collect()), self.avatars[&client.player()]);
    }
}

pub fn kind(name: &str) -> Kind {
    name.parse().unwrap()
}

pub async fn gather(client: &Client, what: &str) {
    let node = fresh(client).await.view.nodes.iter().position(|node| node.kind == kind(what)).unwrap();
    save(client, Action::Gather { node: Some(NodeId(node as u8)) }).await;
}
