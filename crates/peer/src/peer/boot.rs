//! Starting a peer from the records in its folder.

use group::Doubt;
use link::Links;
use overlay::Overlay;
use wire::{Contact, NamedPeer, Secrets, Time, decode};

use super::allowance::Allowances;
use super::chores::{FEW_CONTACTS, ROUNDS_A_SAVE};
use super::habit::Habit;
use super::invites::Requests;
use super::{CHORES, Course, Peer};
use crate::admission::{Applicant, Gate, Gossip};
use crate::authority::Authority;
use crate::cell::Clocks;
use crate::chunks::Chunks;
use crate::discovery::{DhtUse, HostNames};
use crate::disk::{Disk, Record, Stamp};
use crate::doors::Doors;
use crate::env::Env;
use crate::feed::Feeds;
use crate::friends::Friends;
use crate::host::Host;
use crate::inquiries::Inquiries;
use crate::io::{PEER_SHELF, Unreadable};
use crate::net::{Net, Providers, RendezvousPeers};
use crate::player::{ARRIVING, Player};
use crate::routes::Routes;
use crate::serials::{KeptSerials, OwnSerial};
use crate::sizes::SMALL_WORLD;
use crate::succession::{Announcer, Heard, LeftBehind};
use crate::{Boot, Origin};

impl Peer {
    pub fn boot(now: Time, boot: Boot) -> Result<Self, Unreadable> {
        Self::boot_on(None, now, boot)
    }

