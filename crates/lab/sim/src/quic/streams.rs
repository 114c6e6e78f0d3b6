//! One connection's streams, in both directions.

use std::collections::VecDeque;

use link::connection::{Class, Event, STREAM_WINDOW};

use super::packet::Frame;

const WINDOW: u64 = STREAM_WINDOW as u64;
/// The most that a stream's frame adds to its bytes.
const FRAME_HEADER: usize = 12;

/// What is sent until it is acknowledged. They leave in this order.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub enum Piece {
    Window { class: Class, limit: u64 },
    Run(Run),
}

#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub struct Run {
    class: Class,
    offset: u64,
    bytes: Vec<u8>,
}

impl Piece {
    pub fn frame(&self) -> Frame<'_> {
        match *self {
            Self::Window { class, limit } => Frame::Window { class, limit },
            Self::Run(Run { class, offset, ref bytes }) => Frame::Stream { class, offset, bytes },
        }
    }
}

#[derive(Default)]
pub struct Streams {
    /// These two are sorted, and take no memory while they are empty.
    unsent: VecDeque<Piece>,
    unread: Vec<Run>,
    /// A bit for each class that has an event to be polled.
    readable: u8,
    writable: u8,
    offsets: [Offsets; Class::ALL.len()],
}

/// Each window begins where its reader had got to when it last said so.
#[derive(Clone, Copy, Default)]
struct Offsets {
    written: u64,
    their_window: u64,
    read: u64,
    our_window: u64,
}

impl Streams {
    pub fn write(&mut self, class: Class, bytes: &[u8]) -> usize {
        let Offsets { written, their_window, .. } = &mut self.offsets[class as usize];
        let (offset, bytes) = (*written, &bytes[..bytes.len().min((*their_window + WINDOW - *written) as usize)]);
        *written += bytes.len() as u64;
        let is_continued = |run: &Run| run.class == class && run.offset + run.bytes.len() as u64 == offset;
        match self.unsent.back_mut() {
            Some(Piece::Run(last)) if is_continued(last) => last.bytes.extend_from_slice(bytes),
            _ if bytes.is_empty() => {}
            _ => self.queue(Piece::Run(Run { class, offset, bytes: bytes.to_vec() })),
        }
        bytes.len()
    }

    pub fn queue(&mut self, piece: Piece) {
        self.unsent.insert(self.unsent.partition_point(|other| *other < piece), piece);
    }

    pub fn has_unsent(&self) -> bool {
        !self.unsent.is_empty()
    }

    /// The next piece, cut so that its frame takes no more than `room`.
    pub fn take_unsent(&mut self, room: usize) -> Option<Piece> {
        let room = room.checked_sub(FRAME_HEADER).filter(|&room| room > 0)?;
        let mut piece = self.unsent.pop_front()?;
        if let Piece::Run(Run { class, offset, bytes }) = &mut piece
            && bytes.len() > room
        {
            let rest = Run { class: *class, offset: *offset + room as u64, bytes: bytes.split_off(room) };
            self.unsent.push_front(Piece::Run(rest));
        }
        if self.unsent.is_empty() {
            self.unsent = VecDeque::new();
        }
        Some(piece)
    }

    pub fn widen(&mut self, class: Class, limit: u64) {
        let Offsets { their_window, .. } = &mut self.offsets[class as usize];
        *their_window = limit.saturating_sub(WINDOW).max(*their_window);
        self.writable |= 1 << class as u8;
    }

    pub fn arrive(&mut self, class: Class, offset: u64, bytes: &[u8]) {
        let run = Run { class, offset, bytes: bytes.to_vec() };
        self.unread.insert(self.unread.partition_point(|other| *other < run), run);
        self.readable |= 1 << class as u8;
    }

    pub fn poll(&mut self) -> Option<Event> {
        let take = |bits: &mut u8| {
            let class = *Class::ALL.get(bits.trailing_zeros() as usize)?;
            *bits &= *bits - 1;
            Some(class)
        };
        take(&mut self.readable).map(Event::Readable).or_else(|| take(&mut self.writable).map(Event::Writable))
    }

    pub fn read(&mut self, class: Class, bytes: &mut Vec<u8>) {
        let Offsets { read, our_window, .. } = &mut self.offsets[class as usize];
        self.unread.retain(|run| {
            let Some(known) = read.checked_sub(run.offset).filter(|_| run.class == class) else { return true };
            let new = run.bytes.get(known as usize..).unwrap_or_default();
            bytes.extend_from_slice(new);
            *read += new.len() as u64;
            false
        });
        if self.unread.is_empty() {
            self.unread = Vec::new();
        }
        if *read - *our_window >= WINDOW / 8 {
            *our_window = *read;
            let limit = *read + WINDOW;
            self.queue(Piece::Window { class, limit });
        }
    }
}
