//! How a peer is told to host: by a flag, or else by `config.toml` in its folder, or else as it did last time.

use std::fmt::Display;
use std::io::ErrorKind;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::str::FromStr;

use anyhow::{Context, Result, anyhow};
use clap::ValueEnum;
use serde::{Deserialize, Deserializer};
use store::Dht;
use wire::{BadDoorUrl, BadHostName, DoorUrl, HostName};

use crate::logging::LogFormat;
use crate::port_mapping::MapPort;
use crate::quantities::{Size, Upload};

pub const CONFIG_FILE: &str = "config.toml";

/// Addresses, the ways to be found and the name are remembered, and need be given only to change them.
#[derive(Clone, Default, clap::Args, Deserialize)]
#[command(
    after_help = "Any option of `run` but --dir and --leave-with-input can be kept in config.toml in the data folder, as in: listen = \"0.0.0.0:7470\""
)]
#[serde(default, deny_unknown_fields, rename_all = "kebab-case")]
pub struct Options {
    /// Where to listen for other peers (UDP). Port 0 picks a free one [default: as last time, or [::]:0, which takes IPv4 too]
    #[arg(long, value_name = "ADDR")]
    pub listen: Option<SocketAddr>,
    /// The address or host name that other peers are told, with a port that your router forwards, such as home.example.org:7470 [default: where they see this peer]
    #[arg(long, value_name = "ADDR")]
    #[serde(deserialize_with = "parsed")]
    pub advertise: Option<Advertised>,
    /// Whether to find the world through an encrypted record in BitTorrent's DHT: on, off, or nodes of another DHT, as in a:6881,b:6881 [default: as last time, or on]
    #[arg(long, value_name = "WHICH", env = "DRIFTMOOR_DHT")]
    #[serde(deserialize_with = "parsed")]
    pub dht: Option<WhichDht>,
    /// Whether to find the world by encrypted broadcasts on the local network [default: as last time, or on]
    #[arg(long, value_name = "WHETHER", ignore_case = true)]
    #[serde(deserialize_with = "chosen")]
    pub lan: Option<Switch>,
    /// When to ask your router to forward the port, by NAT-PMP, PCP or UPnP [default: if-hidden]
    #[arg(long, value_name = "WHEN", ignore_case = true)]
    #[serde(deserialize_with = "chosen")]
    pub map_port: Option<MapPort>,
    /// Where to serve the game and the client API. Loopback only [default: as last time, or 127.0.0.1:0]
    #[arg(long, value_name = "ADDR", value_parser = loopback)]
    #[serde(deserialize_with = "configured_loopback")]
    pub http: Option<SocketAddr>,
    /// Lets a page at this origin, such as https://tools.example.org, call the client API. It needs the token too. May be repeated
    #[arg(long, value_name = "ORIGIN")]
    pub allow_origin: Vec<WebOrigin>,
    /// What others see you as. It counts only when your avatar is born: after that, rename it in the game
    #[arg(long)]
    pub name: Option<String>,
    // Gains a small world that is always open: with one such peer all 1,764 simulated visits played, and without, 40%
    // to 71%. Off, since of two peers this one votes alone, so the other cannot play if it does go. Turn it on for a
    // machine that really stays on. See journal/votes.md.
    /// This machine stays on, and so keeps a small world open. It needs no player
    #[arg(long)]
    pub always_on: bool,
    // Gains a way in for friends who have no UDP, or only a browser. Off, since it opens a TCP port to strangers and spends
    // this machine's line on others. Turn it on where a peer stays on and can be reached. See journal/doors.md.
    /// Let friends in through this machine, from a browser or from a network without UDP. Give the name or address at which they reach it, such as play.example.org, or `home` for plain HTTP in your own home. Unless it is given a certificate it gets one from Let's Encrypt, whose terms you then accept
    #[arg(long, value_name = "URL", help_heading = "A door")]
    #[serde(deserialize_with = "parsed")]
    pub door: Option<DoorAddress>,
    /// Where the door listens (TCP) [default: every address, on the port of --door]
    #[arg(long, value_name = "ADDR", help_heading = "A door")]
    pub door_listen: Option<SocketAddr>,
    /// Listen here in plain HTTP, for a reverse proxy that sets X-Forwarded-For
    #[arg(long, value_name = "ADDR", help_heading = "A door")]
    pub door_behind_proxy: Option<SocketAddr>,
    /// The door's certificate and its chain, in PEM. It is read again when it changes
    #[arg(long, value_name = "FILE", help_heading = "A door")]
    pub door_cert: Option<PathBuf>,
    /// That certificate's key, in PEM
    #[arg(long, value_name = "FILE", help_heading = "A door")]
    pub door_key: Option<PathBuf>,
    /// The directory of the ACME authority to ask [default: Let's Encrypt's]
    #[arg(long, value_name = "URL", help_heading = "A door")]
    pub door_acme: Option<String>,
    /// The certificate that signs that directory's, in PEM [default: those that the system trusts]
    #[arg(long, value_name = "FILE", help_heading = "A door")]
    pub door_acme_root: Option<PathBuf>,
    /// The most visitors at once. More are sent to another door [default: 250 for each core]
    #[arg(long, value_name = "N", help_heading = "A door")]
    pub door_visitors: Option<u32>,
    // Gains a bound on what is sent: a flood through 800kbit sent 717. Off, since the peer finds its line's rate by
    // itself, and a limit makes it host less. Set it on a metered line. See journal/limits.md.
    /// The most to send, headers included, such as 2mbit or 800kbit (a second) [default: what the line allows]
    #[arg(long, value_name = "RATE")]
    #[serde(deserialize_with = "parsed")]
    pub max_upload: Option<Upload>,
    // Gains a bound on the folder: under 16MB it took at most 12.7. Off, since a peer at its limit gives up seats and
    // refuses long actions. Set it on a small disk. See journal/limits.md.
    /// The most that the data folder may take, such as 500MB or 2GB [default: what the world needs]
    #[arg(long, value_name = "SIZE")]
    #[serde(deserialize_with = "parsed")]
    pub max_disk: Option<Size>,
    // Gains a backup that is never much older than a day; what it costs is in the journal. Off, since it needs a place with
    // room for the whole world. Set it on one always-on peer. See journal/backups-of-any-size.md.
    /// Keep dated backups of the world in this folder, for as long as this peer runs
    #[arg(long, value_name = "FOLDER")]
    pub backup_to: Option<PathBuf>,
    /// How often, such as 6h or 15min. Each fetches only what has changed [default: 1day]
    #[arg(long, value_name = "TIME")]
    #[serde(deserialize_with = "parsed")]
    pub backup_every: Option<humantime::Duration>,
    /// How many of them to keep [default: 7]
    #[arg(long, value_name = "COUNT")]
    pub backup_keep: Option<std::num::NonZeroUsize>,
    /// In a successor that this peer has founded: where the backup that it still rests on has been moved to
    #[arg(long, value_name = "FOLDER")]
    pub restore_from: Option<PathBuf>,
    /// A directory that a reboot empties, for the proof that the data folder is no old backup [default: the system's memory]
    #[arg(long, value_name = "DIR", env = "DRIFTMOOR_MARKS")]
    pub marks: Option<PathBuf>,
    /// A directory that outlives a reboot and is left out of backups, for a counter that shows an old backup up [default: one of this user's own]
    #[arg(long, value_name = "DIR", env = "DRIFTMOOR_STATE")]
    pub state: Option<PathBuf>,
    // Gains a goodbye without signals, even when the parent is killed; that was not measured. Off, since a service has
    // no input and would leave at once. Turn it on in a program that runs peers, as the launcher does. See
    // journal/installing.md.
    /// Say goodbye when standard input ends, as it does when the program that started this one is gone
    #[arg(long)]
    #[serde(skip)]
    pub leave_with_input: bool,
    /// The form of the log on standard error [default: text]
    #[arg(long, value_name = "FORMAT", ignore_case = true)]
    #[serde(deserialize_with = "chosen")]
    pub log_format: Option<LogFormat>,
}

