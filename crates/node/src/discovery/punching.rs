//! A peer behind a symmetric router meets one behind an ordinary router, with no open peer between them.
//!
//! A symmetric router shows each destination another port, and lets only that destination in. The ordinary router lets in only a
//! port that it has called. So the *caller*, behind the first, opens [`HOLES`] sockets towards the other, and leaves a [`Call`] in the
//! DHT. The other reads that, and sends to [`GUESSES`] ports by lot. Once a guess has hit a hole, that one socket carries all of
//! the pair's datagrams, and the peers see an ordinary direct path.
//!
//! Nobody guesses unless it is called, and a peer calls only for two minutes after it was left alone, or has seen a sign of life.
//! See `journal/punching.md`.

use std::collections::VecDeque;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use peer::{Input, MAX_DATAGRAM};
use tokio::net::UdpSocket;
use tokio::sync::mpsc;
use tokio::time::{Instant, interval, sleep, sleep_until, timeout};
use wire::{Bytes, Contact, PeerId, Rng, is_local};

use super::record::{Call, Record};
use crate::carrier::QUEUE;
use crate::mail::{self, Carried, Mail};

/// With these two, all guesses miss 17 times in 1,000. Each hole and each guess is an entry in its sender's router.
const HOLES: usize = 256;
const GUESSES: usize = 1024;
const FIRST_PORT: u16 = 1024;
/// Between guesses, and between holes. Routers take more for a flood.
const GAP: Duration = Duration::from_millis(5);
/// A router forgets an entry that is idle for longer.
const ENTRY_LIFE: Duration = Duration::from_secs(30);
const CALLED_AT_ONCE: usize = 2;
/// Time for a call to be stored, read and answered.
const CALL_LASTS: Duration = Duration::from_secs(40);
const TRIES: usize = 3;
/// A socket that has heard nothing for this long has lost its entry.
const SILENCE: Duration = Duration::from_secs(40);
/// Of other peers' calls.
const REMEMBERED: usize = 32;

pub struct Puncher {
    mail: mpsc::Sender<Mail>,
    to_answer: mpsc::Sender<Call>,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    is_alone: bool,
    /// Since the last reason to call.
    tries: usize,
    own: Option<(Call, Instant)>,
    /// The newest version that has been read, of an even and of an odd day's record.
    versions: [i64; 2],
    /// The last call of each peer whose router changes ports.
    others: VecDeque<Call>,
    /// When the first of those was read.
    noticed: Option<Instant>,
}

