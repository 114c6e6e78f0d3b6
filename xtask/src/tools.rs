//! Finding the programs that tests and releases need, and installing those that are missing.

use std::path::PathBuf;
use std::process::Command;

use anyhow::{Result, ensure};

use crate::{cargo, run, target_dir};

const CARGO_DENY: &str = "0.22.3";
/// Zig's C compiler and linker, which can link against an older C library than this machine's.
const ZIG: [&str; 2] = ["cargo-zigbuild==0.25.1", "ziglang==0.15.2"];

pub fn on_path(program: &str) -> Option<PathBuf> {
    std::env::split_paths(&std::env::var_os("PATH")?).map(|dir| dir.join(program)).find(|path| path.is_file())
}

/// Installs Debian's `packages`, unless what they are for `is_here`. Only root does so, as in CI: others are told how.
pub fn need(what: &str, packages: &str, is_here: impl Fn() -> bool) -> Result<()> {
    if !is_here() && rustix::process::geteuid().is_root() && on_path("apt-get").is_some() {
        run(Command::new("apt-get").arg("update"))?;
        let install = ["install", "--yes", "--no-install-recommends"].into_iter().chain(packages.split(' '));
        run(Command::new("apt-get").args(install).env("DEBIAN_FRONTEND", "noninteractive"))?;
    }
    ensure!(is_here(), "this needs {what}. On Debian, run `sudo apt-get install {packages}`");
    Ok(())
}

pub fn cargo_deny() -> Result<PathBuf> {
    let root = target_dir().join(format!("tools/cargo-deny-{CARGO_DENY}"));
    let own = root.join("bin/cargo-deny");
    if !own.exists() {
        // It runs for a second, so optimising it would be time lost.
        run(cargo("install --locked --debug cargo-deny --version").arg(CARGO_DENY).arg("--root").arg(&root))?;
    }
    Ok(own)
}

/// The directory that has `cargo-zigbuild`, and the Python through which that finds Zig.
pub fn zig() -> Result<PathBuf> {
    let root = target_dir().join("tools").join(ZIG.join("-").replace("==", "-"));
    if !root.join("bin/cargo-zigbuild").exists() {
        let has_venv =
            || Command::new("python3").args(["-c", "import ensurepip"]).output().is_ok_and(|it| it.status.success());
        need("Python with venv", "python3-venv", has_venv)?;
        run(Command::new("python3").args(["-m", "venv"]).arg(&root))?;
        run(Command::new(root.join("bin/pip")).args(["install", "--quiet"]).args(ZIG))?;
    }
    Ok(root.join("bin"))
}
