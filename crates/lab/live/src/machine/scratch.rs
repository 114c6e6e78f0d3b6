//! Where a run keeps its files, and how none of them outlasts it.

use std::fs;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};

use anyhow::{Context, Result, ensure};

const SHIM: &[u8] = include_bytes!(concat!(env!("OUT_DIR"), "/shim.so"));

/// Memory-backed, as the peers' marks must be.
const MEMORY: &str = "/dev/shm";

/// Waits for the end of its input, which comes however the lab ends, then removes its arguments. It tries again
/// because peers that die with the lab may still be creating files.
const JANITOR: &str =
    r#"trap '' HUP INT TERM; read -r _; for _ in 1 2 3 4 5; do rm -rf -- "$@" && exit; sleep 1; done"#;

/// Two directories that are removed when this is dropped or, unless they are lasting, when the process dies.
pub struct Scratch {
    /// For data folders.
    pub disk: PathBuf,
    /// For what a reboot would lose.
    pub memory: PathBuf,
    janitor: Option<Child>,
}

impl Scratch {
    pub fn new(under: &Path) -> Result<Self> {
        Self::named(under, &format!("{:016x}", crate::entropy()), true)
    }

    /// The next lab that gives this name finds the disk as it was left, and the memory empty, as after a reboot.
    pub fn lasting(under: &Path, name: &str) -> Result<Self> {
        Self::named(under, name, false)
    }

    fn named(under: &Path, name: &str, has_janitor: bool) -> Result<Self> {
        let advice = || format!("cannot write under {}; choose another place with --data-dir", under.display());
        fs::create_dir_all(under).with_context(advice)?;
        let name = format!("driftmoor-live-{name}");
        // The shim recognises the data folder by its real path.
        let disk = under.canonicalize().with_context(advice)?.join(&name);
        ensure!(
            !disk.to_string_lossy().contains([' ', ':']),
            "LD_PRELOAD cannot name a file under {}; choose a --data-dir without spaces or colons",
            under.display()
        );
        let memory = Path::new(MEMORY).join(name + "-memory");
        let mut janitor = Command::new("sh");
        janitor.args(["-c", JANITOR, "janitor"]).args([&disk, &memory]).process_group(0);
        janitor.stdin(Stdio::piped()).stdout(Stdio::null()).stderr(Stdio::null());
        let janitor = has_janitor.then(|| janitor.spawn()).transpose();
        let scratch = Self { disk, memory, janitor: janitor.context("cannot start `sh`, which tidies up afterwards")? };
        fs::create_dir_all(&scratch.disk).with_context(advice)?;
        fs::write(scratch.shim(), SHIM).with_context(advice)?;
        let emptied = super::harm::remove(&scratch.memory).and_then(|()| fs::create_dir(&scratch.memory));
        emptied.with_context(|| format!("cannot write under {MEMORY}; mount a tmpfs there"))?;
        Ok(scratch)
    }

    pub fn shim(&self) -> PathBuf {
        self.disk.join("shim.so")
    }
}

impl Drop for Scratch {
    fn drop(&mut self) {
        match &mut self.janitor {
            // Waiting closes its input first.
            Some(janitor) => _ = janitor.wait(),
            None => [&self.disk, &self.memory].into_iter().for_each(|path| _ = fs::remove_dir_all(path)),
        }
    }
}
