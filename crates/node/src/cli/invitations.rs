//! `driftmoor invite`, `invites`, `withdraw` and `expel`.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{IsTerminal, Write};
use std::path::Path;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, bail, ensure};
use futures_util::future::{join_all, try_join_all};
use protocol::{Expellee, Forecast, Guest, Invitation, InviteOptions, Rejection};
use qrcode::render::unicode::Dense1x2;
use qrcode::{EcLevel, QrCode};
use wire::{Invite, PeerId, Screening};

use super::Client;
use super::players::FEWEST_DIGITS;
use super::text::{Sheet, list, player};
use crate::words::IN_A_BROWSER;

/// Each takes a lookup, and an entry in its home cell's log.
const MAX_MAKERS: usize = 1000;
const ASKED_AT_ONCE: usize = 16;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Print a new invite. Whoever has it can join, also while you are offline, and starts beside you
    ///
    /// Your home cell must answer then, unless it is a long invite.
    ///
    /// One without --uses becomes a public link once 40 have come by it. It then admits any number, and lists no more.
    Invite {
        /// How many players it admits [default: any number]
        #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(1..))]
        uses: Option<u32>,
        /// For how long it admits any, as in 12h or 7d [default: until it is withdrawn]
        #[arg(long, value_name = "TIME", value_parser = humantime::parse_duration)]
        expires: Option<Duration>,
        /// Whom it is for, so that you can tell it from your others. Any player can read this
        #[arg(long = "for", value_name = "LABEL")]
        label: Option<String>,
        // Each makes a ban hold against a new key. Off, since somebody must then read the inbox. Turn one on for a link
        // that you publish. See journal/moderation.md.
        /// Its guests can play, but not talk, write or build, until a moderator has approved of them
        #[arg(long, conflicts_with = "approval")]
        probation: bool,
        /// Its guests wait outside until a moderator has approved of them
        #[arg(long)]
        approval: bool,
        /// Print only the link by which it can be played in a browser. That takes a door
        #[arg(long)]
        link: bool,
    },
    /// Show who invited whom: your invites, those who came by them, their invites, and so on
    Invites {
        /// Begin at the founder
        #[arg(long, conflicts_with = "of")]
        all: bool,
        #[command(flatten)]
        top: Top,
        /// Print one JSON array of invites. If there may be more, it then says so and fails
        #[arg(long)]
        json: bool,
    },
    /// Close an invite of yours, or of anybody below you. Those who came by it stay
    Withdraw {
        /// The invite itself, or its label or id as `invites` shows them
        invite: String,
        #[command(flatten)]
        top: Top,
    },
    /// Expel somebody whom you invited, or anybody below them, with all whom they invited
    Expel {
        /// A player's name or key, or for all who came by one invite, its label or id. A public link's guest
        /// whom `invites` does not list is named by its whole key, with --link
        who: String,
        /// The label or id of the public link by which an unlisted guest came. It is closed for good
        #[arg(long, value_name = "INVITE")]
        link: Option<String>,
        /// Do it. Without this, it only says who would go
        #[arg(long)]
        yes: bool,
        #[command(flatten)]
        top: Top,
    },
}

#[derive(clap::Args)]
pub struct Top {
    /// Look only at the invites of the player with this whole key, and below [default: yours]
    #[arg(long, value_name = "KEY")]
    of: Option<PeerId>,
}

/// Light on dark, as most terminals are. Phones read either. `None` if the link is too long for a code.
fn qr_code(link: &str) -> Option<String> {
    let code = QrCode::with_error_correction_level(link, EcLevel::L).ok()?;
    Some(code.render::<Dense1x2>().dark_color(Dense1x2::Light).light_color(Dense1x2::Dark).build())
}

