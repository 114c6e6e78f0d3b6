//! Building and testing `web/`. `cargo build` embeds the page if it has been built.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::SystemTime;

use anyhow::{Context, Result, ensure};

use crate::tools::{need, on_path};
use crate::{root, run, target_dir, typescript, without_package_variables};

/// The oldest Node that Vite runs on.
const NODE: [u32; 2] = [20, 19];
const BROWSERS: [&str; 3] = ["chromium", "chromium-browser", "google-chrome"];

/// Does nothing if the page is current, since a new page means linking the peer again.
pub fn build() -> Result<()> {
    typescript::write()?;
    let web = root().join("web");
    let sources =
        ["src", "client/src", "index.html", "atlas.html", "launcher.html", "vite.config.ts", "package-lock.json"];
    if sources.iter().any(|source| modified(&web.join(source)) > modified(&web.join("dist/page/index.html"))) {
        install()?;
        run(&mut npm("run build"))?;
    }
    Ok(())
}

pub fn lint() -> Result<()> {
    run(&mut npm("run check")).and(run(&mut npm("run lint")))
}

/// Runs so many files of tests at once, on programs that have been built. With `names`, only files that have one in theirs.
pub fn test(files: usize, names: &[String]) -> Result<()> {
    let mut vitest = npm(&format!("test -- --file-parallelism --max-workers={files} --reporter=verbose"));
    run(vitest.args(names).env("CHROMIUM", chromium()?).env("CARGO_TARGET_DIR", target_dir()))
}

pub fn install() -> Result<()> {
    let version = Command::new("node").arg("--version").output().map(|output| output.stdout).unwrap_or_default();
    let version = String::from_utf8_lossy(&version);
    let version: Vec<u32> = version.trim_start_matches('v').split('.').map_while(|part| part.parse().ok()).collect();
    let [major, minor] = NODE;
    ensure!(version[..] >= NODE[..], "it takes Node.js {major}.{minor} or later. Install that from https://nodejs.org");
    let web = root().join("web");
    if modified(&web.join("package-lock.json")) > modified(&web.join("node_modules/.package-lock.json")) {
        run(&mut npm("ci --ignore-scripts --no-audit --no-fund"))?;
    }
    Ok(())
}

/// Finds a browser. On a Debian machine of which we are root, as in CI, it installs one if need be.
fn chromium() -> Result<PathBuf> {
    let find = || std::env::var_os("CHROMIUM").map(PathBuf::from).or_else(|| BROWSERS.into_iter().find_map(on_path));
    need("Chromium, or its path in CHROMIUM", "chromium", || find().is_some())?;
    find().context("Chromium has gone")
}

pub fn npm(arguments: &str) -> Command {
    let mut command = Command::new("npm");
    command.args(arguments.split(' ')).current_dir(root().join("web"));
    without_package_variables(command)
}

/// When a file, or anything in a directory, last changed. What does not exist is older than all that does.
fn modified(path: &Path) -> Option<SystemTime> {
    let inside = fs::read_dir(path).into_iter().flatten().flatten().filter_map(|entry| modified(&entry.path()));
    inside.chain(path.metadata().and_then(|metadata| metadata.modified())).max()
}
