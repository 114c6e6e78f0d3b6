//! Text that comes from other people.

/// Whether a character is safe to show to others: it cannot drive a terminal, break a line or reverse the text.
pub fn printable(c: char) -> bool {
    !c.is_control()
        && !matches!(c, '\u{61c}' | '\u{200e}' | '\u{200f}' | '\u{2028}'..='\u{202e}' | '\u{2066}'..='\u{2069}')
}
