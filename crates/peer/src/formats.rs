//! What a peer sends, stores and makes of a log changes only with a version. See `crates/lab/formats`.

use formats::Schema;
use protocol::Refusal;
use rules::Action;
use wire::{ActionId, CellId, Contact, Epoch, Hash, Identity, MemberId, Planted, Rng, Tick, World, encode};

use crate::cell::{
    Applied, Command, Delivery, Export, ExportSummary, Import, Instance, Login, NOWHERE, Proposal, RequestKey,
    SIGNED_ACTION, Start, State, TransferNotice, Whereabouts, signed_form,
};
use crate::disk::Stamp;
use crate::feed::EventBatch;
use crate::host::{Charge, FormerCells, Prepared, SetAside, SleepingRecord, Verdict};
use crate::message::Message;

#[test]
fn messages_change_only_with_their_version() {
    // A batch travels as bytes inside a message.
    let schema = Schema::default().with::<Message>().with::<EventBatch>();
    formats::check!("messages", wire::WIRE_VERSION, schema);
}

#[test]
fn records_change_only_with_their_version() {
    let schema = Schema::default()
        .with::<Stamp>()
        .with::<Vec<Contact>>()
        .with::<(Whereabouts, u32, group::Era)>()
        .with::<Prepared>();
    let schema = schema
        .with::<SetAside>()
        .with::<SleepingRecord>()
        .with::<FormerCells>()
        .with::<crate::backup::Snapshot>()
        .with::<Verdict>();
    let schema = schema.with::<Charge>().with::<crate::serials::Folder>().with::<Vec<crate::serials::Kept>>();
    let schema = schema.with::<Vec<protocol::Friend>>().with::<crate::player::LastSeen>();
    let schema = schema.with::<Vec<(CellId, crate::player::Extent)>>();
    let schema = schema.with::<Vec<wire::NamedPeer>>().with::<wire::ProviderTable>();
    let schema = schema.with::<wire::Order>().with::<wire::Chain>().with::<crate::lineages::StoredExpulsions>();
    let schema = schema.with::<crate::peer::habit::Habit>().with::<crate::cell::Clocks>().with::<crate::cell::Bond>();
    let schema = schema.with::<Vec<crate::peer::Spared>>().with::<Vec<crate::peer::Handover>>();
    let schema = schema.with::<Vec<crate::message::Notice>>().with::<Vec<crate::succession::Announcement>>();
    let schema = schema.with::<Vec<crate::message::BanPage>>().with::<wire::Staff>();
    let schema = schema.with::<crate::peer::SeenTables>().with::<Vec<(CellId, wire::MemberId, wire::Epoch)>>();
    formats::check!("records", wire::DISK_VERSION, schema);
}

/// Entries and checkpoints are both sent and stored, and the rules' version is checked in both places.
#[test]
fn a_log_and_what_it_comes_to_change_only_with_the_version_of_the_rules() {
    let schema = Schema::default().with::<Proposal>().with::<State<()>>().with::<crate::cell::Additions>();
    let hash = random_log(rules::limits::RULES_VERSION);
    formats::check!("cell", rules::limits::RULES_VERSION, format!("{schema}\nrandom log {hash:.16}\n"));
}

/// An import whose signatures no longer held would be passed over when its log is replayed.
#[test]
fn what_is_signed_in_a_logged_import_changes_only_with_the_version_of_the_rules() {
    let (world, voter) = (World::new([1; 32], 2, 3), Identity::from_secret([1; 32]));
    let notice = Export::Notice(TransferNotice::Noted(voter.id(), 1));
    let import = Import::on_the_word_of(&voter, &world, (CellId(0), CellId(1)), notice);
    let as_logged_before_cuts = (import.from, import.export, import.certificate, import.endorsement);
    let (schema, hash) = (Schema::default().with::<ExportSummary>(), Hash::of(&encode(&as_logged_before_cuts)));
    formats::check!("imports", rules::limits::RULES_VERSION, format!("{schema}\nsigned import {hash:.16}\n"));
}

/// The hash is the one that the release of those rules recorded. It is never renewed.
#[test]
fn a_log_without_an_upgrade_comes_to_the_bytes_that_it_did_under_rules_17() {
    assert_eq!(format!("{:.16}", random_log(17)), "dd9561da96d04fd8");
}

/// This hash is never renewed either.
#[test]
fn a_log_without_an_order_comes_to_the_bytes_that_it_did_under_rules_18() {
    assert_eq!(format!("{:.16}", random_log(18)), "9571b6b1e98ebbd5");
}

