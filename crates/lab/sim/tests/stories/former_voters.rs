//! What a voter is still owed once it has been removed.

use std::sync::{Arc, Mutex};

use driftmoor_sim::{Sim, Verdict};
use peer::Falsehood;
use wire::CellId;

use crate::forgeries::is_of_kind;
use crate::telling::{Tape, Telling, secs};

const CELL: CellId = CellId(0);

/// A liar could keep the removal from it, and it would take the others' silence for their absence.
#[test]
fn a_former_voters_doubt_is_answered_and_a_strangers_is_not() {
    let mut sim = Sim::story("peers.online = 16\nworld.cells_per_peer = 0.05");
    sim.run_for(secs(25));
    let tape = Arc::new(Mutex::new(Tape::new()));
    let recording = tape.clone();
    sim.intercept(move |_, from, to, packet| {
        recording.lock().unwrap().extend(is_of_kind(packet, "Message Vetting").then(|| (from, to, packet.clone())));
        Verdict::Pass
    });
    let (liar, voters) = (sim.coordinator(CELL).unwrap(), sim.voters(CELL));
    sim.have_lie(liar, &[Falsehood::LogGarbage]);
    sim.run_for(secs(10));
    sim.have_lie(liar, &[]);
    let mut talk = std::mem::take(&mut *tape.lock().unwrap()).into_iter();
    let doubt = talk.find(|(from, to, it)| ![from, to].contains(&&liar) && is_of_kind(it, "VettingTalk Doubt"));
    let (former, asked, doubt) = doubt.expect("the scene is not set");

    sim.pause(former);
    sim.within(20, "it is removed", |sim| !sim.voters(CELL).contains(&former));
    let stranger = sim.all_but(&voters).into_iter().find(|peer| sim.shelf(*peer, CELL).is_empty()).unwrap();
    for (asker, is_owed) in [(stranger, false), (former, true)] {
        tape.lock().unwrap().clear();
        sim.inject(asker, asked, doubt.clone());
        sim.run_for(secs(1) / 10);
        assert_eq!(tape.lock().unwrap().iter().any(|(from, to, _)| (*from, *to) == (asked, asker)), is_owed);
    }
}
