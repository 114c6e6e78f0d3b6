//! A post from before it named its sender's login.

use serde::{Deserialize, Serialize};

use crate::cell::{Mail, Posting, Stamp};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct OldPosting(Mail, [u8; 8], Stamp);

impl From<OldPosting> for Posting {
    fn from(OldPosting(mail, run, stamp): OldPosting) -> Self {
        Self { mail, run, stamp, login: None }
    }
}
