//! A stand-in player, for the lab and for company in a local world. It does no I/O and keeps no state.
//!
//! The caller says which [`Deed`] is wanted, and [`choose`] finds an action of that sort which looks legal. Two
//! things make that harder than reading the rules. The view is always a little old, so the bot keeps away from
//! what others may be reaching for. And its own latest actions may not show yet, so it first sets aside whatever
//! they could use.

mod outlook;
mod trade;

use std::cmp::Reverse;

use rules::limits::MAX_CRAFTS;
use rules::{Action, Node, NodeId, Recipe, Satchel, Spot, View};
use wire::{Data, PlayerId, Rng, Tick};

use crate::outlook::Outlook;

/// Random bytes in a line of chat, as the scenarios prescribe.
const SAY_BYTES: usize = 40;
/// Random bytes in an inscription, likewise.
const INSCRIPTION_BYTES: usize = 100;
/// With more items than this a bot spends freely, and otherwise it saves. Much less leaves nothing to craft with,
/// and every item more is in both events of every crossing.
const PLENTY: usize = 12;
/// Chests that bots build on an island. The rest of the room is left for people.
const ENOUGH_CHESTS: usize = 2;

/// A sort of action, as a scenario's mix names them. Crossings are the caller's to choose.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Deed {
    Walk,
    Gather,
    Craft,
    Build,
    /// Offering, accepting, cancelling or using a chest; or, with nobody to trade with, dropping or picking up.
    Trade,
    Say,
}

impl Deed {
    /// The deed that an action counts as, if any.
    pub fn of(action: &Action) -> Option<Self> {
        match action {
            Action::Walk { .. } => Some(Self::Walk),
            Action::Gather { .. } => Some(Self::Gather),
            Action::Craft { .. } => Some(Self::Craft),
            Action::Build { .. } => Some(Self::Build),
            Action::Offer { .. } | Action::Accept { .. } | Action::Cancel { .. } => Some(Self::Trade),
            Action::Drop { .. } | Action::PickUp { .. } | Action::Put { .. } | Action::Take { .. } => Some(Self::Trade),
            Action::Say { .. } => Some(Self::Say),
            _ => None,
        }
    }
}

/// An action that does `want`, or if that cannot be done now, one that brings it nearer.
///
/// `tick` is the latest that the player has heard of. `pending` holds the player's actions that were sent and may
/// not show in `view` and `satchel` yet; one that does show already only makes the bot more careful.
pub fn choose(
    want: Deed,
    me: PlayerId,
    view: &View,
    satchel: &Satchel,
    tick: Tick,
    pending: &[Action],
    rng: &mut Rng,
) -> Action {
    let deed: fn(&Outlook, &mut Rng) -> Option<Action> = match want {
        Deed::Walk => return walk(rng),
        Deed::Say => return say(rng),
        Deed::Gather => gather,
        Deed::Craft => craft,
        Deed::Build => build,
        Deed::Trade => trade::trade,
    };
    let Some(me) = view.slot_of(me) else { return walk(rng) };
    let outlook = Outlook::new(me, view, satchel, tick, pending);
    // Whatever is lacking is either things, which gathering brings, or room, which building makes.
    let enable = if outlook.room == 0 { build } else { gather };
    deed(&outlook, rng).or_else(|| enable(&outlook, rng)).unwrap_or_else(|| walk(rng))
}

fn walk(rng: &mut Rng) -> Action {
    Action::Walk { to: anywhere(rng) }
}

fn say(rng: &mut Rng) -> Action {
    Action::Say { text: (0..SAY_BYTES).map(|_| char::from(rng.u8(b'!'..=b'~'))).collect() }
}

/// Gathers what it has least of, so that there is always a recipe within reach.
fn gather(outlook: &Outlook, rng: &mut Rng) -> Option<Action> {
    let Outlook { view, tick, .. } = *outlook;
    // Enough must be left for its own gatherings under way, and for a share of the others'.
    let reserve = (outlook.pending_count(Deed::Gather) + view.present as usize / 2) as u64;
    let stocked = |(_, node): &(u8, &Node)| node.stock(tick, view.present) > reserve;
    let workable = |(_, node): &(u8, &Node)| {
        view.sandbox
            || view.catalog.kind(node.kind).hardness <= outlook.free.power(&view.catalog)
                && node.spot(view.shape, tick).is_some()
    };
    let nodes = (0..=u8::MAX).zip(&view.nodes).filter(stocked).filter(workable);
    let (id, _) = nodes.min_by_key(|(_, node)| (outlook.free.count(node.kind), rng.u8(..)))?;
    (outlook.room > 0).then_some(Action::Gather { node: Some(NodeId(id)) })
}

/// Crafts what it has least of. It has no use for a pick.
fn craft(outlook: &Outlook, rng: &mut Rng) -> Option<Action> {
    let busy = outlook.free.crafts.len() + outlook.pending_count(Deed::Craft) >= MAX_CRAFTS;
    let catalog = &outlook.view.catalog;
    let possible = catalog.recipes().filter(|recipe| {
        !busy
            && catalog.kind(recipe.makes).power == 0
            && outlook.view.is_equipped_for(recipe)
            && outlook.affords(&recipe.cost)
    });
    let Recipe { makes, .. } = possible.min_by_key(|recipe| (outlook.free.count(recipe.makes), rng.u8(..)))?;
    Some(Action::Craft { kind: *makes })
}

/// Builds as grandly as it can when it has plenty, and as cheaply as it can otherwise.
fn build(outlook: &Outlook, rng: &mut Rng) -> Option<Action> {
    let wants_chest = outlook.view.chests().count() < ENOUGH_CHESTS && outlook.my_turn(rng);
    let designs = outlook.view.catalog.designs().map(|design| (design, outlook.view.catalog.design(design)));
    let possible = designs.filter(|(_, info)| !info.homely && (wants_chest || !info.is_chest()));
    let (design, _) = possible.filter(|(_, info)| outlook.affords(&info.cost)).max_by_key(|(_, info)| {
        let (rank, size) = (info.rank, info.cost.count());
        let grandeur = outlook.has_plenty().then_some((rank, size));
        (info.is_chest(), grandeur, Reverse(size), rng.u8(..))
    })?;
    let mut inscription = vec![0; if outlook.view.logbook_is_full() { 0 } else { INSCRIPTION_BYTES }];
    rng.fill(&mut inscription);
    // In a crowd, a site that looks clear is often taken by the time the action lands.
    Some(Action::Build { design, at: None, inscription: Data(inscription.into()) })
}

fn anywhere(rng: &mut Rng) -> Spot {
    Spot::CENTRE.near(80, rng.u32(..))
}

/// One of `choices`, each as likely as another.
fn any<T>(choices: impl Iterator<Item = T>, rng: &mut Rng) -> Option<T> {
    choices.zip(1..).fold(None, |kept, (choice, seen)| if rng.u32(..seen) == 0 { Some(choice) } else { kept })
}