impl Command {
    /// Returns what to print.
    pub async fn run<P: super::Play>(self, dir: &Path) -> Result<String> {
        let client = &Client::in_folder(dir.to_owned()).await?;
        let below = async |top: Top| Tree::below(client, top.of.unwrap_or(client.player())).await;
        match self {
            Self::Invite { uses, expires, label, probation, approval, link: wants_link } => {
                let screening = probation.then_some(Screening::Probation).or(approval.then_some(Screening::Approval));
                let seconds = expires.map(|span| u32::try_from(span.as_secs()).unwrap_or(u32::MAX));
                let text = client.invite_with(InviteOptions { uses, seconds, label, long: None, screening }).await?;
                let invite: Invite = text.parse()?;
                let long = "note: your home cell did not answer, so this invite carries its own permit. It is longer, \
                            and only an expulsion can shut out a holder who runs altered code";
                let caveat = crate::founder::caveat(&invite, &super::reader::Reader::of(dir));
                let link = invite.link();
                let code = link.as_deref().filter(|_| std::io::stderr().is_terminal()).and_then(qr_code);
                let offer = link
                    .as_ref()
                    .filter(|_| !wants_link)
                    .map(|link| format!("{IN_A_BROWSER}\n\n{link}\n\nTo join with the program:\n"));
                let notes =
                    invite.permit.is_some().then(|| long.into()).into_iter().chain(caveat).chain(code).chain(offer);
                notes.for_each(|note| _ = writeln!(std::io::stderr(), "{note}"));
                let no_door = "this peer knows of no door that it would trust with a visitor. Run a peer with --door, or ask the staff to";
                if wants_link { link.context(no_door) } else { Ok(text) }
            }
            Self::Invites { all, top, json } => {
                let lineage = client.status().await?.lineage;
                let tree = below(Top { of: lineage.first().filter(|_| all).map(|it| it.peer).or(top.of) }).await?;
                if json {
                    let array = serde_json::to_string(&Vec::from_iter(tree.invites.values().flatten()))?;
                    let Some(gap) = tree.gap() else { return Ok(array) };
                    super::print(&array);
                    bail!(gap);
                }
                let (mut sheet, top) = (Sheet::default(), tree.top);
                let name = lineage.iter().find(|it| it.peer == top).and_then(|it| it.name.as_deref());
                sheet.line(&player(top, name));
                tree.draw(top, "", &mut vec![top], &mut sheet);
                tree.gap().inspect(|gap| sheet.line(gap));
                Ok(sheet.0)
            }
            Self::Withdraw { invite, top } => {
                if let Ok(long @ Invite { permit: Some(_), .. }) = invite.parse()
                    && client.withdraw_long(&long).await?
                {
                    return Ok("That invite admits nobody more. Those who came by it stay.".into());
                }
                let tree = below(top).await?;
                let (invitation, _) = tree.find(&invite, false)?[0];
                client.withdraw(invitation).await?;
                Ok(format!("Invite {:.8} admits nobody more. Those who came by it stay.", invitation.id.0))
            }
            Self::Expel { who, link, yes, top } => expel::<P>(client, dir, &below(top).await?, &who, link, yes).await,
        }
    }
}

