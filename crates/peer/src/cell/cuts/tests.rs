use group::{Checkpoint, Entry, Payload};
use rules::{Action, Driftmoor};
use wire::{CellId, Contact, Data, Identity, Planted, World, decode};

use super::*;
use crate::cell::{
    Applied, Export, Import, Instance, Login, NOWHERE, Proposal, RequestKey, Start, TransferNumber, tree,
};

const ADA: wire::PeerId = wire::PeerId([3; 32]);

fn world() -> World {
    World { admission: wire::Admission::Relaxed, sandbox: true, ..World::new([1; 32], 2, 2) }
}

fn apply_at(state: &mut State, tick: u64, commands: Vec<Command>) -> Applied {
    let (data, mut out) = (encode(&Proposal { tick: Tick(tick), commands }), Applied::default());
    let entry = Entry { epoch: Epoch(1), payload: Payload::Data(data) };
    state.apply(&world(), Planted::default(), &entry, &mut out).unwrap();
    out
}

fn apply(state: &mut State, commands: Vec<Command>) -> Applied {
    apply_at(state, 0, commands)
}

fn cut(number: u64) -> Command {
    Command::Cut { number: Cut(number), after: Index(number) }
}

fn born(id: CellId) -> State {
    State::new(Instance::create(&Driftmoor, &world(), id))
}

/// Ada's home, where she has registered to begin in the other cell or here.
fn home(begins_here: bool) -> State {
    let mut state = born(tree::home_of(&world(), ADA));
    let start = Start { name: "Ada".into(), cell: CellId(state.id().0 ^ u32::from(!begins_here)), beside: None };
    apply(
        &mut state,
        vec![Command::OldRegister { player: Contact::new(ADA, NOWHERE), login: Login::default(), start }],
    );
    state
}

fn paint(state: &mut State, nth: u8) -> ChunkRef {
    let (token, action) = (state.session(ADA).unwrap().0, encode(&Action::Paint { data: Data(vec![nth; 9].into()) }));
    let key = RequestKey::new(wire::ActionId(nth.into()), None, &action);
    apply(state, vec![Command::OldAct { token, key, action, signature: None }]).sealed[0].0
}

fn reloaded(state: &mut State) -> State {
    let ((state, chunks), (index, epoch, chain, openings, epoch_history)) = (state.checkpoint(), Default::default());
    State::load(&Driftmoor, &Checkpoint { index, epoch, chain, openings, epoch_history, state, chunks }).unwrap()
}

fn delivery_from(source: &State, cut: Cut) -> Import {
    let (voter, (to, delivery)) =
        (Identity::from_secret([1; 32]), source.border.delivery(TransferNumber::FIRST).unwrap());
    let mut import = Import::on_the_word_of(&voter, &world(), (source.id(), to), Export::Delivery(Box::new(delivery)));
    (import.cut, import.certificate) = (cut, group::ExportCertificate::unsigned(vec![voter.id()]));
    let subject = import.subject(&world(), to);
    import.certificate.add(subject, voter.id(), import.certificate.attest(&voter, subject, None));
    import
}

#[test]
fn an_import_counts_only_with_the_number_that_was_signed_and_only_after_the_image() {
    let source = home(false);
    let (mut destination, import) = (born(CellId(source.id().0 ^ 1)), delivery_from(&source, Cut(5)));
    let command = |cut| Command::Import(Box::new(Import { cut, ..import.clone() }));
    apply(&mut destination, vec![command(Cut(5)), command(Cut(0))]);
    assert!(destination.session(ADA).is_none());

    let before = destination.checkpoint();
    let sealed = apply(&mut destination, vec![command(Cut(5)), cut(5)]).sealed;
    assert!(destination.session(ADA).is_some());
    assert_eq!(sealed, pieces_of(&before.0, &before.1));
    assert_eq!([0, 1, 5, 6].map(|it| destination.image(Cut(it)).is_some()), [false, true, true, false]);
}

#[test]
fn an_import_that_was_logged_before_cuts_still_counts() {
    let source = home(false);
    let Import { from, export, certificate, endorsement, .. } = delivery_from(&source, Cut(0));
    let mut destination = born(CellId(from.0 ^ 1));
    let as_it_was_signed = group::Subject::new(world().id(), from, &(destination.id(), export.summary()));
    assert!(certificate.certifies(as_it_was_signed));
    let old = decode(&encode(&(from, export, certificate, endorsement))).unwrap();
    apply(&mut destination, vec![Command::OldImport(old)]);
    assert!(destination.session(ADA).is_some() && destination.additions.cuts == Default::default());
}

#[test]
fn a_voter_signs_an_export_only_with_its_own_number_and_an_image_only_if_it_has_it() {
    let mut source = home(false);
    apply_at(&mut source, 500, vec![cut(5)]);
    let (to, summary) = (CellId(source.id().0 ^ 1), delivery_from(&source, Cut(5)).export.summary());
    assert_eq!([0, 5, 6].map(|it| source.bears_out(to, Cut(it), &summary)), [false, true, false]);

    let image = source.image(Cut(5)).unwrap().clone();
    let signs = |image, now| source.bears_out(to, Cut(5), &crate::cell::ExportSummary::Image { image, now: Tick(now) });
    assert!(signs(image.clone(), 500) && !signs(image.clone(), 0));
    assert!(!signs(Image { pieces: Vec::new(), ..image }, 500));
}

#[test]
fn the_last_few_images_keep_their_chunks_through_any_reload_until_they_are_old() {
    let (mut state, mut murals) = (home(true), Vec::new());
    let mut twin = reloaded(&mut state);
    for number in 1..=6 {
        murals.push(paint(&mut state, number));
        paint(&mut twin, number);
        apply(&mut state, vec![cut(number.into())]);
        apply(&mut twin, vec![cut(number.into())]);
        twin = reloaded(&mut twin);
    }
    assert_eq!(paint(&mut state, 7), paint(&mut twin, 7));
    assert!(state.checkpoint() == twin.checkpoint());
    let listed = |state: &mut State| Vec::from_iter(murals.iter().map(|it| state.checkpoint().1.to_vec().contains(it)));
    assert_eq!(listed(&mut twin), [false, false, true, true, true, true]);
    assert!(twin.image(Cut(2)).is_none() && twin.image(Cut(3)).is_some());

    let (bytes, chunks) = twin.checkpoint();
    assert_eq!(redact_state(&bytes, &chunks, None).unwrap().1.to_vec(), twin.game.save().chunks);
    apply_at(&mut twin, KEPT_TICKS + 1, Vec::new());
    assert_eq!(twin.checkpoint().1.to_vec(), twin.game.save().chunks);
}

#[test]
fn a_cell_that_has_not_changed_takes_no_new_image() {
    let mut state = born(CellId(0));
    assert_eq!(apply(&mut state, vec![cut(1)]).sealed.len(), 1);
    assert!(apply_at(&mut state, 2 * KEPT_TICKS, vec![cut(2)]).sealed.is_empty());
    assert_eq!(state.image(Cut(2)).unwrap().index, Index(2));
    apply(&mut state, vec![Command::Adopt(CellId(1))]);
    assert_eq!(apply(&mut state, vec![cut(3)]).sealed.len(), 1);
}
