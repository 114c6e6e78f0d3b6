//! The peer that a live run's `upgrade` event starts.

use next::Next;
use node::cli::Plain;
use node::{App, Json};

fn main() -> std::process::ExitCode {
    node::cli::main::<Plain<Next>>(App {
        name: "driftmoor",
        about: "A stand-in for Driftmoor's next release. Use it only on worlds that you can spare",
        game: &Next,
        json: Json::of::<Next>(),
        page: |_| None,
    })
}
