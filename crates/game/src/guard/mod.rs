//! The one boundary at which a game's panics are caught.
//!
//! A shell gives the platform a [`guarded`] game. A panic in any call of that game, its cells or its views becomes a [`Fault`],
//! which waits for [`take_fault`]. What the caller gets depends on whether there is a harmless answer:
//!
//! - A question about some bytes, such as [`Game::inspect`], gets the answer that refuses them.
//! - A view becomes broken, and its holder fetches another.
//! - A cell may be half changed, and no answer of its own can be made up. So the call does not return: it unwinds to the
//!   nearest [`contain`], whose caller throws the cell away. The same goes for `create`, `load`, `avatar` and `follow`.
//!
//! A panic of the platform's own is never caught here.

mod wrappers;

use std::any::Any;
use std::cell::{Cell, RefCell};
use std::fmt;
use std::panic::{AssertUnwindSafe, PanicHookInfo, catch_unwind, resume_unwind};

use wire::{CellId, printable};

use crate::Game;

/// In characters. It is shown in an alarm.
const MAX_MESSAGE: usize = 300;

// A panic hook has no other way to learn whose panic it has. None of this outlasts one call of a peer.
thread_local! {
    static IS_IN_GAME: Cell<bool> = const { Cell::new(false) };
    static PLACE: Cell<Option<String>> = const { Cell::new(None) };
    static FAULT: RefCell<Option<Fault>> = const { RefCell::new(None) };
}

/// A panic of a game's rules.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Fault {
    /// The method of the game, its cell or its view.
    pub call: &'static str,
    pub message: String,
    /// As [`contain`] was told.
    pub cell: Option<CellId>,
}

impl fmt::Display for Fault {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "`{}` panicked: {}", self.call, self.message)
    }
}

/// What unwinds from the guard to [`contain`].
struct Unwinding;

/// The same game, with its panics caught. Call it once for each start of a peer, since the wrapper is never freed.
pub fn guarded(game: &'static dyn Game) -> &'static dyn Game {
    Box::leak(Box::new(wrappers::GuardedGame(game)))
}

/// Gives `None` if a guarded game panics in `work`, which is about this cell.
pub fn contain<T>(cell: Option<CellId>, work: impl FnOnce() -> T) -> Option<T> {
    match catch_unwind(AssertUnwindSafe(work)) {
        Ok(result) => Some(result),
        Err(payload) if payload.is::<Unwinding>() => {
            FAULT.with_borrow_mut(|fault| fault.iter_mut().for_each(|fault| fault.cell = cell));
            None
        }
        Err(payload) => resume_unwind(payload),
    }
}

/// The latest fault on this thread, unless it has been taken.
pub fn take_fault() -> Option<Fault> {
    FAULT.take()
}

/// For a panic hook: whether this panic is a guarded game's, and so will be caught. Its fault then names the source line.
pub fn expects(panic: &PanicHookInfo) -> bool {
    if IS_IN_GAME.get() {
        PLACE.set(panic.location().map(ToString::to_string));
    }
    IS_IN_GAME.get()
}

/// Treats an answer of `call` that no sound game gives as if the call had panicked.
pub fn fail(call: &'static str, message: &str) -> ! {
    FAULT.with_borrow_mut(|fault| {
        if fault.as_ref().is_none_or(|it| it.call != call) {
            *fault = Some(Fault { call, message: message.into(), cell: None });
        }
    });
    resume_unwind(Box::new(Unwinding))
}

fn attempt<T>(call: &'static str, work: impl FnOnce() -> T) -> Option<T> {
    let was_in_game = IS_IN_GAME.replace(true);
    let result = catch_unwind(AssertUnwindSafe(work));
    IS_IN_GAME.set(was_in_game);
    result.map_err(|payload| record(call, &*payload)).ok()
}

fn insist<T>(call: &'static str, work: impl FnOnce() -> T) -> T {
    attempt(call, work).unwrap_or_else(|| resume_unwind(Box::new(Unwinding)))
}

#[cold]
fn record(call: &'static str, payload: &(dyn Any + Send)) {
    let text = payload.downcast_ref::<String>().map(String::as_str).or(payload.downcast_ref::<&str>().copied());
    // It may quote what a player wrote.
    let plain = text.unwrap_or("no message").chars().map(|it| if printable(it) { it } else { ' ' });
    let mut message: String = plain.take(MAX_MESSAGE).collect();
    if let Some(place) = PLACE.take() {
        message += &format!(", at {place}");
    }
    FAULT.set(Some(Fault { call, message, cell: None }));
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_games_panic_is_contained() {
        let cell = Some(CellId(3));
        assert_eq!(contain(cell, || insist::<()>("act", || panic!("two\nlines"))), None);
        assert_eq!(take_fault(), Some(Fault { call: "act", message: "two lines".into(), cell }));
        assert!(catch_unwind(|| contain::<()>(cell, || panic!("the platform's own"))).is_err());
        assert_eq!((take_fault(), IS_IN_GAME.get()), (None, false));
    }
}
