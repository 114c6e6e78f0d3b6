//! Packing the crates and the TypeScript client as their registries want them. Nothing here publishes anything.

use std::fs;
use std::path::Path;

use anyhow::Result;

use crate::{cargo, root, run, target_dir, web};

/// Cargo builds each packed crate from the others, so one that leans on a file outside itself fails here.
pub fn package() -> Result<()> {
    web::build()?;
    let page = root().join("crates/node/page");
    let _ = fs::remove_dir_all(&page);
    copy(&root().join("web/dist/page"), &page)?;
    let packed =
        run(cargo("package --locked --allow-dirty").args(published()?.map(|name| format!("--package={name}"))));
    fs::remove_dir_all(page)?;
    packed?;
    run(web::npm("run pack-client").arg(target_dir().join("package")))
}

fn published() -> Result<impl Iterator<Item = String>> {
    let metadata = cargo("metadata --no-deps --format-version 1").output()?.stdout;
    let packages: Vec<serde_json::Value> =
        serde_json::from_value(serde_json::from_slice::<serde_json::Value>(&metadata)?["packages"].take())?;
    Ok(packages.into_iter().filter(|it| it["publish"].is_null()).filter_map(|it| Some(it["name"].as_str()?.into())))
}

fn copy(from: &Path, to: &Path) -> Result<()> {
    fs::create_dir_all(to)?;
    for entry in fs::read_dir(from)? {
        let name = entry?.file_name();
        let (from, to) = (from.join(&name), to.join(&name));
        if from.is_dir() { copy(&from, &to)? } else { _ = fs::copy(from, to)? }
    }
    Ok(())
}
