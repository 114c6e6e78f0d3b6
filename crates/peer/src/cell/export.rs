//! What one cell tells another that changes it. Each needs a certificate of the teller's voters, which goes into the receiver's log.

use group::{ExportCertificate, Subject};
use serde::{Deserialize, Serialize};
use wire::{CellId, Hash, PlayerId, Tick, World, encode};

use super::{
    Command, Cut, Delivery, Departure, Endorsement, Fact, Founding, Image, Past, Proposal, Receipt, Setting, State,
    TransferNumber, Whereabouts, tree,
};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Export {
    Delivery(Box<Delivery>),
    Notice(TransferNotice),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum TransferNotice {
    /// To the source: this player's departure has arrived.
    Delivered(Departure, PlayerId),
    /// To an avatar's home.
    Moved(PlayerId, Whereabouts),
    /// From it: it knows of this many crossings.
    Noted(PlayerId, u64),
}

/// An export as voters sign it. They have the traveller already.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum ExportSummary {
    Delivery {
        number: TransferNumber,
        floor: TransferNumber,
        traveller: Hash,
        past: Past,
    },
    Notice(TransferNotice),
    /// For a backup, and for no other cell. `now` is the cell's time.
    Image {
        image: Image,
        now: Tick,
    },
    /// For the founders of a ward's successor, and for no cell. It goes with no cut.
    Founding(Hash),
}

/// An export at its receiver.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Import {
    pub from: CellId,
    pub export: Export,
    pub certificate: ExportCertificate,
    /// Followers check it before they take the entry. Applying ignores it.
    pub endorsement: Option<Endorsement>,
    /// The teller's number, when its voters signed.
    pub cut: Cut,
}

/// How far a voter's cell may have gone on since the time that it signs with an image.
const STALEST_TIME: u64 = 10 * Tick::PER_SECOND;

impl Export {
    pub fn summary(&self) -> ExportSummary {
        match self {
            Self::Delivery(it) => ExportSummary::Delivery {
                number: it.number,
                floor: it.floor,
                traveller: Hash::of(&encode(&it.traveller)),
                past: it.past.clone(),
            },
            Self::Notice(notice) => ExportSummary::Notice(*notice),
        }
    }

    /// Whether either would do for the other. A delivery's floor and past move on while it is repeated.
    pub fn repeats(&self, other: &Self) -> bool {
        match (self, other) {
            (Self::Delivery(one), Self::Delivery(other)) => one.number == other.number,
            (Self::Notice(one), Self::Notice(other)) => one == other,
            _ => false,
        }
    }
}

impl ExportSummary {
    pub fn subject(&self, world: &World, (from, to): (CellId, CellId), cut: Cut) -> Subject {
        if cut == Cut::default() {
            // As it was signed before there were cuts.
            return Subject::new(world.id(), from, &(to, self));
        }
        Subject::new(world.id(), from, &(to, self, cut))
    }
}

impl Founding {
    pub fn summary(&self) -> ExportSummary {
        ExportSummary::Founding(Hash::of(&encode(self)))
    }

    /// What the custodian's voters sign.
    pub fn subject(&self, world: &World, custodian: CellId, ward: CellId) -> Subject {
        self.summary().subject(world, (custodian, ward), Cut::default())
    }
}

impl Import {
    pub fn subject(&self, world: &World, to: CellId) -> Subject {
        self.export.summary().subject(world, (self.from, to), self.cut)
    }

    /// Signed by one key, as all of its cell's voters.
    pub fn on_the_word_of(voter: &wire::Identity, world: &World, (from, to): (CellId, CellId), export: Export) -> Self {
        let (mut certificate, cut) = (ExportCertificate::unsigned(vec![voter.id()]), Cut::default());
        let subject = export.summary().subject(world, (from, to), cut);
        certificate.add(subject, voter.id(), certificate.attest(voter, subject, None));
        Self { from, export, certificate, endorsement: None, cut }
    }
}

/// Whether applying this entry may give its cell something to export.
pub(crate) fn may_export(rules: &dyn game::Game, entry: &group::Entry) -> bool {
    Proposal::of(rules, entry).into_iter().flatten().flat_map(|it| it.commands).any(|command| match command {
        Command::Import(import) => !matches!(import.export, Export::Notice(TransferNotice::Noted(..))),
        command => {
            matches!(command, Command::Depart { .. } | Command::UnorderedDepart { .. } | Command::Register { .. })
        }
    })
}

