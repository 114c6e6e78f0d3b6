//! Doors, machines without UDP, and visitors. A WebSocket is as perfect as the rest of the network.

use std::net::SocketAddr;

use peer::Peer;
use protocol::visit::PageLogin;
use wire::{Bytes, CARRIER, Identity, Loan, Time, carried_addr, is_carried};

use super::{Delivery, Loopback};

/// As long as a page lends for.
const LOAN_S: u32 = 600;

/// A visitor's browser. Its folder has the lasting key and the invite, and its machine is a process of the door's.
#[derive(Clone, Default)]
pub struct Page {
    pub door: usize,
    pub memory: Bytes,
    pub last_login: u32,
    /// It lasts while the page stays open.
    pub login: PageLogin,
    /// It answers nothing and renews nothing, though its door plays on.
    pub is_closed: bool,
    /// The lent key, and until when.
    pub loan: Option<(wire::PeerId, u32)>,
}

impl Loopback {
    /// From its next start on.
    pub fn make_door(&mut self, peer: usize) {
        self.make_door_at(peer, &format!("door{peer}.example.org"));
    }

    pub fn make_door_at(&mut self, peer: usize, url: &str) {
        (self.machines[peer].is_always_on, self.machines[peer].door) =
            (true, Some(url.parse().expect("it is an address")));
    }

    pub fn set_udp(&mut self, peer: usize, passes: bool) {
        self.machines[peer].has_udp = passes;
    }

    /// The door that it has a WebSocket to.
    pub fn door_of(&self, peer: usize) -> Option<usize> {
        let (call, _) = self.machines[peer].process.as_ref()?.door_call()?;
        self.everybody().into_iter().find(|&door| self.id(door) == call.door)
    }

    /// Starts it as a visitor.
    pub fn visit(&mut self, peer: usize, page: Page) {
        self.machines[peer].page = Some(page);
        self.start(&[peer]);
    }

    /// Whether its door would tell it to try another.
    pub fn is_sent_on(&self, visitor: usize) -> bool {
        self.machines[visitor].process.as_ref().is_some_and(|peer| peer.is_door_cut_off())
    }

    pub fn page(&mut self, visitor: usize) -> &mut Page {
        self.machines[visitor].page.as_mut().expect("it is a visitor")
    }

    /// The key that a start of this machine runs under.
    pub(super) fn key_to_run(&mut self, peer: usize) -> Identity {
        let (until, secret) =
            (self.date().as_secs() as u32 + LOAN_S, wire::Hash::of(&wire::encode(&(peer, self.now.0))));
        let machine = &mut self.machines[peer];
        let (player, world) = (&machine.folder.identity, machine.folder.world.id());
        let Some(page) = &mut machine.page else { return player.clone() };
        machine.folder.records = peer::visitors_records(&page.memory).into_iter().collect();
        let key = Identity::from_secret(secret.0);
        page.loan = Some((key.id(), until));
        let loan = Loan::sign(player, world, key.id(), until);
        key.borrowing(player.id(), world, loan).expect("the loan is sound")
    }

    /// Between a boot and the first input.
    pub(super) fn set_up_doors(&mut self, peer: usize) {
        let door = self.machines[peer].page.as_ref().map(|page| self.folder(page.door).contact());
        let machine = &mut self.machines[peer];
        let Some(process) = &mut machine.process else { return };
        if let Some(url) = machine.door.clone() {
            process.open_door(url);
        }
        if let Some((door, page)) = door.zip(machine.page.as_mut()) {
            let (resumes, invite) = (page.login.resume(), machine.folder.invite.as_ref().map(|it| (it, "")));
            process.enter_by(
                door,
                door,
                peer::Visit { last_login: page.last_login, resumes, memory: &page.memory, invite },
            );
        }
    }

    /// Whose machine a datagram reaches.
    pub(super) fn route(&self, peer: usize, to: SocketAddr, datagram: Vec<u8>) -> Option<(usize, Delivery)> {
        // Each WebSocket has an address of its own.
        let stand_in = |peer: usize| {
            let call = self.machines[peer].process.as_ref().and_then(Peer::door_call);
            carried_addr(&[peer as u8], call.map_or(0, |(call, _)| call.serial as u16))
        };
        let (from, mut all) = (self.folder(peer).addr, self.everybody().into_iter());
        let (to, from) = match to {
            CARRIER => (self.door_of(peer)?, stand_in(peer)),
            _ if is_carried(to) => (all.find(|&it| stand_in(it) == to && self.door_of(it) == Some(peer))?, CARRIER),
            _ if !self.machines[peer].has_udp => return None,
            _ => (
                all.find(|&it| self.folder(it).addr == to && self.machines[it].has_udp && self.machines[it].is_online)?,
                from,
            ),
        };
        let passes =
            self.machines[peer].is_online && self.machines[to].is_online && self.machines[to].deaf_to != Some(peer);
        passes.then_some((to, Delivery::Datagram(from, datagram)))
    }
}

impl Page {
    /// After a turn of its peer. Returns whether that has been given anything.
    pub(super) fn attend(
        &mut self,
        peer: &mut Peer,
        (now, date): (Time, u32),
        key: &Identity,
        world: wire::Hash,
    ) -> bool {
        let questions = peer.take_questions();
        if self.is_closed {
            return false;
        }
        if let Some(kept) = peer.take_memory() {
            self.login.note(&kept);
            self.memory = kept.memory.0;
        }
        if let Some((lent, until)) = self.loan.as_mut().filter(|(_, until)| date + LOAN_S > until + 60) {
            *until = date + LOAN_S;
            return peer.renew_loan(now, Loan::sign(key, world, *lent, *until))
                | self.answer(peer, now, key, &questions);
        }
        self.answer(peer, now, key, &questions)
    }

    fn answer(&mut self, peer: &mut Peer, now: Time, key: &Identity, questions: &[wire::Question]) -> bool {
        if questions.is_empty() {
            return false;
        }
        self.last_login = questions.iter().filter_map(wire::Question::login).fold(self.last_login, u32::max);
        peer.on_answers(now, questions.iter().map(|it| (it.id(), it.answer(key))));
        true
    }
}
