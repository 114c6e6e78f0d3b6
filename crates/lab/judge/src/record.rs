//! The judge's files: a run's facts, from which it can be judged again, and one machine's part of a report.
//!
//! Each is one zstd stream of frames in postcard, each after its length. A crowd's many copies of one event lie
//! close together, so they cost little more than one.

use std::fs::File;
use std::io::{self, BufReader, Read, Write};
use std::path::{Path, PathBuf};

use serde::{Serialize, de::DeserializeOwned};

/// Raised whenever a fact changes its encoding.
const HEADER: &[u8] = b"driftmoor facts 2\n";
/// The quickest level of zstd that still finds the copies, for what is written while a run goes on.
pub(crate) const QUICK: i32 = 1;
/// For what is written once, and collected from hundreds of machines.
pub(crate) const SMALL: i32 = 19;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("cannot write {0}: {1}. Check that the folder can be written and that its disk has room")]
    Write(PathBuf, io::Error),
    #[error("cannot read {0}: {1}. Give the folder of a run that was recorded to its end by this version")]
    Read(PathBuf, io::Error),
    #[error("these are not the parts of one run. Give each machine's part once, and no other")]
    NotOneRun,
}

pub(crate) struct Writer {
    path: PathBuf,
    stream: zstd::Encoder<'static, File>,
}

impl Writer {
    pub fn create(dir: &Path, name: &str, level: i32) -> Result<Self, Error> {
        let path = dir.join(name);
        let open = || {
            std::fs::create_dir_all(dir)?;
            let mut stream = zstd::Encoder::new(File::create(&path)?, level)?;
            stream.write_all(HEADER).map(|()| stream)
        };
        Ok(Self { stream: open().map_err(|error| Error::Write(path.clone(), error))?, path })
    }

    pub fn write(&mut self, frame: &impl Serialize) -> Result<(), Error> {
        let bytes = postcard::to_stdvec(frame).expect("facts all serialise");
        let written =
            self.stream.write_all(&(bytes.len() as u64).to_le_bytes()).and_then(|()| self.stream.write_all(&bytes));
        written.map_err(|error| Error::Write(self.path.clone(), error))
    }

    pub fn close(self) -> Result<(), Error> {
        self.stream.finish().map(drop).map_err(|error| Error::Write(self.path, error))
    }
}

pub(crate) struct Reader {
    path: PathBuf,
    stream: zstd::Decoder<'static, BufReader<File>>,
}

impl Reader {
    pub fn open(path: PathBuf) -> Result<Self, Error> {
        let open = || {
            let (mut stream, mut header) = (zstd::Decoder::new(File::open(&path)?)?, [0; HEADER.len()]);
            stream.read_exact(&mut header)?;
            if header == HEADER { Ok(stream) } else { Err(io::Error::other("it has another format")) }
        };
        Ok(Self { stream: open().map_err(|error| Error::Read(path.clone(), error))?, path })
    }

    pub fn read<T: DeserializeOwned>(&mut self) -> Result<T, Error> {
        let mut next = || {
            let (mut len, mut bytes) = ([0; 8], Vec::new());
            self.stream.read_exact(&mut len)?;
            self.stream.by_ref().take(u64::from_le_bytes(len)).read_to_end(&mut bytes)?;
            wire::decode(&bytes).map_err(io::Error::other)
        };
        next().map_err(|error| Error::Read(self.path.clone(), error))
    }
}