impl State {
    pub fn wants_countersignatures(&self) -> bool {
        self.game.cell().platform() >= game::Platform::Second
    }

    pub(super) fn import(&mut self, setting: &mut Setting, import: Import) {
        if import.cut > self.cut() || !import.certificate.certifies(import.subject(setting.world, self.id())) {
            return;
        }
        let command = match import.export {
            Export::Delivery(delivery) => Command::Arrive(import.from, delivery),
            Export::Notice(notice) if !self.awaits(setting.world, import.from, notice) => return,
            Export::Notice(TransferNotice::Delivered(departure, player)) => {
                setting.out.facts.push(Fact::NewsForHome(player));
                Command::Forget(departure.number)
            }
            Export::Notice(TransferNotice::Moved(player, to)) => Command::Moved { player, to, teller: import.from },
            Export::Notice(TransferNotice::Noted(player, crossings)) => Command::Untrail(player, crossings),
        };
        self.obey(setting, command);
    }

    /// Whether this is for that cell to say, and for this one to hear.
    pub fn awaits(&self, world: &World, from: CellId, notice: TransferNotice) -> bool {
        match notice {
            TransferNotice::Delivered(Departure { number, epoch }, player) => self
                .border
                .outbound
                .get(&number)
                .is_some_and(|(to, it)| (*to, it.epoch, it.player) == (from, epoch, player)),
            TransferNotice::Moved(player, to) => self.homed.contains_key(&player) && world.contains(to.cell),
            TransferNotice::Noted(player, crossings) => {
                from == tree::home_of(world, player)
                    && self.border.trails.get(&player).is_some_and(|trail| trail.crossings <= crossings)
            }
        }
    }

    /// Whether a voter with this state may sign that for the cell `to`.
    pub fn bears_out(&self, to: CellId, cut: Cut, summary: &ExportSummary) -> bool {
        match *summary {
            ExportSummary::Image { ref image, now } => {
                self.image(cut) == Some(image) && self.game.tick().0 <= now.0.saturating_add(STALEST_TIME)
            }
            ExportSummary::Founding(hash) => {
                let founding = self.custody.successors.get(&to).and_then(|it| it.founding.as_ref());
                founding.is_some_and(|it| Hash::of(&encode(it)) == hash)
            }
            // An earlier number would hide that this came after the cut.
            _ if cut != self.cut() => false,
            ExportSummary::Delivery { number, floor, traveller, ref past } => {
                self.border.delivery(number).is_some_and(|(bound_for, it)| {
                    (bound_for, Hash::of(&encode(&it.traveller))) == (to, traveller)
                        && floor <= it.floor
                        && it.past.includes(past)
                })
            }
            ExportSummary::Notice(TransferNotice::Delivered(departure, player)) => {
                matches!(self.border.receipt_of(to, departure, player), Receipt::Repeated | Receipt::Finished)
            }
            ExportSummary::Notice(TransferNotice::Moved(player, trail)) => {
                self.border.trails.get(&player) == Some(&trail)
            }
            ExportSummary::Notice(TransferNotice::Noted(player, crossings)) => {
                self.homed.get(&player).is_some_and(|known| known.crossings >= crossings)
            }
        }
    }

    /// What the cell will have to tell which other, once the entry that has just given this fact is committed.
    pub fn export_of(&self, world: &World, fact: &Fact) -> Option<(CellId, Export)> {
        let (to, notice) = match *fact {
            Fact::Departed { number, .. } => {
                return self.border.delivery(number).map(|(to, it)| (to, Export::Delivery(Box::new(it))));
            }
            Fact::Delivered { from, departure, player, receipt: Receipt::New } => {
                (from, TransferNotice::Delivered(departure, player))
            }
            Fact::NewsForHome(player) => {
                (tree::home_of(world, player), TransferNotice::Moved(player, *self.border.trails.get(&player)?))
            }
            Fact::Noted { player, crossings, teller } => (teller, TransferNotice::Noted(player, crossings)),
            _ => return None,
        };
        Some((to, Export::Notice(notice)))
    }
}

#[cfg(test)]
mod tests {
    use wire::{Contact, Epoch, Identity, Planted, Tick};

