//! What each stage of `cargo xtask test` does, and what it waits for.

use std::fmt;
use std::fs::File;
use std::path::Path;
use std::process::Command;

use anyhow::{Result, ensure};
use clap::ValueEnum;

use super::{cores, output_dir};
use crate::tools::{self, cargo_with, need, nextest, on_path};
use crate::{cargo, root, run, web, wine};

/// A browser that draws without a GPU, and a world of up to twelve peers.
const CORES_A_BROWSER: usize = 8;
/// What nextest needs to run tests without Cargo, whose lock on `target` Clippy may hold for minutes.
const BINARIES: &str = "binaries.json";
const METADATA: &str = "metadata.json";

/// Each comes after those that it needs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, ValueEnum)]
pub enum Stage {
    /// rustfmt
    Format,
    /// The dependencies' licences, bans and sources
    Licences,
    /// Ruff and mypy
    PythonLint,
    /// The tests of the audit's checker
    Audit,
    /// Build the page
    Page,
    /// TypeScript's compiler, Prettier and Oxlint
    WebLint,
    /// Build every program and test
    Build,
    /// Build for Windows
    WindowsBuild,
    /// Rust's linter
    Clippy,
    /// The examples in Rust's documentation
    DocTests,
    /// Worlds with random faults
    Swarm,
    /// The other Rust tests that read no clock
    VirtualTime,
    /// Rust tests with real processes, sockets or disks
    RealTime,
    /// Tests in Node and in a browser
    Web,
    /// Tests under Wine
    Windows,
}

impl Stage {
    pub fn needs(self) -> &'static [Self] {
        use Stage::*;
        match self {
            Format | Licences | PythonLint | Audit | Page => &[],
            // The page is part of the program.
            WebLint | Build | WindowsBuild => &[Page],
            // Clippy would otherwise take Cargo's lock first, and hold up every test.
            Clippy | DocTests | Swarm | VirtualTime | RealTime | Web => &[Build],
            Windows => &[Build, WindowsBuild],
        }
    }

    pub fn is_for_this_machine(self) -> bool {
        cfg!(all(target_os = "linux", target_arch = "x86_64")) || !matches!(self, Self::WindowsBuild | Self::Windows)
    }

    /// Whatever can time out goes first, then the builds that others wait for, and then what only computes.
    fn niceness(self) -> i32 {
        match self {
            Self::RealTime | Self::Web | Self::Windows => 0,
            Self::Page | Self::Build => 5,
            Self::WindowsBuild => 10,
            _ => 19,
        }
    }

    /// With `names`, the stages that run in real time run only those tests.
    pub fn run(self, names: &[String]) -> Result<()> {
        rustix::process::nice(self.niceness())?;
        match self {
            Self::Format => cargo_with("rustfmt", "fmt --all --check"),
            Self::Licences => tools::cargo_deny("licenses bans sources"),
            Self::PythonLint => lint_python(),
            Self::Audit => test_the_audit(),
            Self::Page => web::install().and_then(|()| web::build()),
            Self::WebLint => web::lint(),
            Self::Build => build(),
            Self::WindowsBuild => wine::build(),
            Self::Clippy => clippy("--all-targets").and(clippy("--test windows")),
            Self::DocTests => run(&mut cargo("test --workspace --locked --no-fail-fast --doc")),
            // Each of these spreads its seeds over all cores.
            Self::Swarm => run(tests("package(driftmoor-swarm)")?.arg("--test-threads=3")),
            // These are many, and a simulation's threads would only spin while they wait for each other.
            Self::VirtualTime => {
                run(tests("not group(real-time) & not package(driftmoor-swarm)")?.env("RAYON_NUM_THREADS", "1"))
            }
            Self::RealTime => test_in_real_time(names),
            Self::Web => web::test((cores() / CORES_A_BROWSER).max(1), names),
            Self::Windows => wine::test(),
        }
    }
}

impl fmt::Display for Stage {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(self.to_possible_value().expect("no stage is skipped").get_name())
    }
}

fn clippy(targets: &str) -> Result<()> {
    cargo_with("clippy", &format!("clippy --workspace --locked --keep-going {targets} -- -D warnings"))
}

fn build() -> Result<()> {
    let (metadata, binaries) = (File::create(output_dir().join(METADATA))?, File::create(output_dir().join(BINARIES))?);
    run(nextest("list --workspace --locked --list-type binaries-only --message-format json")?.stdout(binaries))?;
    run(cargo("metadata --locked --all-features --format-version 1").stdout(metadata))
}

fn tests(filter: &str) -> Result<Command> {
    let mut tests = nextest("run")?;
    tests.arg("--binaries-metadata").arg(output_dir().join(BINARIES));
    tests.arg("--cargo-metadata").arg(output_dir().join(METADATA)).args(["--filterset", filter]);
    Ok(tests)
}

fn test_in_real_time(names: &[String]) -> Result<()> {
    let has = |program| on_path(program).is_some() || Path::new("/usr/sbin").join(program).exists();
    let routers = need("the tools that make routers", "iproute2 nftables", || has("ip") && has("nft"));
    if let Err(error) = routers {
        eprintln!("SKIPPED: the tests across the kernel's NAT: {error}");
    }
    if let Err(error) = need("an ACME server", "pebble openssl", || has("pebble") && has("openssl")) {
        eprintln!("SKIPPED: the test of a door's certificate: {error}");
    }
    run(tests("group(real-time)")?.args(names))
}

fn test_the_audit() -> Result<()> {
    need("Python", "python3", || on_path("python3").is_some())?;
    run(Command::new("python3").args(["-B", "-m", "unittest"]).current_dir(root().join("audit")))
}

fn lint_python() -> Result<()> {
    let bin = tools::python_linters()?;
    let tool = |name| {
        let mut command = Command::new(bin.join(name));
        command.current_dir(root());
        command
    };
    let linted = run(tool("ruff").arg("check"));
    let listed = tool("ruff").args(["check", "--show-files"]).output()?;
    ensure!(listed.status.success(), "Ruff could not list its files");
    let files = String::from_utf8(listed.stdout)?;
    let files: Vec<_> = files.lines().filter(|file| file.ends_with(".py")).collect();
    if files.is_empty() { linted } else { linted.and(run(tool("mypy").args(files))) }
}