/// Nor is this one.
#[test]
fn a_log_comes_to_the_bytes_that_it_did_under_rules_19() {
    assert_eq!(format!("{:.16}", random_log(19)), "7c3f11ccaf973cb6");
}

/// Nor this one.
#[test]
fn a_log_of_rules_20_comes_to_the_bytes_that_it_did() {
    assert_eq!(format!("{:.16}", random_log(20)), "f8688bdeeaa5e106");
}

/// A hash of every state and event on the way through a fixed log, in which five players come and go among three cells.
fn random_log(rules: u16) -> Hash {
    let (world, mut rng) =
        (World { sandbox: true, admission: wire::Admission::Relaxed, ..World::new([1; 32], 2, 3) }, Rng::with_seed(3));
    let players = [1, 2, 3, 4, 5].map(|byte| Identity::from_secret([byte; 32]));
    let mut cells = [0, 1, 2].map(CellId).map(|cell| {
        let game = Box::new(rules::Cell::new(&world, cell).under(rules));
        let state = State::new(Instance::resume(&rules::Driftmoor, cell, game, Tick(0), []));
        // From rules 20 on, a cell's state names its base.
        state.with_base(if rules >= 20 { rules } else { 0 })
    });
    let (mut hash, mut events) = (Hash([0; 32]), 0);
    for step in 0..4000 {
        let (player, at) = (&players[usize::from(rng.u8(..5))], usize::from(rng.u8(..3)));
        let Some(command) = random_command(&world, &cells, at, player, step, &mut rng) else { continue };
        let data = encode(&Proposal { tick: Tick(step), commands: vec![command] });
        let (entry, mut applied) =
            (group::Entry { epoch: Epoch(1), payload: group::Payload::Data(data) }, Applied::default());
        cells[at].apply(&world, Planted::default(), &entry, &mut applied).unwrap();
        events += applied.events.len();
        hash = Hash::of(&encode(&(hash, cells[at].checkpoint().0, applied.events)));
    }
    assert!(events > 400, "only {events} events came of it");
    hash
}

fn random_command(
    world: &World,
    cells: &[State],
    at: usize,
    who: &Identity,
    step: u64,
    rng: &mut Rng,
) -> Option<Command> {
    let (here, player, other) = (&cells[at], who.id(), &cells[usize::from(rng.u8(..3))]);
    let (contact, login) = (Contact::new(player, NOWHERE), Login::new(step as u32 / 300, [rng.u8(..2); 8]));
    let token = here.session(player).map(|(token, _)| token);
    // Some ids come twice, or out of order.
    let (id, sail) = (ActionId(step / 8 + rng.u64(..4)), encode(&Action::Sail { cell: other.id() }));
    let key = RequestKey::new(id, None, &sail);
    let crossings = rng.u64(..step / 100 + 1);
    Some(match rng.u8(..20) {
        0 => Command::OldRegister {
            player: contact,
            login,
            start: Start { name: "Ada".into(), cell: other.id(), beside: None },
        },
        1 => Command::OldLogin { player: contact, login, asked: 1 },
        2 => Command::Logout(token?),
        3 => Command::Reserve { player, from: other.id(), id },
        4 => Command::OldDepart { token: token?, key, action: sail },
        5 => Command::OldAbort { token: token?, key, why: Refusal::DestinationFull },
        6..=8 => {
            let (&number, _) = other.border.outbound.iter().find(|(_, (to, _))| *to == here.id())?;
            Command::Arrive(other.id(), Box::new(Delivery { floor: number, ..other.border.delivery(number)?.1 }))
        }
        9 => {
            let has_landed = |player| cells.iter().any(|cell| cell.session(player).is_some());
            Command::Forget(*here.border.outbound.iter().find(|(_, (_, it))| has_landed(it.player))?.0)
        }
        10 => Command::Moved { player, to: Whereabouts { cell: other.id(), crossings }, teller: other.id() },
        11 => Command::Untrail(player, crossings),
        12 if rng.bool() => Command::Settle(other.id()),
        12 => Command::CreateChild(other.id(), vec![(MemberId(step), contact)]),
        _ => {
            let private: rules::Private = wire::decode(&here.game.cell().private(here.contact(player)?.id)).ok()?;
            let item = private.satchel.items.first().map(|item| item.id).filter(|_| rng.bool());
            let action = encode(&item.map_or(Action::Gather { node: None }, |item| Action::Drop { item }));
            let signature = rng.bool().then(|| who.sign(SIGNED_ACTION, &signed_form(world, id, &action)));
            Command::OldAct { token: token?, key: RequestKey::new(id, None, &action), action, signature }
        }
    })
}