impl Puncher {
    pub fn start(mail: mpsc::Sender<Mail>) -> Self {
        let (to_answer, calls) = mpsc::channel(CALLED_AT_ONCE);
        tokio::spawn(answer(calls, mail.clone()));
        Self { mail, to_answer, state: Mutex::default() }
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub fn begin_round(&self, is_alone: bool) {
        let mut state = self.state();
        if !std::mem::replace(&mut state.is_alone, is_alone) {
            state.tries = 0;
        }
    }

    /// Takes one version of a day's record.
    pub fn read(&self, me: PeerId, day: u64, version: i64, record: &Record) {
        let Some(writer) = record.contacts.first().map(|it| it.id).filter(|writer| *writer != me) else { return };
        let mut state = self.state();
        let newest = &mut state.versions[(day % 2) as usize];
        let is_newest = std::mem::replace(newest, version.max(*newest)) < version;
        match &record.call {
            Some(call) if state.others.contains(call) => {}
            Some(call) => {
                state.others.retain(|other| other.from != call.from || !is_newest);
                state.noticed.get_or_insert_with(Instant::now);
                state.others.truncate(REMEMBERED - 1);
                state.others.push_front(call.clone());
                if call.to.contains(&me) && can_be_a_router(call.ip) {
                    let _ = self.to_answer.try_send(call.clone());
                }
            }
            None if is_newest => {
                state.others.retain(|other| other.from != writer);
                state.tries = 0;
            }
            None => {}
        }
    }

    /// A friend behind a symmetric router calls only once it has read of this peer, which it does within this long.
    pub fn expects_a_call(&self) -> bool {
        let state = self.state();
        state.is_alone && state.noticed.is_some_and(|noticed| noticed.elapsed() < CALL_LASTS)
    }

    /// The address of a friend whose router changes ports.
    pub fn symmetric_friend(&self) -> Option<IpAddr> {
        self.state().others.front().map(|call| call.ip)
    }

    /// For a peer whose router changes ports: what it is to write. Its sockets bind to `inside`, and `named` has the latest writer first.
    pub fn call(&self, me: PeerId, inside: Ipv4Addr, outside: IpAddr, named: &[Contact]) -> Call {
        let mut state = self.state();
        if let Some((call, _)) = state.own.as_ref().filter(|(_, ends)| Instant::now() < *ends) {
            return call.clone();
        }
        let mut called = Vec::<Contact>::new();
        for contact in named.iter().filter(|_| state.is_alone && state.tries < TRIES) {
            let ip = contact.addr.ip();
            let is_ordinary = contact.id != me && state.others.iter().all(|other| other.from != contact.id);
            if is_ordinary && can_be_a_router(ip) && ip != outside && called.iter().all(|it| it.id != contact.id) {
                called.push(*contact);
            }
        }
        if called.is_empty() {
            return Call { from: me, ip: outside, to: Vec::new(), token: Default::default() };
        }
        let passed = state.tries * CALLED_AT_ONCE % called.len();
        called.rotate_left(passed);
        called.truncate(CALLED_AT_ONCE);
        let call = Call { from: me, ip: outside, to: called.iter().map(|it| it.id).collect(), token: crate::random() };
        tracing::info!(
            "this peer's router changes ports, so it opens many towards {:?}",
            Vec::from_iter(called.iter().map(|it| it.addr))
        );
        let (began, called) =
            (Instant::now(), Arc::<[Called]>::from_iter(called.into_iter().map(|it| (it, false.into()))));
        os::allow_many_files();
        for number in 0..HOLES as u32 {
            let hole = keep_hole(inside, called.clone(), call.token, self.mail.clone());
            tokio::spawn(async move {
                sleep_until(began + GAP * number).await;
                timeout(CALL_LASTS, hole).await
            });
        }
        state.tries += 1;
        state.own = Some((call.clone(), began + CALL_LASTS));
        call
    }
}

/// With whether it has hit a hole. It may hit more before it knows.
type Called = (Contact, AtomicBool);

/// Until a guess hits it.
async fn keep_hole(inside: Ipv4Addr, called: Arc<[Called]>, token: [u8; 16], mail: mpsc::Sender<Mail>) -> Option<()> {
    let (socket, mut due, mut guess) =
        (UdpSocket::bind((inside, 0)).await.ok()?, interval(ENTRY_LIFE * 3 / 4), [0; 16]);
    loop {
        tokio::select! {
            _ = due.tick() => {
                for (contact, _) in called.iter().filter(|(_, has_hit)| !has_hit.load(Ordering::Relaxed)) {
                    let _ = socket.send_to(&[0], contact.addr).await;
                }
            }
            received = socket.recv_from(&mut guess) => {
                let from = received.ok().filter(|_| guess == token).map(|(_, from)| from);
                if let Some((contact, has_hit)) = called.iter().find(|(it, _)| Some(it.addr) == from)
                    && !has_hit.swap(true, Ordering::Relaxed)
                {
                    tokio::spawn(carry(socket, *contact, mail));
                    return Some(());
                }
            }
        }
    }
}

/// Has this socket stand in for the peer's own, towards one address.
async fn carry(socket: UdpSocket, to: Contact, mail: mpsc::Sender<Mail>) -> Option<()> {
    let ((queue, mut outgoing), mut buffer) = (mpsc::channel::<Vec<u8>>(QUEUE), vec![0; MAX_DATAGRAM + 1]);
    tracing::info!("a hole has been punched to {}", to.addr);
    mail.send(Mail::Carried(Carried::Opened(to.addr, queue))).await.ok()?;
    mail.send(Mail::Input(Input::Punched(to))).await.ok()?;
    let mut heard = Instant::now();
    loop {
        tokio::select! {
            datagram = outgoing.recv() => drop(socket.send_to(&datagram?, to.addr).await),
            received = socket.recv_from(&mut buffer) => {
                if let Ok((len, from)) = received && from == to.addr {
                    heard = Instant::now();
                    let datagram = Carried::Datagram(from, Bytes::copy_from_slice(&buffer[..len]));
                    mail.send(Mail::Carried(datagram)).await.ok()?;
                }
            }
            () = sleep_until(heard + SILENCE) => return None,
        }
    }
}

/// Guesses the ports of one caller at a time, and lets the router forget a round of misses before it begins the next.
async fn answer(mut calls: mpsc::Receiver<Call>, mail: mpsc::Sender<Mail>) {
    while let Some(Call { from, ip, token, .. }) = calls.recv().await {
        let guess = async {
            let (mut ports, mut due) = (Vec::from_iter(FIRST_PORT..=u16::MAX), interval(GAP));
            Rng::with_seed(u64::from_le_bytes(crate::random())).shuffle(&mut ports);
            for port in ports.into_iter().take(GUESSES) {
                due.tick().await;
                let _ = mail.send(Mail::Transmit(SocketAddr::new(ip, port), token.to_vec())).await;
            }
            sleep(ENTRY_LIFE).await;
        };
        tokio::select! { () = guess => {}, () = mail::until(&mail, move |peer| peer.hears(from)) => {} }
    }
}

/// Punching sends many datagrams, so none may be aimed at this machine, its home network or a group.
fn can_be_a_router(ip: IpAddr) -> bool {
    !is_local(ip) && matches!(ip, IpAddr::V4(ip) if (1..224).contains(&ip.octets()[0]))
}

#[cfg(test)]
mod tests {
    use super::*;