    use super::super::{Applied, Instance, Login, NOWHERE, Start};
    use super::*;

    fn world() -> World {
        World { admission: wire::Admission::Relaxed, ..World::new([1; 32], 2, 2) }
    }

    fn apply(state: &mut State, command: Command) {
        let data = encode(&Proposal { tick: Tick(0), commands: vec![command] });
        let entry = group::Entry { epoch: Epoch(1), payload: group::Payload::Data(data) };
        state.apply(&world(), Planted::default(), &entry, &mut Applied::default()).unwrap();
    }

    /// A source, a destination, and the delivery between them.
    fn under_way() -> (State, State, Box<Delivery>) {
        let player = Contact::new(wire::PeerId([3; 32]), NOWHERE);
        let home = tree::home_of(&world(), player.id);
        let [mut source, destination] =
            [home, CellId(1 - home.0)].map(|id| State::new(Instance::create(&rules::Driftmoor, &world(), id)));
        let start = Start { name: "Ada".into(), cell: destination.id(), beside: None };
        apply(&mut source, Command::OldRegister { player, login: Login::default(), start });
        let (_, delivery) = source.border.delivery(TransferNumber::FIRST).unwrap();
        (source, destination, Box::new(delivery))
    }

    fn signed(from: CellId, to: CellId, export: Export) -> Box<Import> {
        Box::new(Import::on_the_word_of(&Identity::from_secret([1; 32]), &world(), (from, to), export))
    }

    #[test]
    fn an_import_counts_only_with_a_certificate_of_just_that() {
        let (source, mut destination, delivery) = under_way();
        let (player, export) = (delivery.traveller.player, Export::Delivery(delivery.clone()));
        let sound = signed(source.id(), destination.id(), export.clone());
        let altered = Export::Delivery(Box::new(Delivery { number: TransferNumber::LAST, ..*delivery }));
        for command in [
            Command::Import(Box::new(Import { export: altered, ..*sound.clone() })),
            Command::Import(signed(source.id(), source.id(), export)),
        ] {
            apply(&mut destination, command);
            assert!(destination.session(player).is_none());
        }
        apply(&mut destination, Command::Import(sound));
        assert!(destination.session(player).is_some());
    }

    #[test]
    fn a_source_forgets_a_traveller_only_on_its_destinations_receipt_for_that_departure() {
        let (mut source, destination, delivery) = under_way();
        let (here, number, player) = (source.id(), delivery.number, delivery.traveller.player);
        let receipt = |from, epoch| {
            Command::Import(signed(
                from,
                here,
                Export::Notice(TransferNotice::Delivered(Departure { number, epoch }, player)),
            ))
        };
        for command in [receipt(here, Epoch(1)), receipt(destination.id(), Epoch(2))] {
            apply(&mut source, command);
            assert_eq!(source.border.outbound.len(), 1);
        }
        apply(&mut source, receipt(destination.id(), Epoch(1)));
        assert!(source.border.outbound.is_empty());
    }

    #[test]
    fn a_voter_signs_nothing_that_its_own_state_does_not_bear_out() {
        let (source, destination, delivery) = under_way();
        let signs = |to, alter: fn(&mut Delivery)| {
            let mut delivery = delivery.clone();
            alter(&mut delivery);
            source.bears_out(to, Cut(0), &Export::Delivery(delivery).summary())
        };
        let to = destination.id();
        assert!(signs(to, |_| ()) && !signs(source.id(), |_| ()));
        assert!(!signs(to, |it| it.traveller.avatar.truncate(1)) && !signs(to, |it| it.past.clock += 1));
        assert!(!signs(to, |it| it.number = TransferNumber::LAST) && !signs(to, |it| it.floor = TransferNumber::LAST));

        let (player, departure) = (delivery.traveller.player, Departure { number: delivery.number, epoch: Epoch(1) });
        assert!(!destination.bears_out(
            source.id(),
            Cut(0),
            &ExportSummary::Notice(TransferNotice::Delivered(departure, player))
        ));
        for notice in
            [TransferNotice::Moved(player, Whereabouts { cell: to, crossings: 9 }), TransferNotice::Noted(player, 9)]
        {
            assert!(!source.bears_out(to, Cut(0), &ExportSummary::Notice(notice)));
        }
    }
}
