//! An action about an island's own things is done on the island for which it was asked, or not at all.

use api::{Outcome, Refusal, Request};
use driftmoor_sim::{Sim, Verdict};
use rules::Action;
use wire::{ActionId, CellId};

use crate::requests::{PLAYER, look, outcomes, world};
use crate::telling::{Telling, is_saved};

const LEFT: Outcome = Outcome::Refused { why: Refusal::LeftTheCell };

fn write(id: u64, retry: bool) -> Request {
    Request::act(ActionId(id), Action::Write { data: wire::Data("here".into()) }, retry)
}

fn sail(sim: &mut Sim, id: u64) -> Request {
    Request::act(ActionId(id), Action::Sail { cell: CellId((look(sim).cell.0 + 1) % 5) }, false)
}

fn set_deaf(sim: &mut Sim, is_deaf: bool) {
    sim.intercept(move |_, _, to, _| if is_deaf && to == PLAYER { Verdict::Drop } else { Verdict::Pass });
}

#[test]
fn what_is_asked_on_a_stale_view_is_not_done_on_the_next_island() {
    let mut sim = world();
    let sail = sail(&mut sim, 1);
    set_deaf(&mut sim, true);
    assert_eq!(outcomes(&mut sim, 5, [sail]), []);
    assert_eq!(outcomes(&mut sim, 1, [write(2, false)]), []);
    set_deaf(&mut sim, false);
    let both = outcomes(&mut sim, 10, []);
    assert!(matches!(both[..], [Outcome::Saved { .. }, LEFT]), "{both:?}");
}

#[test]
fn nor_is_the_retry_of_what_was_never_sent_however_much_was_asked() {
    for count in [1, 600] {
        let mut sim = world();
        let sail = sail(&mut sim, 1000);
        set_deaf(&mut sim, true);
        outcomes(&mut sim, 5, []);
        let refusals = outcomes(&mut sim, 11, (1..=count).map(|id| write(id, false)));
        assert_eq!(refusals.iter().filter(|it| matches!(it, Outcome::Refused { .. })).count() as u64, count);
        set_deaf(&mut sim, false);
        outcomes(&mut sim, 10, []);
        assert!(is_saved(outcomes(&mut sim, 8, [sail])[0]));
        for id in [1, count] {
            assert_eq!(outcomes(&mut sim, 5, [write(id, true)]), [LEFT], "{id} of {count}");
        }
    }
}

#[test]
fn what_is_asked_as_soon_as_a_crossing_is_saved_is_done_on_the_next_island() {
    let mut sim = world();
    let first = Action::Sail { cell: CellId((look(&mut sim).cell.0 + 1) % 5) };
    for id in [1, 3, 5, 7, 9] {
        let (from, sail) = (look(&mut sim).cell, sail(&mut sim, id));
        sim.tell(PLAYER, sail.encode());
        sim.within(8, "the crossing is saved", |sim| outcomes(sim, 0, []).into_iter().any(is_saved));
        assert!(
            matches!(outcomes(&mut sim, 5, [write(id + 1, false)])[..], [Outcome::Saved { cell, .. }] if cell != from)
        );
    }
    // The avatar is back where it began, and a repeat of the first crossing does not move it.
    assert!(is_saved(outcomes(&mut sim, 2, [Request::act(ActionId(1), first, true)])[0]));
    assert!(is_saved(outcomes(&mut sim, 2, [write(11, false)])[0]));
}
