//! Why cells wait, and for whom, in words.

use std::path::Path;
use std::time::SystemTime;

use protocol::{Cause, Friend, Status, Thaw, Waiting};

use super::silence::{NO_ANSWER, Silence};
use crate::words::reader::Reader;
use crate::words::text::{list, term};

/// `--json` has them all.
const MAX_CELLS_LISTED: usize = 6;
const MAX_SENTENCES: usize = 3;
const OUT_OF_REACH: &str = "A friend who is online may be kept out by your routers.";

/// None if nothing waits.
pub fn sentences(status: &Status, silence: Option<Silence>, reader: &Reader) -> Vec<String> {
    let now = SystemTime::UNIX_EPOCH.elapsed().map_or(0, |since| since.as_secs());
    let say = |waiting: &Waiting| sentence(waiting, explain(waiting.cause, status, reader), now);
    let mut sentences = Vec::from_iter(status.waiting.iter().take(MAX_SENTENCES).map(say));
    if let Some((first, silence)) = sentences.first_mut().zip(silence)
        && (silence.is_at_this_end() || status.hosted.is_empty() || status.waiting[0].cause == Cause::Isolated)
    {
        first.extend([" ", &silence.advice(reader)]);
    }
    if let Some(at) = status.waiting.iter().take(MAX_SENTENCES).position(|it| !it.absent.is_empty())
        && may_be_out_of_reach(status)
    {
        sentences[at].extend([" ", OUT_OF_REACH, " For what to do about that, ", &reader.check(), "."]);
    }
    sentences
}

/// Two routers may keep their peers apart, unless an open peer forwards for them.
fn may_be_out_of_reach(status: &Status) -> bool {
    let ip = status.addr.ip();
    let is_untried = status.reach == wire::Reach::Unknown && wire::is_local(ip) && !ip.is_loopback();
    (status.is_hidden || is_untried) && status.go_between.is_none() && status.mapped.is_none()
}

/// A cell that has taken up later rules cannot be read by this program, though nothing is wrong with it.
pub async fn blame_age<T>(dir: &Path, ended: anyhow::Result<T>) -> anyhow::Result<T> {
    if ended.as_ref().is_err_and(|error| error.is::<peer::backup::UnreadableCell>())
        && let Ok(client) = crate::Client::in_folder(dir).await
        && let Ok(status) = client.status().await
        && status.waiting.iter().any(|it| it.cause == Cause::TooOld)
        && let Some(why) = explain(Cause::TooOld, &status, &Reader::of(dir))
    {
        anyhow::bail!("nothing was done: {why}");
    }
    ended
}

fn sentence(waiting: &Waiting, why: Option<String>, now: u64) -> String {
    let Waiting { cells, stops_play, cause, needed, absent, thaw } = waiting;
    let more = (cells.len() > MAX_CELLS_LISTED).then(|| format!("and {} more", cells.len() - MAX_CELLS_LISTED));
    let listed = list(cells.iter().take(MAX_CELLS_LISTED).map(|it| it.to_string()).chain(more));
    let (resumes, has_stopped) = match cells.len() {
        // The world goes on for all others.
        _ if *cause == Cause::TooOld => (String::new(), "You cannot play with this program".into()),
        _ if *stops_play => ("Play starts by itself".into(), "Play has stopped".into()),
        1 => (format!("Cell {listed} resumes"), format!("Cell {listed} saves nothing")),
        _ => (format!("Cells {listed} resume"), format!("Cells {listed} save nothing")),
    };
    let friends: Vec<_> = absent.iter().map(|friend| describe(friend, now)).collect();
    let sentence = match (why, friends.is_empty()) {
        (Some(why), _) if *cause == Cause::Isolated => why,
        (Some(why), true) => format!("{has_stopped}: {why}"),
        (Some(why), false) => format!("{has_stopped}: {why} Not heard from: {}.", list(friends)),
        (None, _) if *cause == Cause::FormerVoters && friends.len() > 1 && thaw.is_none() => format!(
            "{resumes} when enough of {} are online. One may do, but this peer cannot tell which: begin with whoever left last.",
            list(friends)
        ),
        (None, _) => format!("{resumes} when {}.", awaited(friends, *needed as usize, thaw.is_some())),
    };
    match thaw {
        Some(Thaw { custodian, promised }) => format!("{sentence} Cell {custodian} holds the promises of {promised}."),
        None => sentence,
    }
}

