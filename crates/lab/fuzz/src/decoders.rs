//! Targets that only decode.

use api::{Reply, Request};
use data_encoding::BASE32_DNSSEC;
use wire::{Hash, Invite};

use crate::peers::{self, documented};
use crate::tape::IDENTITIES;

pub fn message(input: &[u8]) {
    if let Ok(plain) = peer::respell(input) {
        assert_eq!(peer::respell(&plain), Ok(plain));
    }
}

/// What a client sends, and what it is sent.
pub fn json(input: &[u8]) {
    let _ = serde_json::from_slice::<Request>(input);
    let _ = serde_json::from_slice::<Reply>(input);
}

pub fn jsons() -> Vec<Vec<u8>> {
    [documented("    > "), documented("    < ")].concat()
}

/// As pasted text, which may be an exported key too, and as what a good checksum would let through.
pub fn invite(input: &[u8]) {
    let checksummed = [input, &Hash::of(input).0[..4]].concat();
    let pasted = String::from_utf8_lossy(input);
    let _ = node::cli::key::parse(&pasted);
    for text in [&pasted[..], &format!("driftmoor-{}", BASE32_DNSSEC.encode(&checksummed))] {
        if let Ok(invite) = text.parse::<Invite>() {
            assert!(invite.world.contains(invite.cell));
            rules::Direction::ALL.into_iter().for_each(|side| _ = rules::neighbour(&invite.world, invite.cell, side));
        }
    }
}

pub fn invites() -> Vec<Vec<u8>> {
    let inside = [&wire::WIRE_VERSION.to_le_bytes()[..], &wire::encode(&peers::invite())].concat();
    vec![inside, peers::invite().to_string().into(), node::cli::key::spell(&IDENTITIES[0]).into()]
}

pub fn config(input: &[u8]) {
    let _ = node::Options::from_config(&String::from_utf8_lossy(input));
}

pub fn configs() -> Vec<Vec<u8>> {
    let addresses = "listen = '[::]:7470'\nadvertise = '203.0.113.9:1'\nhttp = \"127.0.0.1:0\"\n";
    let limits = "max-upload = '2.5mbit'\nmax-disk = '500MB' # a remark\n";
    [addresses, limits, "name = 'Ada'\nmarks = '/run'\nlog-format = 'json'"].map(Vec::from).into()
}
