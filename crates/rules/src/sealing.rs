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
        self.sealed_words().is_some_and(|it| it.len() <= MAX_SAY + Seal::OVERHEAD)
    }

    fn sealed_words(&self) -> Option<Vec<u8>> {
        BASE64_NOPAD.decode(self.text.strip_prefix(MARK)?.as_bytes()).ok()
    }
}

pub(crate) fn open(letters: &mut [Letter], seal: Option<&Seal>) {
    for letter in letters.iter_mut().filter(|it| it.text.starts_with(MARK)) {
        let words = letter.sealed_words().and_then(|sealed| String::from_utf8(seal?.open(&sealed)?).ok());
        letter.text = words.filter(|it| !it.is_empty() && sayable(it).is_ok()).unwrap_or_else(|| UNREADABLE.into());
    }
}
