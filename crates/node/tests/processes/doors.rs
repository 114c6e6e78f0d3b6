//! Doors on loopback: their visitors, their certificates, and what they keep from strangers.

use std::net::{Ipv4Addr, SocketAddr};
use std::process::Stdio;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use api::Outcome;
use client::Visit;
use futures_util::future::join_all;
use rules::Action;
use rustix::process::{Signal, kill_process};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use tokio::io::{AsyncBufReadExt, AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, BufReader};
use tokio::net::{TcpListener, TcpStream};
use tokio::process::Command;
use tokio_rustls::TlsAcceptor;
use wire::{Identity, Invite};

use crate::world::{World, eventually, fresh, save, within};

type Client = client::Client<api::Driftmoor>;

/// Each peer has an address of its own, so all doors can have one port.
const PORT: u16 = 7480;

fn address(world: &World, door: usize) -> SocketAddr {
    (world.ip(door), PORT).into()
}

/// A founder, and doors that take so many visitors each.
async fn world_with_doors(count: usize, visitors: &str) -> (World, Invite) {
    let mut world = World::of(1).await;
    for door in 1..=count {
        let (invite, listen) = (world.client(0).invite().await.unwrap(), address(&world, door).to_string());
        let options = ["--door", &format!("http://{listen}"), "--door-listen", &listen, "--door-visitors", visitors];
        world.add(&[&["join", &invite], &options[..]].concat()).await;
    }
    let names_all =
        async || world.client(0).invite().await.ok()?.parse::<Invite>().ok().filter(|it| it.doors.len() == count);
    let invite = eventually("an invite that names the doors", names_all).await;
    (world, invite)
}

async fn visitor(invite: &Invite, number: u8) -> (Visit, Result<Client, client::Error>) {
    let visit = Visit::new(Identity::from_secret([number; 32]), invite.clone(), &format!("V{number}"));
    (visit.clone(), Client::visiting(visit).await)
}

fn door_of(world: &World, visit: &Visit) -> usize {
    world.running().into_iter().find(|&door| visit.door().unwrap().host() == world.ip(door).to_string()).unwrap()
}

#[tokio::test]
async fn visitors_of_nearly_full_doors_lose_and_double_nothing_when_one_is_paused_or_killed() {
    let (mut world, _) = world_with_doors(3, "3").await;
    // So that the cell keeps its majority.
    for _ in 0..2 {
        world.join(0).await;
    }
    world.settled(0).await;
    let invite = world.cli(0, &["invite", "--link"]).await.out.parse().unwrap();
    let mut visitors = Vec::new();
    for number in 0..6 {
        let (visit, client) =
            eventually("a door with room", async || Some(visitor(&invite, number).await).filter(|it| it.1.is_ok()))
                .await;
        visitors.push((visit, client.unwrap()));
    }

    let mut said = Vec::new();
    for signal in [Signal::STOP, Signal::KILL] {
        let victim = door_of(&world, &visitors[0].0);
        let talk = async |(number, (visit, client)): (usize, &(Visit, Client))| {
            let mut lines = Vec::new();
            for line in 0..4 {
                if (number, line) == (0, 1) {
                    kill_process(world.pid(victim), signal).unwrap();
                }
                let text = format!("{signal:?} {number} {line}");
                match client.act_within(Duration::from_secs(60), Action::Say { text: text.clone() }).await {
                    Outcome::Saved { .. } => lines.push((text, 1)),
                    Outcome::Refused { .. } => lines.push((text, 0)),
                    outcome => {
                        let next = visit.connect::<api::Driftmoor>().await.err();
                        panic!("{text}: {outcome:?}. Of the doors {:?}, it now gets {next:?}", visit.doors())
                    }
                }
            }
            lines
        };
        said.extend(join_all(visitors.iter().enumerate().map(talk)).await.concat());
        for (visit, client) in &visitors {
            eventually("a visitor to go on", async || (door_of(&world, visit) != victim).then_some(())).await;
            save(client, Action::Say { text: "here".into() }).await;
        }
        let _ = kill_process(world.pid(victim), Signal::CONT);
    }
    let chat = fresh(world.client(0)).await.view.chat;
    let shown = said.iter().map(|(text, _)| (text.clone(), chat.iter().filter(|line| line.text == *text).count()));
    assert_eq!(Vec::from_iter(shown), said);
    assert!(said.iter().filter(|(_, count)| *count == 1).count() > said.len() / 2);
    assert!(visitor(&invite, 9).await.1.is_err(), "two doors are left, and both are full");
}