impl Options {
    pub fn in_folder(dir: &Path) -> Result<Self> {
        let path = dir.join(CONFIG_FILE);
        let text = match crate::text_file::read(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(Self::default()),
            read => read.with_context(|| format!("cannot read {}", path.display()))?,
        };
        Self::from_config(&text).map_err(|(line, why)| anyhow!("correct line {line} of {}: {why}", path.display()))
    }

    /// Or the line that is wrong, and why.
    pub fn from_config(text: &str) -> Result<Self, (usize, String)> {
        toml::from_str(text).map_err(|error| {
            let line = 1 + text.bytes().take(error.span().map_or(0, |span| span.start)).filter(|b| *b == b'\n').count();
            (line, error.message().to_owned())
        })
    }

    /// These options, and `others` where these say nothing.
    pub fn or(self, others: Self) -> Self {
        Self {
            listen: self.listen.or(others.listen),
            advertise: self.advertise.or(others.advertise),
            dht: self.dht.or(others.dht),
            lan: self.lan.or(others.lan),
            map_port: self.map_port.or(others.map_port),
            http: self.http.or(others.http),
            allow_origin: if self.allow_origin.is_empty() { others.allow_origin } else { self.allow_origin },
            name: self.name.or(others.name),
            always_on: self.always_on || others.always_on,
            door: self.door.or(others.door),
            door_listen: self.door_listen.or(others.door_listen),
            door_behind_proxy: self.door_behind_proxy.or(others.door_behind_proxy),
            door_cert: self.door_cert.or(others.door_cert),
            door_key: self.door_key.or(others.door_key),
            door_acme: self.door_acme.or(others.door_acme),
            door_acme_root: self.door_acme_root.or(others.door_acme_root),
            door_visitors: self.door_visitors.or(others.door_visitors),
            max_upload: self.max_upload.or(others.max_upload),
            max_disk: self.max_disk.or(others.max_disk),
            backup_to: self.backup_to.or(others.backup_to),
            backup_every: self.backup_every.or(others.backup_every),
            backup_keep: self.backup_keep.or(others.backup_keep),
            restore_from: self.restore_from.or(others.restore_from),
            marks: self.marks.or(others.marks),
            state: self.state.or(others.state),
            leave_with_input: self.leave_with_input,
            log_format: self.log_format.or(others.log_format),
        }
    }
}

