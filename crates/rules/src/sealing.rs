//! A letter's words are sealed by its writer's peer and opened by its reader's, so no host has them.
//!
//! In between, its `text` is a mark and the sealed words in base64. The writer's own copy is sealed to the writer alone.

use data_encoding::BASE64_NOPAD;
use wire::{Seal, encode};

use crate::decide::sayable;
use crate::limits::MAX_SAY;
use crate::{Breach, Letter};

/// It cannot be said, so no letter of earlier rules begins with it.
const MARK: char = '\u{1}';
/// Follows the sealed words of a letter that looks like an unsealed one in its thread, and is known to be another.
const APART: char = '!';
/// Shown for a letter whose writer has altered code, and has sealed what cannot be opened or said.
const UNREADABLE: &str = "(This letter cannot be read.)";

impl Letter {
    /// A card has no words, and stays as it is.
    pub(crate) fn seal(&mut self, nonce: Option<u64>, seal: &Seal) -> Result<(), Breach> {
        if !self.text.is_empty() {
            sayable(&self.text)?;
            let sealed = seal.close(&encode(&(&*self, nonce)), self.text.as_bytes());
            self.text = format!("{MARK}{}", BASE64_NOPAD.encode(&sealed));
        }
        Ok(())
    }

    /// Whether it is sealed, and its words are no longer than they may be.
    pub(crate) fn is_sealed(&self) -> bool {
        !self.text.ends_with(APART) && self.sealed_words().is_some_and(|it| it.len() <= MAX_SAY + Seal::OVERHEAD)
    }

    /// Whether all that a host can see of it fits the `unsealed` letter.
    pub(crate) fn may_be_sealed_from(&self, unsealed: &Self) -> bool {
        (self.sent, self.home, self.festival) == (unsealed.sent, unsealed.home, unsealed.festival)
            && !unsealed.text.starts_with(MARK)
            && self.sealed_words().is_some_and(|it| it.len() == unsealed.text.len() + Seal::OVERHEAD)
    }

    /// Keeps its reader from taking it for the repeat of one of these.
    pub(crate) fn set_apart_from(&mut self, filed: &[Self]) {
        if filed.iter().any(|it| self.may_be_sealed_from(it)) {
            self.text.push(APART);
        }
    }

    fn sealed_words(&self) -> Option<Vec<u8>> {
        BASE64_NOPAD.decode(self.text.strip_prefix(MARK)?.trim_end_matches(APART).as_bytes()).ok()
    }
}

/// Opens a thread. `ids` are those of its letters, or none.
///
/// Under rules 20 a mailbox filed the sealed repeat of an unsealed letter, so that is left out here.
pub(crate) fn open(letters: &mut Vec<Letter>, ids: &mut Vec<u64>, seal: Option<&Seal>) {
    let never_sealed = Vec::from_iter(letters.iter().filter(|it| !it.text.starts_with(MARK)).cloned());
    for at in (0..letters.len()).rev() {
        let letter = &mut letters[at];
        if !letter.text.starts_with(MARK) {
            continue;
        }
        let is_apart = letter.text.ends_with(APART);
        let words = letter.sealed_words().and_then(|sealed| String::from_utf8(seal?.open(&sealed)?).ok());
        letter.text = words.filter(|it| !it.is_empty() && sayable(it).is_ok()).unwrap_or_else(|| UNREADABLE.into());
        if !is_apart && never_sealed.contains(letter) {
            letters.remove(at);
            if at < ids.len() {
                ids.remove(at);
            }
        }
    }
}

#[test]
fn a_letter_that_was_posted_before_an_update_and_again_after_it_is_shown_once() {
    let [writer, reader] = [1, 2].map(|it| wire::Identity::from_secret([it; 32]));
    let plain = |sent, text: &str| Letter { sent, text: text.into(), home: None, festival: None };
    let sealed = |sent, text, nonce| {
        let mut letter = plain(sent, text);
        letter.seal(Some(nonce), &Seal::between(&writer, reader.id()).unwrap()).unwrap();
        letter
    };
    let mut letters = vec![plain(1, "hello"), sealed(1, "hello", 1), sealed(2, "hello", 2), sealed(2, "hello", 3)];
    let mut ids = vec![1, 77, 2, 78];
    open(&mut letters, &mut ids, Seal::between(&reader, writer.id()).as_ref());
    assert_eq!((letters, ids), (vec![plain(1, "hello"), plain(2, "hello"), plain(2, "hello")], vec![1, 2, 78]));

    let (mut letters, mut other) = (vec![plain(1, "hello")], sealed(1, "hello", 2));
    other.set_apart_from(&letters);
    letters.push(other);
    open(&mut letters, &mut Vec::new(), Seal::between(&reader, writer.id()).as_ref());
    assert_eq!(letters, [plain(1, "hello"), plain(1, "hello")]);
}
