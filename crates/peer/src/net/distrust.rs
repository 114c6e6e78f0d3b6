//! Peers whose entries a majority has lately refused. There is no proof against them, so they keep their seats, but they are not handed a cell.

use std::time::Duration;

use wire::PeerId;

use super::Net;

const DISTRUSTED_FOR: Duration = Duration::from_secs(1800);
const MAX_DISTRUSTED: usize = 32;

impl Net {
    pub fn distrust(&mut self, peer: PeerId) {
        self.distrusted.retain(|&(other, until)| other != peer && self.now < until);
        self.distrusted.truncate(MAX_DISTRUSTED - 1);
        self.distrusted.insert(0, (peer, self.now + DISTRUSTED_FOR));
    }

    pub fn distrusts(&self, peer: PeerId) -> bool {
        self.distrusted.iter().any(|&(other, until)| other == peer && self.now < until)
    }
}
