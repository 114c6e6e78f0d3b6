//! From `driftmoor new`, `join` or `run` to a running peer.
//!
//! All that can be refused is checked before the folder is given a world, so a start that is refused leaves no world behind.

mod hosting;

use std::io::Write;
use std::net::{Ipv4Addr, SocketAddr};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail};
use client::{Address, URL_FILE};
use peer::{Boot, Input, Origin, Peer};
use store::{CounterFile, Disk, Folder, Marks, Outside, Profile};
use tokio::sync::{mpsc, oneshot, watch};
use wire::{Admission, Contact, Hash, Identity, Invite, PeerId, Planted, ProviderTable, RulesId, World};

pub use self::hosting::Hosting;
use crate::backup::copies::Keeping;
use crate::backup::refound::Refounding;
use crate::backup::restoring::{self, Births};
use crate::backup::schedule::Schedule;
use crate::carrier::Carriers;
use crate::clock::Clock;
use crate::event_loop::EventLoop;
use crate::founder::WayIn;
use crate::http::site::Site;
use crate::http::tabs::Tabs;
use crate::mail::{self, Mail};
use crate::new_invite::{self, NewInvite};
use crate::options::{Advertised, Options, Switch};
use crate::picked_ports::PickedPorts;
use crate::port_mapping::MapPort;
use crate::udp::Udp;
use crate::words::reader::{self, Reader, Setting, no_key, no_world};
use crate::{App, discovery, door, http, port_mapping, random, sockets};

/// Time for a first dial to fail.
const LONELY_AFTER: Duration = Duration::from_secs(4);
const ADMISSION_GLANCE: Duration = Duration::from_secs(3);
const NETWORK_GLANCE: Duration = Duration::from_secs(2);
/// A peer that starts after a power cut must not wait for its router to come up.
const OWN_NAME_PATIENCE: Duration = Duration::from_secs(3);
const FULL_DISK_RETRY: Duration = Duration::from_millis(500);

pub enum Start {
    New {
        cells: u32,
        admission: Admission,
        sandbox: bool,
        thaws: bool,
        providers: Option<ProviderTable>,
    },
    Refound(Box<Refounding>),
    Join(Box<Invite>),
    Run,
    /// The same, for a moment and without a greeting, on the way to a successor.
    Visit {
        /// Otherwise it [only visits](Peer::only_visit).
        hosts: bool,
    },
}

