//! Builds the engine, runs it on each target, and keeps what it has learned.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result, ensure};
use clap::Parser;
use driftmoor_fuzz::{TARGETS, Target, corpus};
use wire::{Bytes, Hash};

/// An input that takes this many seconds has hung.
const HUNG: u32 = 20;

#[derive(Parser)]
#[command(bin_name = "cargo xtask fuzz")]
struct Options {
    /// What to fuzz [default: everything]
    #[arg(value_parser = clap::builder::PossibleValuesParser::new(TARGETS.iter().map(|target| target.name)))]
    targets: Vec<String>,
    /// Inputs for each target
    #[arg(long, default_value_t = 10_000_000)]
    runs: u32,
    /// Stop each target after this long, even if it has had fewer
    #[arg(long)]
    seconds: Option<u32>,
    /// Do not fuzz. Give the targets this one input, to see how it fails
    #[arg(long, value_name = "FILE")]
    replay: Option<PathBuf>,
}

fn main() -> Result<()> {
    let options = Options::parse();
    let wanted = |target: &&Target| options.targets.is_empty() || options.targets.iter().any(|it| it == target.name);
    let mut targets = TARGETS.iter().filter(wanted);
    if let Some(file) = &options.replay {
        return fs::read(file).map(|input| targets.for_each(|target| target.run(&input))).context("cannot read it");
    }
    targets.try_for_each(|target| fuzz(&build_engine(target)?, target, &options))
}

/// Returns the target's own folder, which the engine is then in.
fn build_engine(target: &Target) -> Result<PathBuf> {
    let mut cargo = Command::new(env!("CARGO"));
    cargo.args("build --profile fuzz --features engine --bin engine".split(' '));
    cargo.env("DRIFTMOOR_FUZZ_TARGET", target.name);
    let here = Path::new(env!("CARGO_MANIFEST_DIR"));
    ensure!(cargo.current_dir(here).env("RUSTC_WRAPPER", here.join("instrument.sh")).status()?.success());
    let built = std::env::current_exe()?.ancestors().nth(2).context("this is not in cargo's folder")?.join("fuzz");
    let folder = built.join("runs").join(target.name);
    fs::create_dir_all(&folder)?;
    fs::copy(built.join("engine"), folder.join("engine"))?;
    Ok(folder)
}

fn fuzz(folder: &Path, target: &Target, options: &Options) -> Result<()> {
    let [found, kept, failures] = ["found", "kept", "failures"].map(|name| folder.join(name));
    // What failed last time is tried again.
    let earlier = [corpus::read(target).unwrap_or_default(), files_in(&failures)].concat();
    let _ = (fs::remove_dir_all(&kept), fs::remove_dir_all(&failures));
    [&found, &kept, &failures].into_iter().try_for_each(fs::create_dir_all)?;
    for input in earlier.into_iter().chain((target.seeds)().into_iter().map(Bytes::from)) {
        fs::write(found.join(format!("{:.16}", Hash::of(&input))), input)?;
    }

    let engine = |arguments: String| {
        let mut engine = Command::new(folder.join("engine"));
        engine.args([format!("-max_len={}", target.max_len), format!("-timeout={HUNG}")]).args(arguments.split(' '));
        engine.arg("-artifact_prefix=failures/").current_dir(folder).status()
    };
    let (runs, seconds) = (options.runs, options.seconds.unwrap_or(0));
    let ended = engine(format!("found -runs={runs} -max_total_time={seconds} -entropic_scale_per_exec_time=1"))?;
    let survived = ended.success() && files_in(&failures).is_empty();
    ensure!(survived, "{} failed. Use --replay on each file in {}", target.name, failures.display());

    // Only an input that reaches a new branch is kept, and not one that only takes an old branch more often.
    ensure!(engine("kept found -set_cover_merge=1 -use_counters=0".into())?.success());
    corpus::write(target, files_in(&kept))
}

fn files_in(folder: &Path) -> Vec<Bytes> {
    let entries = fs::read_dir(folder).into_iter().flatten().flatten();
    entries.flat_map(|entry| fs::read(entry.path())).map(Bytes::from).collect()
}
