//! Trying a backup out. Its cells become a world of their own that has no members, calls nobody and is then deleted.

use std::net::Ipv4Addr;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use store::Folder;

use crate::App;
use crate::backup::refound::{Leeway, Members, Refounding};
use crate::backup::rehearsal_mark::mark_as_rehearsal;
use crate::backup::sources::Sources;
use crate::host::{Hosting, Start};
use crate::options::{Options, Switch};
use crate::port_mapping::MapPort;
use crate::words::output::print;
use crate::words::text::{Sheet, wrap};

/// It only reads the key of `dir`, if that has one. `leave_with_input` is as in [`Options`].
pub async fn rehearse(app: App, dir: &Path, from: &[PathBuf], leave_with_input: bool) -> Result<()> {
    let members = Members::New { local: true, sandbox: false, thaws: false, providers: None };
    let sources = Sources::read(app.game, from, Leeway::default())?.completed(app.game, None)?;
    let refounding = Refounding::of(app.game, sources, members, Leeway::default())?.for_a_rehearsal();
    let scratch = tempfile::Builder::new().prefix("driftmoor-rehearsal-").tempdir();
    let scratch = scratch.context("cannot make a folder for the rehearsal. Name a place for it with TMPDIR")?;
    let (folder, guard) = (scratch.path().join("world"), Some(scratch.path().join("guard")));
    let lock = Folder::lock(&folder)?;
    if let Some(identity) = store::read_identity(dir)? {
        lock.save_identity(&identity)?;
    }
    mark_as_rehearsal(lock.path())?;
    drop(lock);
    let words = "This is a copy for you alone. Nobody is told of it, the real world is not touched, and it is deleted when you \
                 quit. To use other commands on it, add";
    let mut sheet = Sheet::default();
    sheet.section("Rehearsal", wrap(words).into_iter().chain([format!("--dir {}", folder.display())]));
    print(&sheet.0);
    let options = Options {
        listen: Some((Ipv4Addr::LOCALHOST, 0).into()),
        dht: "off".parse().ok(),
        lan: Some(Switch::Off),
        map_port: Some(MapPort::Never),
        marks: guard.clone(),
        state: guard,
        leave_with_input,
        ..Options::default()
    };
    Hosting::new(app, &folder, options).run(Start::Refound(Box::new(refounding))).await
}