#[tokio::test]
async fn a_visitor_goes_on_through_a_door_that_opened_after_it_came() {
    let (mut world, invite) = world_with_doors(1, "9").await;
    let (visit, client) = visitor(&invite, 1).await;
    let client = client.unwrap();
    save(&client, Action::Say { text: "early".into() }).await;
    let (invite, listen) = (world.client(0).invite().await.unwrap(), address(&world, 2).to_string());
    world.add(&["join", &invite, "--door", &format!("http://{listen}"), "--door-listen", &listen]).await;
    world.settled(0).await;
    eventually("the visitor to hear of it", async || (visit.doors().len() == 2).then_some(())).await;
    world.kill(&[1]).await;
    save(&client, Action::Say { text: "late".into() }).await;
    assert_eq!(door_of(&world, &visit), 2);
}

#[tokio::test]
async fn a_visitor_whom_the_next_door_refuses_does_not_wait_for_the_one_that_has_just_fallen_silent() {
    let (world, invite) = world_with_doors(2, "1").await;
    world.settled(0).await;
    let mut visitors = Vec::new();
    for number in 1..=2 {
        let enter = async || Some(visitor(&invite, number).await).filter(|it| it.1.is_ok());
        visitors.push(eventually("a door with room", enter).await);
    }
    let visit = &visitors[0].0;
    kill_process(world.pid(door_of(&world, visit)), Signal::STOP).unwrap();
    // A round that waited for the silent door would end with its timeout.
    let refusal =
        async || visit.connect::<api::Driftmoor>().await.err().filter(|it| it.to_string().contains("no room"));
    eventually("a round that ends with the refusal", refusal).await;
}

/// A proxy that keeps each call to the `far` door waiting for a second, once there is one.
async fn detour(listener: TcpListener, far: Arc<OnceLock<SocketAddr>>) {
    while let Ok((stream, _)) = listener.accept().await {
        let far = far.clone();
        tokio::spawn(async move {
            let (mut stream, mut head) = (BufReader::new(stream), String::new());
            while stream.read_line(&mut head).await.is_ok_and(|len| len > 2) {}
            let door: SocketAddr = head.split(' ').nth(1)?.parse().ok()?;
            if far.get() == Some(&door) {
                tokio::time::sleep(Duration::from_secs(1)).await;
            }
            let mut onward = TcpStream::connect(door).await.ok()?;
            stream.write_all(b"HTTP/1.1 200 OK\r\n\r\n").await.ok()?;
            tokio::io::copy_bidirectional(&mut stream, &mut onward).await.ok()
        });
    }
}

#[tokio::test]
async fn a_visitor_goes_back_to_the_door_that_fell_silent_though_a_full_one_always_answers_sooner() {
    let (world, invite) = world_with_doors(2, "1").await;
    world.settled(0).await;
    let (listener, far) = (TcpListener::bind((world.ip(9), 0)).await.unwrap(), Arc::new(OnceLock::new()));
    let visit = Visit::new(Identity::from_secret([1; 32]), invite.clone(), "V1");
    let visit = visit.through_proxy(listener.local_addr().unwrap());
    tokio::spawn(detour(listener, far.clone()));
    let client = eventually("a door with room", async || Client::visiting(visit.clone()).await.ok()).await;
    let _other = eventually("the other door", async || visitor(&invite, 2).await.1.ok()).await;
    within("a current scene", client.until(|scene| scene.stale.is_none())).await;

    let door = door_of(&world, &visit);
    far.set(address(&world, door)).unwrap();
    kill_process(world.pid(door), Signal::STOP).unwrap();
    within("the visitor to give its door up", client.until(|scene| scene.stale.is_some())).await;
    kill_process(world.pid(door), Signal::CONT).unwrap();
    save(&client, Action::Say { text: "after".into() }).await;
}

#[tokio::test]
async fn a_door_whose_owner_is_banned_sends_its_visitors_on_and_takes_no_more() {
    let (world, invite) = world_with_doors(2, "9").await;
    world.settled(0).await;
    let (visit, client) = visitor(&invite, 1).await;
    let (client, door) = (client.unwrap(), door_of(&world, &visit));
    save(&client, Action::Say { text: "before".into() }).await;
    let ban = protocol::Moderation::Ban { players: vec![world.client(door).player()], seconds: None };
    world.client(0).moderate(Some(ban)).await.unwrap();
    eventually("the visitor to go on", async || (door_of(&world, &visit) != door).then_some(())).await;
    save(&client, Action::Say { text: "after".into() }).await;
    let (visit, client) = visitor(&invite, 2).await;
    assert!(client.is_ok() && door_of(&world, &visit) != door);
}

