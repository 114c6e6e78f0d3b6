//! The inputs that are kept: one compressed file for each target, in `corpus/`.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow};
use wire::Bytes;

use crate::Target;

fn path(target: &Target) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("corpus").join(target.name).with_extension("deflate")
}

pub fn read(target: &Target) -> Result<Vec<Bytes>> {
    let packed = fs::read(path(target)).with_context(|| format!("{} has no corpus yet", target.name))?;
    let bytes = miniz_oxide::inflate::decompress_to_vec(&packed).map_err(|error| anyhow!("{error}"))?;
    Ok(wire::decode(&bytes)?)
}

pub fn write(target: &Target, mut inputs: Vec<Bytes>) -> Result<()> {
    // Most inputs differ little from some other, and this puts the two side by side.
    inputs.sort();
    Ok(fs::write(path(target), miniz_oxide::deflate::compress_to_vec(&wire::encode(&inputs), 9))?)
}
