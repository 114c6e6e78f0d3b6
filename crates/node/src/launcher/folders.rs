//! The player's data folders, and the settings that the page keeps in each.

use std::collections::BTreeMap;
use std::fs;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow, bail};
use game::Game;
use serde::{Deserialize, Serialize};
use store::{Folder, Profile};
use toml::{Table, Value};
use wire::{PeerId, World};

use crate::options::{CONFIG_FILE, Options};
use crate::words::reader::Setting;

/// What this player calls the world. Others never see it.
const TITLE_FILE: &str = "title";

/// Which of the player's worlds. The first is 1.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Number(pub u32);

pub struct Folders {
    parent: PathBuf,
    first: String,
}

impl Folders {
    pub fn beside(first: &Path) -> Result<Self> {
        let first = std::path::absolute(first)?;
        let parts = first.parent().zip(first.file_name().and_then(|name| name.to_str()));
        let (parent, name) = parts.with_context(|| format!("{} cannot be a data folder", first.display()))?;
        Ok(Self { parent: parent.to_owned(), first: name.to_owned() })
    }

    pub fn own(&self) -> PathBuf {
        self.parent.join(format!("{}-launcher", self.first))
    }

    pub fn path(&self, Number(number): Number) -> PathBuf {
        self.parent.join(if number == 1 { self.first.clone() } else { format!("{}-{number}", self.first) })
    }

    /// Those that hold a world.
    pub fn list(&self) -> Vec<Number> {
        let number = |name: &str| name.strip_prefix(&self.first)?.strip_prefix('-')?.parse().ok();
        let entries = fs::read_dir(&self.parent).into_iter().flatten().flatten();
        let later = entries.filter_map(|entry| number(entry.file_name().to_str()?));
        let all = std::collections::BTreeSet::from_iter(later.chain([1]).map(Number));
        all.into_iter().filter(|number| self.holds_a_world(*number)).collect()
    }

    pub fn holds_a_world(&self, number: Number) -> bool {
        self.path(number).join(store::PROFILE_FILE).exists()
    }

    /// The first that holds this world, and this player's key if one is named.
    pub fn find(&self, world: World, game: &dyn Game, player: Option<PeerId>) -> Option<Number> {
        let holds = |profile: Option<Profile>| profile.is_some_and(|profile| profile.world == world);
        let mut found =
            self.list().into_iter().filter(|it| store::read_profile(&self.path(*it), game).is_ok_and(holds));
        found.find(|number| player.is_none() || self.player(*number) == player)
    }

    /// All that hold the same world as this one, with their players' names.
    pub fn players_beside(&self, number: Number, game: &dyn Game) -> Vec<(Number, String)> {
        let profile = |number| store::read_profile(&self.path(number), game).ok().flatten();
        let world = profile(number).map(|it| it.world);
        let name = |number| profile(number).filter(|it| Some(it.world) == world).map(|it| (number, it.name));
        self.list().into_iter().filter_map(name).collect()
    }

    /// Of those that hold the same world as this one, the one that a player of this name means.
    pub fn of_the_player(&self, number: Number, game: &dyn Game, name: &str) -> Result<Number> {
        let all = self.players_beside(number, game);
        let named = Vec::from_iter(all.iter().filter(|(_, theirs)| theirs.to_lowercase() == name.to_lowercase()));
        match named[..] {
            _ if all.len() <= 1 => Ok(number),
            [(only, _)] => Ok(*only),
            _ => bail!("this machine has {} avatars in that world. Choose yours under “Avatar”", all.len()),
        }
    }

    pub fn player(&self, number: Number) -> Option<PeerId> {
        Some(store::read_identity(&self.path(number)).ok()??.id())
    }

    /// The first under whose name there is nothing at all.
    pub fn unused(&self) -> Number {
        (1..).map(Number).find(|number| self.path(*number).symlink_metadata().is_err()).expect("numbers do not run out")
    }
}

const TEXTS: [Setting; 7] = [
    Setting::MAX_UPLOAD,
    Setting::MAX_DISK,
    Setting::ADVERTISE,
    Setting::MAP_PORT,
    Setting::LISTEN,
    Setting::HTTP,
    Setting::DOOR,
];

#[derive(Default, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub struct Settings {
    title: String,
    always_on: bool,
    /// The [`TEXTS`] by name. An empty one means that there is no such setting.
    #[serde(flatten)]
    texts: BTreeMap<String, String>,
}

