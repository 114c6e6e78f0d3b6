//! Builds nothing, so that the peer compiles without Node. It only notices when the game's page has been built.

fn main() {
    println!("cargo::rerun-if-changed=../../web/dist");
}
