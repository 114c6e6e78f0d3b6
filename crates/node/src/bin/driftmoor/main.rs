//! The `driftmoor` command: the shell, with this game's rules, page and words.

mod act;
mod erase;
mod look;
mod own_copy;

use std::path::Path;
use std::process::ExitCode;

use driftmoor::cli::{Play, print};
use driftmoor::{App, File, Json};

type Client = client::Client<api::Driftmoor>;

const UNBUILT: &str = "This Driftmoor peer was built without the game's page. With Node.js installed, \
                       `cargo install` and `cargo xtask build` include it. Use one of those, \
                       or play with `driftmoor look` and `driftmoor act`.\n";

fn main() -> ExitCode {
    driftmoor::cli::main::<Command>(App {
        name: "driftmoor",
        about: "Driftmoor: a world of drifting islands, hosted by nobody but its players",
        game: &rules::Driftmoor,
        json: Json::of::<api::Driftmoor>(),
        page,
    })
}

#[derive(clap::Subcommand)]
enum Command {
    /// Show the island that you are on, and what you carry
    Look {
        /// Print one JSON object
        #[arg(long)]
        json: bool,
    },
    /// Show your friends, and your letters
    Letters,
    /// Show what players have left on an island: names, chat, the mural and a page of the logbook
    Read {
        /// [default: the one that you are in]
        #[arg(long, value_name = "N")]
        cell: Option<u32>,
        /// Counted from 1 [default: the latest]
        #[arg(long, value_name = "N")]
        page: Option<usize>,
    },
    /// As the founder or a moderator, remove something from any island
    Erase {
        /// [default: the one that you are in, or for a name, the one that its player is in]
        #[arg(long, global = true, value_name = "N")]
        cell: Option<u32>,
        #[command(subcommand)]
        what: erase::What,
    },
    /// Do something
    #[command(after_help = act::EXIT_CODES, subcommand_value_name = "ACTION", subcommand_help_heading = "Actions")]
    Act {
        /// Print the outcome as JSON
        #[arg(long, global = true)]
        json: bool,
        #[command(subcommand)]
        verb: act::Verb,
    },
}

impl Play for Command {
    const MAX_NAME: usize = rules::limits::MAX_NAME;

    async fn run(self, dir: &Path) -> anyhow::Result<ExitCode> {
        match self {
            Self::Look { json } => {
                print(&look::look(dir, json).await?);
                Ok(ExitCode::SUCCESS)
            }
            Self::Letters => look::letters(&Client::in_folder(dir).await?).await,
            Self::Read { cell, page } => {
                print(&erase::read(dir, cell, page).await?);
                Ok(ExitCode::SUCCESS)
            }
            Self::Erase { cell, what } => {
                print(&erase::erase(dir, cell, what).await?);
                Ok(ExitCode::SUCCESS)
            }
            Self::Act { json, verb } => Ok(act::act(dir, verb, json).await),
        }
    }

    async fn names_shown(dir: &Path, names: &mut Vec<(wire::PlayerId, String)>) -> anyhow::Result<()> {
        look::names(&Client::in_folder(dir).await?, names).await
    }
}

// `Built`: the game and the atlas, out of the binary itself.
include!(concat!(env!("OUT_DIR"), "/page.rs"));

fn page(path: &str) -> Option<File> {
    let name = match path {
        "/" => "index.html",
        "/atlas" => "atlas.html",
        path => path.trim_start_matches('/'),
    };
    let built = Built::get(name).map(|file| File { mime_type: file.metadata.mimetype().into(), contents: file.data });
    let unbuilt = || File { mime_type: "text/plain; charset=utf-8".into(), contents: UNBUILT.as_bytes().into() };
    built.or_else(|| (path == "/").then(unbuilt))
}