/// One run, until the peer has left.
pub async fn host(app: App, dir: &Path, start: Start, options: Options, hosting: &Hosting) -> Result<()> {
    let rules = app.game.id();
    let options = options.or(Options::in_folder(dir)?);
    let log = options.log_format.unwrap_or_default();
    log.install();
    os::prepare_to_host()?;
    os::use_huge_pages();
    if matches!(start, Start::Run) && !dir.join(store::PROFILE_FILE).exists() {
        bail!(no_world(dir));
    }
    if let Start::Join(invite) = &start {
        let advice = "Nothing was changed. Get the release that your friend runs";
        app.game.opens(invite.rules).map_err(|cause| anyhow!("this invite cannot be used: {cause}. {advice}"))?;
    }
    // A folder of another release is refused before even a lock is made in it.
    store::read_profile(dir, app.game)?;
    let folder = Arc::new(Folder::lock(dir)?);
    // The first file that is written in this release's format shuts the earlier one out.
    once_there_is_room(|| store::try_room_for_update(folder.path()))?;
    folder.clear_unfinished_founding()?;
    folder.settle_succession()?;
    let (remembered, identity) = (store::read_profile(dir, app.game)?, store::read_identity(dir)?);
    if identity.is_none() && remembered.is_some() {
        bail!(no_key(dir));
    }
    let start = match start {
        Start::Run => new_invite::unanswered(dir).map_or(Start::Run, |invite| Start::Join(Box::new(invite))),
        start => start,
    };
    let (mut profile, origin) = choose_world(rules, dir, &start, remembered)?;
    // It is saved before the log is opened, so that no earlier program meets an entry of these rules.
    profile.rules = rules;

    (profile.listen, profile.http) = (sockets::with_scope(profile.listen), sockets::with_scope(profile.http));
    let udp = Udp::bind(options.listen.unwrap_or(profile.listen))?;
    let Site { listener, addr: http, authority } = Site::bind(options.http.unwrap_or(profile.http))?;
    let door = door::Settings::of(&options)?;
    let mut picked = PickedPorts::read(dir);
    if hosting.is_first_run() {
        picked.note(Setting::LISTEN, options.listen, profile.listen, udp.addr);
        picked.note(Setting::HTTP, options.http, profile.http, http);
    }
    (profile.advertise, profile.discovery.host_name) = match options.advertise {
        Some(Advertised::Addr(addr)) => (Some(addr), None),
        Some(Advertised::Name(name)) => (None, Some(name)),
        None if udp.addr == profile.listen => (profile.advertise, profile.discovery.host_name),
        None => (None, None),
    };
    profile.discovery.dht = options.dht.map_or(profile.discovery.dht, |which| which.0);
    profile.discovery.lan = options.lan.map_or(profile.discovery.lan, |lan| lan == Switch::On);
    profile.name = options.name.unwrap_or(profile.name);
    (profile.listen, profile.http) = (udp.addr, http);
    let new_invite = if let Start::Join(invite) = &start { Some(Invite::clone(invite)) } else { None };
    let invited_by = new_invite.as_ref().or(profile.invite.as_ref()).map_or(&[][..], |invite| &invite.contacts);
    let invited_by: Vec<_> = invited_by.iter().map(|contact| contact.addr).collect();
    let advertised = advertised(&profile).await;
    let addr = advertised.or_else(|| sockets::reachable_at(udp.addr, &invited_by));
    let addr = addr.unwrap_or((Ipv4Addr::LOCALHOST, udp.addr.port()).into());
    let admission = profile.world.admission;
    let identity = identity.unwrap_or_else(|| admission.find_identity(random));
    if !admission.admits(identity.id()) {
        bail!("the key in {} was made for a local world, and this is none. Join in another --dir", dir.display());
    }
    let is_founding = matches!(start, Start::New { .. } | Start::Refound(_));
    let is_rehearsal = matches!(&start, Start::Refound(it) if it.is_rehearsal);
    let is_visit = matches!(start, Start::Visit { .. });
    let only_visits = matches!(start, Start::Visit { hosts: false });
    match &start {
        Start::New { .. } => profile.world = profile.world.founded_by(identity.id()),
        Start::Refound(refounding) => profile.world = refounding.world_of(identity.id()),
        Start::Join(_) | Start::Run | Start::Visit { .. } => {}
    }
    // The same after a restart, so that programs and open pages can reconnect. It opens no other world in which the key plays.
    let token_in = |world: Hash| {
        let secret = [identity.secret(), world.0];
        format!("{:.32}", Hash(blake3::derive_key("driftmoor client token", secret.as_flattened())))
    };
    let token = token_in(profile.world.id());
    let mut tabs = Tabs::new(folder.clone(), authority, token.clone());
    tabs.former_token = store::last_left(dir, &profile.world).map(token_in);
    tabs.unpack_luggage(profile.world.seed);
    let address = Address { http, token };

    let (mail, mailbox) = mail::mailbox();
    let marks = options.marks.map_or_else(Marks::default, Marks::Dir);
    once_there_is_room(|| folder.save_identity(&identity))?;
    if is_founding {
        once_there_is_room(|| folder.begin_founding(&profile))?;
    }
    let providers = match &start {
        Start::New { providers, .. } => providers.clone(),
        Start::Refound(refounding) => refounding.providers.clone(),
        Start::Join(_) | Start::Run | Start::Visit { .. } => None,
    };
    if let Start::Refound(refounding) = start {
        let founder = Contact::new(identity.id(), addr);
        let report = refounding.write(folder.path(), &identity, &profile, founder, &marks)?;
        crate::words::output::print(&report);
        // The launcher reads the report up to an empty line.
        crate::words::output::print("");
    }
    let state = options.state.or_else(CounterFile::default_dir);
    let outside = open_outside(&folder, identity.id(), &profile.world, marks, state)?;
    let (founded, mut has_world) = watch::channel(!is_founding);
    let (disk, contents) = once_there_is_room(|| {
        if !is_founding {
            folder.save_profile(&profile)?;
        }
        picked.save(&folder)?;
        folder.save(URL_FILE, format!("{address}\n").as_bytes())?;
        // The disk's threads may write on after the peer has left, so they keep the folder locked.
        let (mail, founded, held) = (mail.clone(), founded.clone(), folder.clone());
        let done = move |input| {
            // The first batch has the root and the providers. The peer acknowledges nothing until it hears of it.
            if matches!(input, Input::Written { .. }) && !*founded.borrow() {
                finish_founding(held.path());
                founded.send_replace(true);
            }
            mail.blocking_send(Mail::Input(input)).unwrap_or(())
        };
        Disk::open(&folder, outside.clone(), options.max_disk.map(|size| size.0), done)
    })?;

    let replicas = crate::backup::copies::replicas_at_start(&contents.records);
    restoring::forget_the_backup_if_done(folder.path(), &contents.records);
    let is_resting = restoring::is_resting(folder.path(), &contents.records);
    let mut clock = Clock::start();
    let now = clock.now();
    let boot = Boot {
        game: app.game,
        identity: identity.clone(),
        world: profile.world,
        addr,
        name: profile.name.clone(),
        origin,
        date: std::time::UNIX_EPOCH.elapsed().unwrap_or_default(),
        entropy: u128::from_le_bytes(random()),
        records: contents.records,
        chunks: contents.chunks,
        guard: contents.guard,
        planted: Planted::default(),
    };
    let mut peer = Peer::boot(clock.at(now), boot).context("use the release that wrote this folder")?;
    let new_invite = match &new_invite {
        Some(invite) => once_there_is_room(|| NewInvite::take(&folder, &profile, invite, &mut peer))?,
        None => None,
    };
    peer.keep_chunks(&contents.kept);
    if let Some(old) = contents.ancestor {
        peer.inherit_chunks(old);
    }
    peer.expect_copies();
    peer.ask_for_successors();
    if only_visits {
        peer.only_visit();
    }
    peer.set_host_name(profile.discovery.host_name.clone());
    providers.inspect(|table| peer.set_providers(table));
    if options.always_on {
        peer.set_always_on();
    }
    let door = door.filter(|_| !is_visit);
    if let Some(door) = &door {
        peer.open_door(door.url().clone());
    }
    let max_upload_kbit = options.max_upload.map(|upload| upload.kbit().get());
    peer.set_limits(peer::Limits {
        disk: contents.room,
        upload_kbit: max_upload_kbit.map(|max| max - discovery::dht_kbit(&profile, max)),
    });

    let out_of_time = tokio::spawn(hosting.attend(mail.clone()));
    if !is_visit {
        greet(dir, &identity, &profile.world, addr, &app.how_to_play(tabs.page()));
        let is_founder = profile.invite.is_none() || peer.has_refounded();
        if !peer.has_refounded() {
            tokio::spawn(warn_if_alone(invited_by.clone(), mail.clone()));
        }
        let is_awaited = options.always_on && admission == Admission::Guarded;
        let when = options.map_port.unwrap_or_default().for_peer(dir, is_awaited);
        open_the_way_in(&profile, is_founder, addr, when, dir, mail.clone());
    }
    let (world, copies) = (profile.world, disk.copies());
    Keeping { game: app.game, world, folder: folder.clone(), address: address.clone(), copies, mail: mail.clone() }
        .start(replicas)?;
    let offer = crate::backup::offer::start(app.game, folder.path().to_owned(), mail.clone())?;
    let moved = options.restore_from;
    let restoring =
        Births { game: app.game, folder: folder.clone(), moved, is_resting, is_rehearsal, mail: mail.clone() }
            .start()?;
    if let Some(to) = options.backup_to.filter(|_| !is_visit) {
        let schedule = Schedule::new(app.game, folder.path(), &world, address.clone(), &to);
        schedule.with(options.backup_every.map(Into::into), options.backup_keep).start(mail.clone())?;
    }
    tokio::spawn(follow_the_network(udp.addr, addr, advertised.is_some(), invited_by, mail.clone()));
    tokio::spawn(tell_of_admission(mail.clone()));
    discovery::start(&profile, peer.sought_ancestor(), max_upload_kbit, &mail);
    let keeper = door::Keeper {
        app,
        world,
        name: profile.name.clone(),
        contact: peer.contact(),
        udp: udp.addr,
        folder: folder.clone(),
        mail: mail.clone(),
    };
    let (_door, carriers) = (door.map(|door| door.open(keeper)).transpose()?, Carriers::new(mail.clone()));
    let served = dir.to_owned();
    tokio::spawn(async move {
        // Whoever gets an answer may take it that the folder holds a world.
        let _ = has_world.wait_for(|has_world| *has_world).await;
        http::serve(app, served, listener, tabs, options.allow_origin.into(), mail).await
    });
    let event_loop =
        EventLoop::new(peer, clock, udp, disk, log, new_invite).offering(offer, restoring).with_carriers(carriers);
    let ended = tokio::select! {
        ended = event_loop.start(mailbox)? => ended.context("the peer has failed. Please report this, and start it again"),
        ended = out_of_time => ended.map_err(Into::into),
    };
    if is_resting && !is_visit {
        restoring::after_a_goodbye(dir);
    }
    ended
}

