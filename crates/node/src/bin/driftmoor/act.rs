//! `driftmoor act`: from words to an action, and from its outcome to an exit code.

use std::collections::BTreeMap;
use std::hash::{BuildHasher, RandomState};
use std::io::Read;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::str::FromStr;
use std::sync::OnceLock;
use std::time::{Duration, SystemTime};

use api::{Admission, Outcome, Refusal, Scene, Staleness};
use driftmoor::cli::{complain, exit_status, print, report_lost_output};
use rules::{
    Action, Approach, Breach, Brush, BuildingId, Design, Direction, Item, ItemId, Kind, Letter, NodeId, OfferId, Spot,
    Surface, Tile,
};
use tokio::time::{Instant, sleep, timeout, timeout_at};
use wire::{CellId, Data, PlayerId, Tick};

use crate::Client;
use crate::own_copy::OwnCopy;

pub const EXIT_CODES: &str = "A THING is a kind, like `plank`, or an item's id from `driftmoor look`, like 12.345.\n\n\
    Answers within 15 s, beside the time that it takes to walk and to work, and exits with\n  \
    0  saved\n  \
    1  against the rules\n  \
    2  usage\n  \
    3  refused: certainly not saved\n  \
    4  unknown: it may have been saved";
/// The promised fifteen seconds, less some for starting and stopping on a busy machine.
const ANSWER_WITHIN: Duration = Duration::from_secs(13);
/// A letter waits this long for a view of the island, which leaves it time to be posted.
const LOOK_AROUND: Duration = Duration::from_secs(5);

// Verbs that take free text have no `--help` either, or `say try --help` would print help and exit as if it had been saved.
#[derive(clap::Subcommand)]
pub enum Verb {
    /// Say something to everybody on the island
    #[command(disable_help_flag = true)]
    Say {
        #[arg(required = true)]
        text: Vec<String>,
    },
    /// Walk to a spot. The island's centre is 128 128
    Walk { x: u8, y: u8 },
    /// Walk up to a kind, like `driftwood`, or to a node by its number, and gather one. By default, whatever is nearest
    Gather { what: Option<Source> },
    /// Craft an item from what you carry
    Craft { kind: Kind },
    /// Build something on the nearest clear ground
    #[command(disable_help_flag = true)]
    Build {
        design: Design,
        /// Words for the island's logbook
        #[arg(default_value = "")]
        inscription: String,
    },
    /// Drop something
    Drop { thing: Thing },
    /// Pick something up
    #[command(alias = "pickup")]
    PickUp { thing: Thing },
    /// Put something into a chest
    Put { chest: u64, thing: Thing },
    /// Take something from a chest
    Take { chest: u64, thing: Thing },
    /// Offer a trade, in place of any earlier offer
    Offer {
        #[arg(long, value_name = "THING", num_args = 1..)]
        give: Vec<Thing>,
        #[arg(long, value_name = "KIND", num_args = 1..)]
        want: Vec<Kind>,
        /// The only player who may accept: a name, or at least 8 characters of a key
        #[arg(long, value_name = "PLAYER", allow_hyphen_values = true)]
        to: Option<String>,
    },
    /// Accept an offer, by its number in `driftmoor look`
    Accept { offer: u64 },
    /// Withdraw your offer
    Cancel,
    /// Write in the island's logbook
    #[command(disable_help_flag = true)]
    Write {
        #[arg(required = true)]
        text: Vec<String>,
    },
    /// Replace the island's mural with the contents of a file
    Paint { file: PathBuf },
    /// Walk to the shore, and cross to the island to the north, east, south or west
    Cross {
        #[arg(value_parser = word::<Direction>)]
        direction: Direction,
    },
    /// Sail to any island, by its cell's number. It takes wind, unless it is your home
    Sail { cell: u32 },
    /// Change your name
    #[command(disable_help_flag = true)]
    Rename { name: String },
    /// Make this wild island your homestead, or give your own another title
    #[command(disable_help_flag = true)]
    Claim { title: String },
    /// Make your homestead common land, with all that is on it
    Abandon,
    /// Let a player who is here change your homestead as you can
    #[command(disable_help_flag = true)]
    Share { player: String },
    /// Take that back
    #[command(disable_help_flag = true)]
    Unshare { player: String },
    /// Move a building of your homestead, by its number in `driftmoor look`
    Move { building: u64, x: u8, y: u8 },
    /// Remove a building of your homestead
    Remove { building: u64 },
    /// Lay the tile at a spot with a surface, or without one bare it
    Pave { x: u8, y: u8, surface: Option<Surface> },
    /// Plant something in a garden
    Plant { garden: u64, thing: Thing },
    /// Take one thing that a building has made
    Harvest { building: u64 },
    /// Sell each thing in a stall for one of a kind, or without one close it
    Price { stall: u64, kind: Option<Kind> },
    /// Buy something from a stall, for one of a kind
    Buy { stall: u64, thing: Thing, price: Kind },
    /// Uncork a bottle for its wind, or light fireworks to call a festival
    Use { thing: Thing },
    /// Give a growing building all that it wants of one kind
    Give { building: u64, kind: Kind },
    /// Dab the ground at a spot with a brush: raise, dig, level, wild, sand, moss, heather, clay or snow
    Sculpt {
        #[arg(value_parser = word::<Brush>)]
        brush: Brush,
        x: u8,
        y: u8,
    },
    /// Write to a friend who may be anywhere, or to somebody here, who then is one. `driftmoor letters` shows the answers
    #[command(disable_help_flag = true)]
    Letter { player: String, text: Vec<String> },
}

