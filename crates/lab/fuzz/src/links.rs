//! A tape for the links alone: the frames of pings, inquiries, trials and bandwidth probes, without their sessions.

use link::{Class, Links, Output};
use wire::{Blob, Contact, Packet, Rng, Time};

use crate::peers;
use crate::tape::{self, CAST, Company, Core, IDENTITIES, contact};

struct Lone {
    links: Links,
    now: Time,
    sent: Vec<(Contact, Packet)>,
}

impl Lone {
    fn new(me: usize) -> Self {
        let now = Time::default();
        let mut links = Links::new(&IDENTITIES[me], &peers::world(), rules::base(), Rng::with_seed(me as u64), now);
        links.set_filter(Some(Box::new(|_, _| false)));
        links.listen_at(now, contact(me).addr);
        (0..CAST).filter(|peer| *peer != me).for_each(|peer| links.hold(now, contact(peer)));
        Self { links, now, sent: Vec::new() }
    }

    fn drain(&mut self) {
        let diverted = |output| if let Output::Diverted { to, packet } = output { Some((to, packet)) } else { None };
        self.sent.extend(std::iter::from_fn(|| self.links.poll()).filter_map(diverted));
        self.links.flush(self.now).for_each(drop);
    }
}

impl Core for Lone {
    fn run_until(&mut self, time: Time) {
        while self.links.next_wake() <= time {
            self.now = self.links.next_wake().max(Time(self.now.0 + 1000)).min(time);
            self.links.tick(self.now);
            self.drain();
            if self.now == time {
                break;
            }
        }
        self.now = time;
    }

    fn receive(&mut self, from: Contact, packet: Packet) {
        self.links.inject(self.now, from, packet);
    }

    /// To whom to send, in which class, and how many tens of bytes.
    fn obey(&mut self, order: &[u8]) {
        let &[to, class, tens] = order else { return };
        let (to, class) = (contact(usize::from(to) % CAST), Class::ALL[usize::from(class) % Class::ALL.len()]);
        self.links.send(self.now, &to, class, "head".into(), Blob::Bytes(vec![7; 10 * usize::from(tens)].into()));
    }

    fn take_sent(&mut self) -> Vec<(Contact, Packet)> {
        self.drain();
        std::mem::take(&mut self.sent)
    }
}

pub fn run(input: &[u8]) {
    let mut parts = tape::parts(input);
    let Some(&[me]) = parts.next() else { return };
    let me = usize::from(me) % CAST;
    tape::play(&mut Lone::new(me), me, parts);
}

pub fn seeds() -> Vec<Vec<u8>> {
    let mut company = Company::new(std::array::from_fn(|peer| Some(Lone::new(peer))));
    company.estranged = Some([0, 1]);
    for (class, tens) in [(Class::Commit, 1), (Class::View, 3), (Class::Repair, 120), (Class::Event, 0)] {
        for (from, to) in [(0, 1), (1, 0), (2, 3)] {
            company.order(from, &[to, class as u8, tens]);
        }
        company.run_for(2500);
    }
    (0..).zip(&company.tapes).flat_map(|(me, steps)| tape::beginnings(me, steps, 4096)).collect()
}
