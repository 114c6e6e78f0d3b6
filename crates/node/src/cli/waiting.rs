//! For whom cells wait, in words.

use std::time::SystemTime;

use protocol::{Friend, Status, Thaw, Waiting};

use super::text::{list, wrap};

/// `--json` has them all.
const MAX_CELLS_LISTED: usize = 6;
const MAX_SENTENCES: usize = 3;

/// Rows for a [`Sheet`](super::text::Sheet). None if nothing waits.
pub fn rows(status: &Status) -> Vec<String> {
    sentences(status).flat_map(|sentence| wrap(&sentence)).collect()
}

pub fn sentences(status: &Status) -> impl Iterator<Item = String> {
    let now = SystemTime::UNIX_EPOCH.elapsed().map_or(0, |since| since.as_secs());
    status.waiting.iter().take(MAX_SENTENCES).map(move |waiting| sentence(waiting, now))
}

fn sentence(Waiting { cells, stops_play, needed, absent, thaw }: &Waiting, now: u64) -> String {
    let more = (cells.len() > MAX_CELLS_LISTED).then(|| format!("and {} more", cells.len() - MAX_CELLS_LISTED));
    let subject = match &cells[..] {
        _ if *stops_play => "Play starts by itself".into(),
        [cell] => format!("Cell {cell} resumes"),
        _ => format!("Cells {} resume", list(cells.iter().take(MAX_CELLS_LISTED).map(|it| it.to_string()).chain(more))),
    };
    let mut friends: Vec<_> = absent.iter().map(|friend| describe(friend, now)).collect();
    let (last, all) = (friends.pop().unwrap_or_default(), *needed as usize == absent.len());
    let online = if thaw.is_some() { "have each been online, together or not" } else { "are online together" };
    let sentence = match needed {
        _ if friends.is_empty() => format!("{subject} when {last} comes online."),
        _ if all => format!("{subject} when {} and {last} {online}.", list(friends)),
        1 => format!("{subject} when {} or {last} comes online.", list(friends)),
        _ => format!("{subject} when {needed} of {} and {last} {online}.", list(friends)),
    };
    match thaw {
        Some(Thaw { custodian, promised }) => format!("{sentence} Cell {custodian} holds the promises of {promised}."),
        None => sentence,
    }
}

fn describe(Friend { peer, name, last_seen }: &Friend, now: u64) -> String {
    let name = name.clone().unwrap_or_else(|| format!("peer {peer:.8}"));
    let Some(seconds) = last_seen.map(|then| now.saturating_sub(then)) else { return name };
    let units = [(24 * 3600, "days"), (3600, "hours"), (60, "minutes")];
    match units.into_iter().find(|(length, _)| seconds >= 2 * length) {
        Some((length, unit)) => format!("{name} (last seen {} {unit} ago)", seconds / length),
        None => format!("{name} (last seen just now)"),
    }
}

#[cfg(test)]
mod tests {
    use wire::{CellId, PeerId};

    use super::*;

    #[test]
    fn it_says_whether_one_some_or_all_of_the_absent_are_needed() {
        let friend =
            |name: Option<&str>, last_seen| Friend { peer: PeerId([0xab; 32]), name: name.map(Into::into), last_seen };
        let absent = [friend(Some("Bo"), Some(999_000)), friend(Some("Cy"), Some(700_000)), friend(None, None)];
        let say = |needed, of: usize, stops_play| {
            sentence(
                &Waiting { cells: vec![CellId(4)], stops_play, needed, absent: absent[..of].into(), thaw: None },
                1_000_000,
            )
        };
        let (bo, cy) = ("Bo (last seen 16 minutes ago)", "Cy (last seen 3 days ago)");
        assert_eq!(say(1, 1, true), format!("Play starts by itself when {bo} comes online."));
        assert_eq!(say(1, 2, false), format!("Cell 4 resumes when {bo} or {cy} comes online."));
        assert_eq!(say(2, 2, false), format!("Cell 4 resumes when {bo} and {cy} are online together."));
        assert_eq!(
            say(2, 3, false),
            format!("Cell 4 resumes when 2 of {bo}, {cy} and peer abababab are online together.")
        );
        let thaw = Some(Thaw { custodian: CellId(0), promised: 4 });
        assert_eq!(
            sentence(
                &Waiting { cells: vec![CellId(4)], stops_play: false, needed: 2, absent: absent[..2].into(), thaw },
                1_000_000
            ),
            format!(
                "Cell 4 resumes when {bo} and {cy} have each been online, together or not. Cell 0 holds the promises of 4."
            )
        );
    }
}
