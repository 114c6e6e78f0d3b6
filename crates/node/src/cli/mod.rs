//! A game's command. `new`, `join` and `run` are the peer; the others are clients of a running one.

mod doctor;
mod hyphens;
mod invitations;
mod moderation;
mod names;
mod orders;
mod plain;
pub mod players;
mod vouch;

use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::Result;
use clap::{CommandFactory, FromArgMatches, Parser, Subcommand};

pub use self::plain::{Plain, exit_status};
use self::reader::Reader;
use crate::backup::command::Backup;
use crate::backup::refound::{Leeway, Members, Refounding};
use crate::backup::sources::Sources;
use crate::host::Hosting;
use crate::host::Start;
use crate::options::Options;
use crate::reports::{overview, status};
pub use crate::reports::{silence, successors, updates, waiting};
use crate::succession::{self, founding};
use crate::words::output;
pub use crate::words::output::{complain, print, report_lost_output};
pub use crate::words::{reader, text};
use crate::{App, Client, launcher};

/// A player's secret key, as `key export` prints it.
pub mod key {
    pub use crate::key::*;
}

/// A game's own subcommands. [`Plain`] will do for any.
pub trait Play: Subcommand {
    fn run(self, dir: &Path) -> impl Future<Output = Result<ExitCode>>;

    /// The longest name that the game keeps whole, in bytes.
    const MAX_NAME: usize = usize::MAX;

    /// Adds each name that this player is shown, with the key that goes with it. It may be cut short.
    fn names_shown(_dir: &Path, _names: &mut Vec<(wire::PlayerId, String)>) -> impl Future<Output = Result<()>> {
        async { Ok(()) }
    }
}

#[derive(Parser)]
#[command(version, max_term_width = 110)]
struct Cli<P: Play> {
    #[arg(long, global = true, value_name = "D", env = "DRIFTMOOR_DIR")]
    dir: Option<PathBuf>,
    #[command(subcommand)]
    command: Option<Command<P>>,
}

