//! A peer that carries a detour for two others, who are played by the test and count every byte that it sends.

use std::net::UdpSocket;
use std::time::{Duration, Instant};

use link::{Class, Links, Output};
use wire::{Blob, Contact, Invite, Rng, Time};

use crate::world::{World, eventually, within};

/// Of IP and UDP.
const HEADERS: usize = 28;

/// Links with no peer on top.
struct Guest {
    me: Contact,
    socket: UdpSocket,
    links: Links,
    datagram_bytes: usize,
    message_bytes: usize,
}

impl Guest {
    fn new(number: u8, invite: &Invite) -> Self {
        let mut rng = Rng::with_seed(number.into());
        let identity = invite.world.admission.find_identity(|| std::array::from_fn(|_| rng.u8(..)));
        let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
        socket.set_nonblocking(true).unwrap();
        let me = Contact::new(identity.id(), socket.local_addr().unwrap());
        let links = Links::new(&identity, &invite.world, rules::base(), Rng::with_seed(number.into()), Time::default());
        Self { me, socket, links, datagram_bytes: 0, message_bytes: 0 }
    }

    /// It can reach nobody but the host.
    fn turn(&mut self, time: Time, host: Contact) {
        let mut buffer = [0; 2000];
        while let Ok((len, from)) = self.socket.recv_from(&mut buffer) {
            self.datagram_bytes += len + HEADERS;
            self.links.receive(time, from, &buffer[..len]);
        }
        self.links.tick(time);
        while let Some(output) = self.links.poll() {
            match output {
                Output::Message { from, body, .. } if from.id != host.id => self.message_bytes += body.len(),
                _ => {}
            }
        }
        for (to, datagram) in self.links.flush(time).filter(|(to, _)| *to == host.addr) {
            let _ = self.socket.send_to(&datagram, to);
        }
    }
}

#[tokio::test]
async fn detours_and_quics_own_traffic_count_against_the_upload_limit() {
    let mut world = World::empty();
    world.add(&["new", "--max-upload", "800kbit"]).await;
    let invite: Invite = eventually("an invite", async || world.client(0).invite().await.ok()).await.parse().unwrap();
    let mut guests = [1, 2].map(|number| Guest::new(number, &invite));
    let (host, start) = (invite.contacts[0], Instant::now());
    let contacts = guests.each_ref().map(|guest| guest.me);
    for (guest, other) in guests.iter_mut().zip(contacts.into_iter().rev()) {
        [host, other].into_iter().for_each(|partner| guest.links.hold(Time::default(), partner));
    }

    within("the detour to carry much", async {
        while guests[1].message_bytes < 600_000 {
            let time = Time::default() + start.elapsed();
            if !guests[0].links.is_direct(contacts[1].id) {
                guests[0].links.send(time, &contacts[1], Class::Commit, "".into(), Blob::Bytes(vec![0; 2000].into()));
            }
            guests.iter_mut().for_each(|guest| guest.turn(time, host));
            tokio::time::sleep(Duration::from_millis(2)).await;
        }
    })
    .await;
    let bits = 8.0 * (guests[0].datagram_bytes + guests[1].datagram_bytes) as f64;
    assert!(bits < 800e3 * start.elapsed().as_secs_f64(), "{bits} bits in {:?}", start.elapsed());
}
