//! Archives for players: one binary with the page inside, and the licences. Nothing here publishes anything.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::io::{Cursor, Write};
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result, ensure};
use clap::ValueEnum;
use serde_json::Value;
use sha2::{Digest, Sha256};

use crate::{cargo, cross, root, run, target_dir, tools, web};

/// The minor version of the GNU C library in Debian 10 and RHEL 8, both of 2019. No Linux binary may ask for a later one.
const GLIBC: u32 = 28;
const VERSION: &str = env!("CARGO_PKG_VERSION");
const CHECKSUMS: &str = "SHA256SUMS";

#[derive(clap::Args)]
pub struct Options {
    /// What to build for. A release builds those for macOS on a Mac
    #[arg(value_enum, default_values_t = [System::LinuxX64, System::LinuxArm64, System::WindowsX64])]
    systems: Vec<System>,
}

#[derive(Clone, Copy, PartialEq, ValueEnum)]
enum System {
    LinuxX64,
    LinuxArm64,
    WindowsX64,
    MacosArm64,
    MacosX64,
}

impl System {
    fn triple(self) -> &'static str {
        match self {
            Self::LinuxX64 => "x86_64-unknown-linux-gnu",
            Self::LinuxArm64 => "aarch64-unknown-linux-gnu",
            Self::WindowsX64 => cross::WINDOWS,
            Self::MacosArm64 => "aarch64-apple-darwin",
            Self::MacosX64 => "x86_64-apple-darwin",
        }
    }

    fn is_linux(self) -> bool {
        self.triple().contains("linux")
    }

    fn program(self) -> &'static str {
        if self == Self::WindowsX64 { "driftmoor.exe" } else { "driftmoor" }
    }
}