/// A name that is out of date or cannot be resolved does no lasting harm, since other peers say where they see this one.
async fn advertised(profile: &Profile) -> Option<SocketAddr> {
    let Some(name) = &profile.discovery.host_name else { return profile.advertise };
    let found = tokio::time::timeout(OWN_NAME_PATIENCE, discovery::names::resolve(profile.listen, name)).await;
    let addr = found.unwrap_or_default().first().copied();
    if addr.is_none() {
        tracing::warn!(
            "{name} has no address just now, so friends cannot find this peer by that name. Check --advertise"
        );
    }
    addr
}

/// Has the router forward the port when that is needed, and tells a founder whether friends can get in.
fn open_the_way_in(
    profile: &Profile,
    is_founder: bool,
    addr: SocketAddr,
    mut when: MapPort,
    dir: &Path,
    mail: mpsc::Sender<Mail>,
) {
    let (port, reader, marker) = (profile.listen.port(), Reader::of(dir), dir.join(port_mapping::MAPPED_FILE));
    let uses_dht = profile.discovery.dht != store::Dht::Off;
    let tell = move |way: WayIn| _ = writeln!(std::io::stdout(), "{}", way.verdict(addr, port, uses_dht, &reader));
    let mut awaits_verdict = false;
    if is_founder && profile.world.admission == Admission::Guarded {
        match WayIn::of(profile, addr) {
            WayIn::Router(_) if when != MapPort::Never => (when, awaits_verdict) = (MapPort::Always, true),
            // A public IPv6 address may come before the IPv4 one.
            WayIn::Public if when == MapPort::IfHidden => {
                when = MapPort::IfBehindRouter;
                tell(WayIn::Public)
            }
            way => tell(way),
        }
    }
    let outside_port = port_mapping::last_port(dir).unwrap_or(port);
    tokio::spawn(port_mapping::keep_mapped(when, profile.listen, outside_port, mail, move |mapping| {
        if let Ok(outside) = &mapping
            && let Err(error) = std::fs::write(&marker, outside.port().to_string())
        {
            tracing::debug!(%error, "the next run will not know that the port was forwarded");
        }
        if std::mem::take(&mut awaits_verdict) {
            tell(WayIn::Router(Some(mapping)))
        } else {
            port_mapping::log(mapping)
        }
    }));
}

