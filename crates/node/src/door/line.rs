//! The order and the pace in which a page is sent its messages.
//!
//! A slow line must not look dead, and the news that a view is stale must not wait behind bulk. Proxies and kernels would buffer
//! any amount, so the page confirms what it has got, and the rest waits here, where it can still be overtaken.

mod window;

use std::collections::VecDeque;
use std::time::Duration;

use protocol::visit::{FromDoor, PART};
use protocol::{Reply, Staleness};
use wire::{CellId, Time};

use self::window::Window;
use super::visit::json;

/// A page gives its door up after two seconds without a message. A line of 20 kbit/s brings this much sooner.
const PART_BYTES: usize = 4 << 10;
/// A view whose news has waited here for so long is marked stale, until the line has caught up.
const BEHIND: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, PartialEq)]
pub enum Kind {
    /// The page may take this cell for current from then on.
    Shows(CellId),
    ShowsStale,
    MarksStale(CellId),
    /// A chunk never changes, so anything may pass it.
    Chunk,
    Other,
}

impl Kind {
    pub fn of(reply: &Reply) -> Self {
        match reply {
            Reply::View { scene } if scene.stale.is_some() => Self::ShowsStale,
            Reply::View { scene } => Self::Shows(scene.cell),
            Reply::Resumed { cell, .. } | Reply::Stale { cell, why: None } => Self::Shows(*cell),
            Reply::Stale { cell, .. } => Self::MarksStale(*cell),
            Reply::Read { .. } => Self::Chunk,
            _ => Self::Other,
        }
    }
}

struct Queued {
    at: Time,
    kind: Kind,
    text: String,
}

pub struct Line {
    /// A page of an earlier release takes no parts, and confirms nothing.
    is_paced: bool,
    write: fn(Reply) -> String,
    in_order: VecDeque<Queued>,
    chunks: VecDeque<Queued>,
    /// The message that is being sent in parts, and how much of it has been.
    current: Option<(Kind, String, usize)>,
    /// The cell that the page may take for current, once it has all that was sent.
    shown: Option<CellId>,
    /// When that was last marked stale for this line's own delay.
    marked_behind: Option<Time>,
    queued: usize,
    window: Window,
}

impl Line {
    pub fn new(is_paced: bool, write: fn(Reply) -> String) -> Self {
        let (in_order, chunks, current, shown, marked_behind, queued, window) = Default::default();
        Self { is_paced, write, in_order, chunks, current, shown, marked_behind, queued, window }
    }

    pub fn push(&mut self, now: Time, kind: Kind, text: String) {
        self.queued += text.len();
        let queue = if kind == Kind::Chunk { &mut self.chunks } else { &mut self.in_order };
        queue.push_back(Queued { at: now, kind, text });
    }

    /// The bytes that wait.
    pub fn backlog(&self) -> usize {
        self.queued
    }

    pub fn confirm(&mut self, now: Time, bytes: u64) {
        self.window.confirm(now, bytes);
    }

    /// The next message that may leave now.
    pub fn pop(&mut self, now: Time) -> Option<String> {
        if self.is_paced
            && let Some(bytes) = self.window.take_count(now)
        {
            return Some(json(&FromDoor::DoorCount { bytes }));
        }
        if let Some(news) = self.news_of_delay(now) {
            return Some((self.write)(news));
        }
        if self.is_paced && self.window.is_full() {
            // The mark keeps its place too, since a view that is still to be sent would undo it.
            let cell = self.shown?;
            let mark = self.in_order.iter().find(|it| it.kind == Kind::MarksStale(cell))?.text.clone();
            self.show(None);
            return Some(mark);
        }
        let next = || self.in_order.pop_front().or_else(|| self.chunks.pop_front()).map(|it| (it.kind, it.text, 0));
        let (kind, text, from) = self.current.take().or_else(next)?;
        let to = if self.is_paced { text.floor_char_boundary(from + PART_BYTES) } else { text.len() };
        self.queued -= to - from;
        self.window.note_sent(to - from);
        if to < text.len() {
            let part = format!("{}{}", PART.0, &text[from..to]);
            self.current = Some((kind, text, to));
            return Some(part);
        }
        match kind {
            Kind::Shows(cell) => self.show(Some(cell)),
            Kind::ShowsStale | Kind::MarksStale(_) => self.show(None),
            Kind::Chunk | Kind::Other => {}
        }
        Some(if from == 0 { text } else { format!("{}{}", PART.1, &text[from..]) })
    }

    fn show(&mut self, cell: Option<CellId>) {
        (self.shown, self.marked_behind) = (cell, None);
    }

    /// The mark is repeated, since a page that resumes takes it off by itself at some event.
    fn news_of_delay(&mut self, now: Time) -> Option<Reply> {
        let cell = self.shown?;
        let Some(oldest) = self.in_order.front() else {
            let has_caught_up = self.current.as_ref().is_none_or(|(kind, ..)| *kind == Kind::Chunk);
            return self.marked_behind.take_if(|_| has_caught_up).map(|_| Reply::Stale { cell, why: None });
        };
        if now - oldest.at < BEHIND || self.marked_behind.is_some_and(|at| now - at < BEHIND) {
            return None;
        }
        self.marked_behind = Some(now);
        Some(Reply::Stale { cell, why: Some(Staleness::OutOfTouch) })
    }
}

#[cfg(test)]
mod tests {
    use super::window::WINDOW;
    use super::*;

    const CELL: CellId = CellId(3);
    const NOW: Time = Time(0);

