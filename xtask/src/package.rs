//! Packing the crates and the TypeScript client as their registries want them. Nothing here publishes anything.

use anyhow::Result;

use crate::{cargo, run, target_dir, web};

/// Cargo builds each packed crate from the others, so one that leans on a file outside itself fails here.
pub fn package() -> Result<()> {
    web::build()?;
    run(cargo("package --locked --allow-dirty").args(published()?.map(|name| format!("--package={name}"))))?;
    run(web::npm("run pack-client").arg(target_dir().join("package")))
}

fn published() -> Result<impl Iterator<Item = String>> {
    let metadata = cargo("metadata --no-deps --format-version 1").output()?.stdout;
    let packages: Vec<serde_json::Value> =
        serde_json::from_value(serde_json::from_slice::<serde_json::Value>(&metadata)?["packages"].take())?;
    Ok(packages.into_iter().filter(|it| it["publish"].is_null()).filter_map(|it| Some(it["name"].as_str()?.into())))
}
