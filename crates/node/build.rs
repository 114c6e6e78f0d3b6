//! Builds nothing, so that the peer compiles without Node. It only notices where the game's page is, and when that changes.

fn main() {
    println!("cargo::rustc-check-cfg=cfg(packaged)");
    // `cargo xtask package` puts a copy inside the crate.
    if std::path::Path::new("Cargo.toml.orig").exists() {
        println!("cargo::rustc-cfg=packaged");
        println!("cargo::rerun-if-changed=page");
    } else {
        println!("cargo::rerun-if-changed=../../web/dist");
    }
}
