//! A real core with nobody to talk to, in virtual time, on a disk that is only memory.

use std::sync::LazyLock;
use std::time::Duration;

use api::{Reply, Request};
use peer::{Boot, ClientId, Effect, Input, Origin, Peer, Unreadable};
use store::Records;
use wire::{Blob, Hash, Identity, Invite, Map, Planted, Time, World};

pub static WORLD: LazyLock<World> = LazyLock::new(|| {
    World { admission: wire::Admission::Relaxed, ..World::new([1; 32], 2, 200_000) }.founded_by(identity().id())
});
const CLIENT: ClientId = ClientId(0);
/// Past the deadline of any request.
const LONG_ENOUGH: Duration = Duration::from_secs(15);

pub fn identity() -> Identity {
    Identity::from_secret([3; 32])
}

pub struct LonePeer {
    peer: Peer,
    now: Time,
    pub records: Records,
    chunks: Map<Hash, Blob>,
    replies: Vec<Reply>,
}

impl LonePeer {
    pub fn founder() -> Self {
        let mut founder = Self::boot(*WORLD, Origin::Found, Records::default()).unwrap();
        assert!(founder.can_look());
        founder
    }

    pub fn boot(world: World, origin: Origin, records: Records) -> Result<Self, Unreadable> {
        let boot = Boot {
            game: &rules::Driftmoor,
            date: Default::default(),
            identity: identity(),
            world,
            addr: ([127, 0, 0, 1], 7470).into(),
            name: "Ada".into(),
            origin,
            entropy: records.0.len() as u128,
            records: Vec::from_iter(records.0.clone()),
            chunks: Vec::new(),
            guard: Default::default(),
            planted: Planted::default(),
        };
        let (now, chunks, replies) = Default::default();
        let mut peer = Peer::boot(now, boot)?;
        peer.handle(now, Input::ClientCame(CLIENT));
        Ok(Self { peer, now, records, chunks, replies })
    }

    pub fn invite(&mut self) -> Invite {
        self.peer.invite(Default::default()).unwrap()
    }

    pub fn ask(&mut self, request: Request) {
        self.peer.handle(self.now, Input::Request(CLIENT, request.encode()));
        self.run_for(Duration::from_millis(300));
    }

    /// Whether a look is answered with a current view.
    pub fn can_look(&mut self) -> bool {
        self.run_for(LONG_ENOUGH);
        self.replies.clear();
        self.ask(Request::Look { tag: 0 });
        self.replies.iter().any(|reply| matches!(reply, Reply::Look { scene, .. } if scene.stale.is_none()))
    }

    fn run_for(&mut self, span: Duration) {
        let end = self.now + span;
        while self.now < end {
            let mut effects = Vec::new();
            self.peer.flush(self.now, &mut effects);
            let inputs: Vec<_> = effects.into_iter().filter_map(|effect| self.carry_out(effect)).collect();
            let wake = if inputs.is_empty() { self.peer.next_wake().min(end) } else { self.now };
            self.now = wake.max(self.now + Duration::from_millis(1));
            inputs.into_iter().for_each(|input| self.peer.handle(self.now, input));
        }
    }

    fn carry_out(&mut self, effect: Effect) -> Option<Input> {
        match effect {
            Effect::Write(batch) => {
                self.records.extend(batch.edits);
                return Some(Input::Written { seq: batch.seq });
            }
            Effect::StoreChunk(chunk, contents) => {
                self.chunks.insert(chunk.hash, contents);
                return Some(Input::ChunkStored(chunk.hash));
            }
            Effect::ReadChunk(hash) => return Some(Input::ChunkRead(hash, self.chunks.get(&hash).cloned())),
            Effect::Reply(_, reply) => self.replies.push(reply.decode::<api::Driftmoor>()),
            _ => {}
        }
        None
    }
}
