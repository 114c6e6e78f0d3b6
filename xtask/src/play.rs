//! `cargo xtask play`: peer 0 is the visitor's, and a bot plays at each of the others.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result};
use client::Address;
use tokio::signal::unix::{SignalKind, signal};
use tokio::time::timeout;

use crate::local_world::LocalWorld;
use crate::{bots, cargo, root, run, target_dir};

/// It takes a second or two, so after this something is wrong.
const IN_PLAY_WITHIN: Duration = Duration::from_secs(60);

#[derive(clap::Args)]
pub struct Options {
    /// Peer processes, yours included. A world keeps the peers that it has had, since they hold its cells
    #[arg(long, value_name = "N", default_value_t = 16, value_parser = clap::value_parser!(u16).range(1..))]
    peers: u16,
    /// Where the world is kept. Remove it to begin again [default: out/play]
    #[arg(long, value_name = "D")]
    dir: Option<PathBuf>,
    /// Your name, in a new world
    #[arg(long, default_value = "Wanderer")]
    name: String,
}

pub fn play(options: Options) -> Result<()> {
    run(&mut cargo("build --release --package driftmoor"))?;
    let program = target_dir().join("release/driftmoor");
    let dir = options.dir.clone().unwrap_or_else(|| root().join("out/play"));
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
        let (mut interrupt, mut terminate) = (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
        let mut world = LocalWorld::new(program.clone(), dir.clone());
        let ended = tokio::select! {
            failed = host(&mut world, &options, &program) => failed,
            _ = interrupt.recv() => Ok(()),
            _ = terminate.recv() => Ok(()),
        };
        world.stop().await;
        println!("\nAll peers have stopped. The world is kept in {}.", shown(&dir));
        ended
    })
}

/// Ends only if something fails.
async fn host(world: &mut LocalWorld, options: &Options, program: &Path) -> Result<()> {
    let old = world.size();
    let peers = old.max(options.peers.into());
    if old == 0 {
        println!("Founding a world of {peers} peers...");
        world.start(0, &["new", "--name", &options.name])?;
    } else {
        println!("Waking the world, with {peers} peers...");
        (0..old).try_for_each(|peer| world.start(peer, &["run"]))?;
    }
    let visitor = world.client(0).await?;
    let in_play = timeout(IN_PLAY_WITHIN, visitor.scene()).await;
    in_play.context("the world did not come up. The peers' logs are beside their folders")?;
    let invite = visitor.invite().await?;
    for peer in 1..peers {
        if peer >= old {
            world.start(peer, &["join", &invite, "--name", &bots::name(peer)])?;
        }
        tokio::spawn(bots::play(world.client(peer).await?, visitor.clone()));
    }

    let page = Address::in_folder(&world.folder(0))?.page();
    let (program, folder) = (shown(program), shown(&world.folder(0)));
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
    std::future::pending().await
}

/// A path as it would be typed in the current directory.
fn shown(path: &Path) -> String {
    let here = std::env::current_dir().unwrap_or_default();
    path.strip_prefix(here).unwrap_or(path).display().to_string()
}
