//! Passing things on: to another player, through a chest, or by way of the ground.

use rules::limits::OFFER_TICKS;
use rules::{Action, Item, Offer, Slot};
use wire::{Rng, Tick};

use crate::any;
use crate::outlook::Outlook;

/// Ticks that an offer must still have to run, since the cell's tick is ahead of the one that the bot knows.
const MARGIN: u64 = 30;
/// Ticks for which a bot leaves its offer alone. Changing it sooner often snatches it from a partner's hand.
const PATIENCE: u64 = 100;

pub fn trade(outlook: &Outlook, rng: &mut Rng) -> Option<Action> {
    if outlook.view.present <= 1 {
        return use_ground(outlook, rng);
    }
    let chest = outlook.my_turn(rng).then(|| use_chest(outlook, rng)).flatten();
    chest.or_else(|| accept(outlook, rng)).or_else(|| propose(outlook, rng)).or_else(|| use_ground(outlook, rng))
}

fn accept(outlook: &Outlook, rng: &mut Rng) -> Option<Action> {
    let open_to_all = outlook.my_turn(rng);
    let suits = |(from, offer): &(Slot, &Offer)| {
        offer.to.map_or(open_to_all && *from != outlook.me, |to| to == outlook.me)
            && lasts(offer, MARGIN, outlook.tick)
            && outlook.has_all(&offer.want)
            && outlook.room >= offer.give.len()
            && !outlook.pending.contains(&Action::Accept { from: *from, offer: offer.id })
    };
    let offers = outlook.view.figures().filter_map(|(slot, figure)| Some((slot, figure.offer.as_deref()?)));
    any(offers.filter(suits), rng).map(|(from, offer)| Action::Accept { from, offer: offer.id })
}

/// Makes an offer. One that has found no taker it replaces, or now and then cancels.
fn propose(outlook: &Outlook, rng: &mut Rng) -> Option<Action> {
    if outlook.pending.iter().any(|action| matches!(action, Action::Offer { .. } | Action::Cancel { .. })) {
        return None;
    }
    match outlook.view.offer(outlook.me, outlook.tick) {
        Some(own) if lasts(own, OFFER_TICKS - PATIENCE, outlook.tick) => None,
        Some(own) if lasts(own, MARGIN, outlook.tick) && rng.u8(..8) == 0 => Some(Action::Cancel { offer: own.id }),
        _ => offer(outlook, rng),
    }
}

/// Offers a spare item for something that grows here, which the other is likely to have.
fn offer(outlook: &Outlook, rng: &mut Rng) -> Option<Action> {
    let give = spare(outlook, rng)?;
    let want = any(outlook.view.nodes.iter().map(|node| node.kind).filter(|kind| *kind != give.kind), rng)?;
    let mut others = outlook.view.figures().filter(|(slot, _)| *slot != outlook.me);
    let to = others.nth(rng.usize(..outlook.view.present as usize - 1))?.1.player;
    Some(Action::Offer { to: Some(to), give: vec![give.id], want: vec![want] })
}

fn use_chest(outlook: &Outlook, rng: &mut Rng) -> Option<Action> {
    let chest = any(outlook.view.chests(), rng)?;
    // What is in a workshop may be spent by the time that the action arrives.
    let is_workshop = outlook.view.catalog.design(chest.design).input.is_some();
    let takes = chest.items.iter().filter(|_| !is_workshop).map(|item| Action::Take { chest: chest.id, item: item.id });
    let put = spare(outlook, rng).filter(|_| chest.room(&outlook.view.catalog) > outlook.pending.len());
    give_or_take(outlook, put.map(|item| Action::Put { chest: chest.id, item: item.id }), takes, rng)
}

fn use_ground(outlook: &Outlook, rng: &mut Rng) -> Option<Action> {
    let my_turn = outlook.my_turn(rng);
    // The oldest few may blow away under drops that are still pending.
    let safe = outlook.view.ground.iter().skip(outlook.pending.len()).filter(|_| my_turn);
    let drop = spare(outlook, rng).map(|item| Action::Drop { item: item.id });
    give_or_take(outlook, drop, safe.map(|litter| Action::PickUp { item: litter.item.id }), rng)
}

/// Gives when it has plenty. Otherwise it takes, if there is anything to take.
fn give_or_take(
    outlook: &Outlook,
    give: Option<Action>,
    takes: impl Iterator<Item = Action>,
    rng: &mut Rng,
) -> Option<Action> {
    let take = any(takes.filter(|take| outlook.room > 0 && !outlook.pending.contains(take)), rng);
    if outlook.has_plenty() { give.or(take) } else { take.or(give) }
}

/// An item to part with: for choice, one that does not grow here.
fn spare(outlook: &Outlook, rng: &mut Rng) -> Option<Item> {
    let local = &outlook.view.biome.info().resources;
    outlook.free.items.iter().copied().min_by_key(|item| (local.contains(&item.kind), rng.u8(..)))
}

/// Whether an offer will still stand `ticks` after `now`.
fn lasts(offer: &Offer, ticks: u64, now: Tick) -> bool {
    offer.stands(Tick(now.0.saturating_add(ticks)))
}