fn open_outside(folder: &Folder, peer: PeerId, world: &World, marks: Marks, state: Option<PathBuf>) -> Result<Outside> {
    let place = if let Marks::Dir(dir) = &marks { dir.display().to_string() } else { "memory".into() };
    let unusable = || format!("cannot keep a mark in {place}. Name another folder with --marks");
    let mark = marks.open(peer, world, folder.path()).with_context(unusable)?;
    // A service may have no home to write in, and the other witnesses still stand.
    let counter = state.and_then(|state| {
        let advice = "so a restored backup is less sure to be noticed. Name another folder with --state";
        let warn = |error: &_| tracing::warn!(%error, "cannot keep a counter in {}, {advice}", state.display());
        let at_state = |cause| store::Error::Io { path: state.clone(), cause };
        once_there_is_room(|| CounterFile::open(&state, peer, world.id()).map_err(at_state)).inspect_err(warn).ok()
    });
    Ok(Outside { mark: Some(mark), counter, hardware: store::Hardware::of_this_machine() })
}

pub fn fresh_profile(rules: RulesId, world: World, invite: Option<Invite>) -> Profile {
    let (listen, http) = (sockets::anywhere(), SocketAddr::from((Ipv4Addr::LOCALHOST, 0)));
    Profile { rules, world, invite, name: String::new(), listen, advertise: None, discovery: Default::default(), http }
}

