//! TCP between homes, for doors.
//!
//! Each home has an HTTP proxy, through which its peer or its visitor calls a door. The bytes go over the homes' lines in the
//! segments of [`stage::tcp`], as in the simulator, and at the door's home into a real connection to the door.
//!
//! ```text
//! caller --CONNECT--> its home's proxy --segments, among the datagrams--> the door's home --TCP--> door
//! ```

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;

use judge::Life;
use stage::tcp::{Event, Purpose, Socket, Tcp};
use stage::{Endpoint, PeerNo};
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Handle;
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};
use tokio::task::{AbortHandle, JoinSet};
use tokio::time::sleep_until;
use wire::{Bytes, Map, Time};

use super::Plan;
use super::datagram::{Datagram, Leg};
use super::shard::Exchange;

const READ_BUFFER: usize = 16 << 10;

/// One home's end of its connections. They end without a word when this is dropped.
pub struct Streams {
    pub(super) news: UnboundedSender<News>,
    task: AbortHandle,
}

pub enum News {
    Segment(PeerNo, Vec<u8>),
    /// The home's own program asks for that door.
    Call(PeerNo, TcpStream),
    Wrote(Socket, Bytes),
    Closed(Socket),
    Life(Life),
}

impl Streams {
    pub(super) fn open(exchange: Arc<Exchange>, home: PeerNo, runtime: &Handle) -> io::Result<Self> {
        let _inside = runtime.enter();
        let proxy = std::net::TcpListener::bind(exchange.plan.proxy(home))?;
        proxy.set_nonblocking(true)?;
        let (proxy, (news, inbox)) = (TcpListener::from_std(proxy)?, unbounded_channel());
        let (tcp, programs, tasks, held) = Default::default();
        let stack = Stack { exchange, home, news: news.clone(), life: Life::Stopped, tcp, programs, tasks, held };
        Ok(Self { news, task: runtime.spawn(stack.run(proxy, inbox)).abort_handle() })
    }

    /// Call it before the process is signalled. The machine's own kernel would tell the far ends of a crash.
    pub fn set_life(&self, life: Life) {
        let _ = self.news.send(News::Life(life));
    }
}

impl Drop for Streams {
    fn drop(&mut self) {
        self.task.abort();
    }
}

struct Stack {
    exchange: Arc<Exchange>,
    home: PeerNo,
    news: UnboundedSender<News>,
    life: Life,
    tcp: Tcp,
    /// What each connection's program has yet to be given.
    programs: Map<Socket, UnboundedSender<Bytes>>,
    tasks: JoinSet<Option<()>>,
    /// What has come during a pause.
    held: VecDeque<News>,
}

impl Stack {
    async fn run(mut self, proxy: TcpListener, mut inbox: UnboundedReceiver<News>) {
        let clock = self.exchange.clock;
        loop {
            let wake = if self.life == Life::Paused { Time::NEVER } else { self.tcp.next_wake() };
            tokio::select! {
                Some(news) = inbox.recv() => match news {
                    News::Life(life) => self.live(life),
                    _ if self.life == Life::Stopped => {}
                    news => self.held.push_back(news),
                },
                Ok((caller, _)) = proxy.accept() => {
                    self.tasks.spawn(read_call(caller, self.exchange.clone(), self.news.clone()));
                }
                Some(_) = self.tasks.join_next() => {}
                () = async { sleep_until(clock.instant(wake).into()).await }, if wake != Time::NEVER => {}
            }
            if self.life != Life::Paused {
                self.turn(clock.now());
            }
        }
    }

    fn live(&mut self, life: Life) {
        self.life = life;
        if life == Life::Stopped {
            (self.tcp, self.programs, self.tasks, self.held) = Default::default();
        }
    }

    fn turn(&mut self, now: Time) {
        while let Some(news) = self.held.pop_front() {
            self.take(now, news);
        }
        self.tcp.tick(now);
        while let Some(event) = self.tcp.events.pop_front() {
            match event {
                Event::Called(socket, _) => {
                    let door = self.exchange.plan.door(self.home);
                    self.attach(socket, TcpStream::connect(door));
                }
                Event::Message(socket, bytes) => _ = self.programs.get(&socket).map(|program| program.send(bytes)),
                Event::Closed(socket) => _ = self.programs.remove(&socket),
            }
        }
        let from = Endpoint { peer: self.home, port: Plan::TCP };
        for (peer, bytes) in self.tcp.packets.drain(..) {
            let segment = Datagram { leg: Leg::Uplink, from, to: Endpoint { peer, ..from }, bytes };
            self.exchange.handed[self.exchange.plan.shard(self.home)].lock().push((now, segment));
        }
    }

    fn take(&mut self, now: Time, news: News) {
        match news {
            News::Segment(from, segment) => self.tcp.receive(now, from, &segment),
            News::Call(door, caller) => {
                let socket = (door, crate::entropy() as u32);
                self.tcp.call(now, socket, Purpose::Stream);
                self.attach(socket, async { Ok(caller) });
            }
            News::Wrote(socket, bytes) => self.tcp.send(now, socket, bytes),
            News::Closed(socket) => {
                self.programs.remove(&socket);
                self.tcp.close(socket);
            }
            News::Life(_) => unreachable!("that is never held"),
        }
    }

    fn attach(&mut self, socket: Socket, program: impl Future<Output = io::Result<TcpStream>> + Send + 'static) {
        let ((sender, arrivals), news) = (unbounded_channel(), self.news.clone());
        self.programs.insert(socket, sender);
        self.tasks.spawn(async move {
            if let Ok(program) = program.await {
                pump(program, socket, arrivals, &news).await;
            }
            news.send(News::Closed(socket)).ok()
        });
    }
}

/// Until either end closes.
async fn pump(
    mut program: TcpStream,
    socket: Socket,
    mut arrivals: UnboundedReceiver<Bytes>,
    news: &UnboundedSender<News>,
) {
    let _ = program.set_nodelay(true);
    let (mut reader, mut writer) = program.split();
    let outward = async {
        let mut buffer = vec![0; READ_BUFFER];
        while let Ok(len @ 1..) = reader.read(&mut buffer).await {
            let _ = news.send(News::Wrote(socket, Bytes::copy_from_slice(&buffer[..len])));
        }
    };
    let inward = async {
        while let Some(bytes) = arrivals.recv().await
            && writer.write_all(&bytes).await.is_ok()
        {}
    };
    tokio::select! { () = outward => {}, () = inward => {} }
}

/// The proxy leads only to the run's doors.
async fn read_call(caller: TcpStream, exchange: Arc<Exchange>, news: UnboundedSender<News>) -> Option<()> {
    let (mut caller, mut head) = (BufReader::new(caller), String::new());
    while caller.read_line(&mut head).await.ok()? > "\r\n".len() {}
    let (host, _) = head.strip_prefix("CONNECT ")?.split_once(':')?;
    let door = exchange.population.doors().find(|door| exchange.population.door_url(*door).host() == host)?;
    caller.write_all(b"HTTP/1.1 200 OK\r\n\r\n").await.ok()?;
    news.send(News::Call(door, caller.into_inner())).ok()
}
