//! Finding the programs that tests and releases need, and installing those that are missing.

use std::fs::{self, File};
use std::path::PathBuf;
use std::process::Command;

use anyhow::{Context, Result, ensure};

use crate::{cargo, root, run, without_package_variables};

const CARGO_DENY: &str = "0.22.3";
const NEXTEST: &str = "0.9.143";
const PYTHON_LINTERS: [&str; 2] = ["ruff==0.17.9", "mypy==2.5.0"];
/// Zig's C compiler and linker, which can link against an older C library than this machine's.
const ZIG: [&str; 2] = ["cargo-zigbuild==0.25.1", "ziglang==0.15.2"];

pub fn on_path(program: &str) -> Option<PathBuf> {
    std::env::split_paths(&std::env::var_os("PATH")?).map(|dir| dir.join(program)).find(|path| path.is_file())
}

/// Installs Debian's `packages`, unless what they are for `is_here`. Only root does so, as in CI: others are told how.
pub fn need(what: &str, packages: &str, is_here: impl Fn() -> bool) -> Result<()> {
    if !is_here() && rustix::process::geteuid().is_root() && on_path("apt-get").is_some() {
        let _turn = lock("apt")?;
        run(Command::new("apt-get").arg("update"))?;
        let install = ["install", "--yes", "--no-install-recommends"].into_iter().chain(packages.split(' '));
        run(Command::new("apt-get").args(install).env("DEBIAN_FRONTEND", "noninteractive"))?;
    }
    ensure!(is_here(), "this needs {what}. On Debian, run `sudo apt-get install {packages}`");
    Ok(())
}

fn succeeds(command: &mut Command) -> bool {
    command.output().is_ok_and(|output| output.status.success())
}

/// Runs a command of Cargo's that comes with one of rustup's components.
pub fn cargo_with(component: &str, arguments: &str) -> Result<()> {
    let verb = arguments.split(' ').next().unwrap_or_default();
    if !succeeds(cargo(verb).arg("--version")) {
        let _turn = lock("rustup")?;
        run(Command::new("rustup").args(["component", "add", component]))?;
    }
    run(&mut cargo(arguments))
}

pub fn cargo_deny(checks: &str) -> Result<()> {
    let program = from_crate("cargo-deny", CARGO_DENY)?;
    run(Command::new(program).args(["--locked", "check"]).args(checks.split(' ')).current_dir(root()))
}

/// The machine's own, if that is as new as `.config/nextest.toml` asks.
pub fn nextest(arguments: &str) -> Result<Command> {
    let at = |program: &PathBuf, arguments: &str| {
        let mut command = Command::new(program);
        command.arg("nextest").args(arguments.split(' ')).current_dir(root());
        without_package_variables(command)
    };
    let found = on_path("cargo-nextest").filter(|program| succeeds(&mut at(program, "show-config version")));
    Ok(at(&found.map_or_else(|| from_crate("cargo-nextest", NEXTEST), Ok)?, arguments))
}

/// The directory that has `ruff` and `mypy`.
pub fn python_linters() -> Result<PathBuf> {
    from_pypi(PYTHON_LINTERS)
}

/// The directory that has `cargo-zigbuild`, and the Python through which that finds Zig.
pub fn zig() -> Result<PathBuf> {
    from_pypi(ZIG)
}

fn need_python() -> Result<()> {
    need("Python with venv", "python3-venv", || succeeds(Command::new("python3").args(["-c", "import ensurepip"])))
}

fn from_crate(name: &str, version: &str) -> Result<PathBuf> {
    // These do little work of their own, so optimising them would be time lost.
    let install =
        |dir: &_| run(cargo("install --locked --debug").args([name, "--version", version, "--root"]).arg(dir));
    Ok(installed(&format!("{name}-{version}"), install)?.join(name))
}

fn from_pypi(packages: [&str; 2]) -> Result<PathBuf> {
    installed(&packages.join("-").replace("==", "-"), |dir| {
        need_python()?;
        run(Command::new("python3").args(["-m", "venv", "--clear"]).arg(dir))?;
        run(Command::new(dir.join("bin/pip")).args(["install", "--quiet"]).args(packages))
    })
}

/// The `bin` of a tool's directory. An installation that was interrupted is made again.
fn installed(name: &str, install: impl FnOnce(&PathBuf) -> Result<()>) -> Result<PathBuf> {
    let (_turn, dir) = (lock(name)?, cache()?.join(name));
    let done = dir.join("installed");
    if !done.exists() {
        install(&dir)?;
        File::create(done)?;
    }
    Ok(dir.join("bin"))
}

/// Stages run side by side, and so may several clones.
fn lock(name: &str) -> Result<File> {
    let file = File::create(cache()?.join(format!("{name}.lock")))?;
    file.lock()?;
    Ok(file)
}

/// Outside the clone, so that a fresh one finds its tools ready.
fn cache() -> Result<PathBuf> {
    let caches = std::env::var_os("XDG_CACHE_HOME").map(PathBuf::from).filter(|dir| dir.is_absolute());
    let caches = caches.or_else(|| Some(std::env::home_dir()?.join(".cache")));
    let dir = caches.context("there is nowhere to keep tools. Set XDG_CACHE_HOME")?.join("driftmoor-tools");
    fs::create_dir_all(&dir)?;
    Ok(dir)
}
