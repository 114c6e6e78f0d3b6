//! Whether enough peers have a release for it to be ordered, which cannot be undone.

use std::time::Duration;

use anyhow::{Result, ensure};
use protocol::{Amendment, FriendsRelease, Overview, ReleaseCount};

use crate::Client;
use crate::reports::overview::percent;
use crate::reports::updates::recent;

/// Those who are too old lose their votes at once. A fifth is well within what a world takes when peers log off together.
const READY_PERCENT: u64 = 80;
/// Longer than a count is kept among a few, and than they take to find each other again after an outage.
const RECOUNT_AFTER: Duration = Duration::from_secs(4);
const RECOUNTS: u32 = 2;

struct Count {
    overview: Overview,
    /// The other members of this peer's groups.
    partners: u32,
    partners_down: u32,
    friends: Vec<FriendsRelease>,
}

impl Count {
    /// Those online, and the recent voters who are not, as they were last seen. A large world replaces its absent voters in seconds.
    fn releases(&self) -> Vec<ReleaseCount> {
        let absent = recent(&self.friends).filter(|it| !it.is_online);
        let absent = absent.map(|it| ReleaseCount { rules: it.rules.unwrap_or(0), peers: 1 });
        let strangers =
            self.partners_down.saturating_sub(self.friends.iter().filter(|it| !it.is_online).count() as u32);
        let strangers = ReleaseCount { rules: 0, peers: strangers };
        self.overview.releases.iter().cloned().chain(absent).chain([strangers]).collect()
    }
}

/// Fails unless enough peers have these rules.
pub async fn check(client: &Client, rules: u16) -> Result<Overview> {
    let count = async |is_recount| {
        if is_recount {
            tokio::time::sleep(RECOUNT_AFTER).await;
            // It is answered only if this peer reaches the root, and that can commit.
            client.order(Amendment::default(), true).await?;
        }
        let protocol::Status { partners, partners_down, friends, .. } = client.status().await?;
        Ok(Count { overview: client.overview().await?, partners, partners_down, friends })
    };
    judge(rules, count).await
}

/// A count takes the silent for offline, and so misses whoever this peer could not reach just then. If that includes any
/// of its partners, only several counts in a row will do.
async fn judge(rules: u16, mut count: impl AsyncFnMut(bool) -> Result<Count>) -> Result<Overview> {
    let mut recounts = 0;
    loop {
        let count = count(recounts > 0).await?;
        let (releases, Count { overview, partners, partners_down, .. }) = (count.releases(), count);
        ensure!(
            overview.peers + partners_down > partners,
            "nothing was ordered: only {} peers could be counted, and more are online. Try again, or add --anyway",
            overview.peers
        );
        // A part of the world that has not answered counts as not ready.
        let ready = (percent(&releases, |it| it >= rules) as f64 * overview.coverage).round() as u64;
        ensure!(
            ready >= READY_PERCENT,
            "nothing was ordered: only {ready}% of the peers that are online, or lately were, have this release, and the \
             rest could not play until they update. `driftmoor status` names them. Wait for {READY_PERCENT}%, or add --anyway"
        );
        if overview.peers > partners || recounts == RECOUNTS {
            return Ok(overview);
        }
        recounts += 1;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// By a peer with four partners.
    fn counted(ready: u32, unready: u32, partners_down: u32, coverage: f64) -> Count {
        let releases = [(2, ready), (1, unready)].map(|(rules, peers)| ReleaseCount { rules, peers }).into();
        let overview = Overview { peers: ready + unready, coverage, releases, ..Overview::default() };
        Count { overview, partners: 4, partners_down, friends: Vec::new() }
    }

    async fn is_ordered_after(counts: impl IntoIterator<Item = Count>) -> bool {
        let mut counts = counts.into_iter();
        judge(2, async |_| Ok(counts.next().expect("it asks for no more counts"))).await.is_ok()
    }

    #[tokio::test]
    async fn no_release_follows_from_a_partial_count() {
        assert!(!is_ordered_after([counted(1, 0, 0, 1.0)]).await);
        assert!(!is_ordered_after([counted(1, 0, 4, 1.0), counted(1, 4, 0, 1.0)]).await);
        assert!(!is_ordered_after([counted(500, 0, 0, 0.5)]).await);
    }

    /// Ann is alone online. Each friend was last seen with these rules, so many days ago.
    fn alone(friends: [(Option<u16>, u64); 4]) -> Count {
        let friend = |(rules, days): (_, u64)| FriendsRelease {
            friend: protocol::Friend {
                peer: wire::PeerId([0; 32]),
                name: None,
                last_seen: Some((999 - days) * 86_400),
            },
            is_online: false,
            rules,
            cannot_talk: false,
            protocol: None,
        };
        Count { friends: friends.map(friend).into(), ..counted(1, 0, 4, 1.0) }
    }

    #[tokio::test]
    async fn friends_who_are_offline_count_as_they_were_last_seen_unless_that_was_long_before_the_rest() {
        assert!(is_ordered_after([counted(4, 1, 0, 1.0)]).await);
        for (friends, is_ordered) in [
            ([(Some(1), 0); 4], false),
            ([(None, 90); 4], false),
            ([(Some(2), 0), (Some(2), 0), (Some(1), 20), (None, 20)], false),
            ([(Some(2), 0), (Some(2), 0), (Some(2), 0), (Some(1), 0)], true),
            ([(Some(2), 0), (Some(1), 40), (Some(1), 40), (None, 40)], true),
        ] {
            assert_eq!(is_ordered_after([friends; 3].map(alone)).await, is_ordered, "{friends:?}");
        }
    }
}