    /// For the simulator: the same, with a model in QUIC's place if one is given.
    pub fn boot_on(
        quic: Option<Box<dyn link::connection::Endpoint>>,
        now: Time,
        boot: Boot,
    ) -> Result<Self, Unreadable> {
        let Boot { game, identity, world, addr, name, origin, date, entropy, records, chunks, guard, planted } = boot;
        let mut secrets = Secrets::from_seed(&entropy.to_le_bytes());
        let (mut rng, me) = (secrets.public_rng(), Contact::new(identity.machine(), addr));
        let key = identity.id();
        let (cells, own) = records.split_at(records.partition_point(|(key, _)| key.shelf < PEER_SHELF));
        let record = |record: Record| record.each_in(own).next();

        let stamp = record(Record::Stamp).and_then(|stamp| decode::<Stamp>(stamp).ok());
        let doubt = stamp.map_or(Some(Doubt::Copied), |stamp| stamp.doubt(guard));
        let invite = if let Origin::Invited(invite) = &origin { Some(invite) } else { None };
        let contacts = |list| record(list).and_then(|list| decode::<Vec<Contact>>(list).ok()).unwrap_or_default();
        let mut known = contacts(Record::Contacts);
        known.extend(invite.iter().flat_map(|invite| &invite.contacts));
        let configs = cells.iter().filter_map(|(key, value)| crate::stored::config(*key, value));
        known.extend(
            configs
                .flat_map(|(_, config)| config.members)
                .map(|member| member.contact)
                .take(if known.len() < FEW_CONTACTS { FEW_CONTACTS } else { 0 }),
        );

        let names = record(Record::HostNames).and_then(|names| decode::<Vec<NamedPeer>>(names).ok());
        let names = names.into_iter().flatten().chain(invite.iter().flat_map(|invite| invite.names.clone()));
        let host_names = HostNames::new(me.id, names);
        let Authority { orders, mut lineages } = Authority::load(&world, key, own);
        lineages.as_visitor = Some(me.id).filter(|it| it.is_visitor());
        let mut net = Net {
            now,
            booted: now,
            has_returned: !contacts(Record::Contacts).is_empty(),
            booted_on: date,
            wall_clock: (now, date),
            lineages,
            orders,
            me,
            links: Links::new(&identity, &world, game.base(), rng.fork(), now),
            overlay: Overlay::new(me.id, known, rng.fork(), now)
                .under(world.admission)
                .with_address_book(contacts(Record::AddressBook)),
            providers: Providers::load(world.providers, record(Record::Providers)),
            identity: identity.into(),
            world,
            rng: rng.fork(),
            backlog: Default::default(),
            bundles: Default::default(),
            census: Default::default(),
            distrusted: Vec::new(),
            answerers: Default::default(),
            goodbye: None,
            crowd_meter: Default::default(),
            processor: Default::default(),
            sent: 0,
            expects_copying_until: Time(0),
            receipts_sent_by: Time(0),
            quests: Default::default(),
            signals: Default::default(),
            effects: Vec::new(),
            repeats: Default::default(),
            pair_keys: Default::default(),
            asker: None,
        };
        // They are on the disk already.
        net.lineages.bans.take_records();
        net.date_bans();
        if let Some(own) = net.lineages.own.as_ref().filter(|_| me.id.is_visitor()) {
            net.lineages.bans.forget_if_banned(own);
        }
        net.links.set_date(date);
        let habit = record(Record::Habit).and_then(|habit| decode::<Habit>(habit).ok()).unwrap_or_default().next_run();
        net.links.set_latest_rules(game.id().version);
        net.links.set_stay(habit.stay());
        quic.into_iter().for_each(|model| net.links.set_endpoint(model));
        net.links.listen_at(now, addr);
        let was_hidden = record(Record::Hidden).and_then(|it| decode(it).ok()).unwrap_or(false);
        if was_hidden {
            net.links.distrust_old_holes(now);
        }
        let stamp = match stamp {
            Some(proven) if doubt.is_none() => proven,
            Some(unproven) => unproven.branch(&mut rng),
            None => Stamp::first(&mut rng),
        };
        let mut disk = Disk::new(stamp, guard.counter);
        let mut serial = OwnSerial::load(record(Record::Folder), &entropy.to_le_bytes());
        if record(Record::Stamp).is_none() {
            serial.draw_id(&mut disk);
        } else if doubt >= Some(Doubt::Copied) {
            serial.take_a_new_id(&mut disk);
        }
        let mut env = Env {
            game,
            net,
            disk,
            serial,
            routes: Routes::default(),
            chunks: Chunks::new(&chunks),
            feeds: Feeds::new(game),
            alarms: Vec::new(),
            empty_handover_at: now,
            secrets,
            planted,
            alterations: Default::default(),
        };
        let former = record(Record::FormerCells).and_then(|former| decode(former).ok()).unwrap_or_default();
        let mut host = Host::load(&mut env, cells, former, doubt)?;
        // Any folder that began under this release has had its id from its first write.
        if record(Record::UpdateEpochs).is_some() || record(Record::Stamp).is_some() && record(Record::Folder).is_none()
        {
            host.load_update_epochs(&mut env, record(Record::UpdateEpochs));
        }
        host.load_dormant(record(Record::Dormant));
        host.load_verdict(record(Record::Verdict), record(Record::Charge));
        for clocks in [Record::Clocks, Record::NewClocks] {
            let clocks: Clocks = record(clocks).and_then(|clocks| decode(clocks).ok()).unwrap_or_default();
            host.set_clocks(now, clocks.at(date));
        }
        if matches!(origin, Origin::Found) && records.is_empty() {
            host.found(&mut env);
            super::orders::begin_with_latest_rules(&mut env);
        }
        // Every replica's doubt of its disk must be in the first batch, whose mark will vouch for the disk.
        host.start(&mut env);
        let remembered = record(Record::Whereabouts).and_then(|whereabouts| decode(whereabouts).ok());
        let friends = Friends::load(record(Record::Friends), key, &name);
        let applicant = invite.filter(|_| !env.net.lineages.is_admitted(me.id));
        let applicant = applicant.and_then(|invite| Applicant::new(&env.net, invite, &name)).map(Box::new);
        if applicant.is_some() && !env.net.has_returned {
            env.net.overlay.put_off_join();
        }
        if applicant.is_some() || env.net.overlay.len() >= SMALL_WORLD {
            env.net.links.put_off_probes(now + ARRIVING);
        }
        let mut player = Player::new(&mut env, name, invite, remembered);
        // What a folder saw before it was restored may be older than what its player has seen since.
        let last_seen = record(Record::LastSeen).filter(|_| host.doubt().max(doubt) <= Some(Doubt::Unproven));
        player.recall(game, last_seen, record(Record::Shown));
        player.bearing = record(Record::Bearing).and_then(|it| decode(it).ok()).filter(|&it| world.contains(it));
        player.recall_position(record(Record::SeenPosition));
        let doors = Doors::load(&mut env, record(Record::Doors), invite.map_or(&[], |invite| &invite.doors));
        let inquiries = Inquiries::new(&mut env.net);
        let chores_at = now + CHORES * rng.u32(..100) / 100;
        let announcer = Announcer::load(&env.net, game.base(), record(Record::Announcements));
        let mut peer = Self {
            signer: super::signing::Signer::new(record(Record::SeenTables)),
            env,
            host,
            player,
            inquiries,
            approval_request: Default::default(),
            friends,
            serials: KeptSerials::load(record(Record::Serials)),
            host_names,
            doors,
            visitor: None,
            announcer,
            backups: Default::default(),
            successors: Heard::load(&world, record(Record::Successors), record(Record::Announcements)),
            allowances: Allowances::default(),
            applicant,
            gate: Gate::default(),
            greeter: Default::default(),
            gossip: Gossip::default(),
            ban_sync: Default::default(),
            filer: super::filing::Filer::load(now, record(Record::Handovers)),
            old_rulings: super::left_behind::OldRulings::new(LeftBehind::load(&world, me.id, own)),
            requests: Requests::load(record(Record::Spared), record(Record::Permits)),
            overviews: Default::default(),
            listening: addr,
            mapped: None,
            dht: DhtUse::default(),
            rendezvous_peers: RendezvousPeers::default(),
            habit,
            chores_at,
            caught_up_at: now,
            status_askers: Vec::new(),
            rounds: rng.u32(..ROUNDS_A_SAVE),
            saved_contacts: 0,
            saved: Default::default(),
            saved_addresses: 0,
            was_hidden,
            only_collects: false,
            course: Course::Running,
            unsynced: Vec::new(),
        };
        peer.mind_own_standing();
        Ok(peer)
    }
}
