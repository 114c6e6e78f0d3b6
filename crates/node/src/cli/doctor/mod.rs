//! `driftmoor doctor`: this module takes the measurements, and [`diagnosis`] says what they mean.

mod diagnosis;

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::Path;
use std::process::ExitCode;
use std::time::{Duration, Instant, SystemTime};

use crate::cli::Client;
use anyhow::{Context, Result};
use diagnosis::{Finding, Gravity, Storage};
use game::Game;
use protocol::Status;

use super::status::alarms;
use super::text::{Sheet, wrap};
use super::{print, waiting};
use crate::options::Options;

/// Enough for a median that one hiccup does not decide.
const TRIAL_SYNCS: usize = 5;
/// A peer that has just started takes its friends to be away until they have answered.
const SECOND_LOOK: Duration = Duration::from_secs(2);
/// By then a peer has reported whatever stall it was unsettled by.
const LAST_LOOK: Duration = Duration::from_secs(10);
const BETWEEN_LOOKS: Duration = Duration::from_millis(200);

pub async fn doctor(dir: &Path, game: &dyn Game) -> ExitCode {
    let findings =
        examine(dir, game).await.unwrap_or_else(|error| vec![Finding::problem("Folder", format!("{error:#}."))]);
    let mut sheet = Sheet::default();
    for Finding { subject, gravity, words } in &findings {
        let flag = match gravity {
            Gravity::Fine => "",
            Gravity::Notable => "Note: ",
            Gravity::Problem => "PROBLEM: ",
        };
        sheet.section(subject, wrap(&format!("{flag}{words}")));
    }
    print(&sheet.0);
    u8::from(findings.iter().any(|finding| finding.gravity == Gravity::Problem)).into()
}

async fn examine(dir: &Path, game: &dyn Game) -> Result<Vec<Finding>> {
    let profile = store::read_profile(dir, game)?.with_context(|| crate::host::no_world(dir))?;
    store::read_identity(dir)?
        .context("the key is gone. Restore it from a backup, or join afresh in another folder")?;
    Options::in_folder(dir)?;
    let storage = Storage {
        free: os::free_space(dir)?,
        sync: time_syncs(dir),
        exposed_key: os::cure_for_exposure(&dir.join(store::KEY_FILE))?,
    };
    let written = dir.join(store::LOG_FILE).metadata().and_then(|log| log.modified());
    let set_back = written.ok().and_then(|written| written.duration_since(SystemTime::now()).ok());

    let mut findings = vec![diagnosis::release(game.id())];
    findings.extend(diagnosis::disk(&storage));
    let (answer, damaged_log) = (ask(dir).await, dir.join(store::DAMAGED_LOG_FILE));
    findings.extend(damaged_log.exists().then(|| diagnosis::damage(dir, answer.as_ref().ok())));
    findings.push(diagnosis::clock(set_back.unwrap_or_default()));
    match answer {
        Ok(status) => {
            let others: Vec<_> = status.contact_addrs.iter().map(|addr| addr.ip()).collect();
            findings.push(diagnosis::reach(&status, &others, profile.listen.port(), profile.invite.is_some()));
            findings.extend(diagnosis::dht(&status));
            findings.push(diagnosis::uplink(&status));
            findings.push(diagnosis::hosting(&status));
            findings.extend(waiting::sentences(&status).map(|words| Finding::problem("Waiting", words)));
            findings.extend(alarms(&status).map(|alarm| Finding::problem("History", alarm)));
        }
        Err(error) => findings.push(Finding::problem("Peer", format!("{error}."))),
    }
    Ok(findings)
}

/// Waits until the peer can tell a stall from an election.
async fn ask(dir: &Path) -> Result<Status> {
    let (client, began) = (Client::in_folder(dir).await?, Instant::now());
    loop {
        let status = client.status().await?;
        let patience = match (status.waiting.is_empty(), status.unsettled) {
            (true, false) => Duration::ZERO,
            (true, true) => LAST_LOOK,
            (false, _) => SECOND_LOOK,
        };
        if began.elapsed() >= patience {
            return Ok(status);
        }
        tokio::time::sleep(BETWEEN_LOOKS).await;
    }
}

fn time_syncs(dir: &Path) -> io::Result<Duration> {
    // A new file in the folder itself would wipe out the trace of a move, which the rollback guard has yet to see.
    let dir = Some(dir.join(store::CHUNKS_DIR)).filter(|chunks| chunks.is_dir()).unwrap_or(dir.to_owned());
    let path = dir.join(format!("doctor-{}.trial", std::process::id()));
    let mut file = File::create(&path)?;
    fs::remove_file(&path)?;
    let mut times = [Duration::ZERO; TRIAL_SYNCS];
    for time in &mut times {
        let start = Instant::now();
        file.write_all(&[0; 4096])?;
        file.sync_data()?;
        *time = start.elapsed();
    }
    times.sort();
    Ok(times[TRIAL_SYNCS / 2])
}
