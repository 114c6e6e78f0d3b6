//! Sails to islands that nobody has entered, among friends of whom most are away.

use api::{Outcome, Refusal};
use rules::Action;
use stage::FOUNDER;
use wire::CellId;

use crate::old_invites::quit;
use crate::small_worlds::founded;
use crate::telling::{Telling, secs};

const SILENT_DESTINATION: Outcome = Outcome::Refused { why: Refusal::DestinationUnavailable };

#[test]
fn no_first_sail_is_refused_while_friends_arrive_for_the_evening() {
    let mut sim = founded(1, 200_000);
    let friends = [(); 11].map(|()| {
        let friend = sim.join(FOUNDER);
        sim.gets_through(20, friend);
        friend
    });
    sim.run_for(secs(20));
    friends.iter().for_each(|friend| quit(&mut sim, *friend));
    let mut unborn = (1..).map(|n| CellId(n * 7919 % 200_000));
    for guests in friends.repeat(3).chunks(3) {
        for second in 0..27 {
            guests.get(second / 5).filter(|_| second % 5 == 0).inspect(|guest| sim.restart(**guest));
            let outcome = sim.act(FOUNDER, Action::Sail { cell: unborn.next().unwrap() });
            assert_ne!(outcome, SILENT_DESTINATION);
            sim.run_for(secs(1) / 2);
        }
        guests.iter().for_each(|guest| quit(&mut sim, *guest));
    }
}
