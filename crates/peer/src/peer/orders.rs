//! A client's requests about orders: giving one, and reading what is in force.

use protocol::{Amendment, InForce, Reply, Tag};
use wire::{Bytes, Charter, Data, Order, OrderTerms, PeerId, RulesId, decode, printable};

use super::seen_tables;
use super::signing::{Change, Draft};
use crate::disk::{Record, Waiter};
use crate::env::Env;
use crate::{ClientId, Peer};

const MAX_DOWNLOAD: usize = 200;
const NOT_LATER: &str = "nothing was ordered: that order is not the founder's, or is no later than the last";

/// An amendment, with what its client knew of the lists that it replaces whole.
pub(super) struct Patch {
    amendment: Amendment,
    pub dry_run: bool,
    /// `None` if they are not known.
    seen_tables: Option<Bytes>,
    seen_deputies: Vec<PeerId>,
}

/// Nobody has an earlier program in a world that is only being founded.
pub(super) fn begin_with_latest_rules(env: &mut Env) {
    if env.game.id() != env.game.base() {
        let order = Order::founding(&env.net.identity, &env.net.world, env.game.id());
        order.map(|order| env.take_order(order));
    }
}

impl Peer {
    pub(super) fn terms(&self) -> OrderTerms {
        self.env.net.orders.latest().map_or_else(|| OrderTerms::first(self.env.game.base()), Order::next_terms)
    }

    /// The later of the base and those that were ordered.
    pub(super) fn rules_in_force(&self) -> RulesId {
        let ordered = self.env.net.orders.latest().map(Order::rules);
        let base = self.env.game.base();
        ordered.filter(|it| it.version >= base.version).unwrap_or(base)
    }

    pub fn in_force(&self) -> InForce {
        let rules = self.rules_in_force();
        let OrderTerms { number, charter: Charter { download, deputies, .. }, .. } = self.terms();
        InForce { order: number, rules: rules.version, own_rules: self.env.game.id().version, download, deputies }
    }

    pub(super) fn on_ordered(&mut self) {
        let InForce { order, rules, own_rules, download, .. } = self.in_force();
        if own_rules < rules {
            tracing::warn!(download, "{}", protocol::Refusal::TooOld);
        } else {
            tracing::info!(order, rules, "the world has a new order");
        }
        // The founder has signed the copies herself.
        if self.founder() == Some(self.env.net.me.id) {
            self.env.net.lineages.bans.drop_outgoing();
        }
        self.on_rulings_changed();
        self.filer.hurry(self.env.net.now);
        self.host.stir_all(false);
        self.player.wake = self.env.net.now;
    }

    pub(super) fn tell_tables(&mut self, client: ClientId, tag: Tag) {
        let tables = self.terms().tables;
        let mut text = self.env.game.write_tables(&tables);
        if !text.is_empty() {
            text += &self.signer.seen_tables.note_read(tables);
            self.store_seen_tables();
        }
        self.env.net.reply(client, Reply::Read { tag, data: Data(text.into()) });
    }

    fn store_seen_tables(&mut self) {
        self.env.disk.put_casually(Record::SeenTables, self.signer.seen_tables.record());
        self.env.disk.hurry();
    }

    pub(super) fn give_order(&mut self, client: ClientId, tag: Tag, amendment: Amendment, dry_run: bool) {
        let OrderTerms { tables, charter: Charter { deputies: seen_deputies, .. }, .. } = self.terms();
        let seen_tables = amendment.tables.as_ref().and_then(|text| self.signer.seen_tables.behind(text, &tables));
        self.begin_order(client, tag, Change::Patch(Patch { amendment, dry_run, seen_tables, seen_deputies }));
    }

    pub(super) fn confirm_patch(&mut self, tag: Tag, patch: &Patch, changes: Vec<String>) -> Reply {
        // The tables in force may have somebody else's next patch by now.
        if let (Some(text), Some(seen), false) = (&patch.amendment.tables, &patch.seen_tables, patch.dry_run)
            && let Ok(written) = self.env.game.read_tables(seen, &seen_tables::split(text).1)
        {
            self.signer.seen_tables.note_written(text, seen, written.encoded);
            self.store_seen_tables();
        }
        Reply::Ordered { tag, order: self.terms().number, changes }
    }