    fn write(reply: Reply) -> String {
        if matches!(reply, Reply::Stale { cell: CELL, why: None }) { "current".into() } else { "behind".into() }
    }

    /// The whole messages that the page gets, each with the bytes that it has had by then.
    fn deliver(line: &mut Line) -> Vec<(String, usize)> {
        let (mut whole, mut parts, mut bytes) = (Vec::new(), String::new(), 0);
        let mut on_the_way = VecDeque::from_iter(std::iter::from_fn(|| line.pop(NOW)));
        while let Some(text) = on_the_way.pop_front() {
            bytes += text.len();
            assert!(text.len() <= PART_BYTES + 1);
            if let Ok(FromDoor::DoorCount { bytes: counted }) = serde_json::from_str(&text) {
                line.confirm(NOW, counted);
                on_the_way.extend(std::iter::from_fn(|| line.pop(NOW)));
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
        let (mut line, view, chunk) = (Line::new(true, write), "vï€w".repeat(40_000), "c".repeat(20_000));
        line.push(NOW, Kind::Chunk, chunk.clone());
        line.push(NOW, Kind::Shows(CELL), view.clone());
        line.push(NOW, Kind::Other, "events".into());
        assert_eq!(texts(deliver(&mut line)), [view, "events".into(), chunk]);
        assert_eq!(line.backlog(), 0);
    }

    #[test]
    fn a_stale_mark_waits_behind_one_window_at_most_and_is_repeated_after_a_view_that_it_has_passed() {
        let mut line = Line::new(true, write);
        line.push(NOW, Kind::Shows(CELL), "view".into());
        for kind in [Kind::Other, Kind::Shows(CELL), Kind::Other] {
            line.push(NOW, kind, "x".repeat(200_000));
        }
        line.push(NOW, Kind::MarksStale(CELL), "stale".into());
        let delivered = deliver(&mut line);
        let lengths = Vec::from_iter(delivered.iter().map(|(text, _)| text.len()));
        assert_eq!(lengths, [4, 5, 200_000, 200_000, 5, 200_000, 5]);
        for at in [1, 4] {
            assert!(delivered[at].1 - delivered[at - 1].1 < WINDOW as usize + 2 * PART_BYTES);
        }
    }

    /// For a minute after `first`, 1,000 bytes of events come each 10 ms. Returns the longest delay of any, and the marks with their times.
    fn follow_a_crowd(first: Kind, round_trip_ms: u64, bytes_a_ms: u64) -> (u64, Vec<(String, u64)>) {
        let (mut line, mut longest, mut marks) = (Line::new(true, write), 0, Vec::new());
        let (mut counts, mut free_at_us) = (VecDeque::new(), 0);
        line.push(NOW, first, "view".into());
        for ms in 0..200_000 {
            let now = NOW + Duration::from_millis(ms);
            if ms < 60_000 && ms % 10 == 0 {
                line.push(now, Kind::Other, format!("{ms:01000}"));
            }
            while let Some((_, bytes)) = counts.pop_front_if(|(due, _)| *due <= ms) {
                line.confirm(now, bytes);
            }
            while let Some(text) = line.pop(now) {
                free_at_us = free_at_us.max(1000 * ms) + 1000 * text.len() as u64 / bytes_a_ms;
                let arrives = free_at_us / 1000 + round_trip_ms / 2;
                if let Ok(made) = text.parse::<u64>() {
                    longest = longest.max(arrives - made);
                } else if let Ok(FromDoor::DoorCount { bytes }) = serde_json::from_str(&text) {
                    counts.push_back((arrives + round_trip_ms / 2, bytes));
                } else if text != "view" {
                    marks.push((text, arrives));
                }
            }
        }
        assert_eq!(line.backlog(), 0);
        (longest, marks)
    }

    /// Bug 1572.
    #[test]
    fn a_far_page_on_a_fast_line_keeps_up_with_a_crowd() {
        for round_trip_ms in [100, 400, 600, 1000] {
            let (longest, marks) = follow_a_crowd(Kind::Shows(CELL), round_trip_ms, 10_000);
            assert!(longest < 3 * round_trip_ms && marks.is_empty(), "{round_trip_ms}: {longest} ms, {marks:?}");
        }
    }

    /// Bug 1572. At half the rate that is needed, it is five seconds behind after ten.
    #[test]
    fn a_view_is_marked_stale_for_as_long_as_its_line_is_behind() {
        for round_trip_ms in [20, 600] {
            let (_, mut marks) = follow_a_crowd(Kind::Shows(CELL), round_trip_ms, 50);
            let (last, caught_up) = marks.pop().unwrap();
            assert!(last == "current" && (120_000..125_000).contains(&caught_up), "{last} at {caught_up}");
            assert!(marks[0].1 < 10_000 && marks.iter().all(|(mark, _)| mark == "behind"), "{marks:?}");
        }
    }

    #[test]
    fn a_line_that_catches_up_calls_no_stale_view_current() {
        for first in [Kind::ShowsStale, Kind::MarksStale(CELL)] {
            assert_eq!(follow_a_crowd(first, 20, 50).1, []);
        }
    }

    #[test]
    fn a_page_of_an_earlier_release_gets_whole_messages_and_need_confirm_none() {
        let (mut line, view) = (Line::new(false, write), "x".repeat(200_000));
        line.push(NOW, Kind::Shows(CELL), view.clone());
        line.push(NOW, Kind::Other, view.clone());
        assert_eq!([line.pop(NOW), line.pop(NOW), line.pop(NOW)], [Some(view.clone()), Some(view), None]);
    }
}