#[tokio::test]
async fn the_key_that_runs_a_door_plays_through_it() {
    let (world, invite) = world_with_doors(1, "9").await;
    let key = store::read_identity(&world.folder(1)).unwrap().unwrap();
    let client = Client::visiting(Visit::new(key, invite, "Ada")).await.unwrap();
    save(&client, Action::Say { text: "from the sofa".into() }).await;
    assert_eq!(client.player(), world.client(1).player());
}

#[tokio::test]
async fn a_visit_that_another_has_replaced_stays_so_at_its_next_door() {
    let (mut world, invite) = world_with_doors(2, "9").await;
    world.settled(0).await;
    let (visit, old) = visitor(&invite, 1).await;
    let old = old.unwrap();
    save(&old, Action::Say { text: "old".into() }).await;
    let new = visitor(&invite, 1).await.1.unwrap();
    save(&new, Action::Say { text: "new".into() }).await;
    let door = door_of(&world, &visit);
    assert_eq!(visit.doors().len(), 2, "it has forgotten a door that its own had yet to meet");
    world.kill(&[door]).await;
    let is_told = async |client: &Client| {
        let waiting = client.status().await.ok()?.waiting;
        Some(waiting.iter().any(|it| it.cause == protocol::Cause::PlayingElsewhere))
    };
    eventually("the old visit to be told again", async || is_told(&old).await.filter(|&it| it)).await;
    assert_ne!(door_of(&world, &visit), door);
    save(&new, Action::Say { text: "new again".into() }).await;
}

async fn get(door: SocketAddr, path: &str) -> String {
    let (mut stream, mut response) = (TcpStream::connect(door).await.unwrap(), Vec::new());
    stream
        .write_all(format!("GET {path} HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n\r\n").as_bytes())
        .await
        .unwrap();
    let _ = within("an answer", stream.read_to_end(&mut response)).await;
    String::from_utf8_lossy(&response).lines().next().unwrap_or_default().into()
}

#[tokio::test]
async fn a_door_serves_nothing_of_its_owners_and_turns_away_a_stranger_without_an_invite() {
    let (world, invite) = world_with_doors(1, "9").await;
    let token = client::Address::in_folder(&world.folder(1)).unwrap().token;
    let owners =
        ["/api", &format!("/api?token={token}"), "/api/tab", "/metrics", "/healthz", "/atlas", "/launcher.html"];
    for path in owners.into_iter().chain(["/key", "/assets/../launcher.html", "/assets/../../key"]) {
        assert_eq!(get(address(&world, 1), path).await, "HTTP/1.1 404 Not Found", "{path}");
    }
    assert!(!get(address(&world, 1), &"/a".repeat(20_000)).await.contains("404"));

    let client = visitor(&invite, 1).await.1.unwrap();
    save(&client, Action::Say { text: "hello".into() }).await;
    assert!(client.invite().await.unwrap_err().to_string().contains("installed peer"));
    assert!(client.status().await.unwrap().hosted.is_empty());

    let elsewhere = Invite { world: wire::World { seed: invite.world.seed + 1, ..invite.world }, ..invite.clone() };
    assert!(matches!(visitor(&elsewhere, 2).await.1, Err(client::Error::Declined(_))));
    let (visit, _) = visitor(&Invite { code: wire::Code([0; _]), ..invite }, 3).await;
    let mut connection = visit.connect::<api::Driftmoor>().await.unwrap();
    let refusal = async {
        loop {
            if let Err(error) = connection.replies.recv().await {
                break error;
            }
        }
    };
    assert!(matches!(within("a refusal", refusal).await, client::Error::Declined(_)));
}

/// Answers one kind of request, `CONNECT`, and only with the right password.
async fn http_proxy(stream: impl AsyncRead + AsyncWrite + Unpin) -> Option<impl AsyncRead + AsyncWrite + Unpin> {
    let (mut stream, mut head) = (BufReader::new(stream), String::new());
    while stream.read_line(&mut head).await.is_ok_and(|len| len > 2) {}
    (head.starts_with("CONNECT door.invalid:80 ") && head.contains("Basic Ym86c2VjcmV0")).then_some(())?;
    stream.write_all(b"HTTP/1.1 200 OK\r\n\r\n").await.ok()?;
    Some(stream)
}