fn choose_world(rules: RulesId, dir: &Path, start: &Start, remembered: Option<Profile>) -> Result<(Profile, Origin)> {
    let fresh = |world, invite| fresh_profile(rules, world, invite);
    let shown = dir.display();
    let profile = match (start, remembered) {
        (Start::Run | Start::Visit { .. }, None) => bail!(no_world(dir)),
        (Start::Run | Start::Visit { .. }, Some(profile)) => profile,
        (Start::New { .. } | Start::Refound(_), Some(_)) => {
            bail!(
                "{shown} already holds a world. To come back to it, {}. Or choose another --dir",
                Reader::of(dir).start()
            )
        }
        (_, None) if dir.join(store::LOG_FILE).exists() => {
            bail!(
                "{shown} holds a log but has lost its profile. Restore that from a copy of the folder, or choose another --dir"
            )
        }
        (_, None) if let Some(left) = store::left_of_a_world(dir) => bail!(
            "{} is left from an earlier world, and would get into this one's backups. Move it out of the folder, or \
             choose another --dir",
            left.display()
        ),
        (&Start::New { cells, admission, sandbox, thaws, ref providers }, None) => {
            let providers = providers.as_ref().map(ProviderTable::hash);
            // A seed must survive JSON, whose numbers have 53 bits.
            let world = World {
                admission,
                sandbox,
                thaws,
                providers,
                ..World::new(random(), u64::from_le_bytes(random()) >> 11, cells)
            };
            return Ok((fresh(world, None), Origin::Found));
        }
        (Start::Refound(refounding), None) => fresh(refounding.world(), None),
        (Start::Join(invite), Some(profile)) if profile.world != invite.world => {
            bail!("{shown} belongs to another world than this invite. Choose another --dir to join it")
        }
        (Start::Join(invite), Some(profile)) => {
            // A member takes only the addresses. An invite that it never used would stay open when it was expelled.
            let kept = profile.invite.map(|old| old.with_addresses_of(invite));
            return Ok((Profile { invite: kept, ..profile }, Origin::Invited(Invite::clone(invite))));
        }
        (Start::Join(invite), None) => fresh(invite.world, Some(Invite::clone(invite))),
    };
    let origin = profile.invite.clone().map_or(Origin::Return, Origin::Invited);
    Ok((profile, origin))
}

