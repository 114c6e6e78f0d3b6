//! Whether an invite that an earlier release made pardons an expulsion, if either has no date. Only its Bloom filter can tell,
//! and in doubt it does not.

use super::pardons::{bits_of, filter_of, is_in};
use super::{Expulsions, Target, Verified};

/// An undated filter pardons only if the chance of a false hit is less.
const MAX_FALSE_HITS: f64 = 0.001;

impl Expulsions {
    /// Whether an undated filter has bits that only this expulsion explains, or the stamps from its date on. A maker of
    /// protocol 22 puts those in too.
    pub(super) fn is_true_hit(&self, filter: u64, named: Target, date: Option<u32>) -> bool {
        let is_since = |it: &&Verified| date.is_some() && it.stamped() >= date;
        let (mut stamps, rest): (Vec<_>, Vec<_>) = self.all.values().partition(is_since);
        stamps.sort_by_key(|it| it.stamped());
        let own = bits_of(&named) | filter_of(stamps.into_iter().take_while(|it| is_in(filter, &it.named)));
        let others = rest.into_iter().chain(self.covered.values());
        let free = !filter_of(others.filter(|it| it.named != named && is_in(filter, &it.named)));
        let [telling, set, free] = [own & free, filter & free, free].map(u64::count_ones);
        // Any further bits are of expulsions that are no longer kept, which may have set the telling ones too.
        let chance: f64 = (0..telling).map(|taken| f64::from(set - taken) / f64::from(free - taken)).product();
        telling > 0 && (set == telling || chance < MAX_FALSE_HITS)
    }
}
