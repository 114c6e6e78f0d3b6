//! The bytes of a log. Numbers are little-endian, and checksums are XXH3.
//!
//! ```text
//! file   "driftlog" | version u16 | salt u64 | checksum u64 | frame... | seal
//! watermark in the next sector: an offset u64 before which all was durable | checksum u64 of (salt, both offsets)
//! seal   an empty frame | the file's first four fields again
//! frame  length u32 | check u32 of (salt, offset, length) | checksum u64 of the body | body: edits in postcard, any padding, masked
//! ```
//!
//! The check ties a frame to its place in its file, so nothing that a player writes can pass for a frame, and so that
//! a search for one costs the same small amount at every offset.
//!
//! The mask differs from file to file. Without it a player could have the same bytes written into every voter's log, and
//! with a virus's signature have them all quarantined at once. It keeps nothing secret.

use std::io;

use peer::Edit;
use wire::{Bytes, DISK_VERSION, DISK_VERSIONS, Malformed};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::medium::{Medium, SECTOR};

const MAGIC: [u8; 8] = *b"driftlog";
/// Where the first frame begins.
pub const START: u64 = 26;
/// The bytes of a frame before its body.
pub const HEAD: usize = 16;
pub const SEAL: u64 = HEAD as u64 + START;
/// How much of a file a search holds at once.
const WINDOW: usize = 64 << 10;

/// Drawn afresh for each file.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Salt(u64);

/// What a file's first bytes say.
pub enum Header {
    Sound(Salt),
    OtherVersion(u16),
    Damaged,
}

impl Header {
    pub fn read(file: &impl Medium) -> io::Result<Self> {
        let Some(bytes) = read_array::<{ START as usize }>(file, 0)? else { return Ok(Self::Damaged) };
        let version = u16::from_le_bytes([bytes[8], bytes[9]]);
        let salt = Salt(u64::from_le_bytes(std::array::from_fn(|i| bytes[10 + i])));
        Ok(match version {
            _ if bytes[..] != salt.header_for(version) => Self::Damaged,
            _ if DISK_VERSIONS.contains(&version) => Self::Sound(salt),
            other => Self::OtherVersion(other),
        })
    }
}

impl Salt {
    pub fn draw() -> io::Result<Self> {
        getrandom::u64().map(Self).map_err(|error| io::Error::other(error.to_string()))
    }

    /// That of a file whose header may be damaged. A flipped bit in the salt itself is found by the header's checksum,
    /// and for worse there is the copy behind the seal.
    pub fn salvage(bytes: &[u8]) -> Self {
        let in_header = |header: &[u8; START as usize]| u64::from_le_bytes(std::array::from_fn(|i| header[10 + i]));
        let first = bytes.first_chunk().copied().unwrap_or_default();
        let flips = (0..u64::BITS).map(|bit| Self(in_header(&first) ^ 1 << bit));
        let ends_with = |salt: &Self, end: &[u8]| DISK_VERSIONS.rev().any(|it| salt.header_for(it).ends_with(end));
        let mended = flips.filter(|salt| ends_with(salt, &first[18..]));
        let headers = bytes.array_windows().filter(|it| it.starts_with(&MAGIC));
        let copies = headers.filter_map(|it| Some(Self(in_header(it))).filter(|salt| ends_with(salt, it)));
        mended.chain(copies).next().unwrap_or(Self(in_header(&first)))
    }

    /// What vouches for the frames before `offset`.
    pub fn seal(self, offset: u64) -> io::Result<Vec<u8>> {
        Ok([self.frame(offset, &[])?, self.header()].concat())
    }

    pub fn header(self) -> Vec<u8> {
        self.header_for(DISK_VERSION)
    }

    /// Whether the file has this program's own format.
    pub fn is_current_in(self, file: &impl Medium) -> io::Result<bool> {
        Ok(read_array::<{ START as usize }>(file, 0)?.is_some_and(|header| header[..] == self.header()))
    }

    pub fn header_for(self, version: u16) -> Vec<u8> {
        let mut bytes = [&MAGIC[..], &version.to_le_bytes(), &self.0.to_le_bytes()].concat();
        bytes.extend(xxh3_64(&bytes).to_le_bytes());
        bytes
    }

    /// What goes at `offset`, the start of a sector, to show that all before `durable` was.
    pub fn watermark(self, offset: u64, durable: u64) -> Vec<u8> {
        let checksum = xxh3_64_with_seed(&[offset, durable].map(u64::to_le_bytes).concat(), self.0);
        [durable, checksum].map(u64::to_le_bytes).concat()
    }

    /// How far the log is known to have gone, by the watermarks from `offset` on.
    pub fn watermarked(self, file: &impl Medium, offset: u64) -> io::Result<u64> {
        let mut furthest = offset;
        for at in (offset.next_multiple_of(SECTOR as u64)..file.size()?).step_by(SECTOR) {
            let Some(bytes) = read_array::<HEAD>(file, at)? else { break };
            let durable = u64::from_le_bytes(std::array::from_fn(|i| bytes[i]));
            if self.watermark(at, durable) == bytes {
                furthest = furthest.max(durable);
            }
        }
        Ok(furthest)
    }

    /// Whether anything further on shows that the frame at `offset` was once durable.
    pub fn is_vouched_for(self, file: &impl Medium, offset: u64) -> io::Result<bool> {
        Ok(self.watermarked(file, offset)? > offset || self.frame_after(file, offset)?.is_some())
    }

