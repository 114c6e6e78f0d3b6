//! `driftmoor-lab live`.

use std::net::Ipv4Addr;
use std::path::PathBuf;

use anyhow::{Context, Result};
use judge::{Judge, Mode};
use live::{DEFAULT_PORT, Options};
use stage::Population;

use crate::play::{Play, Progress};

#[derive(clap::Args)]
pub struct Live {
    #[command(flatten)]
    play: Play,
    /// The peer to run [default: the `driftmoor` beside this program]
    #[arg(long, value_name = "FILE")]
    binary: Option<PathBuf>,
    /// The peers' folders go under this one, and are removed afterwards [default: --out]
    #[arg(long, value_name = "DIR")]
    data_dir: Option<PathBuf>,
    /// The first of the UDP ports to use: two, and one more for each machine
    #[arg(long, value_name = "P", default_value_t = DEFAULT_PORT, value_parser = clap::value_parser!(u16).range(1024..32768))]
    port: u16,
}

impl Live {
    /// Says whether everything held, and no peer ended unasked.
    pub fn run(self) -> Result<bool> {
        let (scenario, setup) = self.play.prepare(Mode::Live)?;
        let out = &self.play.out;
        let beside_us = || std::env::current_exe().map(|lab| lab.with_file_name("driftmoor"));
        let options = Options {
            binary: self.binary.map_or_else(beside_us, Ok).context("cannot find `driftmoor`; name it with --binary")?,
            data_dir: self.data_dir.unwrap_or_else(|| out.clone()),
            out: out.clone(),
            hosts: vec![Ipv4Addr::LOCALHOST],
            machine: 0,
            port: self.port,
            start_at: None,
        };
        let (judge, progress) = (Judge::new(setup, Some(out))?, Progress::new(&scenario));
        let ending = live::run(&Population::new(&scenario), judge, &options, |now| progress.reach(now))?;
        drop(progress);
        for death in &ending.deaths {
            println!("FAILED: {death}; see {}", options.peer_log().display());
        }
        let report = ending.judge.finish(ending.at, ending.machine)?;
        self.play.publish(&report)?;
        print!("{}", report.summary());
        Ok(report.passed() && ending.deaths.is_empty())
    }
}
