//! All that one peer was given since it started, as bytes that still mean something after they have been damaged.
//!
//! A core repeats exactly. So a tape that was recorded in company brings a lone core to the same state again, with
//! every nonce in it still good, and a damaged step meets the core in the midst of real work.

use std::sync::LazyLock;
use std::time::Duration;

use memchr::memmem;
use wire::{Blob, Bytes, Contact, Identity, Lane, Packet, Time};

/// Parts are set off by marks and not by lengths, so that one can grow without spoiling the rest.
pub const NEXT: &[u8] = b"\xf5\x1e\xa7";
const BODY: &[u8] = b"\xf5\x1e\xa8";
/// The unit of time on a tape, and how long a packet takes to arrive.
const BEAT: Duration = Duration::from_millis(20);
/// Longer than every timeout but the slow rounds.
const LONGEST: Duration = Duration::from_secs(40);
const LANES: [Lane; 3] = [Lane::Probe, Lane::Prompt, Lane::Bulk];

/// Enough for a thaw: a custodian's coordinator, and five holders.
pub const CAST: usize = 6;

pub static IDENTITIES: LazyLock<[Identity; CAST]> =
    LazyLock::new(|| std::array::from_fn(|peer| Identity::from_secret([peer as u8 + 1; 32])));

pub fn contact(peer: usize) -> Contact {
    Contact::new(IDENTITIES[peer].id(), ([10, 0, peer as u8, 1], 7470).into())
}

pub fn parts(bytes: &[u8]) -> impl Iterator<Item = &[u8]> {
    static FINDER: LazyLock<memmem::Finder> = LazyLock::new(|| memmem::Finder::new(NEXT));
    let ends = FINDER.find_iter(bytes).chain([bytes.len()]);
    ends.scan(0, |start, end| Some(&bytes[std::mem::replace(start, end + NEXT.len())..end]))
}

/// Whether a step from this source is an order, and no packet.
pub fn is_order(source: u8) -> bool {
    usize::from(source) / CAST % 4 == LANES.len()
}

/// What a tape can be played to.
pub trait Core {
    fn run_until(&mut self, time: Time);
    fn receive(&mut self, from: Contact, packet: Packet);
    /// Something that its own user asks for.
    fn obey(&mut self, order: &[u8]);
    fn take_sent(&mut self) -> Vec<(Contact, Packet)>;
}

/// Each step is the beats to wait, then who sent it by which lane, then what was sent. A fourth lane is for orders.
pub fn play<'a>(core: &mut impl Core, me: usize, steps: impl Iterator<Item = &'a [u8]>) {
    let mut now = Time::default();
    for step in steps {
        let &[beats, source, ref rest @ ..] = step else { continue };
        now = (now + BEAT * beats.into()).min(Time::default() + LONGEST);
        core.run_until(now);
        let from = usize::from(source) % CAST;
        match LANES.get(usize::from(source) / CAST % 4) {
            // The transport never hands a peer a packet of its own.
            Some(_) if from == me => {}
            Some(&lane) => {
                let (head, body) = memmem::find(rest, BODY).map_or((rest, &[][..]), |at| rest.split_at(at));
                let [head, body] = [head, body.get(BODY.len()..).unwrap_or_default()].map(Bytes::copy_from_slice);
                core.receive(contact(from), Packet { lane, head, body: Blob::Bytes(body) });
            }
            None => core.obey(rest),
        }
        core.take_sent();
    }
    core.run_until(now + BEAT);
}

/// Cores that started together, each with a recorder.
pub struct Company<C> {
    /// `None` for a peer that is not running.
    pub cores: [Option<C>; CAST],
    /// Two that cannot talk.
    pub estranged: Option<[usize; 2]>,
    pub tapes: [Vec<Vec<u8>>; CAST],
    pub packets: Vec<Packet>,
    beat: u32,
    last_step: [u32; CAST],
}

impl<C: Core> Company<C> {
    pub fn new(cores: [Option<C>; CAST]) -> Self {
        Self { cores, estranged: None, tapes: Default::default(), packets: Vec::new(), beat: 0, last_step: [0; CAST] }
    }

    pub fn order(&mut self, peer: usize, order: &[u8]) {
        self.cores[peer].iter_mut().for_each(|core| core.obey(order));
        self.record(peer, LANES.len() * CAST, order);
    }

    pub fn run_for(&mut self, millis: u32) {
        for _ in 0..millis / BEAT.as_millis() as u32 {
            self.beat += 1;
            let sent = self.cores.each_mut().map(|core| core.as_mut().map(C::take_sent).unwrap_or_default());
            self.cores.iter_mut().flatten().for_each(|core| core.run_until(Time::default() + BEAT * self.beat));
            for (from, sent) in sent.into_iter().enumerate() {
                sent.into_iter().for_each(|(to, packet)| _ = self.deliver(from, to, packet));
            }
        }
    }

    fn deliver(&mut self, from: usize, to: Contact, packet: Packet) -> Option<()> {
        let to = (0..CAST).find(|&peer| contact(peer).id == to.id)?;
        let (Blob::Bytes(body), false) = (&packet.body, self.estranged == Some([from.min(to), from.max(to)])) else {
            return None;
        };
        self.cores[to].as_mut()?.receive(contact(from), packet.clone());
        let lane = LANES.iter().position(|lane| *lane == packet.lane)?;
        self.record(
            to,
            lane * CAST + from,
            &[&packet.head[..], if body.is_empty() { &[] } else { BODY }, body].concat(),
        );
        self.packets.push(packet);
        Some(())
    }

    fn record(&mut self, peer: usize, source: usize, contents: &[u8]) {
        let beats = self.beat - std::mem::replace(&mut self.last_step[peer], self.beat);
        self.tapes[peer].push([&[beats.try_into().unwrap_or(u8::MAX), source as u8], contents].concat());
    }
}

/// Every beginning of a tape, so that each step is the last of some seed.
pub fn beginnings(first: u8, steps: &[Vec<u8>], max_len: usize) -> impl Iterator<Item = Vec<u8>> {
    let grow = |tape: &mut Vec<u8>, step: &Vec<u8>| {
        // A bandwidth probe's padding would fill the tape.
        let kept = step.iter().rposition(|byte| *byte != 0).map_or(0, |last| last + 1);
        tape.extend([NEXT, &step[..if step.len() - kept > 500 { kept + 8 } else { step.len() }]].concat());
        Some(tape.clone())
    };
    steps.iter().scan(vec![first], grow).take_while(move |tape| tape.len() <= max_len)
}
