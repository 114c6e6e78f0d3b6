//! The two commands that do all set-up on a fresh machine.

mod checks;
mod cross;
mod dist;
mod launcher;
mod package;
mod play;
mod results;
mod tools;
mod typescript;
mod web;
mod wine;

use std::path::{Path, PathBuf};
use std::process::{Command, ExitCode};

use anyhow::{Context, Result, ensure};
use clap::Parser;

use crate::checks::Stage;

type Client = client::Client<api::Driftmoor>;

#[derive(Parser)]
#[command(bin_name = "cargo xtask")]
enum Task {
    /// Build, and start a local world in which bots keep you company
    Play(play::Options),
    /// Run every linter and every test
    Test {
        /// Only these, and the builds that they need
        stages: Vec<Stage>,
    },
    /// Run the real-time and browser tests many times under load, to find those that fail now and then
    Repeat(checks::repeat::Options),
    /// One stage by itself. `test` and `repeat` run this, so that each has its own log and priority
    #[command(hide = true)]
    Stage { stage: Stage, names: Vec<String> },
    /// Only check and test web/, in Node and in a browser
    TestWeb,
    /// Only build for Windows, and test that under Wine
    TestWindows,
    /// Check the dependencies against RustSec's advisories. It needs the network
    Advisories,
    /// Build target/release/driftmoor, with the game's page in it
    Build,
    /// Build the archives that players download, and their checksums, in target/dist
    Dist(dist::Options),
    /// Pack the crates and the TypeScript client for their registries, in target/package
    Package,
    /// Generate the TypeScript types, catalog and limits from the Rust ones
    Types,
    /// Renew the records of the formats and the rules, after raising their version
    Formats,
    /// Fuzz every decoder, and a running peer. It needs a C++ compiler
    #[command(disable_help_flag = true)]
    Fuzz {
        #[arg(allow_hyphen_values = true)]
        arguments: Vec<String>,
    },
    /// Simulate every scenario at a small size, against its [expect] lines and the last kept result
    #[command(disable_help_flag = true)]
    Gate {
        #[arg(allow_hyphen_values = true)]
        arguments: Vec<String>,
    },
    /// Write results/README.md and its plots from the reports in results/
    Results(results::Options),
}

fn main() -> ExitCode {
    let done = match Task::parse() {
        Task::Play(options) => play::play(options),
        Task::Test { stages } => checks::run(&stages),
        Task::Repeat(options) => checks::repeat::repeat(options),
        Task::Stage { stage, names } => stage.run(&names),
        Task::TestWeb => checks::run(&[Stage::WebLint, Stage::Web]),
        Task::TestWindows => checks::run(&[Stage::Windows]),
        Task::Advisories => tools::cargo_deny("advisories"),
        Task::Build => web::build().and_then(|()| build_peer()).map(|program| println!("{}", program.display())),
        Task::Dist(options) => dist::dist(options),
        Task::Package => package::package(),
        Task::Types => typescript::write(),
        Task::Formats => renew_formats(),
        Task::Fuzz { arguments } => run(cargo("run --package driftmoor-fuzz --").args(arguments)),
        Task::Gate { arguments } => run(cargo("run --release --package driftmoor-lab -- gate").args(arguments)),
        Task::Results(options) => results::write(options),
    };
    done.inspect_err(|error| eprintln!("error: {error:#}")).map_or(ExitCode::FAILURE, |()| ExitCode::SUCCESS)
}

/// Each record is written by the test that checks it, which refuses if its version has not been raised.
fn renew_formats() -> Result<()> {
    let packages =
        ["wire", "rules", "link", "group", "peer", "store"].map(|name| format!("--package=driftmoor-{name}"));
    let mut tests = cargo("test --quiet --no-fail-fast --lib --test game formats");
    run(tests.args(packages).env("DRIFTMOOR_RENEW_FORMATS", "1"))
}

fn build_peer() -> Result<PathBuf> {
    run(&mut cargo("build --release --package driftmoor"))?;
    Ok(target_dir().join("release/driftmoor"))
}

fn root() -> &'static Path {
    Path::new(env!("CARGO_MANIFEST_DIR")).parent().expect("xtask is inside the repository")
}

fn target_dir() -> PathBuf {
    root().join(std::env::var_os("CARGO_TARGET_DIR").unwrap_or("target".into()))
}

fn cargo(arguments: &str) -> Command {
    let mut command = Command::new(std::env::var_os("CARGO").unwrap_or("cargo".into()));
    command.args(arguments.split(' ')).current_dir(root());
    without_package_variables(command)
}

fn without_package_variables(mut command: Command) -> Command {
    // `cargo run` describes this package in variables that some build scripts watch, which would rebuild them.
    for (name, _) in std::env::vars_os() {
        if name.to_str().is_some_and(|name| name.starts_with("CARGO_PKG_") || name.starts_with("CARGO_MANIFEST_")) {
            command.env_remove(name);
        }
    }
    command
}

fn run(command: &mut Command) -> Result<()> {
    let program = Path::new(command.get_program()).file_name().unwrap_or_default();
    let words: Vec<_> = [program].into_iter().chain(command.get_args()).map(|word| word.to_string_lossy()).collect();
    let shown = words.join(" ");
    eprintln!("$ {shown}");
    let status = command.status().with_context(|| format!("could not start `{shown}`"))?;
    ensure!(status.success(), "`{shown}` failed");
    Ok(())
}
