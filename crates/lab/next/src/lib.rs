//! A stand-in for the release after this one, with which the lab rehearses an upgrade.
//!
//! It is Driftmoor with one more version of the rules, which this release can neither run nor read:
//!
//! - a new action, *shout*, which is heard as a line of chat;
//! - a new field, how often each player has shouted, in a saved cell and in an avatar that crosses a border;
//! - a slower plank, in the tables of its [`order`].

mod cell;
mod dialect;

use game::{Concern, Game, Intent, Saved, Tables};
use rules::Driftmoor;
use wire::{Bytes, CellId, Identity, Malformed, Order, OrderTerms, PlayerId, RulesId, Tick, World, decode, encode};

use crate::cell::Cell;
pub use crate::dialect::Action;

pub const RULES: RulesId = RulesId { version: rules::limits::RULES_VERSION + 1, fingerprint: *b"rehear" };
/// Begins the new action, and the new forms of a cell and an avatar. No earlier one begins so.
const NEW: [u8; 5] = [0xff; 5];

#[derive(Clone, Copy, Debug)]
pub struct Next;

/// The founder's order to switch to this release.
pub fn order(founder: &Identity, world: &World) -> Order {
    let text = Next.write_tables(&[]).replacen("ticks = 15", "ticks = 16", 1);
    let tables = Next.read_tables(&[], &text).expect("a slower recipe strands nothing").encoded;
    Order::sign(founder, world, None, OrderTerms { tables, ..OrderTerms::first(RULES) }).expect("she is the founder")
}

/// A patch under this release's rules, which outranks those of lower numbers and never the [`order`].
pub fn patch(founder: &Identity, world: &World, number: u32, adds_item: bool) -> Order {
    const END_OF_ITEMS: &str = "]\n\nbiomes = [";
    const ITEM: &str = r#"{ id = "gizmo", name = "Gizmo", about = "New.", from = { driftwood = 1 }, ticks = 5 },"#;
    let text = Driftmoor.write_tables(&[]).replacen("ticks = 15", &format!("ticks = {}", 5 + number % 10), 1);
    let text = text.replacen(END_OF_ITEMS, &[ITEM, END_OF_ITEMS].concat(), adds_item.into());
    let tables = Driftmoor.read_tables(&[], &text).expect("it strands nothing").encoded;
    let mut terms = OrderTerms { tables, number, ..OrderTerms::first(rules::id()) };
    terms.charter.serial = number;
    Order::sign(founder, world, None, terms).expect("she is the founder")
}

/// The new action, in place of one that says something.
pub fn shout_for(action: Bytes) -> Bytes {
    if let Ok(rules::Action::Say { text }) = decode(&action) { encode(&Action::Shout(text)) } else { action }
}

/// Undoes that.
fn said_by(action: &[u8]) -> Option<Bytes> {
    Some(encode(&rules::Action::Say { text: decode(action.strip_prefix(&NEW)?).ok()? }))
}

impl Game for Next {
    fn id(&self) -> RulesId {
        RULES
    }

    fn earlier(&self) -> &[RulesId] {
        static EARLIER: std::sync::LazyLock<Vec<RulesId>> =
            std::sync::LazyLock::new(|| [Driftmoor.earlier(), &[Driftmoor.id()]].concat());
        &EARLIER
    }

    fn base(&self) -> RulesId {
        Driftmoor.base()
    }

    fn first_base(&self) -> RulesId {
        Driftmoor.first_base()
    }

    fn read_tables(&self, in_force: &[u8], text: &str) -> Result<Tables, String> {
        Driftmoor.read_tables(in_force, text)
    }

    fn seal(&self, action: Bytes, seal: &wire::Seal) -> Result<Bytes, game::Breach> {
        Driftmoor.seal(action, seal)
    }

    fn unseal(&self, private: Bytes, reader: PlayerId, seal_with: &dyn Fn(PlayerId) -> Option<wire::Seal>) -> Bytes {
        Driftmoor.unseal(private, reader, seal_with)
    }

    fn letters(&self, private: &[u8]) -> Vec<game::Letter> {
        Driftmoor.letters(private)
    }

    fn used_up(&self, event: &[u8]) -> Vec<Bytes> {
        Driftmoor.used_up(event)
    }

    fn homestead(&self, private: &[u8]) -> Option<CellId> {
        Driftmoor.homestead(private)
    }

    fn write_tables(&self, tables: &[u8]) -> String {
        Driftmoor.write_tables(tables)
    }

    fn erased_name(&self, intervention: &[u8]) -> Option<PlayerId> {
        Driftmoor.erased_name(intervention)
    }

    fn create(&self, world: &World, cell: CellId) -> Box<dyn game::Cell> {
        Box::new(Cell { inner: Driftmoor.create(world, cell), shouts: None })
    }

    fn load(&self, saved: &Saved) -> Result<Box<dyn game::Cell>, Malformed> {
        Ok(Box::new(Cell::load(saved)?))
    }

    fn load_view(&self, view: &[u8]) -> Result<Box<dyn game::View>, Malformed> {
        Driftmoor.load_view(view)
    }

    fn avatar(&self, player: PlayerId, name: &str) -> Bytes {
        Driftmoor.avatar(player, name)
    }

    fn inspect(&self, action: &[u8]) -> Result<Intent, Malformed> {
        match said_by(action) {
            Some(said) => Ok(Intent { since: RULES.version, ..Driftmoor.inspect(&said)? }),
            None => Driftmoor.inspect(action),
        }
    }

    fn check_length(&self, action: &[u8], is_posted: bool) -> Result<(), game::Breach> {
        Driftmoor.check_length(action, is_posted)
    }

    fn follow(&self, player: PlayerId, private: &mut Bytes, tick: Tick, event: &[u8]) -> Concern {
        Driftmoor.follow(player, private, tick, event)
    }

    fn answers(&self, event: &[u8], action: &[u8]) -> bool {
        Driftmoor.answers(event, said_by(action).as_deref().unwrap_or(action))
    }

    fn is_harmless(&self, action: &[u8]) -> bool {
        Driftmoor.is_harmless(action)
    }

    fn is_local(&self, action: &[u8]) -> bool {
        Driftmoor.is_local(said_by(action).as_deref().unwrap_or(action))
    }
}