/// A file of an archive: its name, its mode and its bytes.
type Entry = (&'static str, u32, Vec<u8>);

pub fn dist(options: Options) -> Result<()> {
    web::build()?;
    let out = target_dir().join("dist");
    fs::create_dir_all(&out)?;
    for system in options.systems {
        let mut entries = vec![
            (system.program(), 0o755, build(system)?),
            ("README.txt", 0o644, fs::read(root().join("packaging/README.txt"))?),
            ("LICENSE.txt", 0o644, fs::read(root().join("LICENSE"))?),
            ("THIRD-PARTY.txt", 0o644, third_party_notices(system)?.into()),
        ];
        if system.is_linux() {
            entries.push(("driftmoor.service", 0o644, fs::read(root().join("packaging/driftmoor.service"))?));
        }
        let name = format!("driftmoor-{VERSION}-{}", system.to_possible_value().context("it has a name")?.get_name());
        let (extension, archive) = if system == System::WindowsX64 {
            ("zip", zip(&name, &entries)?)
        } else {
            ("tar.gz", tar(&name, &entries)?)
        };
        fs::write(out.join(format!("{name}.{extension}")), archive)?;
    }
    let checksums = checksums(&out)?;
    print!("In {}:\n{checksums}", out.display());
    Ok(fs::write(out.join(CHECKSUMS), checksums)?)
}

fn build(system: System) -> Result<Vec<u8>> {
    let triple = system.triple();
    let is_native_mac = cfg!(target_os = "macos") && triple.contains("apple");
    let mut command = if system == System::WindowsX64 || is_native_mac {
        cross::cargo(None, "build", triple)?
    } else {
        let (zig, target) =
            (tools::zig()?, if system.is_linux() { format!("{triple}.2.{GLIBC}") } else { triple.into() });
        let mut command = cross::cargo(Some(&zig.join("cargo-zigbuild")), "zigbuild", &target)?;
        command.env("CARGO_ZIGBUILD_PYTHON_PATH", zig.join("python3"));
        command
    };
    // The paths of whoever built it are nobody's business.
    let home = std::env::home_dir().context("there is no home directory")?;
    command.env("CARGO_ENCODED_RUSTFLAGS", format!("--remap-path-prefix={}=~", home.display()));
    // Debian's compiler cannot strip a Mac's program.
    let strip = is_native_mac || !triple.contains("apple");
    command.env("CARGO_PROFILE_RELEASE_DEBUG", "false").env("CARGO_PROFILE_RELEASE_STRIP", strip.to_string());
    run(command.args(["--release", "--package", "driftmoor"]))?;
    let program = fs::read(cross::output_dir().join(triple).join("release").join(system.program()))?;
    let glibc = newest_glibc(&program);
    ensure!(glibc <= GLIBC, "the binary for {triple} needs glibc 2.{glibc}, which older distributions lack");
    Ok(program)
}

/// A binary names each version of the library that it needs.
fn newest_glibc(program: &[u8]) -> u32 {
    let names =
        program.split(|byte| *byte == 0).filter_map(|name| str::from_utf8(name.strip_prefix(b"GLIBC_2.")?).ok());
    names.filter_map(|version| version.split('.').next()?.parse().ok()).max().unwrap_or(0)
}

/// The licence of every library in the binary and in its page. Those that have the same text share it.
fn third_party_notices(system: System) -> Result<String> {
    let tree =
        output(cargo("tree --locked --package driftmoor --edges normal --prefix none --target").arg(system.triple()))?;
    let linked: BTreeSet<_> = tree.lines().map(|line| Vec::from_iter(line.split(' ').take(2)).join(" ")).collect();
    let metadata = output(cargo("metadata --locked --format-version 1 --filter-platform").arg(system.triple()))?;
    let mut libraries = Vec::new();
    for package in serde_json::from_str::<Value>(&metadata)?["packages"].as_array().into_iter().flatten() {
        let manifest = PathBuf::from(package["manifest_path"].as_str().unwrap_or_default());
        if linked.contains(&name_and_version(package)) && !package["source"].is_null() {
            libraries.push((package.clone(), manifest.with_file_name("")));
        }
    }
    for dir in output(&mut web::npm("ls --omit=dev --all --parseable"))?
        .lines()
        .filter(|dir| dir.contains("node_modules") && !dir.contains("@driftmoor"))
    {
        libraries.push((serde_json::from_slice(&fs::read(Path::new(dir).join("package.json"))?)?, dir.into()));
    }

    let mut users = BTreeMap::<String, Vec<String>>::new();
    for (package, dir) in libraries {
        let is_notice = |name: String| ["LICEN", "COPYING", "NOTICE"].iter().any(|start| name.starts_with(start));
        let files =
            fs::read_dir(dir)?.flatten().filter(|file| is_notice(file.file_name().to_string_lossy().to_uppercase()));
        let mut texts: BTreeSet<_> = files.filter_map(|file| fs::read_to_string(file.path()).ok()).collect();
        if texts.is_empty() {
            texts.insert(format!("Under the licence {}.", package["license"]));
        }
        texts
            .into_iter()
            .for_each(|text| users.entry(text.trim().into()).or_default().push(name_and_version(&package)));
    }
    let rule = "=".repeat(78);
    let notices = users.iter().map(|(text, users)| format!("{rule}\n{}\n{rule}\n\n{text}\n\n", users.join("\n")));
    let source = "These libraries are used unchanged. Cargo or npm fetches the source of each by its name and version.";
    Ok(format!("{source}\n\n{}", String::from_iter(notices)))
}

fn name_and_version(package: &Value) -> String {
    ["name", "version"].map(|key| package[key].as_str().unwrap_or_default()).join(" v")
}

fn output(command: &mut Command) -> Result<String> {
    let output = command.output()?;
    ensure!(output.status.success(), "{command:?} failed: {}", String::from_utf8_lossy(&output.stderr));
    Ok(String::from_utf8(output.stdout)?)
}

/// Neither kind of archive has a real date or owner in it, so the same files give the same checksum.
fn tar(folder: &str, entries: &[Entry]) -> Result<Vec<u8>> {
    let mut archive = tar::Builder::new(flate2::write::GzEncoder::new(Vec::new(), flate2::Compression::best()));
    for (name, mode, bytes) in entries {
        let mut header = tar::Header::new_ustar();
        header.set_mode(*mode);
        header.set_size(bytes.len() as u64);
        header.set_mtime(tar::DETERMINISTIC_TIMESTAMP);
        header.set_uid(0);
        header.set_gid(0);
        archive.append_data(&mut header, format!("{folder}/{name}"), &bytes[..])?;
    }
    Ok(archive.into_inner()?.finish()?)
}

fn zip(folder: &str, entries: &[Entry]) -> Result<Vec<u8>> {
    let mut archive = zip::ZipWriter::new(Cursor::new(Vec::new()));
    for (name, mode, bytes) in entries {
        archive
            .start_file(format!("{folder}/{name}"), zip::write::SimpleFileOptions::default().unix_permissions(*mode))?;
        archive.write_all(bytes)?;
    }
    Ok(archive.finish()?.into_inner())
}

/// Of every archive of this version in `dir`, as `sha256sum --check` reads them.
fn checksums(dir: &Path) -> Result<String> {
    let names: BTreeSet<_> =
        fs::read_dir(dir)?.flatten().filter_map(|file| file.file_name().into_string().ok()).collect();
    let ours = names.iter().filter(|name| name.starts_with(&format!("driftmoor-{VERSION}-")));
    let hex = |bytes: &[u8]| String::from_iter(bytes.iter().map(|byte| format!("{byte:02x}")));
    ours.map(|name| Ok(format!("{}  {name}\n", hex(&Sha256::digest(fs::read(dir.join(name))?))))).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_systems_own_tools_check_an_archive_and_unpack_a_program_that_runs() {
        let (dir, name) = (tempfile::tempdir().unwrap(), format!("driftmoor-{VERSION}-test"));
        let archive = tar(&name, &[("driftmoor", 0o755, b"#!/bin/sh\necho afloat".into())]).unwrap();
        fs::write(dir.path().join(format!("{name}.tar.gz")), archive).unwrap();
        fs::write(dir.path().join(CHECKSUMS), checksums(dir.path()).unwrap()).unwrap();
        let script = format!("sha256sum --check {CHECKSUMS} && tar xzf {name}.tar.gz && {name}/driftmoor");
        let said = output(Command::new("sh").args(["-c", &script]).current_dir(&dir)).unwrap();
        assert_eq!(said, format!("{name}.tar.gz: OK\nafloat\n"));
    }

    #[test]
    fn the_newest_version_of_the_c_library_is_found_by_number() {
        assert_eq!(newest_glibc(b"\0GLIBC_2.9\0GLIBC_2.34\0GLIBC_2.3.4\0"), 34);
    }
}
