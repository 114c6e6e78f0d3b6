//! Nothing that another peer or a client sends, a player pastes or a disk holds can panic a peer or exhaust its memory.
//!
//! ```text
//! cargo xtask fuzz                  every target, ten million inputs each
//! cargo xtask fuzz peer --seconds 600
//! ```
//!
//! A [`Target`] takes any bytes. libFuzzer starts from its seeds, which are made afresh from a small world of real
//! peers and so follow every change of format, and from its [`corpus`], which `cargo test` replays too.

pub mod corpus;
mod decoders;
mod door;
mod files;
pub mod kinds;
mod links;
pub mod mutate;
pub mod peers;
mod sessions;
pub mod tape;

use std::alloc::System;

use cap::Cap;

/// An allocation beyond this aborts. It is four of the longest messages, and no input is a thousandth of it.
const HEAP: usize = 64 << 20;

#[global_allocator]
static ALLOCATOR: Cap<System> = Cap::new(System, usize::MAX);

#[derive(Clone, Copy)]
pub struct Target {
    pub name: &'static str,
    pub run: fn(&[u8]),
    pub seeds: fn() -> Vec<Vec<u8>>,
    /// The longest input worth trying.
    pub max_len: usize,
}

pub const TARGETS: &[Target] = &[
    Target { name: "datagram", run: sessions::datagram, seeds: sessions::datagrams, max_len: 1500 },
    Target { name: "items", run: sessions::items, seeds: sessions::item_seeds, max_len: 1400 },
    Target { name: "exchange", run: sessions::exchange, seeds: sessions::exchanges, max_len: 2048 },
    Target { name: "stream", run: sessions::stream, seeds: sessions::streams, max_len: 1024 },
    Target { name: "link", run: links::run, seeds: links::seeds, max_len: 4096 },
    Target { name: "message", run: decoders::message, seeds: peers::messages, max_len: 2048 },
    Target { name: "peer", run: peers::run, seeds: peers::seeds, max_len: peers::MAX_TAPE },
    Target { name: "json", run: decoders::json, seeds: decoders::jsons, max_len: 2048 },
    Target { name: "door", run: door::run, seeds: door::seeds, max_len: 2048 },
    Target { name: "invite", run: decoders::invite, seeds: decoders::invites, max_len: 512 },
    Target { name: "config", run: decoders::config, seeds: decoders::configs, max_len: 256 },
    Target { name: "small-files", run: files::small, seeds: files::small_seeds, max_len: 1024 },
    Target { name: "log", run: files::log, seeds: files::log_seeds, max_len: 512 },
    Target { name: "records", run: peers::run_records, seeds: peers::record_seeds, max_len: 4096 },
];

impl Target {
    pub const fn named(name: &str) -> Self {
        let mut at = 0;
        while !TARGETS[at].name.eq_ignore_ascii_case(name) {
            at += 1;
        }
        TARGETS[at]
    }

    pub fn run(&self, input: &[u8]) {
        within_heap(self.run, input);
    }
}

/// The limit is the process's, so only one thread may do this at a time.
pub fn within_heap(run: fn(&[u8]), input: &[u8]) {
    let _ = ALLOCATOR.set_limit(ALLOCATOR.allocated() + HEAP);
    run(input);
    let _ = ALLOCATOR.set_limit(usize::MAX);
}
