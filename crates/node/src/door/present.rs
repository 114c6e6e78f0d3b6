//! The pages that are at this door. One that connects anew ends its earlier visit, which it may have left without a word.
//!
//! Two pages of one player are not told apart here. The avatar's cell knows which has logged in later.

use std::collections::HashMap;
use std::sync::{Arc, Mutex, PoisonError, Weak};

use tokio::sync::Notify;
use tokio::time::Instant;
use wire::PlayerId;

/// A player, and the name of its page.
type Page = (PlayerId, Option<u64>);

/// With when each visit was welcomed, and how to end it.
#[derive(Default)]
pub struct Present(Mutex<HashMap<Page, (Instant, Weak<Notify>)>>);

#[derive(Debug, PartialEq)]
pub enum Entry {
    First,
    /// It has ended an earlier visit.
    Again,
    /// Its page has given it up, and has come by a later connection.
    TooLate,
}

impl Present {
    pub fn enter(&self, page: Page, welcomed: Instant, ended: &Arc<Notify>) -> Entry {
        let mut all = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        all.retain(|_, (_, visit)| visit.strong_count() > 0);
        if all.get(&page).is_some_and(|&(other, _)| other > welcomed) {
            return Entry::TooLate;
        }
        let earlier = all.insert(page, (welcomed, Arc::downgrade(ended))).and_then(|(_, it)| it.upgrade());
        let Some(earlier) = earlier else { return Entry::First };
        earlier.notify_one();
        Entry::Again
    }
}

#[test]
fn a_visit_is_ended_only_by_a_later_connection_of_the_same_page() {
    use futures_util::FutureExt;

    let (present, ada, began) = (Present::default(), wire::PeerId([1; 32]), Instant::now());
    let visits: [Arc<Notify>; 4] = Default::default();
    let enter = |visit: usize, page, second| {
        let entry = present.enter((ada, Some(page)), began + std::time::Duration::from_secs(second), &visits[visit]);
        (entry, visits[0].notified().now_or_never().is_some())
    };
    assert_eq!(enter(0, 7, 5), (Entry::First, false));
    assert_eq!(enter(1, 7, 2), (Entry::TooLate, false));
    assert_eq!(enter(2, 8, 6), (Entry::First, false));
    assert_eq!(enter(3, 7, 9), (Entry::Again, true));
}