#[derive(Subcommand)]
enum Command<P: Play> {
    /// Open the page where you found, join and come back to worlds. This is what it does with no command
    Launcher(launcher::Options),
    /// Found a world, and host it in the foreground
    New {
        /// How many cells it has. One that nobody has entered costs nothing
        #[arg(long, value_name = "N", default_value_t = 200_000)]
        #[arg(value_parser = clap::value_parser!(u32).range(1..=MAX_CELLS))]
        cells: u32,
        // Gains a quick start: twelve keys' work took 32 s on a busy core. Off, since that work and the limit on hosts
        // at one address keep one machine from filling a group. Turn it on only if every peer is yours. See
        // journal/strangers.md.
        /// For a world on one machine: keys cost no work, and any number of hosts may share an address
        #[arg(long)]
        local: bool,
        // Gains any action at once, which saves time that was not measured. Off, since the costs are the game. Turn it
        // on for tests and load. See "What the next reader found" in journal/changed-tests.md: it has no entry of its
        // own.
        /// For trying things out: the game lets players act and travel without its usual costs
        #[arg(long, env = "DRIFTMOOR_SANDBOX")]
        sandbox: bool,
        // Gains cells whose voters never meet again, in a world too small to thaw by itself. Off, since friends can be
        // asked to meet, and should not wait for a custodian. Turn it on for a few dozen strangers who may not return.
        // See journal/thaws-by-default.md.
        /// Thaw cells from nine players online, and not only from 200. A cell that has lost its majority then also resumes once
        /// its voters have come back one at a time, but a bare majority may have to wait for a second cell. It cannot be changed later
        #[arg(long)]
        thaws: bool,
        /// Make it of the best copies in these backups or data folders. Unlike with `refound`, everybody needs a new invite
        #[arg(long, value_name = "FILE", num_args = 1.., conflicts_with = "cells")]
        from: Vec<PathBuf>,
        #[command(flatten)]
        leeway: Leeway,
        // Gains a spread over providers that have many address blocks. Spreading took `blackout` from 502 frozen cells
        // of 3,000 to none, but what a table adds to address blocks was not measured. Off, since the founder must
        // supply the data, and no real data has been tried. Give it for a large world on the internet. See
        // journal/spread.md.
        /// Routing data, a prefix and its AS number on each line, by which groups are spread over providers [default: by address blocks]
        #[arg(long, value_name = "FILE")]
        providers: Option<PathBuf>,
        #[command(flatten)]
        options: Options,
    },
    /// Join a world, and host it in the foreground
    Join {
        /// What `driftmoor invite` printed for a player of that world
        #[arg(env = "DRIFTMOOR_INVITE", hide_env_values = true, required = true)]
        invite: Vec<String>,
        #[command(flatten)]
        options: Options,
    },
    /// Come back to the folder's world, on the same addresses unless others are given
    Run(Options),
    /// When this folder's world cannot go on: found its successor, with the same islands, avatars and members. A running
    /// peer moves there, and otherwise this hosts it in the foreground. Nothing is erased
    Refound {
        /// Backups or data folders to use, beside this folder and the copies of friends who are online
        #[arg(long, value_name = "FILE", num_args = 1..)]
        from: Vec<PathBuf>,
        #[command(flatten)]
        consent: founding::Consent,
        #[command(flatten)]
        options: Options,
    },
    /// Try a backup out, in a copy of its world for you alone. Nobody is told, and the copy is deleted when you quit
    Rehearse {
        /// Backups or data folders. You play with the key of --dir, which is only read
        #[arg(required = true, value_name = "FILE")]
        from: Vec<PathBuf>,
        /// Also quit when standard input ends
        #[arg(long)]
        leave_with_input: bool,
    },
    /// Go on with your avatar in the successor that a friend has founded. `status` says what you would lose. A running peer
    /// moves there, and otherwise this hosts it in the foreground. Nothing is erased
    Follow {
        /// The beginning of its id, if there are several
        world: Option<String>,
        #[command(flatten)]
        options: Options,
    },
    /// Print the address of the game's page, which is new at each start
    Page,
    #[command(flatten)]
    Invitations(invitations::Command),
    #[command(flatten)]
    Moderation(moderation::Command),
    #[command(flatten)]
    Orders(orders::Command),
    /// Show how this peer is doing, and what it hosts
    Status {
        /// Print one JSON object
        #[arg(long)]
        json: bool,
    },
    #[command(flatten)]
    Play(P),
    /// Say what is wrong with this peer's disk, clock, reachability or uplink, and what to do. Exits 1 on a problem
    Doctor,
    /// After a reboot, give your word that this folder is no old copy, so that its cells need not wait for one more voter
    ///
    /// If it has in fact been restored from a snapshot of the whole disk, or a clone of it has run elsewhere, other players may
    /// lose saved actions for good. Waiting for one more voter is safe, unless a second disk of the group has gone back too.
    Vouch {
        /// Withdrawn. It only says what to do instead
        #[arg(long = "not-a-copy", alias = "accept-loss", hide = true)]
        wants_rollback: bool,
    },
    /// Show the whole world: who is online and where, frozen cells, waits, refusals, joins and releases
    Overview {
        /// Print it as the client API gives it
        #[arg(long)]
        json: bool,
    },
    /// Save the world: every cell that answers while this peer runs, and otherwise what this folder has. The moderators'
    /// inbox is left out. `refound --from` makes a successor of it
    Backup(Backup),
    /// Take your key, and with it your avatar, to another machine
    #[command(subcommand)]
    Key(key::Command),
    /// Print a script that completes these commands in your shell
    Completions { shell: clap_complete::Shell },
}

/// Leaves the numbers above for the peer's own use.
const MAX_CELLS: i64 = 1 << 30;

pub fn main<P: Play>(app: App) -> ExitCode {
    os::share_one_heap();
    crate::panics::abort_unless_contained();
    let app = App { game: game::guard::guarded(app.game), ..app };
    let words = hyphens::parse(grammar::<P>(app), std::env::args_os());
    let status = match words.and_then(|words| Cli::<P>::from_arg_matches(&words)) {
        Ok(cli) => game::guard::contain(None, || start(app, cli)).unwrap_or_else(|| {
            let cause = game::guard::take_fault().map(|fault| format!(" ({fault})")).unwrap_or_default();
            complain(&format!("the game's rules have a bug{cause}. Report it, and try again with a mended program"));
            ExitCode::FAILURE
        }),
        Err(usage) if usage.use_stderr() => usage.exit(),
        Err(help) => {
            output::note(help.print());
            ExitCode::SUCCESS
        }
    };
    if report_lost_output() { ExitCode::FAILURE } else { status }
}

fn start<P: Play>(app: App, cli: Cli<P>) -> ExitCode {
    let Some(dir) = cli.dir.or_else(|| os::data_dir(app.name)) else {
        complain("there is no home directory. Name a data folder with --dir");
        return ExitCode::FAILURE;
    };
    let (runtime, work) =
        (tokio::runtime::Builder::new_current_thread().enable_all().build(), run(app, dir.clone(), cli.command));
    runtime.map_err(Into::into).and_then(|runtime| runtime.block_on(work)).unwrap_or_else(|error| {
        complain(&reader::explain(&error, &dir));
        ExitCode::FAILURE
    })
}

