//! Lies to a peer that copies cells, or gathers the overview.

use group::{Checkpoint, Entry, Group, LogHash, Payload};
use protocol::Tag;
use wire::{Bytes, CellId, Contact, Epoch, Index, Tick, decode, encode};

use crate::Falsehood;
use crate::backup::{Outline, Patch, Snapshot};
use crate::cell::{ExportSummary, Image, State, tree};
use crate::env::{Altered, Env};
use crate::figures::Figures;
use crate::message::{Answer, CellRequest, CopyTalk, CutAnswer, Message, OverviewTalk, ShownImage};
use crate::overview::sum_message;

/// The fields of a [`Snapshot`].
type Fields = (CellId, Checkpoint, Vec<Entry>, usize, Option<Vec<(Index, LogHash)>>);

#[derive(Default)]
pub(super) struct Reports {
    wanted: Vec<(CellId, Contact, Tag)>,
}

impl Altered for Reports {
    fn hears(&mut self, env: &mut Env, from: Contact, message: &mut Message) -> bool {
        match *message {
            Message::Copies(CopyTalk::Want { cell, serial, .. })
                if env.may_tell(Falsehood::InflateCopy) || env.may_tell(Falsehood::ForgeCopy) =>
            {
                self.wanted.push((cell, from, serial))
            }
            Message::Request(cell, CellRequest::Cut(serial, cut)) if env.tells(cell, Falsehood::ForgeCopy) => {
                let (now, (openings, epoch_history)) = (Tick(0), Default::default());
                let image = Image { upto: cut, ..Image::default() };
                let subject =
                    ExportSummary::Image { image: image.clone(), now }.subject(&env.net.world, (cell, cell), cut);
                let certificate = super::exports::certify_subject(env, subject);
                let shown = Box::new(ShownImage { image, now, openings, epoch_history, certificate });
                env.net.answer(&from, cell, Answer::Cut(serial, CutAnswer::Image(shown)));
            }
            Message::Overview(OverviewTalk::Count { depth, .. }) if env.tells(tree::ROOT, Falsehood::InventFrozen) => {
                let mut figures = Box::<Figures>::default();
                figures.frozen.named.extend([tree::ROOT, CellId(env.net.world.cells - 1)]);
                env.net.send(&from, sum_message(depth, 0, figures));
            }
            _ => return true,
        }
        false
    }

    fn drives(&mut self, env: &mut Env, cell: CellId, group: &mut Group, _: Option<&State>) {
        for (_, friend, serial) in self.wanted.extract_if(.., |it| it.0 == cell) {
            let Some(Ok(mut copy)) = Snapshot::of(cell, group).map(|it| decode::<Fields>(&encode(&it))) else {
                continue;
            };
            let (_, checkpoint, entries, committed, _) = &mut copy;
            let mut epoch = group.epoch();
            if !env.tells(cell, Falsehood::ForgeCopy) && env.tells(cell, Falsehood::InflateCopy) {
                if serial.is_multiple_of(2) { epoch = Epoch(999_999) } else { checkpoint.index = Index(1 << 40) }
            }
            entries.push(Entry { epoch, payload: Payload::Data(Bytes::new()) });
            *committed += 1;
            let patch = Patch::of(&encode(&copy), &Outline::default());
            env.net.answer(&friend, cell, Answer::Copy(serial, Box::new(patch)));
        }
    }
}