fn finish_founding(dir: &Path) {
    while let Err(error) = store::finish_founding(dir) {
        tracing::error!("{error}. The world is not founded yet");
        std::thread::sleep(FULL_DISK_RETRY);
    }
}

fn once_there_is_room<T>(mut attempt: impl FnMut() -> Result<T, store::Error>) -> Result<T, store::Error> {
    let mut said = false;
    loop {
        match attempt() {
            Err(error) if error.is_disk_full() => {
                if !std::mem::replace(&mut said, true) {
                    tracing::error!("{error}. Waiting for room on the disk");
                }
                std::thread::sleep(FULL_DISK_RETRY);
            }
            result => return result,
        }
    }
}

fn greet(dir: &Path, identity: &Identity, world: &World, addr: SocketAddr, page: &str) {
    let _ = writeln!(
        std::io::stdout(),
        "Peer {:.8} is hosting world {:.8} at {addr}. Ctrl-C hands over and leaves.\n\n  \
         Play:             {page}\n  \
         Invite a friend:  {}\n",
        identity.id(),
        world.id(),
        reader::command("invite", dir),
    );
}

/// A peer that is turned away keeps running. An expelled one has cells to hand on, and a rejection may come of a wrong clock.
async fn tell_of_admission(mail: mpsc::Sender<Mail>) -> Option<()> {
    let mut told = protocol::Admission::Admitted;
    loop {
        tokio::time::sleep(ADMISSION_GLANCE).await;
        mail::until(&mail, move |peer| peer.admission() != told).await;
        let (asker, admission) = oneshot::channel();
        mail.send(Mail::Admission(asker)).await.ok()?;
        let admission = admission.await.ok()?;
        match admission {
            _ if std::mem::replace(&mut told, admission) == admission => {}
            protocol::Admission::Admitted | protocol::Admission::Applying { .. } => tracing::info!("{admission}"),
            protocol::Admission::Unapproved => tracing::warn!("{admission}"),
            _ => tracing::error!("{admission}"),
        }
    }
}

/// Other peers say where they see this one. But one that is alone has nobody to tell it that its network has come, or changed.
async fn follow_the_network(
    listen: SocketAddr,
    mut addr: SocketAddr,
    is_advertised: bool,
    invited_by: Vec<SocketAddr>,
    mail: mpsc::Sender<Mail>,
) -> Option<()> {
    let mut alt = None;
    loop {
        if let Some(new) = sockets::reachable_at(listen, &invited_by).filter(|new| !is_advertised && *new != addr) {
            tracing::info!("this machine's address is now {new}");
            addr = new;
            mail.send(Mail::Input(Input::Listening(new))).await.ok()?;
        }
        if std::mem::replace(&mut alt, sockets::also_reachable_at(listen, addr)) != alt {
            mail.send(Mail::Input(Input::AlsoListening(alt))).await.ok()?;
        }
        if !listen.ip().is_unspecified() {
            return Some(());
        }
        tokio::time::sleep(NETWORK_GLANCE).await;
    }
}

/// The peer keeps trying, since its friends may only be late or the network down.
async fn warn_if_alone(invited_by: Vec<SocketAddr>, mail: mpsc::Sender<Mail>) -> Option<()> {
    let handshakes = async || {
        tokio::time::sleep(LONELY_AFTER).await;
        let (asker, counters) = oneshot::channel();
        mail.send(Mail::Counters(asker)).await.ok()?;
        Some(counters.await.ok()?.handshakes)
    };
    if !invited_by.is_empty() && handshakes().await? == 0 {
        tracing::warn!(
            "none of the peers in the invite answers ({invited_by:?}). Still trying. Check that one of them is \
             running and that UDP can reach it, or ask for a new invite"
        );
        while handshakes().await? == 0 {}
        tracing::info!("a peer has answered");
    }
    Some(())
}
