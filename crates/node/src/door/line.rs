//! The order and the pace in which a page is sent its messages.
//!
//! A slow line must not look dead, and the news that a view is stale must not wait behind bulk. Proxies and kernels would buffer
//! any amount, so the page confirms what it has got, and the rest waits here, where it can still be overtaken.

use std::collections::VecDeque;

use protocol::Reply;
use protocol::visit::{FromDoor, PART};
use wire::CellId;

use super::visit::json;

/// A page gives its door up after two seconds without a message. A line of 20 kbit/s brings this much sooner.
const PART_BYTES: usize = 4 << 10;
/// What may be unconfirmed: half a second of 500 kbit/s, and 2.6 Mbit/s at a round trip of 100 ms.
const WINDOW: u64 = 32 << 10;
const COUNT_EVERY: u64 = WINDOW / 4;

#[derive(Clone, Copy, PartialEq)]
pub enum Kind {
    /// The page may take this cell for current from then on.
    Shows(CellId),
    MarksStale(CellId),
    /// A chunk never changes, so anything may pass it.
    Chunk,
    Other,
}

impl Kind {
    pub fn of(reply: &Reply) -> Self {
        match reply {
            Reply::View { scene } => Self::Shows(scene.cell),
            Reply::Resumed { cell, .. } | Reply::Stale { cell, why: None } => Self::Shows(*cell),
            Reply::Stale { cell, .. } => Self::MarksStale(*cell),
            Reply::Read { .. } => Self::Chunk,
            _ => Self::Other,
        }
    }
}

#[derive(Default)]
pub struct Line {
    /// A page of an earlier release takes no parts, and confirms nothing.
    is_paced: bool,
    in_order: VecDeque<(Kind, String)>,
    chunks: VecDeque<(Kind, String)>,
    /// The message that is being sent in parts, and how much of it has been.
    current: Option<(Kind, String, usize)>,
    /// The cell that the page may take for current, once it has all that was sent.
    shown: Option<CellId>,
    queued: usize,
    sent: u64,
    counted: u64,
    confirmed: u64,
}

impl Line {
    pub fn new(is_paced: bool) -> Self {
        Self { is_paced, ..Self::default() }
    }

    pub fn push(&mut self, kind: Kind, text: String) {
        self.queued += text.len();
        let queue = if kind == Kind::Chunk { &mut self.chunks } else { &mut self.in_order };
        queue.push_back((kind, text));
    }

    /// The bytes that wait.
    pub fn backlog(&self) -> usize {
        self.queued
    }

    pub fn confirm(&mut self, bytes: u64) {
        self.confirmed = self.confirmed.max(bytes.min(self.sent));
    }

    /// The next message that may leave now.
    pub fn pop(&mut self) -> Option<String> {
        if self.is_paced && self.sent - self.counted >= COUNT_EVERY {
            self.counted = self.sent;
            return Some(json(&FromDoor::DoorCount { bytes: self.sent }));
        }
        if self.is_paced && self.sent - self.confirmed >= WINDOW {
            // The mark keeps its place too, since a view that is still to be sent would undo it.
            let cell = self.shown?;
            let (_, mark) = self.in_order.iter().find(|(kind, _)| *kind == Kind::MarksStale(cell))?;
            self.shown = None;
            return Some(mark.clone());
        }
        let next = || self.in_order.pop_front().or_else(|| self.chunks.pop_front()).map(|(kind, text)| (kind, text, 0));
        let (kind, text, from) = self.current.take().or_else(next)?;
        let to = if self.is_paced { text.floor_char_boundary(from + PART_BYTES) } else { text.len() };
        (self.sent, self.queued) = (self.sent + (to - from) as u64, self.queued - (to - from));
        if to < text.len() {
            let part = format!("{}{}", PART.0, &text[from..to]);
            self.current = Some((kind, text, to));
            return Some(part);
        }
        match kind {
            Kind::Shows(cell) => self.shown = Some(cell),
            Kind::MarksStale(_) => self.shown = None,
            Kind::Chunk | Kind::Other => {}
        }
        Some(if from == 0 { text } else { format!("{}{}", PART.1, &text[from..]) })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const CELL: CellId = CellId(3);

    /// The whole messages that the page gets, each with the bytes that it has had by then.
    fn deliver(line: &mut Line) -> Vec<(String, usize)> {
        let (mut whole, mut parts, mut bytes) = (Vec::new(), String::new(), 0);
        let mut on_the_way = VecDeque::from_iter(std::iter::from_fn(|| line.pop()));
        while let Some(text) = on_the_way.pop_front() {
            bytes += text.len();
            assert!(text.len() <= PART_BYTES + 1);
            if let Ok(FromDoor::DoorCount { bytes: counted }) = serde_json::from_str(&text) {
                line.confirm(counted);
                on_the_way.extend(std::iter::from_fn(|| line.pop()));
            } else if let Some(part) = text.strip_prefix(PART.0) {
                parts += part;
            } else if let Some(last) = text.strip_prefix(PART.1) {
                whole.push((std::mem::take(&mut parts) + last, bytes));
            } else {
                whole.push((text, bytes));
            }
        }
        whole
    }

    fn texts(delivered: Vec<(String, usize)>) -> Vec<String> {
        delivered.into_iter().map(|(text, _)| text).collect()
    }

    #[test]
    fn a_long_message_comes_whole_in_short_parts_and_only_chunks_are_overtaken() {
        let (mut line, view, chunk) = (Line::new(true), "vï€w".repeat(40_000), "c".repeat(20_000));
        line.push(Kind::Chunk, chunk.clone());
        line.push(Kind::Shows(CELL), view.clone());
        line.push(Kind::Other, "events".into());
        assert_eq!(texts(deliver(&mut line)), [view, "events".into(), chunk]);
        assert_eq!(line.backlog(), 0);
    }

    #[test]
    fn a_stale_mark_waits_behind_one_window_at_most_and_is_repeated_after_a_view_that_it_has_passed() {
        let mut line = Line::new(true);
        line.push(Kind::Shows(CELL), "view".into());
        for kind in [Kind::Other, Kind::Shows(CELL), Kind::Other] {
            line.push(kind, "x".repeat(200_000));
        }
        line.push(Kind::MarksStale(CELL), "stale".into());
        let delivered = deliver(&mut line);
        let lengths = Vec::from_iter(delivered.iter().map(|(text, _)| text.len()));
        assert_eq!(lengths, [4, 5, 200_000, 200_000, 5, 200_000, 5]);
        for at in [1, 4] {
            assert!(delivered[at].1 - delivered[at - 1].1 < WINDOW as usize + 2 * PART_BYTES);
        }
    }

    #[test]
    fn a_page_of_an_earlier_release_gets_whole_messages_and_need_confirm_none() {
        let (mut line, view) = (Line::new(false), "x".repeat(200_000));
        line.push(Kind::Shows(CELL), view.clone());
        line.push(Kind::Other, view.clone());
        assert_eq!([line.pop(), line.pop(), line.pop()], [Some(view.clone()), Some(view), None]);
    }
}
