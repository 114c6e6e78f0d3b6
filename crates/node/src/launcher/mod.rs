//! The launcher: what the program is when it is started with no arguments, as by a double click.
//!
//! It serves a page on which a player founds or joins worlds, and it runs a peer for each as a child process. It knows
//! nothing that the command line does not: each button is a command, and each setting a line of `config.toml`.
//!
//! ```text
//! DIR/             the first world, which commands use unless they are given another --dir
//! DIR-2/, DIR-3/   later worlds
//! DIR-launcher/    its lock and address, the peers' logs, and a backup on its way to or from the browser
//! ```

mod access;
mod api;
mod folders;
mod parting;
mod peers;
mod successors;
mod worlds;

use std::net::{Ipv4Addr, SocketAddr};
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use store::Folder;
use tokio::sync::{Mutex, Notify, oneshot};
use tokio::time::timeout;

use self::access::Access;
use self::folders::Folders;
pub use self::parting::check_start;
use self::peers::Peers;
pub use self::successors::ancestors_folder;
use crate::App;
use crate::http::listener::Caller;
use crate::http::site::Site;
use crate::words::output::print;

/// The page that a game must have in order to have a launcher.
pub const PAGE: &str = "/launcher.html";
/// Requests that are under way when it ends get this long.
const LAST_ANSWERS: Duration = Duration::from_secs(2);
const ADDRESS_FILE: &str = "address";

#[derive(clap::Parser)]
pub struct Options {
    /// Where the peer of each new world listens for other peers [default: a free port on every address]
    #[arg(long, value_name = "ADDR", env = "DRIFTMOOR_LISTEN")]
    listen: Option<SocketAddr>,
}

struct Launcher {
    app: App,
    listen: Option<SocketAddr>,
    access: Access,
    folders: Folders,
    peers: Peers,
    /// Held by whoever starts a peer or writes to a world's folder.
    turn: Mutex<()>,
    quit: Notify,
}

/// Runs until the player quits. If another launcher is running, it only opens that one's page.
pub async fn run(app: App, dir: &Path, options: Options) -> Result<()> {
    (app.page)(PAGE).context("this program was built without the launcher's page. See --help for its commands")?;
    let folders = Folders::beside(dir)?;
    let own = match Folder::lock(&folders.own()) {
        Err(store::Error::InUse(own)) => {
            let addr = std::fs::read_to_string(own.join(ADDRESS_FILE)).context("it is starting already. Try again")?;
            return show(&own, &addr);
        }
        locked => locked?,
    };
    let mut stop_requests = os::StopRequests::listen()?;
    os::prepare_to_host()?;
    let Site { listener, authority, .. } = Site::bind((Ipv4Addr::LOCALHOST, 0).into())?;
    own.save(ADDRESS_FILE, authority.as_bytes())?;
    let launcher = Arc::new(Launcher {
        app,
        listen: options.listen,
        access: Access::new(own.path())?,
        peers: Peers::new(own.path())?,
        folders,
        turn: Mutex::default(),
        quit: Notify::new(),
    });
    show(own.path(), &authority)?;
    print("Leave this running while you play. Quit on the page, or close this window, to hand over and leave.");

    let (close, closed) = oneshot::channel::<()>();
    let service = api::router(launcher.clone()).into_make_service_with_connect_info::<Caller>();
    let server = axum::serve(listener, service).with_graceful_shutdown(async { _ = closed.await });
    let server = tokio::spawn(server.into_future());
    tokio::select! { () = launcher.quit.notified() => {}, _ = stop_requests.next() => {} }
    drop(close);
    let _ = tokio::join!(launcher.peers.stop_all(), timeout(LAST_ANSWERS, server));
    Ok(())
}

fn show(own: &Path, addr: &str) -> Result<()> {
    let page = format!("http://{addr}/#ticket={}", access::issue_ticket(own)?);
    print(&format!("If your browser does not open, go to {page}"));
    let _ = os::open_in_browser(&page);
    Ok(())
}