async fn expel<P: super::Play>(
    client: &Client,
    dir: &Path,
    tree: &Tree,
    who: &str,
    link: Option<String>,
    yes: bool,
) -> Result<String> {
    let mut targets = match link {
        Some(link) => vec![tree.unlisted_guest(who, &link)?],
        None => tree.expellees(who)?,
    };
    targets.retain(|(invite, _)| invite.is_below_you);
    ensure!(!targets.is_empty(), "only whoever invited them can expel them, or somebody above");
    let is_by_name = super::names::check::<P>(dir, who, &targets).await?;
    let target = |&(invite, guest): &(&Invitation, _)| Expellee { maker: invite.maker, invite: invite.id, guest };
    let Forecast { gone, staying, uncertain, may_return, mut unconfirmed, followed, is_complete } =
        client.forecast(targets.iter().map(target).collect()).await?;
    unconfirmed.retain(|guest| gone.iter().any(|it| it.peer == guest.peer));
    let names = if gone.is_empty() { "nobody so far".into() } else { list(gone.iter().map(named)) };
    let invites = targets.iter().map(|(invite, _)| invite.id).chain(followed.iter().map(|it| it.invite));
    let invites = list(invites.map(|id| format!("{:.8}", id.0)));
    let (mut sheet, mut is_held) = (Sheet::default(), true);
    if yes {
        let asked = join_all(targets.iter().map(|&(invite, guest)| client.expel(invite, guest))).await;
        is_held = asked.into_iter().collect::<Result<Vec<_>, _>>()?.into_iter().all(|it| it);
        let is_among = |guest: &PeerId| staying.iter().chain(&uncertain).any(|it| it.peer == *guest);
        if let Some(guest) = targets[0].1.filter(is_among) {
            let doubt =
                if staying.iter().any(|it| it.peer == guest) { "" } else { " if it uses it, which is not known" };
            bail!(
                "invite {invites} is closed, which puts out {names}. But player {guest:.8} also came by another, and \
                 plays on by that{doubt}. See `driftmoor invites --all`"
            );
        }
        let is_certain = is_complete && unconfirmed.is_empty();
        let fate = if is_certain { "Expelled" } else { "Out, unless they also came by another invite" };
        sheet.line(&format!("{fate}: {names}. Invite {invites} is closed."));
        if !is_held {
            sheet.line("That is not confirmed, since cell 0 did not answer. It holds at each peer that hears of it.");
            sheet.line("Keep this peer online until `driftmoor status` shows no wait, so that it cannot be lost.");
        }
    } else {
        sheet.line(&format!("This would expel {names}, and close invite {invites}."));
        sheet.line("It cannot be undone, though anybody can invite them anew. To do it, add --yes.");
        if is_by_name {
            sheet.line("Anybody can take any name. Compare the key with the one beside what was said or written.");
        }
    }
    for (invite, guest) in targets.iter().filter_map(|&(invite, guest)| Some((invite, guest?))) {
        tree.fate_of_fellows(invite, guest, &[&gone[..], &uncertain].concat()).inspect(|fate| sheet.line(fate));
    }
    for Expellee { invite, .. } in followed {
        sheet.line(&format!("That key has moved to invite {:.8}, so it loses its place there too.", invite.0));
    }
    for (guests, fate) in [
        (may_return, "Put out, but they also came by another invite, which may let them back in"),
        (unconfirmed, "They did not answer, so they may have begun to join by another invite, which would let them in"),
        (staying, "Not expelled, since they play by another invite"),
        (uncertain, "Out, unless they use another invite that they also came by, which is not known"),
    ] {
        if !guests.is_empty() {
            sheet.line(&format!("{fate}: {}.", list(guests.iter().map(named))));
        }
    }
    if is_complete {
        tree.gap().inspect(|gap| sheet.line(gap));
    } else {
        sheet.line("Not all invites could be checked: some cells did not answer, or there are too many.");
        sheet.line("More may go, and whoever uses another invite plays on. See `driftmoor invites --all`.");
    }
    ensure!(is_held, "{}", sheet.0);
    Ok(sheet.0)
}

/// All the keys that `invites --all` shows.
pub(super) async fn members(client: &Client) -> Result<Vec<PeerId>> {
    let founder = client.status().await?.lineage.first().map_or(client.player(), |it| it.peer);
    Ok(Tree::below(client, founder).await?.guests().chain([founder]).collect())
}

/// The keys whose home cells may list the name under which `player` joined: the first key, whose home has the inbox, and
/// the player's inviters. With whether all invites could be looked at.
pub(super) async fn listers(client: &Client, player: PeerId) -> Result<Listers> {
    let first_key = client.status().await?.lineage.first().map_or(client.player(), |it| it.peer);
    let tree = Tree::below(client, first_key).await?;
    let used = tree.invites.values().flatten().filter(|it| it.guests.iter().any(|guest| guest.peer == player));
    Ok(Listers { inviters: used.map(|it| it.maker).collect(), first_key, is_complete: tree.is_complete })
}

