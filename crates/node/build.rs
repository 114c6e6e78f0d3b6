//! Finds the game's page for the program to embed, and builds it for an installation that would have none.
//!
//! Without Node the peer compiles all the same, and says that it has no page. See journal/installing-from-source.md.

use std::path::{Path, PathBuf};
use std::process::Command;
use std::{env, fs, io};

const BUILT: &str = "dist/page";
/// In `web`, but no source of the page.
const NOT_SOURCES: [&str; 3] = ["dist", "node_modules", "test"];

fn main() -> io::Result<()> {
    println!("cargo::rerun-if-changed=build.rs");
    if env::var_os("CARGO_FEATURE_DRIFTMOOR").is_none() {
        return Ok(());
    }
    align_to_huge_pages();
    let is_packaged = Path::new("Cargo.toml.orig").exists();
    // The link `web` puts the sources into a package. A checkout on Windows has no links.
    let web = env::current_dir()?.join(if is_packaged { "web" } else { "../../web" });
    let out = PathBuf::from(env::var_os("OUT_DIR").expect("Cargo sets it"));
    let mut page = web.join(BUILT);
    watch(&web.join("dist"));

    // Cargo marks its own checkouts so. A developer's debug build is spared npm.
    let is_installation =
        is_packaged || Path::new("../../.cargo-ok").exists() || env::var("PROFILE").is_ok_and(|it| it == "release");
    if is_installation && !page.join("index.html").exists() {
        // A build script may write nowhere else.
        let copy = out.join("web");
        match build(&web, &copy) {
            Ok(()) => page = copy.join(BUILT),
            Err(error) => println!("cargo::warning=building without the game's page, which takes Node.js: {error}"),
        }
    }
    let embed = format!("#[derive(rust_embed::Embed)] #[folder = {page:?}] #[allow_missing = true] struct Built;");
    fs::write(out.join("page.rs"), embed)
}

fn build(web: &Path, copy: &Path) -> io::Result<()> {
    let _ = fs::remove_dir_all(copy);
    copy_sources(web, copy)?;
    npm(copy, "ci --include=dev --ignore-scripts --no-audit --no-fund")?;
    npm(copy, "run build")?;
    let _ = fs::remove_dir_all(copy.join("node_modules"));
    Ok(())
}

fn copy_sources(from: &Path, to: &Path) -> io::Result<()> {
    if !from.is_dir() {
        watch(from);
        return fs::copy(from, to).map(drop);
    }
    fs::create_dir_all(to)?;
    for entry in fs::read_dir(from)? {
        let name = entry?.file_name();
        if NOT_SOURCES.iter().all(|it| name != *it) {
            copy_sources(&from.join(&name), &to.join(&name))?;
        }
    }
    Ok(())
}

fn npm(dir: &Path, arguments: &str) -> io::Result<()> {
    let mut npm = Command::new(if cfg!(windows) { "npm.cmd" } else { "npm" });
    match npm.args(arguments.split(' ')).current_dir(dir).stdout(io::stderr()).status() {
        Ok(status) if status.success() => Ok(()),
        Ok(_) => Err(io::Error::other(format!("`npm {arguments}` failed. Cargo's -vv shows why"))),
        Err(error) => Err(io::Error::other(format!("could not start npm: {error}"))),
    }
}

fn watch(path: &Path) {
    println!("cargo::rerun-if-changed={}", path.display());
}

/// So that the system can map the program's code in huge pages: see `os::use_huge_pages`.
fn align_to_huge_pages() {
    let is = |key, value| env::var(key).is_ok_and(|it| it == value);
    if is("CARGO_CFG_TARGET_OS", "linux") && is("CARGO_CFG_TARGET_ENV", "gnu") {
        println!("cargo::rustc-link-arg-bins=-Wl,-z,max-page-size=0x200000");
    }
}
