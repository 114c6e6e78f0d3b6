use marbles::Marbles;
use node::cli::Plain;
use node::{App, Json};

fn main() -> std::process::ExitCode {
    node::cli::main::<Plain<Marbles>>(App {
        name: "marbles",
        about: "Marbles: carry them from yard to yard",
        game: &Marbles,
        json: Json::of::<Marbles>(),
        page: |_| None,
    })
}
