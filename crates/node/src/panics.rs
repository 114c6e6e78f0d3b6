//! A panic ends the process at once, so that no thread goes on with a half-changed state.
//!
//! A game's rules are one exception: see [`game::guard`]. The DHT's library is the other. It shares no state with the peer, and it panics on ordinary faults, such as an
//! address that the machine has lost.

use std::panic::{self, AssertUnwindSafe};
use std::thread;

use futures_util::FutureExt;
use tokio::sync::oneshot;

/// What the library calls the thread that it starts for each node.
const DHT_THREAD: &str = "Mainline Dht actor thread";

tokio::task_local! {
    static CONTAINED: ();
}

pub fn abort_unless_contained() {
    let report = panic::take_hook();
    panic::set_hook(Box::new(move |panic| {
        if game::guard::expects(panic) {
            return tracing::debug!(%panic, "the game's rules have failed");
        }
        if CONTAINED.try_with(|()| ()).is_ok() || thread::current().name() == Some(DHT_THREAD) {
            return tracing::debug!(%panic, "the DHT's library has failed");
        }
        report(panic);
        std::process::abort();
    }));
}

/// Gives `None` if the work panics.
pub async fn contain<T>(work: impl Future<Output = Option<T>>) -> Option<T> {
    CONTAINED.scope((), AssertUnwindSafe(work).catch_unwind()).await.ok()?
}

/// The same on a thread that nothing waits for, since the work may also block for ever.
pub async fn contain_blocking<T: Send + 'static>(work: impl FnOnce() -> Option<T> + Send + 'static) -> Option<T> {
    let (tell, result) = oneshot::channel();
    thread::Builder::new().spawn(move || drop(tell.send(CONTAINED.sync_scope((), work)))).ok()?;
    result.await.ok()?
}

#[cfg(test)]
mod tests {
    use std::process::Command;

    use super::*;

    const IS_CHILD: &str = "DRIFTMOOR_TEST_PANICS";

    #[tokio::test]
    async fn the_process_outlives_the_dhts_panics_and_no_other() {
        if std::env::var_os(IS_CHILD).is_some() {
            abort_unless_contained();
            assert_eq!(contain::<()>(async { panic!() }).await, None);
            assert_eq!(contain_blocking::<()>(|| panic!()).await, None);
            for name in [DHT_THREAD, "peer"] {
                thread::Builder::new().name(name.into()).spawn(|| panic!()).unwrap().join().unwrap_err();
                println!("outlived {name}");
            }
            return;
        }
        let mut child = Command::new(std::env::current_exe().unwrap());
        child.args([thread::current().name().unwrap(), "--exact", "--nocapture"]).env(IS_CHILD, "true");
        let scratch = tempfile::tempdir().unwrap();
        let ended = child.current_dir(&scratch).output().unwrap();
        let said = String::from_utf8_lossy(&ended.stdout);
        assert!(said.contains(DHT_THREAD) && !said.contains("outlived peer") && !ended.status.success(), "{said}");
    }

    #[test]
    fn a_release_is_built_so_that_a_panic_can_be_contained() {
        let manifest = std::fs::read_to_string(concat!(env!("CARGO_MANIFEST_DIR"), "/../../Cargo.toml")).unwrap();
        let manifest: toml::Table = manifest.parse().unwrap();
        assert_eq!(manifest["profile"]["release"].get("panic"), None);
    }
}
