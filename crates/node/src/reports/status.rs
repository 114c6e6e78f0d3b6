//! `driftmoor status`.

use protocol::{Admission, Dominated, Hosted, Limit, Restored, Role, Status, Trouble};
use wire::Reach;

use super::silence::Silence;
use crate::words::reader::{Reader, Setting};
use crate::words::text::{Sheet, bytes, list, player, wrap};

/// Cells listed by name. A peer may host hundreds, and `--json` has them all.
const MAX_LISTED: usize = 12;
pub const FULL_HOME: &str = "Two other peers run at this address, and a cell seats only two of one address, so this peer may \
                             host few cells. In a small world it takes the seats of a housemate who quits, and a peer \
                             that is always on goes first.";

pub fn describe(status: &Status, silence: Option<Silence>, reader: &Reader) -> String {
    let mut sheet = Sheet::default();
    sheet.section("Peer", [status.peer.to_string()]);
    sheet.section("World", [format!("{:.8}, reached at {}", status.world, status.addr)]);
    sheet.section("ALARM", alarms(status, reader).flat_map(|alarm| wrap(&alarm)));
    sheet.section("Invited", invited(status).iter().flat_map(|words| wrap(words)));
    sheet.section("Reach", reach(status));
    sheet.section("Player", [status.cell.map_or("not in play yet".into(), |cell| format!("in cell {cell}"))]);
    sheet.section("Waiting", super::waiting::sentences(status, silence, reader).iter().flat_map(|it| wrap(it)));
    sheet.section("Updates", super::updates::sentences(status).iter().flat_map(|it| wrap(it)));
    if status.on_backup > 0 {
        let words = "cells rest on this peer and the backup that it has founded the world on. Keep both, until each has a whole group.";
        sheet.section("Backup", wrap(&format!("{} {words}", status.on_backup)));
    }
    sheet.section("BACKUP", backup_troubles(status).flat_map(|it| wrap(&it)));
    for successor in &status.successors {
        sheet.section("Successor", wrap(&super::successors::with_advice(successor, reader)));
    }

    let Status { contacts, partners, partners_down, .. } = status;
    let round_trip = status.round_trip_ms.map(|ms| format!(", {ms} ms away")).unwrap_or_default();
    sheet.section("Network", [format!("{contacts} contacts; {partners} partners{round_trip}, {partners_down} down")]);
    let untold = silence.filter(|it| status.waiting.is_empty() && (it.is_at_this_end() || status.hosted.is_empty()));
    sheet.section("", untold.into_iter().flat_map(|it| wrap(&it.sentence(reader))));

    let dht = |answers| match answers {
        true if status.dht_refuses => "answers, but STORES NOTHING: friends cannot find a new address through it",
        true => "answers",
        false => "DOES NOT ANSWER: friends cannot find a new address through it",
    };
    sheet.section("DHT", status.dht_answers.map(|answers| dht(answers).to_owned()));

    let shared = if status.uplink.is_shared { ", filled by something else in this home" } else { "" };
    let capacity = status.uplink.kbit.map(|kbit| format!("{:.1} Mbit/s{shared}", f64::from(kbit) / 1e3));
    let sent = status.uplink.sent.iter().filter(|(_, sent)| **sent > 0);
    let sent = list(sent.map(|(kind, sent)| format!("{kind} {}", bytes(*sent))));
    sheet.section("Uplink", [capacity.unwrap_or("not measured yet".into()), format!("sent: {sent}")]);

    let stalled = wrap(&format!("STALLED: {}", stalled(reader))).into_iter().filter(|_| status.disk_stalled);
    let disk = [format!("{} of chunks", bytes(status.chunk_bytes))];
    sheet.section("Disk", disk.into_iter().chain(stalled));
    sheet.section("Folder", status.restored.into_iter().flat_map(|why| wrap(&restored(why, reader))));
    sheet.section("Limit", status.at_limit.into_iter().flat_map(|limit| wrap(&at_limit(limit, reader))));
    sheet.section("Home", wrap(FULL_HOME).into_iter().filter(|_| status.home_is_full));
    sheet.section("Warning", status.dominated.first().into_iter().flat_map(|it| wrap(&dominated(it))));
    sheet.section("Copying", (!status.copying.is_empty()).then(|| format!("cells {}", list(&status.copying))));
    sheet.section("Relaying", (status.feeding > 0).then(|| format!("events to {} watchers", status.feeding)));

    let mut hosted: Vec<_> = status.hosted.iter().collect();
    hosted.sort_by_key(|hosted| (trouble(hosted).is_none(), !hosted.awake, hosted.cell));
    let coordinated = hosted.iter().filter(|hosted| hosted.role == Role::Coordinator).count();
    let total = format!("{} of the world's cells, coordinating {coordinated}", hosted.len());
    let more = (hosted.len() > MAX_LISTED).then(|| format!("and {} more", hosted.len() - MAX_LISTED));
    sheet.section("Hosting", [total].into_iter().chain(hosted.iter().take(MAX_LISTED).map(|h| row(h))).chain(more));

    if status.restored.is_none() && hosted.iter().any(|hosted| hosted.role == Role::Unconfirmed) {
        sheet.line("");
        sheet.line(
            "An unconfirmed replica has restarted and cannot prove that its disk is no old backup. It votes again",
        );
        sheet.line(
            "once a majority of the other voters has answered, so after a reboot a cell may need one more voter.",
        );
        sheet.line(&format!("If none will come, {}.", reader.run("vouch --help", "press “What if nobody comes?”")));
    }
    sheet.0
}

