//! `driftmoor-lab drill`.

use std::path::PathBuf;

use anyhow::{Context, Result};
use live::DEFAULT_PORT;

#[derive(clap::Args)]
pub struct Drill {
    /// The peers' folders and the backup go under this one, and are removed afterwards
    #[arg(long, value_name = "DIR")]
    data_dir: PathBuf,
    /// The size of the world
    #[arg(long, value_name = "N", default_value_t = 2000, value_parser = clap::value_parser!(u32).range(1..))]
    cells: u32,
    /// The mean size of a cell
    #[arg(long, value_name = "K", default_value_t = 520.0)]
    cell_kb: f64,
    /// How many host and play in the old world
    #[arg(long, value_name = "N", default_value_t = 48, value_parser = clap::value_parser!(u32).range(1..=2000))]
    peers: u32,
    /// How many of them follow the founder into the successor
    #[arg(long, value_name = "N", default_value_t = 1)]
    followers: u32,
    /// The world is drawn from it
    #[arg(long, value_name = "S", default_value_t = 1)]
    seed: u64,
    /// The peer to run [default: the `driftmoor` beside this program]
    #[arg(long, value_name = "FILE")]
    binary: Option<PathBuf>,
    /// The first of the two ports to use
    #[arg(long, value_name = "P", default_value_t = DEFAULT_PORT, value_parser = clap::value_parser!(u16).range(1024..32768))]
    port: u16,
}

impl Drill {
    pub fn run(self) -> Result<bool> {
        let Self { data_dir, cells, cell_kb, peers, followers, seed, binary, port } = self;
        let beside_us = || std::env::current_exe().map(|lab| lab.with_file_name("driftmoor"));
        let binary = binary.map_or_else(beside_us, Ok).context("cannot find `driftmoor`; name it with --binary")?;
        live::Drill { binary, data_dir, port, peers, cells, cell_kb, followers, seed }
            .run(|line| println!("{line}"))?;
        Ok(true)
    }
}
