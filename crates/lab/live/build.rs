//! Compiles the shim, which the crate embeds and writes out at the start of each run.

use std::path::PathBuf;

const SOURCE: &str = "src/machine/shim.c";

fn main() {
    println!("cargo::rerun-if-changed={SOURCE}");
    let out = PathBuf::from(std::env::var_os("OUT_DIR").expect("cargo sets OUT_DIR")).join("shim.so");
    let mut compile = cc::Build::new().opt_level(2).debug(false).get_compiler().to_command();
    compile.args(["-shared", "-fPIC", SOURCE, "-o"]).arg(out).args(["-ldl", "-lpthread"]);
    let compiled = compile.status().is_ok_and(|status| status.success());
    assert!(compiled, "could not compile {SOURCE}; the live lab needs Linux and a C compiler");
}