pub(super) struct Listers {
    pub inviters: Vec<PeerId>,
    /// Its home has the inbox.
    pub first_key: PeerId,
    pub is_complete: bool,
}

/// The invites of one player, and of everybody below.
struct Tree {
    top: PeerId,
    invites: BTreeMap<PeerId, Vec<Invitation>>,
    /// The makers whose home cells did not answer.
    unanswered: BTreeSet<PeerId>,
    is_complete: bool,
    /// This player, and those above it.
    lineage: Vec<PeerId>,
}

impl Tree {
    async fn below(client: &Client, top: PeerId) -> Result<Self> {
        let lineage = client.status().await?.lineage.iter().map(|it| it.peer).collect();
        let mut tree = Self { top, invites: BTreeMap::new(), unanswered: BTreeSet::new(), is_complete: true, lineage };
        let mut unasked = vec![top];
        while !unasked.is_empty() && tree.invites.len() < MAX_MAKERS {
            let makers: Vec<_> = unasked.drain(..unasked.len().min(ASKED_AT_ONCE)).collect();
            let answers = try_join_all(makers.iter().map(|&maker| client.invitations(maker))).await?;
            for (maker, (invites, is_complete)) in makers.into_iter().zip(answers) {
                unasked.extend(invites.iter().flat_map(|it| &it.guests).map(|guest| guest.peer));
                tree.invites.insert(maker, invites);
                tree.unanswered.extend((!is_complete).then_some(maker));
            }
            unasked.retain(|maker| !tree.invites.contains_key(maker));
        }
        tree.is_complete = unasked.is_empty() && tree.unanswered.is_empty();
        Ok(tree)
    }

