//! `cargo xtask play`: peer 0 is the visitor's, and a bot plays at each of the others.

use std::io::IsTerminal;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use anyhow::Result;
use tokio::signal::unix::{SignalKind, signal};

use crate::launcher::{Company, Launcher, MAX_PEERS};
use crate::{build_peer, root, web};

#[derive(clap::Args)]
pub struct Options {
    /// Peer processes, yours included. A world keeps the peers that it has had, since they hold its cells
    #[arg(long, value_name = "N", default_value_t = 16, value_parser = clap::value_parser!(u16).range(1..=MAX_PEERS as i64))]
    peers: u16,
    /// Where the world is kept. Remove it to begin again [default: out/play]
    #[arg(long, value_name = "D")]
    dir: Option<PathBuf>,
    /// Your name, in a new world. Without one, the page asks
    #[arg(long, default_value = "", hide_default_value = true)]
    name: String,
    // Off, as `driftmoor new --sandbox` is, whose comment says why and when. What it saves was not measured.
    /// Make a new world a sandbox, in which gathering and travel are instant and free
    #[arg(long)]
    sandbox: bool,
    /// Who plays at the other peers
    #[arg(long, value_name = "WHO", default_value = "bots")]
    company: Company,
    /// Run this `driftmoor` binary, and build nothing
    #[arg(long, value_name = "PATH")]
    program: Option<PathBuf>,
}

pub fn play(options: Options) -> Result<()> {
    let program = options.program.clone().map_or_else(build, Ok)?;
    let dir = options.dir.clone().unwrap_or_else(|| root().join("out/play"));
    tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build()?.block_on(async {
        let (mut interrupt, mut terminate) = (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
        let mut launcher = Launcher::new(program.clone(), &dir, options.company)?;
        let ended = tokio::select! {
            failed = host(&mut launcher, &options, &program) => failed,
            _ = interrupt.recv() => Ok(()),
            _ = terminate.recv() => Ok(()),
        };
        launcher.stop().await;
        println!("\nAll peers have stopped. The world is kept in {}.", shown(&dir));
        ended
    })
}

/// Without the page there is still a world to play in a terminal.
fn build() -> Result<PathBuf> {
    if let Err(error) = web::build() {
        eprintln!("warning: the game's page was not built: {error:#}");
    }
    build_peer()
}

/// Ends only if something fails.
async fn host(launcher: &mut Launcher, options: &Options, program: &Path) -> Result<()> {
    let page = launcher.start(options.peers.into(), &options.name, options.sandbox).await?;
    let (program, folder) = (shown(program), shown(&launcher.visitors_folder()));
    println!(
        "
The world is up. Play in a browser:

    {page}

or in another terminal:

    export DRIFTMOOR_DIR={folder}
    {program} look
    {program} act say hello
    {program} act --help
    {program} status

Ctrl-C stops all peers. The world will be here next time."
    );
    if std::io::stdout().is_terminal() {
        open_in_browser(&page);
    }
    launcher.run().await
}

/// If this fails, the address has been printed.
fn open_in_browser(page: &str) {
    let opener = if cfg!(target_os = "macos") { "open" } else { "xdg-open" };
    let _ = Command::new(opener).arg(page).stdin(Stdio::null()).stdout(Stdio::null()).stderr(Stdio::null()).spawn();
}

/// A path as it would be typed in the current directory.
fn shown(path: &Path) -> String {
    let here = std::env::current_dir().unwrap_or_default();
    path.strip_prefix(here).unwrap_or(path).display().to_string()
}
