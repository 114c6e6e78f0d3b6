//! `driftmoor doctor`: this module takes the measurements, and [`diagnosis`] says what they mean.

mod diagnosis;

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::Path;
use std::process::ExitCode;
use std::time::{Duration, Instant, SystemTime};

use crate::Client;
use anyhow::{Context, Result};
use diagnosis::{Finding, Gravity, Storage};
use game::Game;
use protocol::Status;

use super::reader::{Reader, explain};
use super::silence::{Silence, lacks_network};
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
    let profile = store::read_profile(dir, game)?.with_context(|| crate::words::reader::no_world(dir))?;
    store::read_identity(dir)?.with_context(|| crate::words::reader::no_key(dir))?;
    let reader = &Reader::of(dir);
    Options::in_folder(dir)?;
    let storage = Storage {
        free: os::free_space(dir)?,
        sync: time_syncs(dir),
        exposed_key: os::cure_for_exposure(&dir.join(store::KEY_FILE))?,
    };
    let written = dir.join(store::LOG_FILE).metadata().and_then(|log| log.modified());
    let set_back = written.ok().and_then(|written| written.duration_since(SystemTime::now()).ok());

    let mut findings = vec![diagnosis::release(game.id())];
    findings.extend(diagnosis::disk(&storage, reader));
    let (answer, damaged_log) = (ask(dir).await, dir.join(store::DAMAGED_LOG_FILE));
    findings.extend(damaged_log.exists().then(|| diagnosis::damage(dir, answer.as_ref().ok(), reader)));
    findings.extend(damaged_letters(dir));
    findings.push(diagnosis::clock(set_back.unwrap_or_default()));
    match answer {
        Ok(status) => {
            let others: Vec<_> = status.contact_addrs.iter().map(|addr| addr.ip()).collect();
            let is_offline = lacks_network(&profile);
            let silence = Silence::of(&status, dir, game);
            findings.push(match silence {
                Some(silence) => diagnosis::silence(&status, silence, reader),
                None if is_offline => diagnosis::no_network(),
                None => diagnosis::reach(&status, &others, profile.listen, reader),
            });
            findings.extend(diagnosis::narrow_paths(&status));
            findings.extend(super::status::backup_troubles(&status).map(|words| Finding::problem("Backup", words)));
            findings.extend(diagnosis::dht(&status, reader).filter(|_| !is_offline));
            // What was measured in company says nothing of a line on which nobody answers.
            findings.extend(silence.is_none().then(|| diagnosis::uplink(&status, reader)));
            findings.push(diagnosis::hosting(&status, profile.invite.is_some(), reader));
            if status.home_is_full {
                findings.push(Finding {
                    subject: "Home",
                    gravity: Gravity::Notable,
                    words: super::status::FULL_HOME.into(),
                });
            }
            if status.admission.is_turned_away() {
                findings.push(Finding::problem("Invited", format!("Not let in: {}.", status.admission)));
            }
            findings.extend(
                waiting::sentences(&status, None, reader).into_iter().map(|words| Finding::problem("Waiting", words)),
            );
            let update = |words| Finding { subject: "Updates", gravity: Gravity::Notable, words };
            findings.extend(crate::reports::updates::sentences(&status).into_iter().map(update));
            findings.extend(alarms(&status, reader).map(|alarm| Finding::problem("History", alarm)));
            let note = |words| Finding { subject: "Successor", gravity: Gravity::Notable, words };
            findings.extend(status.successors.iter().map(|it| note(super::successors::with_advice(it, reader))));
        }
        Err(error) if matches!(error.downcast_ref(), Some(client::Error::TimedOut)) => {
            let words = format!(
                "It does not answer: it is paused, or this machine is overloaded. If that lasts, {}.",
                reader.restart()
            );
            findings.push(Finding::problem("Peer", words))
        }
        Err(error) => findings.push(Finding::problem("Peer", format!("{}.", explain(&error, dir)))),
    }
    Ok(findings)
}

fn damaged_letters(dir: &Path) -> Option<Finding> {
    let file = dir.join(crate::http::preferences::DAMAGED_FILE);
    let words = format!(
        "The page's preferences were damaged, so letters that waited among them were not sent. What is left of them is \
         in {}. Write them again, and delete that file.",
        file.display()
    );
    file.exists().then(|| Finding::problem("Letters", words))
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