#[derive(Clone, Copy)]
pub enum Source {
    Node(NodeId),
    Any(Kind),
}

impl FromStr for Source {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        text.parse().map(|node| Self::Node(NodeId(node))).or_else(|_| text.parse().map(Self::Any))
    }
}

#[derive(Clone, Copy)]
pub enum Thing {
    This(ItemId),
    Any(Kind),
}

impl FromStr for Thing {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        text.parse().map(Self::This).or_else(|_| text.parse().map(Self::Any))
    }
}

fn word<T: serde::de::DeserializeOwned>(text: &str) -> Result<T, serde_json::Error> {
    serde_json::from_value(text.into())
}

/// For a question that only the peer itself answers, when the time is already up.
const LAST_QUESTION: Duration = Duration::from_millis(500);

/// Why no action was sent.
enum Unsent {
    Breach(Breach),
    Usage(String),
    Unreachable(client::Error),
    /// The words can be understood only by a view, and that may lack what they mean.
    Stale(Staleness),
    TurnedAway(Admission),
}

pub async fn act(dir: &Path, verb: Verb, json: bool) -> ExitCode {
    let status = act_and_tell(dir, verb, json).await;
    // The status says what became of the action, or a script would do it twice.
    report_lost_output();
    status
}

async fn act_and_tell(dir: &Path, verb: Verb, json: bool) -> ExitCode {
    let outcome = match attempt(dir, verb).await {
        Ok(Some(Outcome::AgainstRules { why: why @ Breach::NotInCatalog })) => {
            complain(&why.to_string());
            return 2.into();
        }
        Ok(Some(outcome)) => outcome,
        Ok(None) => {
            print(if json { r#"{"outcome":"posted"}"# } else { "Saved, in their mailbox." });
            return 0.into();
        }
        Err(Unsent::Breach(why)) => Outcome::AgainstRules { why },
        Err(Unsent::Usage(why)) => {
            complain(&why);
            return 2.into();
        }
        Err(Unsent::TurnedAway(_)) if json => Outcome::Refused { why: Refusal::NotInPlay },
        Err(Unsent::TurnedAway(why)) => return refuse(&why.to_string(), json),
        Err(Unsent::Stale(why)) => return refuse(&why.to_string(), json),
        Err(Unsent::Unreachable(why)) => return refuse(&driftmoor::cli::reader::explain(&why.into(), dir), json),
    };
    let words = match outcome {
        Outcome::Saved { cell, version } => format!("Saved, as version {version} of cell {cell}."),
        Outcome::AgainstRules { why } => format!("Against the rules: {why}."),
        Outcome::Refused { why } => format!("Refused: {why}."),
        Outcome::Unknown => "Unknown: it may have been saved, or may yet be. Check with `driftmoor look`.".into(),
    };
    print(&if json { serde_json::json!({ "outcome": outcome }).to_string() } else { words });
    exit_status(&outcome)
}

/// For an action that was never sent.
fn refuse(why: &str, json: bool) -> ExitCode {
    complain(&format!("nothing was done: {why}"));
    if json {
        print(&serde_json::json!({ "outcome": Outcome::Refused { why: Refusal::NotInPlay } }).to_string());
    }
    3.into()
}

/// `None` is a letter that has arrived.
async fn attempt(dir: &Path, verb: Verb) -> Result<Option<Outcome>, Unsent> {
    let deadline = Instant::now() + ANSWER_WITHIN;
    let client = by(deadline, Client::in_folder(dir)).await?;
    let status = by(deadline, client.status()).await?;
    ensure_let_in(status.admission)?;
    if status.disk_stalled {
        // Such a peer shows its cell only to a subscriber.
        client.watch().await;
    }
    // Until the avatar is in play, the peer only guesses where it is.
    let asked_in = status.cell.filter(|_| !status.unsettled && !verb.means_the_same_anywhere());
    let ended = carry_out(dir, &client, deadline, asked_in, verb).await;
    // A peer that has just started may have heard only meanwhile.
    if matches!(
        ended,
        Ok(Some(Outcome::Refused { why: Refusal::NotInPlay })) | Err(Unsent::Stale(_) | Unsent::Unreachable(_))
    ) && let Ok(status) = by(Instant::now() + LAST_QUESTION, client.status()).await
    {
        ensure_let_in(status.admission)?;
    }
    ended
}

fn ensure_let_in(admission: Admission) -> Result<(), Unsent> {
    if admission.is_turned_away() { Err(Unsent::TurnedAway(admission)) } else { Ok(()) }
}

async fn carry_out(
    dir: &Path,
    client: &Client,
    mut deadline: Instant,
    asked_in: Option<CellId>,
    verb: Verb,
) -> Result<Option<Outcome>, Unsent> {
    if let Verb::Letter { player, text } = verb {
        return write(dir, client, deadline, &player, text.join(" ")).await;
    }
    let looked_at = asked_in.map(OnceLock::from).unwrap_or_default();
    let action = by(deadline, async { Ok(verb.resolve(client, &looked_at).await) }).await??;
    loop {
        let outcome = client.act_in(looked_at.get().copied(), deadline - Instant::now(), action.clone()).await;
        let Outcome::AgainstRules { why: Breach::TooFar | Breach::StillWorking } = outcome else {
            return Ok(Some(outcome));
        };
        let Scene { cell, view, satchel, tick, .. } = by(deadline, client.look()).await?;
        _ = looked_at.set(cell);
        match view.approach(client.player(), &satchel, tick, &action) {
            Approach::Walk(to) => {
                match client.act_in(looked_at.get().copied(), deadline - Instant::now(), Action::Walk { to }).await {
                    Outcome::Saved { .. } => {}
                    Outcome::Unknown => return Err(Unsent::Unreachable(client::Error::TimedOut)),
                    other => return Ok(Some(other)),
                }
            }
            Approach::Wait(ticks) => {
                let wait = Duration::from_millis((ticks + 1) * 1000 / Tick::PER_SECOND);
                deadline += wait;
                sleep(wait).await;
            }
        }
    }
}

async fn by<T>(deadline: Instant, answer: impl Future<Output = Result<T, client::Error>>) -> Result<T, Unsent> {
    timeout_at(deadline, answer).await.unwrap_or(Err(client::Error::TimedOut)).map_err(Unsent::Unreachable)
}

async fn write(
    dir: &Path,
    client: &Client,
    deadline: Instant,
    to: &str,
    text: String,
) -> Result<Option<Outcome>, Unsent> {
    let (scene, mailbox) = look_for_friend(client, deadline, to).await?;
    let names = || pen_friends(&mailbox).chain(scene.iter().flat_map(present));
    let mut known: BTreeMap<_, _> = names().collect();
    let mut status = by(deadline, client.status()).await?;
    let name = match known.remove(&client.player()) {
        Some(name) => name.to_owned(),
        // Between islands no scene has the writer, who is the last of its lineage.
        None => status.lineage.pop().and_then(|me| me.name).unwrap_or("A drifter".into()),
    };
    // A mailbox is always marked, since it comes from afar. Without a majority it may be far behind.
    let stale =
        scene.as_ref().and_then(|it| it.stale).or(mailbox.stale.filter(|&why| why == api::Staleness::NoMajority));
    let others = names().filter(|(player, _)| *player != client.player());
    let friend = player_called(others, to).map_err(|unsent| stale.map_or(unsent, Unsent::Stale))?;
    let sent = SystemTime::UNIX_EPOCH.elapsed().map_or(0, |since| since.as_millis() as u64);
    let home = if status.knows_homestead { status.homestead } else { home_to_tell(scene.as_ref(), &mailbox) };
    let letter = Letter { sent, text, home, festival: None };
    // A page may take the copy over, and its numbers have 53 bits.
    let nonce = RandomState::new().hash_one(sent) >> 11;
    match by(deadline, client.post(friend, Action::Letter { name, letter: letter.clone(), nonce: Some(nonce) })).await {
        Ok(None) => {}
        Ok(Some(why)) => return Err(Unsent::Breach(why)),
        Err(Unsent::Unreachable(client::Error::Declined(words))) if words == Refusal::OnProbation.to_string() => {
            return Ok(Some(Outcome::Refused { why: Refusal::OnProbation }));
        }
        Err(_) => return Ok(Some(Outcome::Unknown)),
    }
    if !(OwnCopy { friend, name: known[&friend], letter, nonce }).keep(dir, client, deadline + LAST_QUESTION).await {
        complain("your own copy may not have been kept");
    }
    Ok(None)
}

/// The island and the mailbox. There may be no island to see for long, and a friend in the mailbox is found without one.
async fn look_for_friend(client: &Client, deadline: Instant, name: &str) -> Result<(Option<Scene>, Scene), Unsent> {
    let mut look = std::pin::pin!(by(deadline, client.look()));
    let (early, mailbox) = tokio::join!(timeout(LOOK_AROUND, &mut look), by(deadline, client.mailbox(Vec::new())));
    let mailbox = mailbox?;
    let scene = match early {
        Ok(Ok(scene)) => Some(scene),
        _ if player_called(pen_friends(&mailbox), name).is_ok() => None,
        Ok(Err(why)) => return Err(why),
        Err(_) => Some(look.await?),
    };
    Ok((scene, mailbox))
}

/// A mailbox has the name under which a friend last wrote.
fn pen_friends(mailbox: &Scene) -> impl Iterator<Item = (PlayerId, &str)> {
    mailbox.friends.iter().map(|friend| (friend.player, friend.name.as_str()))
}

/// A stale scene may be from before the key moved, and friends may have been told of another home since.
fn home_to_tell(scene: Option<&Scene>, mailbox: &Scene) -> Option<CellId> {
    let latest = mailbox.friends.iter().filter_map(|friend| friend.sent.last()).max_by_key(|letter| letter.sent);
    let is_stale = scene.is_none_or(|it| it.stale.is_some());
    latest.filter(|_| is_stale).map_or(scene.and_then(|it| it.satchel.home), |letter| letter.home)
}

impl Verb {
    /// Any other is refused if the avatar has left the island on which it was asked for.
    fn means_the_same_anywhere(&self) -> bool {
        matches!(self, Self::Say { .. } | Self::Craft { .. } | Self::Rename { .. } | Self::Sail { .. })
    }

    /// Looks around only if the words need it, and then notes the cell in which they have that meaning.
    async fn resolve(self, client: &Client, looked_at: &OnceLock<CellId>) -> Result<Action, Unsent> {
        let look = async || {
            let scene = client.look().await.map_err(Unsent::Unreachable)?;
            _ = looked_at.set(scene.cell);
            scene.stale.map_or(Ok(scene), |why| Err(Unsent::Stale(why)))
        };
        let find = async |thing, among: &dyn Fn(&Scene) -> Vec<Item>, lack| match thing {
            Thing::This(id) => Ok(id),
            Thing::Any(_) => take(&mut among(&look().await?), thing).ok_or(Unsent::Breach(lack)),
        };
        let carried = |scene: &Scene| scene.satchel.items.clone();
        Ok(match self {
            Self::Say { text } => Action::Say { text: text.join(" ") },
            Self::Walk { x, y } => Action::Walk { to: Spot { x, y } },
            Self::Gather { what: None } => Action::Gather { node: None },
            Self::Gather { what: Some(Source::Node(node)) } => Action::Gather { node: Some(node) },
            Self::Gather { what: Some(Source::Any(kind)) } => {
                let Scene { view, tick, .. } = look().await?;
                let nodes = (0..=u8::MAX).map(NodeId).zip(&view.nodes).filter(|(_, node)| node.kind == kind);
                let (fullest, _) = nodes.max_by_key(|(_, node)| node.stock(tick, view.present)).unzip();
                Action::Gather { node: Some(fullest.ok_or(Unsent::Breach(Breach::NoSuchNode))?) }
            }
            Self::Craft { kind } => Action::Craft { kind },
            Self::Build { design, inscription } => {
                Action::Build { design, at: None, inscription: Data(inscription.into()) }
            }
            Self::Drop { thing } => Action::Drop { item: find(thing, &carried, Breach::NotCarried).await? },
            Self::PickUp { thing } => {
                let ground = |scene: &Scene| scene.view.ground.iter().map(|litter| litter.item).collect();
                Action::PickUp { item: find(thing, &ground, Breach::Gone).await? }
            }
            Self::Put { chest, thing } => {
                Action::Put { chest: BuildingId(chest), item: find(thing, &carried, Breach::NotCarried).await? }
            }
            Self::Take { chest, thing } => {
                let chest = BuildingId(chest);
                Action::Take { chest, item: find(thing, &|scene| inside(scene, chest), Breach::Gone).await? }
            }
            Self::Offer { give, want, to } => {
                let scene = look().await?;
                let mut items = carried(&scene);
                let give = give.into_iter().map(|thing| take(&mut items, thing)).collect::<Option<_>>();
                let to = to.map(|name| player_called(present(&scene), &name)).transpose()?;
                Action::Offer { to, give: give.ok_or(Unsent::Breach(Breach::NotCarried))?, want }
            }
            Self::Accept { offer } => {
                let (Scene { view, tick, .. }, offer) = (look().await?, OfferId(offer));
                let mut slots = view.figures().map(|(slot, _)| slot);
                let from = slots.find(|slot| view.offer(*slot, tick).is_some_and(|found| found.id == offer));
                Action::Accept { from: from.ok_or(Unsent::Breach(Breach::NoSuchOffer))?, offer }
            }
            Self::Cancel => {
                let Scene { view, tick, .. } = look().await?;
                let offer = view.slot_of(client.player()).and_then(|me| view.offer(me, tick));
                Action::Cancel { offer: offer.ok_or(Unsent::Breach(Breach::NoSuchOffer))?.id }
            }
            Self::Write { text } => Action::Write { data: within_limit(text.join(" ").into_bytes())? },
            Self::Paint { file } => {
                let mut bytes = Vec::new();
                let limit = rules::limits::MAX_DATA as u64 + 1;
                let read = std::fs::File::open(&file).and_then(|file| file.take(limit).read_to_end(&mut bytes));
                read.map_err(|error| Unsent::Usage(format!("cannot read {}: {error}", file.display())))?;
                Action::Paint { data: within_limit(bytes)? }
            }
            Self::Cross { direction } => Action::Cross { direction },
            Self::Sail { cell } => Action::Sail { cell: CellId(cell) },
            Self::Rename { name } => Action::Rename { name },
            Self::Claim { title } => Action::Claim { title },
            Self::Abandon => Action::Abandon {},
            Self::Share { player } => Action::Share { player: player_called(present(&look().await?), &player)? },
            Self::Unshare { player } => {
                let home = look().await?.view.homestead;
                let friends = home.iter().flat_map(|home| &home.friends).map(|it| (it.player, it.name.as_str()));
                Action::Unshare { player: player_called(friends, &player)? }
            }
            Self::Move { building, x, y } => Action::Move { building: BuildingId(building), to: Spot { x, y } },
            Self::Remove { building } => Action::Remove { building: BuildingId(building) },
            Self::Pave { x, y, surface } => Action::Pave { surface, tiles: vec![Tile::under(Spot { x, y })] },
            Self::Plant { garden, thing } => {
                Action::Plant { garden: BuildingId(garden), item: find(thing, &carried, Breach::NotCarried).await? }
            }
            Self::Harvest { building } => Action::Harvest { building: BuildingId(building) },
            Self::Price { stall, kind } => Action::Price { stall: BuildingId(stall), price: kind },
            Self::Use { thing } => Action::Use { item: find(thing, &carried, Breach::NotCarried).await? },
            Self::Give { building, kind } => Action::Give { building: BuildingId(building), kind },
            Self::Sculpt { brush, x, y } => {
                let Scene { cell, view, .. } = look().await?;
                if let Some(patch) = view.unsettled() {
                    let old = match patch.chunk {
                        Some(chunk) => client.read(cell, chunk.hash).await.map_err(Unsent::Unreachable)?,
                        None => Default::default(),
                    };
                    client.act_in(Some(cell), ANSWER_WITHIN, Action::Settle { patch: patch.id, old: Data(old) }).await;
                }
                Action::Sculpt { brush, size: rules::limits::MAX_BRUSH, spots: vec![Spot { x, y }] }
            }
            Self::Letter { .. } => return Err(Unsent::Breach(Breach::NeedsPosting)),
            Self::Buy { stall, thing, price } => {
                let stall = BuildingId(stall);
                Action::Buy {
                    stall,
                    item: find(thing, &|scene| goods_first(&scene.view, stall), Breach::Gone).await?,
                    price,
                }
            }
        })
    }
}

fn within_limit(bytes: Vec<u8>) -> Result<Data, Unsent> {
    if bytes.len() > rules::limits::MAX_DATA { Err(Unsent::Breach(Breach::TooLong)) } else { Ok(Data(bytes.into())) }
}

fn take(items: &mut Vec<Item>, thing: Thing) -> Option<ItemId> {
    let at = items.iter().position(|item| match thing {
        Thing::This(id) => item.id == id,
        Thing::Any(kind) => item.kind == kind,
    });
    Some(items.remove(at?).id)
}

fn inside(scene: &Scene, chest: BuildingId) -> Vec<Item> {
    scene.view.chest(chest).map(|chest| chest.items.clone()).unwrap_or_default()
}

/// A stall's takings are not for sale, so they are picked only if it has no goods of their kind.
fn goods_first(view: &rules::View, stall: BuildingId) -> Vec<Item> {
    let mut items = view.chest(stall).map(|it| it.items.clone()).unwrap_or_default();
    items.sort_by_key(|item| view.takings.contains(&item.id));
    items
}

fn present(scene: &Scene) -> impl Iterator<Item = (PlayerId, &str)> {
    scene.view.figures().map(|(_, figure)| (figure.player, figure.name.as_str()))
}

/// As many as `look` shows. A word that is shorter may begin a key by chance.
const SHORTEST_KEY: usize = 8;

/// Anybody can take any name, so one that fits two players is refused. A player may be listed again, by a later name.
fn player_called<'a>(among: impl Iterator<Item = (PlayerId, &'a str)>, name: &str) -> Result<PlayerId, Unsent> {
    let begins = |key: &PlayerId| name.len() >= SHORTEST_KEY && key.to_string().starts_with(name);
    let all = Vec::from_iter(among);
    let fits = |player| begins(&player) || !name.is_empty() && all.contains(&(player, name));
    let fitting = BTreeMap::from_iter(all.iter().copied().filter(|&(player, _)| fits(player)));
    if fitting.len() > 1 {
        let who = Vec::from_iter(fitting.iter().map(|(player, called)| format!("{called} ({player:.8})"))).join(", ");
        let why = if fitting.iter().all(|(player, called)| *called == name || begins(player)) {
            ""
        } else {
            ", by the name here or that in your mailbox"
        };
        return Err(Unsent::Usage(format!("more than one player here fits {name:?}{why}: {who}. Use a key")));
    }
    fitting.into_keys().next().ok_or(Unsent::Breach(Breach::NoSuchPartner))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_short_word_is_not_taken_for_the_start_of_a_key() {
        let fits = |word| player_called([(wire::PeerId([0xed; 32]), "Bo")].into_iter(), word).is_ok();
        assert_eq!(["", "e", "ed", "ededede"].map(fits), [false; 4]);
        assert_eq!(["Bo", "edededed"].map(fits), [true; 2]);
    }

    #[test]
    fn buying_by_kind_passes_over_a_stalls_takings() {
        let mut view = rules::Cell::new(&wire::World::new([0; 32], 1, 9), CellId(0)).view();
        let (id, kind) = (BuildingId(77), Kind::all().next().unwrap());
        let design = view.catalog.designs().find(|&it| view.catalog.design(it).sells).unwrap();
        let [paid, stocked] = [1, 2].map(|serial| Item { id: ItemId { cell: CellId(0), serial }, kind });
        view.buildings.push(rules::Building { id, design, at: rules::Spot { x: 9, y: 9 }, items: vec![paid, stocked] });
        view.takings.push(paid.id);
        assert_eq!(take(&mut goods_first(&view, id), Thing::Any(kind)), Some(stocked.id));
    }

    #[test]
    fn a_letter_by_a_stale_scene_names_the_home_that_friends_were_last_told() {
        let (player, world) = (wire::PeerId([1; 32]), wire::World::new([0; 32], 1, 9));
        let sent = vec![Letter { sent: 1, text: String::new(), home: Some(CellId(5)), festival: None }];
        let scene = |stale| Scene {
            cell: CellId(0),
            epoch: wire::Epoch(1),
            version: wire::Version(0),
            tick: Tick(0),
            stale,
            coordinator: None,
            voters: Vec::new(),
            view: rules::Cell::new(&world, CellId(0)).view(),
            satchel: Default::default(),
            friends: vec![rules::PenFriend {
                player,
                name: "Bo".into(),
                received: Vec::new(),
                sent: sent.clone(),
                ids: Vec::new(),
            }],
            mural: Data::default(),
            last_action: wire::ActionId(0),
        };
        let [current, stale] = [None, Some(Staleness::OutOfTouch)].map(scene);
        assert_eq!([home_to_tell(Some(&current), &stale), home_to_tell(Some(&stale), &stale)], [None, Some(CellId(5))]);
    }
}
