//! Some keys of one owner tell a custodian that a cell is frozen, and promise a log of their own making.

use group::{Configuration, Group, LogSnapshot};
use wire::{Blob, Bytes, CellId, Contact, Epoch, Index, MemberId, encode};

use crate::Peer;
use crate::cell::{Contents, Instance, Manifest, Promise, State, tree};
use crate::env::{Altered, Env};
use crate::message::{Answer, CellRequest, Hint, Message, ThawTalk};

/// Where the forged log ends, which is later than any true one.
const END: (Epoch, Index) = (Epoch(1000), Index(1 << 30));

struct ForgedThaw {
    ward: CellId,
    custodian: CellId,
    member: MemberId,
    manifest: Manifest,
    /// Of the true group, if this key votes in it.
    hint: Option<Hint>,
}

impl Peer {
    /// For the simulator: from now on this peer promises a blank log of `ward` that names these voters, of whom it is one.
    pub fn forge_thaw(&mut self, ward: CellId, voters: &[(MemberId, Contact)]) {
        let (env, config) = (&mut self.env, Configuration::of_voters(voters));
        let member = config.on_peer(env.net.me.id).expect("the forger names itself").id;
        let (state, chunks) = State::new(Instance::create(env.game, &env.net.world, ward)).checkpoint();
        let mut log = LogSnapshot::first(config, state, chunks);
        (log.checkpoint.epoch, log.checkpoint.index, log.committed, log.config.index) = (END.0, END.1, END.1, END.1);
        let encoded = Blob::Bytes(encode(&log));
        let contents = Contents { snapshot: vec![encoded.name()], ..Contents::default() };
        env.chunks.pin(&contents.snapshot);
        env.chunks.store(&mut env.net, encoded.name(), encoded);

        let voters = voters.iter().map(|(seat, voter)| (*seat, voter.id)).collect();
        let manifest = Manifest { rank: log.rank(), voters, renounced: Vec::new(), contents, clock: Bytes::new() };
        let custodian = tree::custodians(&env.net.world, ward)[0];
        env.alterations.families.push(Box::new(ForgedThaw { ward, custodian, member, manifest, hint: None }));
    }
}

impl ForgedThaw {
    fn say(&self, env: &mut Env, talk: ThawTalk) {
        env.request(self.custodian, CellRequest::Thaw(self.ward, talk));
    }
}

impl Altered for ForgedThaw {
    fn drives(&mut self, env: &mut Env, cell: CellId, group: &mut Group, _: Option<&State>) {
        if cell == self.ward {
            self.hint = Some(env.net.hint_of(group));
        }
    }

    fn tends(&mut self, env: &mut Env) {
        self.say(env, ThawTalk::Ask);
    }

    fn hears(&mut self, env: &mut Env, _: Contact, message: &mut Message) -> bool {
        match message {
            Message::Answer(_, Answer::Thaw { ward, report, .. }) if *ward == self.ward => {
                if report.successor > END.1 {
                    return false;
                }
                if report.thaw.is_none() {
                    self.hint.iter().for_each(|hint| self.say(env, ThawTalk::Begin(hint.clone())));
                } else {
                    let (round, member, manifest) = (report.round, self.member, self.manifest.clone());
                    self.say(env, ThawTalk::Promise(Box::new(Promise { round, member, epoch: END.0, manifest })));
                }
                false
            }
            // As the ward's coordinator it commits nothing to show that the ward runs. As the custodian's it hears no such thing.
            Message::Request(cell, CellRequest::Thaw(ward, talk)) if *ward == self.ward => {
                cell != ward && !matches!(talk, ThawTalk::Running | ThawTalk::Voters(_))
            }
            _ => true,
        }
    }
}
