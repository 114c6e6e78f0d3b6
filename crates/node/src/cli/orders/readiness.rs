//! Whether enough peers have a release for it to be ordered, which cannot be undone.

use std::time::Duration;

use anyhow::{Result, ensure};
use protocol::{Amendment, Overview};

use crate::Client;
use crate::reports::overview::percent;

/// Those who are too old lose their seats at once. A fifth is well within what a world takes when peers log off together.
const READY_PERCENT: u64 = 80;
/// Longer than a count is kept among a few, and than they take to find each other again after an outage.
const RECOUNT_AFTER: Duration = Duration::from_secs(4);
const RECOUNTS: u32 = 2;

struct Count {
    overview: Overview,
    /// The other members of this peer's groups.
    partners: u32,
    partners_down: u32,
}

/// Fails unless enough peers have these rules.
pub async fn check(client: &Client, rules: u16) -> Result<Overview> {
    let count = async |is_recount| {
        if is_recount {
            tokio::time::sleep(RECOUNT_AFTER).await;
            // It is answered only if this peer reaches the root, and that can commit.
            client.order(Amendment::default(), true).await?;
        }
        let protocol::Status { partners, partners_down, .. } = client.status().await?;
        Ok(Count { overview: client.overview().await?, partners, partners_down })
    };
    judge(rules, count).await
}

/// A count takes the silent for offline, and so misses whoever this peer could not reach just then. If that includes any
/// of its partners, only several counts in a row will do.
async fn judge(rules: u16, mut count: impl AsyncFnMut(bool) -> Result<Count>) -> Result<Overview> {
    let mut recounts = 0;
    loop {
        let Count { overview, partners, partners_down } = count(recounts > 0).await?;
        ensure!(
            overview.peers + partners_down > partners,
            "nothing was ordered: only {} peers could be counted, and more are online. Try again, or add --anyway",
            overview.peers
        );
        // A part of the world that has not answered counts as not ready.
        let ready = (percent(&overview.releases, |it| it >= rules) as f64 * overview.coverage).round() as u64;
        ensure!(
            ready >= READY_PERCENT,
            "nothing was ordered: only {ready}% of the peers that are online have this release, and the rest could \
             neither play nor host. Wait for {READY_PERCENT}%, or add --anyway"
        );
        if overview.peers > partners || recounts == RECOUNTS {
            return Ok(overview);
        }
        recounts += 1;
    }
}

#[cfg(test)]
mod tests {
    use protocol::ReleaseCount;

    use super::*;

    /// By a peer with four partners.
    fn counted(ready: u32, unready: u32, partners_down: u32, coverage: f64) -> Count {
        let releases = [(2, ready), (1, unready)].map(|(rules, peers)| ReleaseCount { rules, peers }).into();
        let overview = Overview { peers: ready + unready, coverage, releases, ..Overview::default() };
        Count { overview, partners: 4, partners_down }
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

    #[tokio::test]
    async fn a_friend_who_stays_offline_holds_up_no_release() {
        assert!(is_ordered_after([counted(4, 1, 0, 1.0)]).await);
        assert!(is_ordered_after([(); 3].map(|()| counted(3, 0, 2, 1.0))).await);
    }
}
