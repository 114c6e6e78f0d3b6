//! Telling a rename from a change of format. Names are not encoded, so only shapes count, and the order of the names
//! that stay: two fields of one type may not change places.

use std::collections::BTreeSet;
use std::sync::LazyLock;

use regex::Regex;

/// The name of a type, of a field, or of a variant.
static NAME: LazyLock<Regex> =
    LazyLock::new(|| Regex::new(r"(?<type>`[^`]+`)|(?<field>\w+):|^ \d+ (?<variant>\w+)").expect("it is valid"));

/// Whether two records, as a [`Schema`](crate::Schema) writes them, describe the same bytes with the same meaning.
pub fn differ_only_in_names(old: &str, new: &str) -> bool {
    let (mut queue, mut compared) = (vec![(None, None)], BTreeSet::new());
    while let Some(types) = queue.pop() {
        let (old, new) = (lines_of(old, types.0), lines_of(new, types.1));
        let has_swap = |kind, old: &[&str], new: &[&str]| {
            let (old, new) = (names(kind, old), names(kind, new));
            old.iter().zip(&new).any(|(was, is)| was != is && new.contains(was) && old.contains(is))
        };
        let differs = |(old, new): (&&str, &&str)| {
            NAME.replace_all(old, "_") != NAME.replace_all(new, "_") || has_swap("field", &[old], &[new])
        };
        if old.len() != new.len() || has_swap("variant", &old, &new) || old.iter().zip(&new).any(differs) {
            return false;
        }
        let parts = names("type", &old).into_iter().zip(names("type", &new));
        queue.extend(parts.filter(|pair| compared.insert(*pair)).map(|(old, new)| (Some(old), Some(new))));
    }
    true
}

/// What follows a type's name in each line that defines it, or else all lines that define none.
fn lines_of<'a>(record: &'a str, name: Option<&str>) -> Vec<&'a str> {
    match name {
        Some(name) => record.lines().filter_map(|line| line.strip_prefix(name)).collect(),
        None => record.lines().filter(|line| !line.starts_with('`')).collect(),
    }
}

fn names<'a>(kind: &str, lines: &[&'a str]) -> Vec<&'a str> {
    lines.iter().flat_map(|line| NAME.captures_iter(line)).filter_map(|name| Some(name.name(kind)?.as_str())).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    const OLD: &str = "\
        of `peer::Word`\n\
        `peer::Badge`(u32)\n\
        `peer::Life`(u64)\n\
        `peer::Word` 0 Knock { badge: `peer::Badge`, life: `peer::Life`, from: u8, to: u8 }\n\
        `peer::Word` 1 Yes\n\
        `peer::Word` 2 No\n\
        header 6472\n";

    #[test]
    fn types_fields_and_variants_may_get_other_names() {
        let new = "\
            of `cell::Message`\n\
            `cell::Incarnation`(u64)\n\
            `cell::Message` 0 Open { token: `wire::Token`, life: `cell::Incarnation`, to: u8, onward: u8 }\n\
            `cell::Message` 1 Granted\n\
            `cell::Message` 2 No\n\
            `wire::Token`(u32)\n\
            header 6472\n";
        assert!(differ_only_in_names(OLD, new));
    }

    #[test]
    fn nothing_else_may_change() {
        for (old, new) in [
            ("(u32)", "(u16)"),
            ("from: u8, to: u8", "to: u8, from: u8"),
            ("1 Yes\n`peer::Word` 2 No", "1 No\n`peer::Word` 2 Yes"),
            ("2 No", "2 No\n`peer::Word` 3 Maybe"),
            ("life: `peer::Life`", "life: `peer::Badge`"),
            ("6472", "6473"),
        ] {
            assert!(!differ_only_in_names(OLD, &OLD.replace(old, new)), "{new}");
        }
    }
}
