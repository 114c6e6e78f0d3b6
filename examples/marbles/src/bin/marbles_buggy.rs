use marbles::Marbles;
use marbles::buggy::Buggy;
use node::cli::Plain;
use node::{App, Json};

fn main() -> std::process::ExitCode {
    node::cli::main::<Plain<Marbles>>(App {
        name: "marbles",
        about: "Marbles with bugs: write the name of a call on a signboard, and it panics",
        game: &Buggy,
        json: Json::of::<Marbles>(),
        page: |_| None,
    })
}