/// The same in SOCKS 5.
async fn socks_proxy(mut stream: TcpStream) -> Option<TcpStream> {
    let steps: [(&[u8], &[u8]); 3] = [
        (b"\x05\x01\x02", b"\x05\x02"),
        (b"\x01\x02bo\x06secret", b"\x01\x00"),
        (b"\x05\x01\x00\x03\x0cdoor.invalid\x00\x50", b"\x05\x00\x00\x01\0\0\0\0\0\0"),
    ];
    for (expected, answer) in steps {
        let mut heard = vec![0; expected.len()];
        stream.read_exact(&mut heard).await.ok().filter(|_| heard == expected)?;
        stream.write_all(answer).await.ok()?;
    }
    Some(stream)
}

async fn join_up(caller: Option<impl AsyncRead + AsyncWrite + Unpin>, door: SocketAddr) {
    if let Some(mut caller) = caller {
        let _ = tokio::io::copy_bidirectional(&mut caller, &mut TcpStream::connect(door).await.unwrap()).await;
    }
}

fn tls_server(chain: &str, key: &str) -> TlsAcceptor {
    let (chain, key) = (CertificateDer::from_pem_file(chain).unwrap(), PrivateKeyDer::from_pem_file(key).unwrap());
    #[expect(deprecated, reason = "the door has no other provider either")]
    let config = rustls::ServerConfig::builder().with_no_client_auth().with_single_cert(vec![chain], key);
    Arc::new(config.unwrap()).into()
}

#[tokio::test]
async fn a_peer_that_reaches_nobody_by_udp_calls_a_door_through_its_http_proxy() {
    plays_through_a_proxy("http").await;
}

#[tokio::test]
async fn a_proxy_may_speak_socks() {
    plays_through_a_proxy("socks5").await;
}

/// Only Linux reads its authorities from a file.
#[cfg(target_os = "linux")]
#[tokio::test]
async fn a_proxy_on_https_is_told_its_password_under_tls() {
    plays_through_a_proxy("https").await;
}

async fn plays_through_a_proxy(scheme: &'static str) {
    let (world, mut invite) = world_with_doors(1, "9").await;
    let (listener, door) = (TcpListener::bind((world.ip(2), 0)).await.unwrap(), address(&world, 1));
    let setting = format!("{scheme}://bo:secret@{}", listener.local_addr().unwrap());
    let [chain, key, _] = self_signed(&world, "proxy", world.ip(2));
    let tls = tls_server(&chain, &key);
    tokio::spawn(async move {
        while let Ok((stream, _)) = listener.accept().await {
            let tls = tls.clone();
            tokio::spawn(async move {
                match scheme {
                    "http" => join_up(http_proxy(stream).await, door).await,
                    "https" => join_up(http_proxy(tls.accept(stream).await.unwrap()).await, door).await,
                    _ => join_up(socks_proxy(stream).await, door).await,
                }
            });
        }
    });
    // Nothing listens there, and only the proxy knows that name.
    let nowhere = |id| wire::Contact::new(id, (world.ip(9), 9).into());
    invite.contacts = vec![nowhere(invite.contacts[0].id)];
    (invite.doors[0].peer, invite.doors[0].url) =
        (nowhere(invite.doors[0].peer.id).into(), "http://door.invalid".parse().unwrap());
    let own = format!("{}:0", world.ip(2));
    let mut join = world.command(2, &["join", &invite.to_string(), "--listen", &own, "--http", &own]);
    let _peer = join
        .env("HTTP_PROXY", setting)
        .env("SSL_CERT_FILE", chain)
        .env_remove("NO_PROXY")
        .env_remove("no_proxy")
        .stdout(Stdio::null())
        .spawn()
        .unwrap();
    let client = eventually("a peer to start", async || Client::in_folder(world.folder(2)).await.ok()).await;
    save(&client, Action::Say { text: "hello".into() }).await;
}

/// The first certificate that a server shows.
async fn certificate_at(addr: SocketAddr) -> Option<String> {
    let mut client = Command::new("openssl");
    let shown = client.args(["s_client", "-connect", &addr.to_string()]).stdin(Stdio::null()).output().await.ok()?;
    let text = String::from_utf8(shown.stdout).ok()?;
    Some(text.split_once("-----BEGIN CERTIFICATE-----")?.1.split_once("-----END")?.0.split_whitespace().collect())
}