    /// The frame that holds `body` at `offset`.
    pub fn frame(self, offset: u64, body: &[u8]) -> io::Result<Vec<u8>> {
        let len = u32::try_from(body.len()).map_err(|_| io::ErrorKind::FileTooLarge)?;
        // With room for the watermark that follows a commit.
        let mut frame =
            Vec::with_capacity(if body.is_empty() { SEAL as usize } else { 2 * HEAD + body.len() + SECTOR });
        frame.extend(len.to_le_bytes().into_iter().chain(self.check(offset, len)).chain([0; 8]));
        frame.extend_from_slice(body);
        let (head, body) = frame.split_at_mut(HEAD);
        self.mask(offset, body);
        head[8..].copy_from_slice(&xxh3_64_with_seed(body, self.0).to_le_bytes());
        Ok(frame)
    }

    /// The body of the frame at `offset`, if a sound one is there.
    pub fn body_at(self, file: &impl Medium, offset: u64) -> io::Result<Option<Vec<u8>>> {
        let mut body = Vec::new();
        if !self.read_frame(file, offset, &mut body)? {
            return Ok(None);
        }
        self.mask(offset, &mut body);
        Ok(Some(body))
    }

    /// Whether a sound frame is at `offset`. If so, `body` has its body as it is stored.
    pub fn read_frame(self, file: &impl Medium, offset: u64, body: &mut Vec<u8>) -> io::Result<bool> {
        let Some(head) = read_array::<HEAD>(file, offset)? else { return Ok(false) };
        let Some(len) = self.length(offset, &head) else { return Ok(false) };
        // A check can match by chance, and must not make us allocate gigabytes.
        if len > WINDOW && len as u64 > file.size()? {
            return Ok(false);
        }
        body.resize(len, 0);
        Ok(fill(file, body, offset + HEAD as u64)? && head[8..] == xxh3_64_with_seed(body, self.0).to_le_bytes())
    }

    /// Where the first sound frame after `offset` begins.
    pub fn frame_after(self, file: &impl Medium, offset: u64) -> io::Result<Option<u64>> {
        let end = file.size()?;
        for start in (offset + 1..end).step_by(WINDOW) {
            let mut window = vec![0; (end - start).min((WINDOW + HEAD) as u64) as usize];
            file.read_at(&mut window, start)?;
            for (at, head) in (start..).zip(window.array_windows::<HEAD>()) {
                if *head != [0; HEAD] && self.length(at, head).is_some() && self.body_at(file, at)?.is_some() {
                    return Ok(Some(at));
                }
            }
        }
        Ok(None)
    }

    /// Masking twice gives the bytes back.
    fn mask(self, offset: u64, body: &mut [u8]) {
        let mask = |word: usize| xxh3_64_with_seed(&(offset + 8 * word as u64).to_le_bytes(), self.0);
        let (words, rest) = body.as_chunks_mut::<8>();
        for (number, word) in words.iter_mut().enumerate() {
            *word = (u64::from_le_bytes(*word) ^ mask(number)).to_le_bytes();
        }
        for (byte, mask) in rest.iter_mut().zip(mask(words.len()).to_le_bytes()) {
            *byte ^= mask;
        }
    }

    fn length(self, offset: u64, head: &[u8; HEAD]) -> Option<usize> {
        let len = u32::from_le_bytes(*head.first_chunk()?);
        (head[4..8] == self.check(offset, len)).then_some(len as usize)
    }

    fn check(self, offset: u64, len: u32) -> [u8; 4] {
        let place = u128::from(offset) << 32 | u128::from(len);
        (xxh3_64_with_seed(&place.to_le_bytes(), self.0) as u32).to_le_bytes()
    }
}

/// It is padded so that its frame, at `offset`, ends with a sector.
pub fn body(edits: &[Edit], offset: u64) -> Bytes {
    let (encoded, start) = (wire::encode(edits), offset as usize + HEAD);
    let mut body = vec![0; (start + encoded.len()).next_multiple_of(SECTOR) - start];
    body[..encoded.len()].copy_from_slice(&encoded);
    body.into()
}

pub fn edits(body: &[u8]) -> Result<Vec<Edit>, Malformed> {
    wire::decode_head(body).map(|(edits, _padding)| edits)
}

/// `None` if the file ends too soon.
pub fn read_array<const N: usize>(file: &impl Medium, offset: u64) -> io::Result<Option<[u8; N]>> {
    let mut bytes = [0; N];
    Ok(fill(file, &mut bytes, offset)?.then_some(bytes))
}

fn fill(file: &impl Medium, bytes: &mut [u8], offset: u64) -> io::Result<bool> {
    match file.read_at(bytes, offset) {
        Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => Ok(false),
        other => other.map(|()| true),
    }
}

#[test]
fn the_formats_of_files_change_only_with_their_version() {
    let schema = formats::Schema::default().with::<crate::Profile>().with::<Vec<peer::Edit>>();
    let schema = schema.with::<crate::guard::Anchor>().with::<crate::backup::Manifest>();
    let hex = |bytes: Vec<u8>| bytes.iter().map(|byte| format!("{byte:02x}")).collect::<String>();
    let [header, frame, small] =
        [Salt(1).header(), Salt(1).frame(START, b"edits").unwrap(), crate::files::triplicate(&7u8)].map(hex);
    formats::check!("files", DISK_VERSION, format!("{schema}\nheader {header}\nframe {frame}\nsmall file {small}\n"));
}
