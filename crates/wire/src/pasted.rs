//! Finding an invite or a key in what somebody pasted.
//!
//! Chat programs wrap and quote, and people add words. Only a code's checksum can tell its next line from the next word,
//! so each place at which it could end is tried.

/// Of a whole text. That is room for the longest invite in a quoted letter.
pub const MAX_PASTED: usize = 64 << 10;
/// Reading base 58 takes time that grows with the square of the length. This is enough for the longest invite in one
/// piece, or for one of 5,000 digits in lines of 72.
const MAX_SQUARED_DIGITS: usize = 25_000 * 25_000;

/// For each `prefix` in `text`, whatever its case, what `read` makes of the fewest words after it that it accepts.
///
/// `read` is given only ASCII letters and digits.
pub fn find_pasted<T>(text: &str, prefix: &str, mut read: impl FnMut(&str) -> Option<T>) -> Vec<Option<T>> {
    let (mut joined, mut ends) = (String::new(), Vec::new());
    for word in text.replace(is_dash, " - ").split(|c: char| !c.is_ascii_alphanumeric() && c != '-') {
        joined.push_str(word);
        ends.extend((!matches!(word, "" | "-")).then_some(joined.len()));
    }
    let (lowered, mut budget) = (joined.to_ascii_lowercase(), MAX_SQUARED_DIGITS);
    let starts = Vec::from_iter(lowered.match_indices(&prefix.to_ascii_lowercase()).map(|(at, _)| at));
    let limits = starts.iter().copied().skip(1).chain([joined.len()]);
    let read_between = |(start, limit): (&usize, usize)| {
        let start = start + prefix.len();
        for &end in ends[ends.partition_point(|&end| end <= start)..].iter().take_while(|&&end| end <= limit) {
            budget = budget.checked_sub((end - start).saturating_pow(2))?;
            if let Some(found) = read(&joined[start..end].replace('-', "")) {
                return Some(found);
            }
        }
        None
    };
    starts.iter().zip(limits).map(read_between).collect()
}

/// Word processors put their own in a hyphen's place.
fn is_dash(c: char) -> bool {
    matches!(c, '-' | '\u{2010}'..='\u{2015}' | '\u{2212}')
}