impl Settings {
    pub fn read(dir: &Path) -> Result<Self> {
        let config = read_config(dir)?;
        let text = |key| config.get(key).and_then(Value::as_str).unwrap_or_default().to_owned();
        Ok(Self {
            title: fs::read_to_string(dir.join(TITLE_FILE)).unwrap_or_default(),
            always_on: config.get("always-on").and_then(Value::as_bool).unwrap_or_default(),
            texts: TEXTS.map(|setting| (setting.name.into(), text(setting.name))).into(),
        })
    }

    /// These settings, and `others` where these say nothing. An empty limit says that there is none, as its form shows.
    pub fn or(self, mut others: Self) -> Self {
        let is_limit = |name: &str| [Setting::MAX_UPLOAD.name, Setting::MAX_DISK.name].contains(&name);
        others.texts.extend(self.texts.into_iter().filter(|(name, text)| is_limit(name) || !text.trim().is_empty()));
        let title = if self.title.trim().is_empty() { others.title } else { self.title };
        Self { title, always_on: self.always_on || others.always_on, texts: others.texts }
    }

    pub fn without_title(self) -> Self {
        Self { title: String::new(), ..self }
    }

    pub fn has(&self, setting: Setting) -> bool {
        self.texts.get(setting.name).is_some_and(|text| !text.is_empty())
    }

    /// The folder's `config.toml` with these settings in it, unless a peer would refuse that.
    pub fn config(&self, dir: &Path) -> Result<String> {
        let mut config = read_config(dir)?;
        for Setting { name: key, .. } in TEXTS {
            let Some(text) = self.texts.get(key) else { continue };
            if text.trim().is_empty() {
                config.remove(key)
            } else {
                config.insert(key.into(), text.trim().into())
            };
        }
        config.insert("always-on".into(), self.always_on.into());
        let config = toml::to_string(&config)?;
        let Err((line, why)) = Options::from_config(&config) else { return Ok(config) };
        let wrong = config.lines().nth(line - 1).unwrap_or_default();
        Err(match TEXTS.iter().find(|setting| wrong.starts_with(setting.name)) {
            Some(setting) => anyhow!("correct “{}”: {why}", setting.label),
            None => anyhow!("correct {}: {why}", dir.join(CONFIG_FILE).display()),
        })
    }

    pub fn write(&self, folder: &Folder, game: &dyn Game) -> Result<()> {
        let was_advertised = !Self::read(folder.path())?.texts[Setting::ADVERTISE.name].is_empty();
        // A peer remembers that address, and would otherwise go on using it.
        if was_advertised && let Some(mut profile) = store::read_profile(folder.path(), game)? {
            (profile.advertise, profile.discovery.host_name) = (None, None);
            folder.save_profile(&profile)?;
        }
        folder.save(CONFIG_FILE, self.config(folder.path())?.as_bytes())?;
        Ok(folder.save(TITLE_FILE, self.title.trim().as_bytes())?)
    }
}

/// All that [`Settings::write`] changes, as it was before.
pub struct Undo {
    files: Vec<(&'static str, Vec<u8>)>,
    profile: Option<Profile>,
}

impl Undo {
    pub fn prepare(dir: &Path, game: &dyn Game) -> Result<Self> {
        let read = |name| match fs::read(dir.join(name)) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok((name, Vec::new())),
            read => read.map(|bytes| (name, bytes)),
        };
        let files = [CONFIG_FILE, TITLE_FILE].into_iter().map(read).collect::<Result<_, _>>()?;
        Ok(Self { files, profile: store::read_profile(dir, game)? })
    }

    pub fn apply(self, dir: &Path, game: &dyn Game) -> Result<()> {
        let folder = Folder::lock(dir)?;
        // The rest of the profile goes with the log, which an invite may have replaced by a successor's.
        if let Some((old, mut profile)) = self.profile.zip(store::read_profile(dir, game)?) {
            (profile.advertise, profile.discovery.host_name) = (old.advertise, old.discovery.host_name);
            folder.save_profile(&profile)?;
        }
        Ok(self.files.iter().try_for_each(|(name, bytes)| folder.save(name, bytes))?)
    }
}

fn read_config(dir: &Path) -> Result<Table> {
    let path = dir.join(CONFIG_FILE);
    match crate::text_file::read(&path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(Table::new()),
        read => read
            .map_err(anyhow::Error::from)
            .and_then(|text| Ok(text.parse()?))
            .with_context(|| format!("correct {}", path.display())),
    }
}