fn invited(status: &Status) -> Option<String> {
    if status.admission != Admission::Admitted {
        return Some(format!("NOT ADMITTED: {}", status.admission));
    }
    let above = status.lineage.iter().rev().skip(1).map(|it| player(it.peer, it.name.as_deref()));
    let above: Vec<_> = above.collect();
    (!above.is_empty()).then(|| format!("by {}, who founded the world", above.join(", who was invited by ")))
}

/// In sentences.
pub fn backup_troubles(status: &Status) -> impl Iterator<Item = String> {
    status.births_wait.iter().chain(&status.backup_failure).cloned()
}

/// The first of each kind, since one cause is seldom confined to one cell.
pub fn alarms(status: &Status, reader: &Reader) -> impl Iterator<Item = String> {
    status.alarms.iter().filter_map(|alarm| {
        let mut alike = status.alarms.iter().filter(|other| other.trouble == alarm.trouble);
        alike.next().filter(|first| *first == alarm)?;
        let others: Vec<_> = alike.take(MAX_LISTED).map(|other| other.cell).collect();
        let same = (!others.is_empty()).then(|| format!(" The same in cells {}.", list(others)));
        let how = (alarm.trouble == Trouble::Forked).then(|| format!(" To join afresh, {}.", reader.join_afresh()));
        Some(format!("{alarm}.{}{}", same.unwrap_or_default(), how.unwrap_or_default()))
    })
}

pub fn restored(why: Restored, reader: &Reader) -> String {
    let words = match why {
        Restored::Copied => {
            "This folder has been copied, moved or restored since it last ran, so it saves nothing until other voters \
             confirm it. If it was the last to leave there are none."
        }
        Restored::Contested => {
            "Another player's peer says that this folder is an old copy, or its files suggest so, or its disk is in another \
             machine. It saves nothing until other voters confirm it. If its disk has not been restored, and no clone of it has run, \
             `driftmoor vouch` opens it, once any peer that says otherwise is expelled. Otherwise put the newest \
             copy back, if there is one."
        }
        Restored::Outdated => {
            "This folder is an old copy, or has lost its log. It saves nothing until other voters confirm it. Put the \
             newest copy back, or ask your friends to come online: it takes all that they have. If it still waits after \
             that, nobody can show that they have everything."
        }
    };
    format!("{words} Then {} to go on from it in a successor world.", reader.refound())
}

fn dominated(Dominated { invited_by, cells, .. }: &Dominated) -> String {
    format!(
        "In {} of this peer's cells most voters came by one invite of {invited_by:.8}'s, or were invited by those who did. \
         If they all leave at once, those cells freeze. Keep more peers online that came by other invites.",
        cells.len()
    )
}

pub fn stalled(reader: &Reader) -> String {
    format!(
        "Writes have stopped completing, so this peer saves nothing. Make room on the disk, or raise {}. If its folder was \
         moved or unplugged while it ran, put that back.",
        reader.name(Setting::MAX_DISK)
    )
}

pub fn at_limit(limit: Limit, reader: &Reader) -> String {
    let flag = reader.name(match limit {
        Limit::Disk => Setting::MAX_DISK,
        Limit::Upload => Setting::MAX_UPLOAD,
    });
    let words =
        format!("This peer is near its {flag}, so it takes no more cells and may hand some on. Raise it if you can");
    match (limit, reader) {
        (Limit::Disk, Reader::Terminal(dir)) if dir.join(store::ANCESTORS_DIR).exists() => {
            format!("{words}, or move or delete the old worlds in {}", dir.join(store::ANCESTORS_DIR).display())
        }
        _ => words,
    }
}

fn reach(status: &Status) -> impl Iterator<Item = String> {
    let kind = match status.reach {
        _ if status.through_door.is_some() => "behind a firewall that passes no UDP",
        Reach::Unknown if status.is_hidden => "behind a router, of a kind that is not known yet",
        Reach::Unknown => "not known yet",
        Reach::Open => "open: anybody can call this peer",
        Reach::Cone => "behind a router through which holes can be punched",
        Reach::Symmetric => "behind a symmetric router: most peers behind routers are reached through a third",
    };
    let details = [
        status.through_door.as_ref().map(|door| format!("all goes through the door at {door}")),
        status.mapped.map(|mapped| format!("the router forwards {mapped}")),
        status.go_between.map(|peer| format!("strangers call through {peer:.8}")),
        (status.detours > 0).then(|| format!("{} of the partners by way of a third peer", status.detours)),
    ];
    [kind.into()].into_iter().chain(details.into_iter().flatten())
}

fn row(hosted: &Hosted) -> String {
    let Hosted { cell, epoch, voters_up, .. } = hosted;
    let role = format!("{:?}", hosted.role).to_lowercase();
    let state = trouble(hosted).unwrap_or(if hosted.awake { "awake" } else { "asleep" });
    format!("cell {cell:<7} {role:<12} epoch {epoch:<4} {voters_up}/{} voters up  {state}", hosted.voters.len())
}

fn trouble(hosted: &Hosted) -> Option<&'static str> {
    match hosted.role {
        Role::Unconfirmed => Some("waiting to be confirmed"),
        _ if hosted.lacks_majority() => Some("NO MAJORITY"),
        _ => None,
    }
}