    fn gap(&self) -> Option<&'static str> {
        (!self.is_complete).then_some("There may be more: some cells did not answer, or there are too many. See --of.")
    }

    fn of(&self, maker: PeerId) -> &[Invitation] {
        self.invites.get(&maker).map_or(&[], Vec::as_slice)
    }

    /// Whoever is below this player could push out an expulsion that it has signed, so that one is worth repeating.
    fn is_out_for_good(&self, guest: &Guest) -> bool {
        guest.expelled_by.is_some_and(|by| self.lineage.contains(&by))
    }

    /// What else comes of expelling one guest of an invite, and with it those who are `gone`, or may be.
    fn fate_of_fellows(&self, invite: &Invitation, guest: PeerId, gone: &[Guest]) -> Option<String> {
        let (id, is_unanswered) = (invite.id.0, self.unanswered.contains(&invite.maker));
        if invite.guests.iter().all(|it| it.peer == guest) {
            let when = if is_unanswered { ", once its cell answers, unless that has recorded another" } else { "" };
            return Some(format!(
                "Invite {id:.8} has no other known guest, so any key that came by it goes too{when}."
            ));
        }
        if invite.is_public {
            return Some(format!(
                "The other guests of invite {id:.8} stay. It is a public link, which `ban` would leave open."
            ));
        }
        let is_spared = |it: &&Guest| it.expelled_by.is_none() && gone.iter().all(|gone| gone.peer != it.peer);
        let spared = Vec::from_iter(invite.guests.iter().filter(is_spared).map(named));
        (!spared.is_empty()).then(|| format!("The other guests of invite {id:.8} stay: {}.", list(spared)))
    }

    /// The one invite that `words` mean, or `with_players`, the one guest with each invite that it came by.
    /// A guest who is out still counts as a match, so that the same words never come to mean anybody else.
    fn find(&self, words: &str, with_players: bool) -> Result<Vec<(&Invitation, Option<PeerId>)>> {
        let code = words.parse::<Invite>().ok().map(|invite| invite.code.id());
        let begins = |hex: String| words.len() >= FEWEST_DIGITS && hex.starts_with(words);
        let mut found = Vec::new();
        for invite in self.invites.values().flatten() {
            let is_it = begins(invite.id.0.to_string()) || invite.label == words && !words.is_empty();
            let is_guest = |it: &&Guest| begins(it.peer.to_string()) || it.name.as_deref() == Some(words);
            let guests = invite.guests.iter().filter(|_| with_players).filter(is_guest);
            let before = found.len();
            found.extend(guests.map(|guest| (invite, Some(guest.peer))));
            let is_pasted = code.is_some() && invite.code == code;
            found.extend(((is_it || is_pasted) && found.len() == before).then_some((invite, None)));
        }
        if with_players && found.is_empty() && words.parse::<PeerId>().is_ok() {
            ensure!(
                self.invites.values().flatten().all(|it| !it.is_public),
                "nothing was changed: no invite below you lists that key. If it came by a public link, name that with \
                 --link, which closes it. `ban` leaves it open"
            );
        }
        let ids = found.iter().map(|(invite, guest)| guest.map_or(invite.id.0, |guest| wire::Hash(guest.0)));
        let ids = BTreeSet::from_iter(ids);
        if ids.len() > 1 {
            bail!("that could mean any of {}. Use one of those", list(ids.iter().map(|id| format!("{id:.8}"))));
        }
        let advice = self.gap().unwrap_or("See `driftmoor invites`.");
        ensure!(!found.is_empty(), "there is no such invite or player below you. {advice}");
        Ok(found)
    }

    /// What `expel` is to put out by these words.
    fn expellees(&self, words: &str) -> Result<Vec<(&Invitation, Option<PeerId>)>> {
        let mut found = self.find(words, true)?;
        match found[0] {
            (_, Some(key)) => {
                found.retain(|(invite, _)| invite.guests.iter().any(|it| it.peer == key && !self.is_out_for_good(it)));
                ensure!(!found.is_empty(), "nothing was changed: player {key:.8} is expelled already");
            }
            // The label may be a name that the expelled guest is no longer shown with.
            (invite, None) if invite.label == words => {
                let out = invite.guests.iter().filter(|it| it.expelled_by.is_some()).count();
                ensure!(
                    out == 0 || out == invite.guests.len(),
                    "nothing was changed: a guest of that invite is expelled already. To expel its other guests too, \
                     name it by its id, {:.8}",
                    invite.id.0
                );
            }
            (_, None) => {}
        }
        Ok(found)
    }

    fn unlisted_guest(&self, key: &str, link: &str) -> Result<(&Invitation, Option<PeerId>)> {
        let (Ok(key), (link, _)) = (key.parse(), self.find(link, false)?[0]) else { bail!("--link takes a whole key") };
        ensure!(link.is_public, "that invite is no public link, so `invites` lists all its guests. Leave out --link");
        Ok((link, Some(key)))
    }

    fn guests(&self) -> impl Iterator<Item = PeerId> {
        self.invites.values().flatten().flat_map(|it| &it.guests).map(|it| it.peer)
    }

    /// A key that has been invited twice is `drawn` with its invites only once.
    fn draw(&self, maker: PeerId, margin: &str, drawn: &mut Vec<PeerId>, sheet: &mut Sheet) {
        let branch = |is_last| if is_last { ("└─ ", "   ") } else { ("├─ ", "│  ") };
        for (at, invite) in self.of(maker).iter().enumerate() {
            let (twig, inner) = branch(at + 1 == self.of(maker).len());
            sheet.line(&format!("{margin}{twig}{}", terms(invite)));
            for (at, guest) in invite.guests.iter().enumerate() {
                let (twig, innermost) = branch(at + 1 == invite.guests.len());
                let fate = guest.expelled_by.map(|by| format!(", EXPELLED by {by:.8}")).unwrap_or_default();
                sheet.line(&format!("{margin}{inner}{twig}{}{fate}", named(guest)));
                if !drawn.contains(&guest.peer) {
                    drawn.push(guest.peer);
                    self.draw(guest.peer, &format!("{margin}{inner}{innermost}"), drawn, sheet);
                }
            }
        }
    }
}

fn named(guest: &Guest) -> String {
    player(guest.peer, guest.name.as_deref())
}