    const ME: PeerId = PeerId([0; 32]);

    fn friend(number: u8) -> Contact {
        Contact::new(PeerId([number; 32]), ([203, 0, 113, number], 7470).into())
    }

    fn written_by(writer: Contact, called: Option<&[PeerId]>) -> Record {
        let call = |to: &[PeerId]| Call { from: writer.id, ip: writer.addr.ip(), to: to.to_vec(), token: [7; 16] };
        Record { contacts: vec![writer], call: called.map(call) }
    }

    #[tokio::test(start_paused = true)]
    async fn a_lone_peer_calls_ordinary_routers_in_turn_and_then_only_after_a_sign_of_life() {
        let puncher = Puncher::start(mail::mailbox().0);
        // From loopback nothing can leave the machine.
        let next = async || {
            sleep(CALL_LASTS).await;
            let call = puncher.call(ME, Ipv4Addr::LOCALHOST, friend(9).addr.ip(), &[1, 2, 3, 4, 9].map(friend));
            Vec::from_iter(call.to.iter().map(|id| id.0[0]))
        };
        puncher.begin_round(false);
        assert_eq!(next().await, [0; 0]);
        puncher.begin_round(true);
        puncher.read(ME, 0, 1, &written_by(friend(2), Some(&[])));
        assert_eq!([next().await, next().await, next().await, next().await], [&[1, 3][..], &[4, 1], &[3, 4], &[]]);
        assert_eq!(puncher.symmetric_friend(), Some(friend(2).addr.ip()));
        puncher.read(ME, 0, 1, &written_by(friend(1), None));
        assert_eq!(next().await, [0; 0]);
        puncher.read(ME, 0, 2, &written_by(friend(1), None));
        assert_eq!(next().await, [1, 3]);
    }

    #[tokio::test(start_paused = true)]
    async fn a_call_is_answered_once_and_only_by_those_whom_it_names() {
        let (mail, mut mailbox) = mail::mailbox();
        let (puncher, mut guesses, mut waiters) = (Puncher::start(mail), std::collections::BTreeSet::new(), Vec::new());
        for version in 1..4 {
            puncher.read(ME, 0, version, &written_by(friend(1), Some(&[ME])));
            puncher.read(ME, 1, version, &written_by(friend(2), Some(&[friend(3).id])));
        }
        while let Ok(Some(mail)) = timeout(9 * ENTRY_LIFE, mailbox.recv()).await {
            match mail {
                Mail::Transmit(to, _) => assert!(to.ip() == friend(1).addr.ip() && guesses.insert(to)),
                other => waiters.push(other),
            }
        }
        assert_eq!(guesses.len(), GUESSES);
    }

    #[test]
    fn only_a_public_ipv4_address_is_punched() {
        for ip in ["0.0.0.0", "127.0.0.1", "192.168.1.1", "224.0.0.1", "255.255.255.255", "::ffff:127.0.0.1", "::"] {
            assert!(!can_be_a_router(ip.parse().unwrap()), "{ip}");
        }
        assert!(can_be_a_router("203.0.113.7".parse().unwrap()));
    }
}
