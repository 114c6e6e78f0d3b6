//! What a liar excuses.

use driftmoor_judge::Kind::{Diverged, LostAck, Vanished};
use peer::{Falsehood, Note};
use wire::{CellId, Epoch};

use crate::lab::*;

fn tell(lab: &mut Lab, liar: u8, cell: CellId, lie: Falsehood) {
    let now = lab.now;
    lab.recorder(liar).lying(now, true);
    lab.recorder(liar).note(now, Note::Lied { cell, lie });
    lab.wait(100);
}

fn set_voters(lab: &mut Lab, index: u64, voters: u8) {
    (0..voters).for_each(|voter| lab.holds(voter, group(HERE, index, 0..voters), true));
    lab.wait(100);
}

/// The loss of an action is to be excused after the `story`, unless that goes `wrong`.
#[track_caller]
fn excuses_a_loss(story: impl Fn(&mut Lab, bool)) {
    twins(&[LostAck], |lab, wrong| {
        story(lab, wrong);
        let before = lab.cell(HERE).clone();
        lab.act(ADA, &WALK);
        *lab.cell(HERE) = before;
    });
}

#[test]
fn a_liar_among_four_excuses_only_a_cell_in_which_it_has_lied_as_a_voter() {
    for (liar, cell) in [(0, THERE), (4, HERE)] {
        excuses_a_loss(|lab, wrong| {
            set_voters(lab, 2, 4);
            let (liar, cell) = if wrong { (liar, cell) } else { (0, HERE) };
            tell(lab, liar, cell, Falsehood::CommitFalsely);
        });
    }
}

#[test]
fn a_lie_that_was_told_among_nine_excuses_nothing_once_they_are_four() {
    excuses_a_loss(|lab, wrong| {
        set_voters(lab, 2, if wrong { 9 } else { 4 });
        tell(lab, 0, HERE, Falsehood::CommitFalsely);
        set_voters(lab, 3, 4);
    });
}

#[test]
fn a_lie_that_only_holds_a_cell_up_excuses_no_loss() {
    excuses_a_loss(|lab, wrong| {
        set_voters(lab, 2, 4);
        tell(lab, 0, HERE, if wrong { Falsehood::Censor } else { Falsehood::CommitFalsely });
    });
}

#[test]
fn among_nine_it_takes_two_liars() {
    excuses_a_loss(|lab, wrong| {
        (0..if wrong { 1 } else { 2 }).for_each(|liar| tell(lab, liar, HERE, Falsehood::CommitFalsely));
    });
}

#[test]
fn a_second_history_of_another_cell_is_excused_only_if_the_misled_cell_reports_it() {
    twins(&[Diverged], |lab, wrong| {
        set_voters(lab, 2, 4);
        tell(lab, 0, HERE, Falsehood::LogLast);
        let now = lab.now;
        lab.recorder(1).note(now, Note::Elected { cell: HERE, epoch: Epoch(2), handover: false });
        lab.recorder(if wrong { 2 } else { 1 }).note(now, Note::Alarm { cell: THERE, trouble: api::Trouble::Forked });
    });
}

#[test]
fn a_lost_traveller_is_excused_only_if_its_source_was_misled() {
    twins(&[Vanished], |lab, wrong| {
        set_voters(lab, 2, if wrong { 9 } else { 4 });
        tell(lab, 0, HERE, Falsehood::LogFalseReceipt);
        lab.depart(ADA, THERE);
        lab.cell(HERE).outbound.clear();
    });
}
