//! Who has yet to update, in words.

use std::time::SystemTime;

use protocol::{FriendsRelease, Status};
use wire::WIRE_VERSION;

use super::waiting::describe;
use crate::words::text::list;

/// Whoever was last seen this long before all the others has left the world, for all that anybody knows.
const RECENT_SECONDS: u64 = 30 * 24 * 3600;
const MAX_LISTED: usize = 12;

/// Those who are about, or were when this peer last had company.
pub fn recent(friends: &[FriendsRelease]) -> impl Iterator<Item = &FriendsRelease> {
    let latest = friends.iter().filter_map(|it| it.friend.last_seen).max().unwrap_or(0);
    let is_recent = move |seen: u64| latest - seen <= RECENT_SECONDS;
    friends.iter().filter(move |it| it.is_online || it.cannot_talk || it.friend.last_seen.is_none_or(is_recent))
}

/// None if all have the same release.
pub fn sentences(status: &Status) -> Vec<String> {
    compare(&status.friends, status.in_force.own_rules)
}

fn compare(friends: &[FriendsRelease], own_rules: u16) -> Vec<String> {
    let (mut cut_off, mut behind, mut ahead) = (Vec::new(), Vec::new(), Vec::new());
    for it in recent(friends) {
        match it.rules {
            _ if it.protocol > Some(WIRE_VERSION) => ahead.push(it),
            // It once had these base rules, and nobody goes back.
            Some(_) if it.protocol == Some(WIRE_VERSION) => ahead.push(it),
            None if !it.is_online => cut_off.push(it),
            Some(rules) if rules < own_rules => behind.push(it),
            Some(rules) if rules > own_rules => ahead.push(it),
            _ => {}
        }
    }
    let apart = " An earlier release cannot talk to this one, so they count as offline until then. Nothing is lost, and \
                 the world needs no successor.";
    let mut sentences = Vec::new();
    if !cut_off.is_empty() || !behind.is_empty() {
        let advice = if cut_off.is_empty() { "" } else { apart };
        sentences.push(format!("Yet to update: {}.{advice}", names(&[cut_off, behind].concat())));
    }
    if !ahead.is_empty() {
        sentences.push(format!("Update this program, since friends have a later one: {}.", names(&ahead)));
    }
    sentences
}

fn names(friends: &[&FriendsRelease]) -> String {
    let now = SystemTime::UNIX_EPOCH.elapsed().map_or(0, |since| since.as_secs());
    let name = |it: &&FriendsRelease| {
        let plain = || describe(&protocol::Friend { last_seen: None, ..it.friend.clone() }, now);
        match it.protocol {
            Some(protocol) => format!("{} (online with {})", plain(), wire::release_with(protocol)),
            None if it.is_online || it.cannot_talk => format!("{} (online)", plain()),
            None => describe(&it.friend, now),
        }
    };
    let more = (friends.len() > MAX_LISTED).then(|| format!("and {} more", friends.len() - MAX_LISTED));
    list(friends.iter().take(MAX_LISTED).map(name).chain(more))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn friend(name: &str, rules: Option<u16>, is_online: bool, protocol: Option<u16>) -> FriendsRelease {
        let friend = protocol::Friend { peer: wire::PeerId([0; 32]), name: Some(name.into()), last_seen: None };
        FriendsRelease { friend, is_online, rules, cannot_talk: protocol.is_some(), protocol }
    }

    #[test]
    fn friends_are_named_by_whether_they_are_behind_or_ahead() {
        let level = [friend("Ann", Some(7), false, None), friend("Newcomer", None, true, None)];
        assert_eq!(compare(&level, 7), [""; 0]);
        assert_eq!(compare(&[friend("Bo", Some(6), true, None)], 7), ["Yet to update: Bo (online)."]);
        let friends = [
            friend("Cy", None, false, Some(22)),
            friend("Di", None, false, None),
            friend("Ed", Some(8), false, None),
            friend("Flo", Some(7), false, Some(999)),
        ];
        let [behind, ahead] = compare(&friends, 7).try_into().unwrap();
        assert!(behind.starts_with("Yet to update: Cy (online with protocol 22 or 23), Di. An earlier"), "{behind}");
        assert!(ahead.ends_with("a later one: Ed, Flo (online with protocol 999)."), "{ahead}");
    }
}
