//! Cargo for another system than this one.
//!
//! If the toolchain has that system's standard library, as after `rustup target add`, it is plain Cargo. Otherwise
//! Debian's compiler builds that library from its source, and the default toolchain is left alone.

use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::Result;

use crate::tools::{need, on_path};
use crate::{root, target_dir, without_package_variables};

pub const WINDOWS: &str = "x86_64-pc-windows-gnu";
pub const MINGW: &str = "x86_64-w64-mingw32-gcc";
const DEBIAN_CARGO: &str = "/usr/bin/cargo";
const DEBIAN_RUSTC: &str = "/usr/bin/rustc";
const DEBIAN_SOURCE: &str = "/usr/lib/rustlib/src/rust/library/std";

/// Apart from the usual one, so that two compilers do not undo each other's work.
pub fn output_dir() -> PathBuf {
    target_dir().join("cross")
}

/// A command such as `build` or `test`, for `target`. That may end in a version of the C library, for Zig.
pub fn cargo(driver: Option<&Path>, verb: &str, target: &str) -> Result<Command> {
    let triple = target.split('.').next().unwrap_or(target);
    if triple == WINDOWS {
        need("MinGW", "gcc-mingw-w64-x86-64", || on_path(MINGW).is_some())?;
    }
    let has_library = has_library(triple);
    let cargo = if has_library { std::env::var_os("CARGO").unwrap_or("cargo".into()) } else { DEBIAN_CARGO.into() };
    let mut command = Command::new(driver.map_or(&*cargo, Path::as_os_str));
    command.args([verb, "--locked", "--target", target]).env("CARGO", &cargo);
    if !has_library {
        let what = format!("`rustup target add {triple}`, or else Debian's compiler");
        let is_here = || [DEBIAN_CARGO, DEBIAN_RUSTC, DEBIAN_SOURCE].iter().all(|path| Path::new(path).exists());
        need(&what, "rustc-web cargo-web rust-web-src", is_here)?;
        command.env("RUSTC", DEBIAN_RUSTC).env("RUSTC_BOOTSTRAP", "1");
        command.env("CARGO_UNSTABLE_BUILD_STD", "std,panic_abort");
    }
    command.env("CARGO_TARGET_DIR", output_dir()).env("CARGO_INCREMENTAL", "0").current_dir(root());
    Ok(without_package_variables(command))
}

fn has_library(triple: &str) -> bool {
    let asked = Command::new("rustc").args(["--print", "target-libdir", "--target", triple]).output();
    asked.is_ok_and(|answer| Path::new(String::from_utf8_lossy(&answer.stdout).trim()).is_dir())
}