    /// Puts an order that was signed elsewhere in sequence. A release cannot wait for that. Nor can a takeover, though its terms do.
    pub(super) fn publish_order(&mut self, client: ClientId, tag: Tag, order: &[u8]) {
        let orders = &self.env.net.orders;
        let takeovers = orders.latest().map_or(0, |it| it.as_signed().takeovers());
        let message = match decode::<Order>(order) {
            Ok(order) if order.has_pending_takeover() || !order.supersedes(orders.rank(), &self.env.net.world) => {
                NOT_LATER.into()
            }
            Ok(order) if order.rules().version > self.rules_in_force().version && order.takeovers() == takeovers => {
                self.env.take_order(order);
                let reply = Reply::Ordered { tag, order: self.terms().number, changes: Vec::new() };
                return self.env.disk.wait(Waiter::Reply(client, Box::new(reply)));
            }
            Ok(order) => {
                if let Some(taken_over) = orders.latest().map(|last| last.with_takeover_of(&order)) {
                    self.env.take_order(taken_over);
                }
                return self.begin_order(client, tag, Change::Published(Box::new(order)));
            }
            Err(why) => why.to_string(),
        };
        self.env.net.reply(client, Reply::Error { tag: Some(tag), message });
    }

    pub(super) fn draft_published(&self, order: &Order) -> Result<Option<Draft>, String> {
        let net = &self.env.net;
        let follows = net.orders.latest().is_none_or(|last| order.may_follow(last));
        if !follows || !order.supersedes(net.orders.rank(), &net.world) {
            return Err(NOT_LATER.into());
        }
        Ok(Some(Draft { order: order.clone(), changes: Vec::new(), rulings: Vec::new() }))
    }

    /// `None` if it would change nothing.
    pub(super) fn draft_patch(&self, patch: &Patch) -> Result<Option<Draft>, String> {
        let (Env { game, net, .. }, mut terms, mut changes) = (&self.env, self.terms(), Vec::new());
        let Amendment { tables, release, download, deputies } = patch.amendment.clone();
        game.opens(terms.charter.rules).map_err(|_| protocol::Refusal::TooOld.to_string())?;
        if net.orders.latest().is_some_and(|it| it.is_lock() && it.staff().founder != net.me.id) {
            return Err("the founder has begun to order a release. Try again after that, or her next order".into());
        }
        if net.orders.pending().is_some_and(|it| it.staff().founder != net.me.id) {
            return Err("the world has a new founder, whose peer must be online once before anybody can patch".into());
        }
        let charter = &mut terms.charter;
        let mut rules = self.rules_in_force();
        if release == Some(true) && rules != game.id() {
            changes.push(format!("rules: were {}, are {}", rules.version, game.id().version));
            (rules, charter.rules) = (game.id(), game.id());
        }
        if let Some(download) = download.filter(|it| *it != charter.download) {
            if download.len() > MAX_DOWNLOAD || !download.chars().all(printable) {
                return Err(format!("the place to download must be one line of at most {MAX_DOWNLOAD} bytes"));
            }
            changes.push(format!("download: {download}"));
            charter.download = download;
        }
        if let Some(deputies) = deputies {
            if charter.deputies != patch.seen_deputies {
                return Err("the deputies have changed meanwhile. See `driftmoor releases`, and try again".into());
            }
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
        if let Some((_, text)) = tables.as_deref().map(seen_tables::split) {
            let tables = game.read_tables(&terms.tables, &text)?;
            game.check_tables(rules.version, &terms.tables, &tables.encoded)?;
            // A change that it would not make to the tables that its writer saw overwrites somebody else's.
            let meant = patch.seen_tables.as_ref().and_then(|seen| game.read_tables(seen, &text).ok());
            let meant = meant.map(|it| it.changes).unwrap_or_default();
            if let Some(change) = tables.changes.iter().find(|it| !meant.contains(it)) {
                return Err(format!(
                    "that would undo a patch that you have not seen ({change}). Begin again from `driftmoor tables`"
                ));
            }
            changes.extend(tables.changes);
            terms.tables = tables.encoded;
        }
        let order = self.sign_order(terms)?;
        Ok((!changes.is_empty()).then_some(Draft { order, changes, rulings: Vec::new() }))
    }

    /// The lock that must come before a release, unless no deputy can sign as it is.
    pub(super) fn draft_lock(&self) -> Result<Option<Order>, String> {
        let net = &self.env.net;
        let open = net.orders.latest().filter(|it| !it.is_lock() && !it.terms.charter.deputies.is_empty());
        let sign = |last: &Order| {
            let lock = Order::sign(&net.identity, &net.world, Some(last), last.locked_terms());
            let lock = lock.filter(|it| it.supersedes(last.rank(), &net.world));
            lock.ok_or_else(|| "nothing was ordered: the world's patches leave no room. Shorten them first".into())
        };
        open.map(sign).transpose()
    }

    pub(super) fn sign_order(&self, terms: OrderTerms) -> Result<Order, String> {
        let (net, last) = (&self.env.net, self.env.net.orders.latest());
        let order = Order::sign(&net.identity, &net.world, last, terms)
            .ok_or("that takes the founder's key, or for the tables alone, the key of a deputy")?;
        let (len, most) = (order.counted_len(), Order::MAX_LEN);
        if len > most {
            return Err(format!("with all earlier patches it takes {len} bytes, and {most} is the most"));
        }
        Ok(order)
    }
}
