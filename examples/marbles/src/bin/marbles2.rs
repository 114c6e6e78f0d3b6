use marbles::second::Marbles2;
use node::cli::Plain;
use node::{App, Json};

fn main() -> std::process::ExitCode {
    node::cli::main::<Plain<Marbles2>>(App {
        name: "marbles",
        about: "Marbles: carry them from yard to yard",
        game: &Marbles2,
        json: Json::of::<Marbles2>(),
        page: |_| None,
    })
}
