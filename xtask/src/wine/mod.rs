//! Testing the Windows build on Linux, under Wine.

use std::ffi::OsString;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::Result;

use crate::cross::{self, MINGW, WINDOWS};
use crate::tools::{need, on_path};
use crate::{cargo, root, run, target_dir};

/// Both builds name the same packages and some tests, so that every library gets the same features, and is built once.
const TESTED: &str = "--package=driftmoor-os --package=driftmoor-store --package=driftmoor --test=system --test=disk";

pub fn build() -> Result<()> {
    run(cross::cargo(None, "build", WINDOWS)?.args(TESTED.split(' ')).arg("--bins"))?;
    run(unit_tests()?.arg("--no-run"))
}

fn unit_tests() -> Result<Command> {
    let mut tests = cross::cargo(None, "test", WINDOWS)?;
    tests.args(TESTED.split(' ')).arg("--lib").env("CARGO_TARGET_X86_64_PC_WINDOWS_GNU_RUNNER", "wine");
    Ok(tests)
}

/// Runs the tests of the crates that touch the system as Windows programs, and then worlds of Windows and Linux peers.
pub fn test() -> Result<()> {
    let wine = Wine::prepare()?;
    // Each imitation of a router needs a loopback address of its own, and Wine has only one.
    let units = run(wine.lend(&mut unit_tests()?).args("--no-fail-fast -- --skip port_mapping".split(' ')));
    let program = cross::output_dir().join(WINDOWS).join("debug/driftmoor.exe");
    units.and(run(wine.lend(&mut cargo("test --locked --workspace --test windows")).env("DRIFTMOOR_EXE", program)))
}

/// A Windows machine of our own, with no screen. It is switched off when this is dropped.
pub struct Wine {
    prefix: PathBuf,
    /// Finds our own `wine` first.
    path: OsString,
}

impl Wine {
    pub fn prepare() -> Result<Self> {
        need("Wine", "wine wine64", || on_path("wine").is_some())?;
        let wine = Self { prefix: target_dir().join("wine"), path: path_with_a_steady_wine()? };
        let system = wine.prefix.join("drive_c/windows/system32");
        if !system.join("close-console.exe").exists() {
            run(wine.command("wineboot").arg("--init"))?;
            run(wine.command("reg").args([
                r"add",
                r"HKCU\Software\Wine\Drivers",
                "/v",
                "Graphics",
                "/d",
                "null",
                "/f",
            ]))?;
            run(wine.lend(&mut Command::new("wineserver")).arg("--wait"))?;
            if !system.join("bcryptprimitives.dll").exists() {
                compile("process-prng.c", &system.join("bcryptprimitives.dll"), &["-shared"])?;
            }
            compile("close-console.c", &system.join("close-console.exe"), &[])?;
        }
        Ok(wine)
    }

    pub fn command(&self, program: impl AsRef<Path>) -> Command {
        let mut command = Command::new("wine");
        self.lend(&mut command).arg(program.as_ref());
        command
    }

    /// Without Mono and Gecko, which Wine would offer to download. It is silent, unless it cannot lay out its memory.
    fn lend<'a>(&self, command: &'a mut Command) -> &'a mut Command {
        command.env("PATH", &self.path).env("WINEPREFIX", &self.prefix);
        command.env("WINEDEBUG", "-all,err+virtual").env("WINEDLLOVERRIDES", "mscoree,mshtml=")
    }
}

impl Drop for Wine {
    fn drop(&mut self) {
        let _ = self.lend(&mut Command::new("wineserver")).arg("--kill").status();
    }
}

/// Debian's Wine has no preloader to reserve Windows' fixed addresses. Once in some thousand starts, Linux puts the heap on
/// one of them, and Wine ends before the program has begun. So it runs without random addresses, where that is allowed.
fn path_with_a_steady_wine() -> Result<OsString> {
    let usual = std::env::var_os("PATH").unwrap_or_default();
    if !Command::new("setarch").args(["-R", "true"]).status().is_ok_and(|it| it.success()) {
        eprintln!("`setarch -R` does not work here, so Wine may now and then fail to start a program");
        return Ok(usual);
    }
    let folder = target_dir().join("wine-launcher");
    std::fs::create_dir_all(&folder)?;
    // It takes its own folder off the path, to find the real one.
    std::fs::write(folder.join("wine"), "#!/bin/sh\nPATH=${PATH#*wine-launcher:}\nexec setarch -R wine \"$@\"\n")?;
    run(Command::new("chmod").arg("+x").arg(folder.join("wine")))?;
    Ok(std::env::join_paths([folder].into_iter().chain(std::env::split_paths(&usual)))?)
}

fn compile(source: &str, output: &Path, flags: &[&str]) -> Result<()> {
    run(Command::new(MINGW).arg(root().join("xtask/src/wine").join(source)).args(flags).arg("-o").arg(output))
}
