//! The files in `worlds/`. Each is this type in postcard, gzipped.

use std::io::Read;
use std::net::SocketAddr;
use std::time::Duration;

use serde::Deserialize;
use wire::{Bytes, CellId, World};

#[derive(Deserialize)]
pub struct Fixture {
    pub world: World,
    pub date: Duration,
    pub machines: Vec<Machine>,
    /// What the release itself found, once it had started again from these disks.
    pub cells: Vec<Cell>,
}

#[derive(Clone, Deserialize)]
pub struct Machine {
    pub secret: [u8; 32],
    pub addr: SocketAddr,
    pub invite: Option<String>,
    /// By shelf and slot.
    pub records: Vec<(u32, u64, Bytes)>,
    pub chunks: Vec<Bytes>,
    pub mark: Option<[u8; 16]>,
    pub counter: Option<(u64, u64)>,
}

#[derive(Clone, Deserialize)]
pub struct Cell {
    pub id: CellId,
    /// Names and texts.
    pub chat: Vec<(String, String)>,
    pub ledger: rules::Ledger,
}

impl Fixture {
    pub fn read(name: &str) -> Self {
        let path = format!("{}/tests/released/worlds/{name}.gz", env!("CARGO_MANIFEST_DIR"));
        let mut bytes = Vec::new();
        flate2::read::GzDecoder::new(std::fs::File::open(path).unwrap()).read_to_end(&mut bytes).unwrap();
        wire::decode(&bytes).unwrap()
    }
}
