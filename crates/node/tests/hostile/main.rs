//! Nothing that a client sends, a player pastes or a disk holds can panic a peer.
//!
//! Inputs are real ones, damaged. Whatever still parses goes on into a real core, which then runs for a while. For a
//! long hunt, set `PROPTEST_CASES`; a case that fails is kept in `regressions.txt`, and tried first ever after.

mod damage;
mod lone_peer;

use std::fs;
use std::sync::LazyLock;

use api::Request;
use damage::{damaged, damaged_json, damages};
use data_encoding::BASE32_DNSSEC;
use lone_peer::{LonePeer, WORLD};
use peer::Origin;
use proptest::prelude::*;
use proptest::sample::{Index, select};
use proptest::test_runner::FileFailurePersistence;
use serde_json::Value;
use store::{Log, Profile, Records, Seed};
use wire::{Hash, Invite};

/// The requests in the protocol document, which has every kind of action.
static REQUESTS: LazyLock<Vec<Value>> = LazyLock::new(|| {
    let lines = include_str!("../../../../docs/PROTOCOL.md").lines().filter_map(|line| line.strip_prefix("    > "));
    lines.filter_map(|json| serde_json::from_str(json).ok()).collect()
});

/// The records of a world in which all of those were made, and an invite to it.
static LIVED_IN: LazyLock<(Records, Invite)> = LazyLock::new(|| {
    let mut peer = LonePeer::founder();
    REQUESTS.iter().for_each(|request| peer.ask(serde_json::from_value(request.clone()).unwrap()));
    (peer.records.clone(), peer.invite())
});

proptest! {
    #![proptest_config(ProptestConfig {
        failure_persistence: Some(Box::new(FileFailurePersistence::Direct("tests/hostile/regressions.txt"))),
        ..ProptestConfig::default()
    })]

    #[test]
    fn no_text_panics_the_parser_of_requests(request in select(&REQUESTS[..]), damages in damages()) {
        let _ = serde_json::from_slice::<Request>(&damaged(request.to_string().as_bytes(), &damages));
    }

    #[test]
    fn no_requests_panic_a_peer_or_stop_its_player_from_looking(
        requests in prop::collection::vec(select(&REQUESTS[..]).prop_flat_map(damaged_json), 40),
    ) {
        let mut peer = LonePeer::founder();
        requests.into_iter().flat_map(serde_json::from_value).for_each(|request| peer.ask(request));
        prop_assert!(peer.can_look());
    }

    #[test]
    fn no_text_panics_the_parser_of_invites(damages in damages()) {
        let _ = String::from_utf8_lossy(&damaged(LIVED_IN.1.to_string().as_bytes(), &damages)).parse::<Invite>();
    }

    #[test]
    fn no_invite_with_a_good_checksum_panics_its_guest(damages in damages()) {
        let mut bytes = [&wire::WIRE_VERSION.to_le_bytes()[..], &damaged(&wire::encode(&LIVED_IN.1), &damages)].concat();
        bytes.extend_from_slice(&Hash::of(&bytes).0[..4]);
        match format!("driftmoor-{}", BASE32_DNSSEC.encode(&bytes)).parse::<Invite>() {
            Ok(invite) => _ = LonePeer::boot(invite.world, Origin::Invited(invite), Records::default()).unwrap().can_look(),
            Err(_) => prop_assert_ne!(&bytes[2..bytes.len() - 4], &wire::encode(&LIVED_IN.1)[..]),
        }
    }

    #[test]
    fn a_damaged_file_is_read_as_it_was_or_not_at_all(
        name in select(&[store::KEY_FILE, store::PROFILE_FILE, store::LOG_FILE][..]),
        damages in damages(),
    ) {
        let (dir, (records, invite)) = (tempfile::tempdir().unwrap(), LIVED_IN.clone());
        let (dir, identity, addr) = (dir.path(), lone_peer::identity(), invite.contacts[0].addr);
        let profile =
            Profile { rules: rules::id(), world: *WORLD, invite: Some(invite), name: "Ada".into(), listen: addr, advertise: None, discovery: Default::default(), http: addr };
        let seed = Seed { identity: &identity, profile: &profile, records: Vec::from_iter(records.0.clone()), mark: None };
        seed.write(dir).unwrap();
        fs::write(dir.join(name), damaged(&fs::read(dir.join(name)).unwrap(), &damages)).unwrap();

        prop_assert!(store::read_identity(dir).ok().is_none_or(|read| read.unwrap().id() == identity.id()));
        prop_assert!(store::read_profile(dir, &rules::Driftmoor).ok().is_none_or(|read| read == Some(profile)));
        let read = Log::open(dir).unwrap().1;
        prop_assert!(read == records || read == Records::default());
    }

    /// Checksums keep the disk's own damage from getting this far, but not a mistake of another release's.
    #[test]
    fn no_record_panics_a_peer_that_starts_from_it(which: Index, damages in damages(), lost in prop::bool::weighted(0.1)) {
        let mut records = LIVED_IN.0.clone();
        let key = *records.0.keys().nth(which.index(records.0.len())).unwrap();
        let value = records.0.remove(&key).unwrap();
        if !lost {
            records.0.insert(key, damaged(&value, &damages).into());
        }
        let _ = LonePeer::boot(*WORLD, Origin::Return, records).map(|mut peer| peer.can_look());
    }
}
