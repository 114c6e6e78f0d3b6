//! Names that outlast addresses.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use crate::PeerId;

/// What DNS allows.
const MAX_LEN: usize = 253;

/// A name in DNS and a UDP port, as in `home.example.org:7470`. Only a shell can resolve one.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HostName {
    name: String,
    port: u16,
}

/// A peer, and the name by which it asked to be found.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NamedPeer {
    pub id: PeerId,
    pub host: HostName,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("an address looks like 203.0.113.9:7470 or home.example.org:7470")]
pub struct BadHostName;

impl HostName {
    pub fn name(&self) -> &str {
        &self.name
    }

    pub fn port(&self) -> u16 {
        self.port
    }

    /// To be asked of any that was decoded, since it will be resolved and printed.
    pub fn is_valid(&self) -> bool {
        let is_label = |label: &str| !label.is_empty() && label.bytes().all(|c| c.is_ascii_alphanumeric() || c == b'-');
        self.port != 0 && self.name.len() <= MAX_LEN && self.name.split('.').all(is_label)
    }
}

impl FromStr for HostName {
    type Err = BadHostName;

    fn from_str(text: &str) -> Result<Self, BadHostName> {
        let (name, port) = text.rsplit_once(':').ok_or(BadHostName)?;
        let host = Self { name: name.to_ascii_lowercase(), port: port.parse().map_err(|_| BadHostName)? };
        Some(host).filter(Self::is_valid).ok_or(BadHostName)
    }
}

impl fmt::Display for HostName {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}:{}", self.name, self.port)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_host_name_has_a_port_and_nothing_that_dns_or_a_terminal_would_mind() {
        assert_eq!("Home.example.org:7470".parse::<HostName>().unwrap().to_string(), "home.example.org:7470");
        for bad in ["home", "home:0", "home:65536", ":1", "a..b:1", "a b:1", "\x1b[2J:1", &("a".repeat(254) + ":1")] {
            assert_eq!(bad.parse::<HostName>(), Err(BadHostName), "{bad:?}");
        }
    }
}
