use std::fmt;
use std::net::SocketAddr;
use std::path::Path;
use std::str::FromStr;
use std::time::Duration;

use crate::Error;

/// The private file in a data folder in which the peer leaves its [`Address`].
pub const URL_FILE: &str = "api.url";
/// A paused peer accepts the connection and says nothing.
const PAGE_WITHIN: Duration = Duration::from_secs(15);

/// Where a peer's client API is, and the token that opens it: `ws://ADDR/api?token=TOKEN`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Address {
    pub http: SocketAddr,
    pub token: String,
}

impl Address {
    /// Where the peer of this data folder last listened.
    pub fn in_folder(folder: &Path) -> Result<Self, Error> {
        let url = std::fs::read_to_string(folder.join(URL_FILE));
        url.ok().and_then(|url| url.parse().ok()).ok_or_else(|| Error::NoPeer(folder.to_owned()))
    }

    /// Asks the peer for the address of the game's page, which is new at each start.
    pub async fn page(&self) -> Result<String, Error> {
        tokio::time::timeout(PAGE_WITHIN, crate::connection::page(self)).await.unwrap_or(Err(Error::TimedOut))
    }

    /// Sets one of the page's preferences, and waits without a limit until the peer has it on its disk.
    pub async fn prefer(&self, name: &str, value: &str) -> Result<(), Error> {
        crate::connection::prefer(self, name, value).await
    }
}

impl fmt::Display for Address {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "ws://{}/api?token={}", self.http, self.token)
    }
}

impl FromStr for Address {
    type Err = Error;

    fn from_str(url: &str) -> Result<Self, Error> {
        let parts = url.trim().strip_prefix("ws://").and_then(|rest| rest.split_once("/api?token="));
        let (http, token) = parts.ok_or(Error::BadAddress)?;
        Ok(Self { http: http.parse().map_err(|_| Error::BadAddress)?, token: token.to_owned() })
    }
}