fn has(program: &str) -> bool {
    let found = std::process::Command::new(program).arg("-help").output().is_ok();
    assert!(found || std::env::var_os("CI").is_none(), "install {program}");
    found
}

/// Writes `NAME.pem` and `NAME.key`. Gives their paths, and the certificate as a server shows it.
fn self_signed(world: &World, name: &str, host: Ipv4Addr) -> [String; 3] {
    let made = rcgen::generate_simple_self_signed([host.to_string()]).unwrap();
    let [chain, key] = ["pem", "key"].map(|end| world.folder(0).with_file_name(format!("{name}.{end}")));
    std::fs::write(&chain, made.cert.pem()).and(std::fs::write(&key, made.signing_key.serialize_pem())).unwrap();
    [chain.display().to_string(), key.display().to_string(), data_encoding::BASE64.encode(made.cert.der())]
}

#[tokio::test]
async fn a_door_shows_the_certificate_in_its_files_and_the_next_when_they_change() {
    let mut world = World::empty();
    let (addr, [chain, key, first]) = (address(&world, 0), self_signed(&world, "door", world.ip(0)));
    let door =
        ["new", "--local", "--door", &addr.to_string(), "--door-listen", &addr.to_string(), "--door-cert", &chain];
    assert!(world.cli(0, &door).await.err.contains("both --door-cert and --door-key"));
    assert!(
        world
            .cli(0, &[&door[..], &["--door-key", &chain]].concat())
            .await
            .err
            .contains("not a certificate and its key")
    );
    world.add(&[&door[..], &["--door-key", &key]].concat()).await;
    if has("openssl") {
        assert_eq!(certificate_at(addr).await, Some(first));
        let [.., second] = self_signed(&world, "door", world.ip(0));
        eventually("the new certificate", async || certificate_at(addr).await.filter(|it| *it == second)).await;
    }
}

#[tokio::test]
async fn a_door_gets_a_certificate_for_a_name_or_an_address_from_an_authority_renews_it_and_keeps_it() {
    if !has("pebble") || !has("openssl") {
        return;
    }
    let mut world = World::empty();
    // The second door is on 127.0.0.1, so the port is below those that other tests' peers pick there.
    let (authority, port) = (SocketAddr::new(world.ip(9).into(), 14_000), 15_000 + u16::from(world.ip(0).octets()[2]));
    let [chain, key, _] = self_signed(&world, "pebble", world.ip(9));
    let config = serde_json::json!({ "pebble": {
        "listenAddress": authority, "certificate": chain, "privateKey": key, "tlsPort": port, "certificateValidityPeriod": 30,
    }});
    let path = world.folder(0).with_file_name("pebble.json");
    std::fs::write(&path, config.to_string()).unwrap();
    let mut pebble = Command::new("pebble");
    pebble.arg("-config").arg(path).env("PEBBLE_VA_NOSLEEP", "1").env("PEBBLE_AUTHZREUSE", "0");
    let _pebble = pebble.stdout(Stdio::null()).kill_on_drop(true).spawn().unwrap();
    eventually("the authority", async || TcpStream::connect(authority).await.ok()).await;

    for (door, host, ip) in [(0, world.ip(0).to_string(), world.ip(0)), (1, "localhost".into(), Ipv4Addr::LOCALHOST)] {
        let (addr, directory) = (SocketAddr::new(ip.into(), port), format!("https://{authority}/dir"));
        let options = [
            "--door",
            &format!("{host}:{port}"),
            "--door-listen",
            &addr.to_string(),
            "--door-acme",
            &directory,
            "--door-acme-root",
            &chain,
        ];
        world.add(&[&["new", "--local"], &options[..]].concat()).await;
        let certified =
            async || certificate_at(addr).await.filter(|shown| kept_certificate(&world, door).contains(shown));
        let first = eventually("a certificate", certified).await;
        eventually("its renewal", async || certified().await.filter(|it| *it != first)).await;

        world.kill(&[door]).await;
        let last = kept_certificate(&world, door);
        world.start(door, &[&["run"], &options[..]].concat());
        eventually("the same after a restart", async || certificate_at(addr).await.filter(|it| last.contains(it)))
            .await;
    }
}

fn kept_certificate(world: &World, door: usize) -> String {
    std::fs::read_to_string(world.folder(door).join("door-certificate.json")).unwrap_or_default().replace("\\n", "")
}
