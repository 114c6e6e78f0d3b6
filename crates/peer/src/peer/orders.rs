//! A client's requests about orders: giving one, and reading what is in force.

use protocol::{Amendment, InForce, Reply, Tag};
use wire::{Charter, Data, Order, OrderTerms, decode, encoded_len, printable};

use crate::disk::Waiter;
use crate::env::Env;
use crate::{ClientId, Peer};

const MAX_DOWNLOAD: usize = 200;

/// Nobody has an earlier program in a world that is only being founded.
pub(super) fn begin_with_latest_rules(env: &mut Env) {
    if env.game.id() != env.game.base() {
        let order = Order::sign(&env.net.identity, &env.net.world, None, OrderTerms::first(env.game.id()));
        order.map(|order| env.take_order(order));
    }
}

impl Peer {
    pub(super) fn terms(&self) -> OrderTerms {
        self.env.net.orders.latest().map_or_else(|| OrderTerms::first(self.env.game.base()), |it| it.terms.clone())
    }

    pub fn in_force(&self) -> InForce {
        let OrderTerms { number, charter: Charter { rules, download, deputies, .. }, .. } = self.terms();
        InForce { order: number, rules: rules.version, own_rules: self.env.game.id().version, download, deputies }
    }

    pub(super) fn on_ordered(&mut self) {
        let InForce { order, rules, own_rules, download, .. } = self.in_force();
        if own_rules < rules {
            tracing::warn!(download, "{}", protocol::Refusal::TooOld);
        } else {
            tracing::info!(order, rules, "the world has a new order");
        }
        self.on_rulings_changed();
        self.host.stir_all(false);
        self.player.wake = self.env.net.now;
    }

    pub(super) fn tell_tables(&mut self, client: ClientId, tag: Tag) {
        let data = Data(self.env.game.write_tables(&self.terms().tables).into());
        self.env.net.reply(client, Reply::Read { tag, data });
    }

    pub(super) fn give_order(&mut self, client: ClientId, tag: Tag, amendment: Amendment, dry_run: bool) {
        let reply = match self.draft(amendment) {
            Ok((_, changes)) if dry_run || changes.is_empty() => {
                Reply::Ordered { tag, order: self.terms().number, changes }
            }
            Ok((order, changes)) => return self.issue(client, tag, order, changes),
            Err(why) => Reply::Error { tag: Some(tag), message: format!("nothing was ordered: {why}") },
        };
        self.env.net.reply(client, reply);
    }

    pub(super) fn publish_order(&mut self, client: ClientId, tag: Tag, order: &[u8]) {
        match decode(order) {
            Ok(order) => self.issue(client, tag, order, Vec::new()),
            Err(why) => self.env.net.reply(client, Reply::Error { tag: Some(tag), message: why.to_string() }),
        }
    }

    fn issue(&mut self, client: ClientId, tag: Tag, order: Order, changes: Vec<String>) {
        let reply = Reply::Ordered { tag, order: order.terms.number, changes };
        if self.env.take_order(order) {
            return self.env.disk.wait(Waiter::Reply(client, Box::new(reply)));
        }
        let message = "nothing was ordered: that order is not the founder's, or is no later than the last".into();
        self.env.net.reply(client, Reply::Error { tag: Some(tag), message });
    }

    /// The next order, and what it changes.
    fn draft(&self, amendment: Amendment) -> Result<(Order, Vec<String>), String> {
        let (Env { game, net, .. }, mut terms, mut changes) = (&self.env, self.terms(), Vec::new());
        let Amendment { tables, release, download, deputies } = amendment;
        game.opens(terms.charter.rules).map_err(|_| protocol::Refusal::TooOld.to_string())?;
        // An order replaces all before it, so one that is signed in ignorance of the last would undo that.
        if !self.host.is_in_touch(net) {
            return Err(
                "this peer is not in touch with the world, and may have missed an order. Try again once it plays"
                    .into(),
            );
        }
        let charter = &mut terms.charter;
        if release == Some(true) && charter.rules != game.id() {
            changes.push(format!("rules: were {}, are {}", charter.rules.version, game.id().version));
            charter.rules = game.id();
        }
        if let Some(download) = download.filter(|it| *it != charter.download) {
            if download.len() > MAX_DOWNLOAD || !download.chars().all(printable) {
                return Err(format!("the place to download must be one line of at most {MAX_DOWNLOAD} bytes"));
            }
            changes.push(format!("download: {download}"));
            charter.download = download;
        }
        if let Some(deputies) = deputies {
            changes.extend(
                deputies.iter().filter(|it| !charter.deputies.contains(it)).map(|it| format!("deputy {it:.8}: named")),
            );
            changes.extend(
                charter
                    .deputies
                    .iter()
                    .filter(|it| !deputies.contains(it))
                    .map(|it| format!("deputy {it:.8}: dismissed")),
            );
            charter.deputies = deputies;
        }
        if let Some(text) = tables {
            let tables = game.read_tables(&terms.tables, &text)?;
            changes.extend(tables.changes);
            terms.tables = tables.encoded;
        }
        let order = Order::sign(&net.identity, &net.world, net.orders.latest(), terms)
            .ok_or("that takes the founder's key, or for the tables alone, the key of a deputy")?;
        match encoded_len(&order) {
            ..=Order::MAX_LEN => Ok((order, changes)),
            len => Err(format!("with all earlier patches it takes {len} bytes, and {} is the most", Order::MAX_LEN)),
        }
    }
}
