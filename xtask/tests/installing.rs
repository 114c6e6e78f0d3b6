//! The peer's build script, in the trees that `cargo install` builds in. It runs by itself here, since a whole
//! installation takes minutes.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use tempfile::TempDir;

fn root() -> &'static Path {
    Path::new(env!("CARGO_MANIFEST_DIR")).parent().unwrap()
}

fn output(command: &mut Command) -> String {
    let output = command.output().unwrap();
    assert!(output.status.success(), "{command:?}: {}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap()
}

/// A copy of the files that a command lists in `dir`, but for any page that has been built.
fn tree(dir: &Path, program: &str, arguments: &str) -> TempDir {
    let (tree, files) =
        (TempDir::new().unwrap(), output(Command::new(program).args(arguments.split(' ')).current_dir(dir)));
    for file in files.lines().filter(|file| dir.join(file).is_file() && !file.starts_with("web/dist/page")) {
        fs::create_dir_all(tree.path().join(file).parent().unwrap()).unwrap();
        fs::copy(dir.join(file), tree.path().join(file)).unwrap();
    }
    tree
}

fn package() -> TempDir {
    let package = tree(&root().join("crates/node"), env!("CARGO"), "package --list --allow-dirty --locked");
    // As Cargo does, when it writes the package's own manifest.
    fs::rename(package.path().join("Cargo.toml"), package.path().join("Cargo.toml.orig")).unwrap();
    package
}

/// Runs the script as for a debug build. Returns whether the folder that it chose has the page, and what it told Cargo.
fn build(krate: &Path, variables: &[(&str, &str)]) -> (bool, String) {
    let out = TempDir::new().unwrap();
    let program = out.path().join("script");
    output(Command::new("rustc").args(["--edition=2024", "-o"]).arg(&program).arg(krate.join("build.rs")));
    let mut script = Command::new(program);
    script.current_dir(krate).env("OUT_DIR", out.path()).env("PROFILE", "debug").env("CARGO_FEATURE_DRIFTMOOR", "1");
    let told = output(script.envs(variables.iter().copied()));
    let page = PathBuf::from(fs::read_to_string(out.path().join("page.rs")).unwrap().split('"').nth(1).unwrap());
    (["index.html", "atlas.html", "launcher.html", "assets"].iter().all(|name| page.join(name).exists()), told)
}

#[test]
fn an_installation_from_git_builds_the_page_and_a_developers_debug_build_does_not() {
    let checkout =
        tree(root(), "git", "-c safe.directory=* ls-files --cached --others --exclude-standard web crates/node");
    let krate = checkout.path().join("crates/node");
    assert!(!build(&krate, &[]).0);
    fs::write(checkout.path().join(".cargo-ok"), "").unwrap();
    let (has_page, told) = build(&krate, &[]);
    assert!(has_page && !checkout.path().join("web/node_modules").exists(), "{told}");
}

#[test]
fn so_does_one_from_a_package_that_was_made_without_it() {
    let (has_page, told) = build(package().path(), &[]);
    assert!(has_page, "{told}");
}

#[test]
fn without_node_it_goes_on_and_says_what_is_missing() {
    let (has_page, told) = build(package().path(), &[("PATH", "")]);
    assert!(
        !has_page && told.contains("cargo::warning=building without the game's page, which takes Node.js"),
        "{told}"
    );
}