fn awaited(mut friends: Vec<String>, needed: usize, may_take_turns: bool) -> String {
    let (all, last) = (needed == friends.len(), friends.pop().unwrap_or_default());
    let online = if may_take_turns { "have each been online, together or not" } else { "are online together" };
    match needed {
        _ if friends.is_empty() => format!("{last} comes online"),
        _ if all => format!("{} and {last} {online}", list(friends)),
        1 => format!("{} or {last} comes online", list(friends)),
        _ => format!("{needed} of {} and {last} {online}", list(friends)),
    }
}

/// `None` if it only takes friends to come.
fn explain(cause: Cause, status: &Status, reader: &Reader) -> Option<String> {
    let (check, restart) = (reader.their_check(), reader.restart());
    Some(match cause {
        Cause::Voters | Cause::FormerVoters => return None,
        Cause::Isolated => NO_ANSWER.into(),
        Cause::Unconfirmed if status.hosted.iter().any(|cell| cell.role == protocol::Role::Unconfirmed) => {
            "too few voters can show that their folders are no old copies, and this machine cannot.".into()
        }
        Cause::Unconfirmed => format!(
            "too few voters can show that their folders are no old copies. On their machines, {check} says what to do."
        ),
        Cause::Promised => {
            "voters have promised to wait for a thaw, and need the custodian's answer. Keep them online.".into()
        }
        Cause::Disk if status.disk_stalled => "this machine's disk is full or stalled.".into(),
        Cause::Disk => format!("a voter's disk is full or stalled. On its machine, {check} says what to do."),
        Cause::Bug => "a bug in the game's rules has halted the cell. Nothing is lost. It resumes once most of its \
                       voters run a mended program."
            .into(),
        Cause::Lost => format!(
            "most voters have lost their copies. Ask all your friends to come online. If that does not help, {}.",
            reader.refound()
        ),
        Cause::NotAdmitted if let protocol::Admission::Banned { until, .. } = status.admission => {
            format!("this player is banned {}.", term(until))
        }
        Cause::NotAdmitted if status.admission == protocol::Admission::Unapproved => format!("{}.", status.admission),
        Cause::NotAdmitted => format!("this player has no place in the world. To get one, {}.", reader.rejoin()),
        Cause::TooOld => {
            let source = match status.in_force.download.as_str() {
                "" => "Ask the world's founder for it.".into(),
                place => format!("Get it from {}", crate::words::text::plain(place)),
            };
            format!("{}. {source}", protocol::Refusal::TooOld)
        }
        Cause::PlayingElsewhere => {
            format!("this key has logged in elsewhere. To play here, quit there, and {restart}.")
        }
        Cause::TwoHistories => format!(
            "the island's history has forked. To play on, {restart}. If that does not help, this folder holds the other \
             history: {}. If your avatar is in neither, {}.",
            reader.join_afresh(),
            reader.refound()
        ),
        Cause::Queued => {
            "this peer has many cells to catch up, and takes a few at a time. One that a player wants goes first."
                .into()
        }
        Cause::Unknown => format!(
            "the reason is unknown. Ask your friends to come online, and what their {check} says. If that finds nothing, \
             {restart}, and report a bug."
        ),
    })
}

pub(super) fn describe(Friend { peer, name, last_seen }: &Friend, now: u64) -> String {
    let name = name.clone().unwrap_or_else(|| format!("peer {peer:.8}"));
    let Some(seconds) = last_seen.map(|then| now.saturating_sub(then)) else { return name };
    format!("{name} (last seen {})", crate::words::text::ago(seconds))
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
                &Waiting {
                    cells: vec![CellId(4)],
                    stops_play,
                    cause: Cause::Voters,
                    needed,
                    absent: absent[..of].into(),
                    thaw: None,
                },
                None,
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
        let (cells, cause) = (vec![CellId(4)], Cause::FormerVoters);
        let unsure = Waiting { cells, stops_play: true, cause, needed: 2, absent: absent[..2].into(), thaw: None };
        let unsure = sentence(&unsure, None, 1_000_000);
        assert!(unsure.contains("One may do") && !unsure.contains("together"), "{unsure}");
        let thaw = Some(Thaw { custodian: CellId(0), promised: 4 });
        assert_eq!(
            sentence(
                &Waiting {
                    cells: vec![CellId(4)],
                    stops_play: false,
                    cause: Cause::Voters,
                    needed: 2,
                    absent: absent[..2].into(),
                    thaw
                },
                None,
                1_000_000
            ),
            format!(
                "Cell 4 resumes when {bo} and {cy} have each been online, together or not. Cell 0 holds the promises of 4."
            )
        );
    }
}