/// As a browser writes it in a request's `Origin`.
#[derive(Clone, Deserialize)]
#[serde(try_from = "String")]
pub struct WebOrigin(pub String);

impl FromStr for WebOrigin {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let page = url::Url::parse(text).ok().filter(|page| ["http", "https"].contains(&page.scheme()));
        let page = page.ok_or("an origin begins with http:// or https://, as in https://tools.example.org")?;
        Ok(Self(page.origin().ascii_serialization()))
    }
}

impl TryFrom<String> for WebOrigin {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        text.parse()
    }
}

#[derive(Clone)]
pub enum Advertised {
    Addr(SocketAddr),
    Name(HostName),
}

impl FromStr for Advertised {
    type Err = BadHostName;

    fn from_str(text: &str) -> Result<Self, BadHostName> {
        match text.parse::<SocketAddr>() {
            Ok(addr) if addr.port() == 0 => Err(BadHostName),
            Ok(addr) => Ok(Self::Addr(addr)),
            Err(_) => text.parse().map(Self::Name),
        }
    }
}

#[derive(Clone)]
pub enum DoorAddress {
    /// Plain HTTP, at this machine's address on its own network.
    Home,
    Url(DoorUrl),
}

impl FromStr for DoorAddress {
    type Err = BadDoorUrl;

    fn from_str(text: &str) -> Result<Self, BadDoorUrl> {
        if text.eq_ignore_ascii_case("home") { Ok(Self::Home) } else { text.parse().map(Self::Url) }
    }
}

#[derive(Clone, Copy, PartialEq, Eq, ValueEnum)]
pub enum Switch {
    On,
    Off,
}

#[derive(Clone)]
pub struct WhichDht(pub Dht);

impl FromStr for WhichDht {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let nodes = || text.split(',').map(str::parse).collect::<Result<_, _>>();
        Ok(Self(match text.to_lowercase().as_str() {
            "on" => Dht::Public,
            "off" => Dht::Off,
            _ => Dht::Through(nodes().map_err(|_| "say on or off, or list nodes, as in dht.example.org:6881")?),
        }))
    }
}

fn loopback(text: &str) -> Result<SocketAddr, &'static str> {
    let addr: SocketAddr = text.parse().map_err(|_| "an address looks like 127.0.0.1:7471")?;
    if !addr.ip().is_loopback() {
        return Err("whoever reaches this address plays as you, so it must be a loopback one, like 127.0.0.1");
    }
    Ok(addr)
}

fn configured_loopback<'de, D: Deserializer<'de>>(value: D) -> Result<Option<SocketAddr>, D::Error> {
    loopback(&String::deserialize(value)?).map(Some).map_err(serde::de::Error::custom)
}

fn parsed<'de, D: Deserializer<'de>, T: FromStr<Err: Display>>(value: D) -> Result<Option<T>, D::Error> {
    String::deserialize(value)?.trim().parse().map(Some).map_err(serde::de::Error::custom)
}

fn chosen<'de, D: Deserializer<'de>, T: ValueEnum>(value: D) -> Result<Option<T>, D::Error> {
    let choices = T::value_variants().iter().filter_map(|it| Some(it.to_possible_value()?.get_name().to_owned()));
    let refusal = |_| serde::de::Error::custom(format!("say one of {}", crate::words::text::list(choices)));
    T::from_str(String::deserialize(value)?.trim(), true).map(Some).map_err(refusal)
}
