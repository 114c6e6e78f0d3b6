//! A coordinator leaves travellers between two cells.

use wire::{CellId, Contact};

use crate::Falsehood;
use crate::env::{Altered, Env};
use crate::message::{CellMessage, CellRequest, Message, VettingTalk};

pub(super) struct Travellers;

impl Altered for Travellers {
    fn tells_cell(&mut self, env: &mut Env, cell: CellId, body: &CellMessage) -> bool {
        !(matches!(body, CellMessage::Deliver(..)) && env.tells(cell, Falsehood::KeepTraveller))
    }

    fn hears(&mut self, env: &mut Env, _: Contact, message: &mut Message) -> bool {
        match message {
            Message::Request(cell, CellRequest::FromCell { body: CellMessage::Deliver(..), .. })
            | Message::Vetting(cell, VettingTalk::Overdue(_)) => !env.tells(*cell, Falsehood::StrandTraveller),
            _ => true,
        }
    }
}
