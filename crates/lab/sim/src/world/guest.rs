//! Simulating a world of another game.
//!
//! Peers, links, disks and a scenario's faults are the same in any game. The lab's players and its checker know only
//! Driftmoor, so the script is every peer's client, and does its own checking. `examples/marbles` has such a script.

use game::Game;
use protocol::{Reply, Request};
use stage::scenario::Start;
use stage::{Overrides, PeerNo, Scenario, judging};

use super::{Options, Sim};

impl Sim {
    /// `keys` are a scenario's. The world must be founded, since only Driftmoor's can be seeded.
    pub fn of_game(game: &'static dyn Game, keys: &str) -> Self {
        let scenario = Scenario::default().with(keys, Overrides::default()).expect("the keys are a scenario's");
        assert!(scenario.world.start != Start::Seeded, "add `world.start = 'founded'`");
        let setup = judging::setup(&scenario, "guest", judge::Mode::Sim, String::new());
        let options = Options { game: Some(game), scripted: true, ..Options::default() };
        Self::new(&scenario, setup, options).expect("nothing is recorded")
    }

    /// The peer runs this release from its next start on.
    pub fn install(&mut self, peer: PeerNo, game: &'static dyn Game) {
        self.engine.with(peer, |host, _| host.guest.iter_mut().for_each(|guest| guest.game = game));
    }

    /// Sends a request to a peer. It is lost if the peer is not running.
    pub fn tell(&mut self, peer: PeerNo, request: Request) {
        self.engine.with(peer, |host, context| host.tell(context, request));
    }

    /// What the peer has said to its client since the last call. Each start of the peer begins with a hello.
    pub fn take_replies(&mut self, peer: PeerNo) -> Vec<Reply> {
        let replies = self.engine.with(peer, |host, _| host.guest.as_mut().map(|it| std::mem::take(&mut it.replies)));
        replies.expect("this is a world of another game")
    }
}