fn grammar<P: Play>(app: App) -> clap::Command {
    let usual = os::data_dir(app.name).unwrap_or_default();
    let folder = format!("The data folder: your key, and your share of the world [default: {}]", usual.display());
    let has_launcher = (app.page)(launcher::PAGE).is_some();
    Cli::<P>::command()
        .name(app.name)
        .about(app.about)
        .long_about(None)
        .mut_arg("dir", |dir| dir.help(folder))
        .subcommand_required(!has_launcher)
        .arg_required_else_help(!has_launcher)
        .mut_subcommand("launcher", |launcher| launcher.hide(!has_launcher))
}

async fn run<P: Play>(app: App, dir: PathBuf, command: Option<Command<P>>) -> Result<ExitCode> {
    let command = command.unwrap_or_else(|| Command::Launcher(launcher::Options::parse_from([app.name])));
    if let Command::New { options, .. } | Command::Join { options, .. } = &command {
        let name = options.name.clone().or(Options::in_folder(&dir)?.name).unwrap_or_default();
        let most = P::MAX_NAME;
        anyhow::ensure!(
            name.trim().len() <= most,
            "a name has at most {most} letters, and fewer if they are not plain ones"
        );
    }
    match command {
        Command::Launcher(options) => launcher::run(app, &dir, options).await?,
        Command::New { cells, local, sandbox, thaws, from, leeway, providers, options } => {
            let providers = providers.as_deref().map(crate::providers::read).transpose()?;
            let admission = if local { wire::Admission::Relaxed } else { wire::Admission::Guarded };
            let start = if from.is_empty() {
                Start::New { cells, admission, sandbox, thaws, providers }
            } else {
                let members = Members::New { local, sandbox, thaws, providers };
                let sources =
                    Sources::read(app.game, &from, leeway)?.completed(app.game, options.restore_from.as_deref())?;
                let refounding = Refounding::of(app.game, sources, members, leeway)?;
                if let Some(objection) = refounding.objection(&from, leeway) {
                    anyhow::bail!("{objection} To do without, give `new --from` the option --partial, in a terminal");
                }
                Start::Refound(Box::new(refounding))
            };
            Hosting::new(app, &dir, options).run(start).await?
        }
        Command::Join { invite, options } => {
            let old_folder = |world: &_| launcher::ancestors_folder(&os::data_dir(app.name)?, app.game, world);
            let pasted = invite.join(" ");
            let invite = pasted.parse()?;
            launcher::check_start(&dir, &pasted)?;
            let start = succession::before_joining(app, &dir, invite, &options, old_folder).await?;
            Hosting::new(app, &dir, options).run(start).await?
        }
        Command::Run(options) => {
            launcher::check_start(&dir, "")?;
            Hosting::new(app, &dir, options).run(Start::Run).await?
        }
        Command::Refound { from, consent, options } => founding::refound(app, &dir, &from, consent, options).await?,
        Command::Rehearse { from, leave_with_input } => {
            succession::rehearsal::rehearse(app, &dir, &from, leave_with_input).await?
        }
        Command::Follow { world, options } => {
            launcher::check_start(&dir, "")?;
            succession::follow(app, &dir, world.as_deref(), options).await?
        }
        Command::Page => print(&client::Address::in_folder(&dir)?.page().await?),
        Command::Moderation(command) => print(&command.run::<P>(&dir).await?),
        Command::Invitations(command) => print(&command.run::<P>(&dir).await?),
        Command::Orders(command) => print(&command.run(&dir).await?),
        Command::Status { json } => {
            let status = Client::in_folder(&dir).await?.status().await?;
            let words = || status::describe(&status, silence::Silence::of(&status, &dir, app.game), &Reader::of(&dir));
            print(&if json { serde_json::to_string(&status)? } else { words() });
        }
        Command::Overview { json } => {
            let overview = Client::in_folder(&dir).await?.overview().await?;
            print(&if json { serde_json::to_string(&overview)? } else { overview::describe(&overview) });
        }
        Command::Play(command) => return command.run(&dir).await,
        Command::Doctor => return Ok(doctor::doctor(&dir, app.game).await),
        Command::Vouch { wants_rollback } => print(&vouch::vouch(&dir, wants_rollback).await?),
        Command::Backup(backup) => return backup.run(app.game, &dir).await,
        Command::Key(command) => {
            print(&command.run(&dir, app.game).await?);
            // Its owner may now give up the only other copy.
            output::note(os::sync_output());
        }
        Command::Completions { shell } => {
            let mut script = Vec::new();
            clap_complete::generate(shell, &mut grammar::<P>(app), app.name, &mut script);
            print(&String::from_utf8_lossy(&script));
        }
    }
    Ok(ExitCode::SUCCESS)
}
