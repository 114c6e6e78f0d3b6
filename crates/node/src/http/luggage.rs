//! The [posts that still wait](super::outbox) in a folder, as a second word after its exported key.
//!
//! A key may be used in any world. So they are labelled with their world's seed, which its successors share, and lie
//! among the new folder's preferences until a peer starts there in such a world.

use std::collections::BTreeMap;
use std::path::Path;

use anyhow::{Result, ensure};
use data_encoding::BASE32_NOPAD;
use store::Folder;
use wire::Hash;

use super::outbox::PREFIX;
use super::preferences::{self, Preferences};

const BEGINNING: &str = "DRIFTMOOR-LETTERS-";
/// It is no digit of base 32, so it tells their last line from the words that follow.
const END: char = '0';
const CHECKSUM: usize = 4;
const BROUGHT: &str = "brought ";
/// Of the pasted text: room for as many as a peer keeps.
pub const MAX_TEXT: usize = 16 << 20;

#[derive(Debug, Default, PartialEq)]
pub struct Luggage(Preferences);

impl Luggage {
    /// With those that were brought, and have yet to reach their world. `seed` is that of the folder's own, if it has one.
    pub fn pack(dir: &Path, seed: Option<u64>) -> Self {
        let labelled = |name: String| match name.starts_with(PREFIX) {
            true => Some(label(seed?) + &name),
            false => name.starts_with(BROUGHT).then_some(name),
        };
        let all = preferences::read(dir).unwrap_or_default().into_iter();
        Self(all.filter_map(|(name, post)| Some((labelled(name)?, post))).collect())
    }

    pub fn count(&self) -> usize {
        self.0.len()
    }

    pub fn spell(&self) -> String {
        let json = serde_json::json!(self.0).to_string().into_bytes();
        format!("{BEGINNING}{}{END}", BASE32_NOPAD.encode(&[&Hash::of(&json).0[..CHECKSUM], &json].concat()))
    }

    /// However the text was wrapped or quoted. It is empty if the text has none.
    pub fn find(pasted: &str) -> Result<Self> {
        let plain = |text: &str| text.replace(|c: char| !c.is_ascii_alphanumeric(), "").to_ascii_uppercase();
        let (text, beginning) = (plain(pasted), plain(BEGINNING));
        let read = |rest: &str| {
            let bytes = BASE32_NOPAD.decode(rest.split_once(END)?.0.as_bytes()).ok()?;
            let (checksum, json) = bytes.split_at_checked(CHECKSUM)?;
            serde_json::from_slice(json).ok().filter(|_| Hash::of(json).0.starts_with(checksum))
        };
        if let Some(luggage) = text.split(&beginning).skip(1).find_map(read) {
            return Ok(Self(luggage));
        }
        // The same two words may stand in a sentence, but not with the hyphens, nor before such a run of digits.
        let has_mark =
            pasted.replace(|c: char| c.is_whitespace() || c == '>', "").to_ascii_uppercase().contains(BEGINNING);
        let has_digits = text.split(&beginning).skip(1).any(begins_as_luggage);
        ensure!(
            !has_mark && !has_digits,
            "the letters that go with this key are damaged or cut short. Copy the whole of it again"
        );
        Ok(Self::default())
    }

    pub fn put_down(&self, folder: &Folder) -> Result<(), store::Error> {
        if self.0.is_empty() {
            return Ok(());
        }
        preferences::save(folder, &self.0.clone().into_iter().chain(preferences::open(folder)).collect())
    }
}

/// The changes of preferences that put what was brought for this world into the outbox.
pub(super) fn unpack(preferences: &Preferences, seed: u64) -> BTreeMap<String, Option<String>> {
    let label = label(seed);
    let brought = preferences.iter().filter_map(|(name, post)| Some((name, name.strip_prefix(&label)?, post)));
    brought.flat_map(|(old, new, post)| [(old.clone(), None), (new.to_owned(), Some(post.clone()))]).collect()
}

/// Whether it has a checksum and then the start of the JSON.
fn begins_as_luggage(digits: &str) -> bool {
    let bytes = digits.get(..16).and_then(|it| BASE32_NOPAD.decode(it.as_bytes()).ok());
    bytes.is_some_and(|it| it[CHECKSUM..].starts_with(b"{\""))
}

fn label(seed: u64) -> String {
    format!("{BROUGHT}{seed} ")
}

#[test]
fn letters_survive_pasting_are_refused_if_cut_short_and_go_to_no_other_world() {
    let luggage = Luggage([(label(7) + "post 1", "meet at noon".into())].into());
    let text = luggage.spell();
    let lines = text.as_bytes().chunks(10).map(|line| format!("> {}\r\n", line.escape_ascii()).to_lowercase());
    assert_eq!(Luggage::find(&(String::from_iter(lines) + "see you")).unwrap(), luggage);
    assert!((BEGINNING.len()..text.len()).all(|end| Luggage::find(&text[..end]).is_err()));
    assert_eq!(unpack(&luggage.0, 7)["post 1"].as_deref(), Some("meet at noon"));
    assert!(unpack(&luggage.0, 70).is_empty());
}

#[test]
fn the_same_words_in_a_sentence_are_not_taken_for_letters_and_hide_none() {
    let (luggage, words) =
        (Luggage([(label(7) + "post 1", "hi".into())].into()), "My Driftmoor letters, and 10 more: ");
    assert_eq!(Luggage::find(words).unwrap(), Luggage::default());
    assert_eq!(Luggage::find(&format!("{words}{}\n{words}", luggage.spell())).unwrap(), luggage);
    assert!(Luggage::find(&luggage.spell()[..40].replace('-', " ")).is_err());
}
