//! Lengths of time as a file writes them: `"500ms"`, `"90s"`, `"1h 30m"`.

use std::fmt;
use std::str::FromStr;
use std::time::Duration;

use serde::{Deserialize, Deserializer, Serialize, Serializer};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Span(pub Duration);

/// A jump of a clock, forward or back.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Offset {
    pub micros: i64,
}

/// How long peers stay.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Session {
    Median(Duration),
    /// Written `"never"`: there is no churn.
    Endless,
}

impl Span {
    pub const fn secs(seconds: u64) -> Self {
        Self(Duration::from_secs(seconds))
    }
}

impl FromStr for Span {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let explain = |_| format!("\"{text}\" is not a length of time; write one like \"500ms\", \"90s\" or \"10m\"");
        humantime::parse_duration(text).map(Self).map_err(explain)
    }
}

impl fmt::Display for Span {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        humantime::format_duration(self.0).fmt(f)
    }
}

impl FromStr for Offset {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let size: Span = text.strip_prefix(['-', '+']).unwrap_or(text).parse()?;
        let micros = i64::try_from(size.0.as_micros()).unwrap_or(i64::MAX);
        Ok(Self { micros: if text.starts_with('-') { -micros } else { micros } })
    }
}

impl fmt::Display for Offset {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let sign = if self.micros < 0 { "-" } else { "" };
        write!(f, "{sign}{}", Span(Duration::from_micros(self.micros.unsigned_abs())))
    }
}

impl FromStr for Session {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        if text == "never" { Ok(Self::Endless) } else { text.parse().map(|Span(median)| Self::Median(median)) }
    }
}

impl fmt::Display for Session {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Median(median) => Span(*median).fmt(f),
            Self::Endless => f.write_str("never"),
        }
    }
}

macro_rules! written_as_text {
    ($($name:ty),*) => {$(
        impl Serialize for $name {
            fn serialize<S: Serializer>(&self, s: S) -> Result<S::Ok, S::Error> {
                s.collect_str(self)
            }
        }

        impl<'de> Deserialize<'de> for $name {
            fn deserialize<D: Deserializer<'de>>(d: D) -> Result<Self, D::Error> {
                String::deserialize(d)?.parse().map_err(serde::de::Error::custom)
            }
        }
    )*};
}
written_as_text!(Span, Offset, Session);