fn terms(Invitation { id, label, uses, expires, closed, is_public, guests, screening, .. }: &Invitation) -> String {
    let now = SystemTime::UNIX_EPOCH.elapsed().map_or(0, |since| since.as_secs());
    let state = match (closed, expires) {
        (Some(Rejection::Withdrawn), _) => "withdrawn".into(),
        (Some(Rejection::UsedUp), _) => "used up".into(),
        (Some(Rejection::Expired), _) => "expired".into(),
        (Some(Rejection::Full), _) => "full".into(),
        (Some(_), _) => "closed".into(),
        (None, None) => "open".into(),
        (None, Some(expires)) => {
            let left = Duration::from_mins(expires.saturating_sub(now).div_ceil(60));
            format!("open for {}", humantime::format_duration(left))
        }
    };
    let label = if label.is_empty() { String::new() } else { format!(" for {label}") };
    let uses = uses.map(|uses| format!(", {} of {uses} used", guests.len())).unwrap_or_default();
    let public = if *is_public { ", a public link that lists only some guests" } else { "" };
    let screening = match screening {
        Screening::None => "",
        Screening::Probation => ", with probation",
        Screening::Approval => ", by approval",
    };
    format!("invite {:.8}{label}: {state}{uses}{screening}{public}", id.0)
}

#[cfg(test)]
mod tests {
    use super::*;

    const ME: PeerId = PeerId([1; 32]);

    fn invite(label: &str, guests: Vec<Guest>) -> Invitation {
        Invitation {
            id: wire::Branch(wire::Hash::of(label.as_bytes())),
            maker: ME,
            code: None,
            label: label.into(),
            uses: None,
            expires: None,
            screening: Screening::None,
            closed: None,
            is_public: guests.is_empty(),
            guests,
            is_below_you: true,
        }
    }

    fn guest(byte: u8, name: Option<&str>, is_expelled: bool) -> Guest {
        let (peer, name) = (PeerId([byte; 32]), name.map(String::from));
        Guest { peer, name, expelled_by: is_expelled.then_some(ME), has_moved: None }
    }

    fn tree(invites: Vec<Invitation>) -> Tree {
        let invites = [(ME, invites)].into();
        Tree { top: ME, invites, unanswered: BTreeSet::new(), is_complete: true, lineage: vec![ME] }
    }

    #[test]
    fn a_key_that_a_public_link_does_not_list_means_that_link_only_if_it_is_named() {
        let [friend, stranger] = [2, 3].map(|byte| PeerId([byte; 32]));
        let tree = tree(vec![invite("Bo", vec![guest(2, None, true)]), invite("all", Vec::new())]);
        for (key, why) in [(friend, "expelled already"), (stranger, "--link")] {
            assert!(tree.expellees(&key.to_string()).unwrap_err().to_string().contains(why));
        }
        assert_eq!(["all", "Bo"].map(|link| tree.unlisted_guest(&stranger.to_string(), link).is_ok()), [true, false]);
    }

    #[test]
    fn the_words_that_have_expelled_one_guest_expel_nobody_else() {
        let with = |bo| tree(vec![invite("Bo", vec![bo, guest(3, Some("Cy"), false)])]);
        assert_eq!(with(guest(2, Some("Bo"), false)).expellees("Bo").unwrap()[0].1, Some(PeerId([2; 32])));
        for name in [Some("Bo"), Some("Robert"), None] {
            assert!(with(guest(2, name, true)).expellees("Bo").unwrap_err().to_string().contains("expelled already"));
        }
        let namesakes = tree(vec![invite("", vec![guest(2, Some("Bo"), true), guest(3, Some("Bo"), false)])]);
        assert!(namesakes.expellees("Bo").is_err());
    }

    #[test]
    fn a_word_is_not_taken_for_the_first_few_digits_of_a_key() {
        let tree = tree(vec![invite("", vec![guest(0xda, Some("Bo"), false)])]);
        assert_eq!(["dada", "dadadada"].map(|it| tree.expellees(it).is_ok()), [false, true]);
    }
}
