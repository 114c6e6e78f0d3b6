//! Friends who have all moved. The DHT is the test's own, on loopback.

use std::net::{Ipv4Addr, SocketAddr};
use std::time::Duration;

use mainline::Testnet;
use rules::Action;
use rustix::process::Signal;
use tokio::time::sleep;

use crate::world::{World, eventually, fresh, save};

fn testnet() -> (Testnet, String) {
    let net = Testnet::builder(5).bind_address(Ipv4Addr::LOCALHOST).build().unwrap();
    let nodes = net.bootstrap.join(",");
    (net, nodes)
}

async fn addr(world: &World, peer: usize) -> SocketAddr {
    eventually("a status", async || world.client(peer).status().await.ok()).await.addr
}

/// Restarts a peer that has stopped, on a port that no peer chooses by itself.
async fn move_house(world: &mut World, peer: usize, from: SocketAddr, port: u16, options: &[&str]) {
    let listen = SocketAddr::new(from.ip(), port).to_string();
    world.start(peer, &[&["run", "--listen", &listen], options].concat());
    assert_eq!(addr(world, peer).await.port(), port);
}

async fn say(world: &World, peer: usize, words: &str) {
    save(world.client(peer), Action::Say { text: words.into() }).await;
}

async fn sees(world: &World, peer: usize, words: &str) -> bool {
    serde_json::to_string(&fresh(world.client(peer)).await).unwrap().contains(words)
}

#[tokio::test]
async fn two_friends_who_have_both_moved_meet_through_the_dht_unless_it_is_turned_off() {
    let ((_net, nodes), mut world) = (testnet(), World::of(2).await);
    world.settled(0).await;
    say(&world, 1, "before the move").await;
    let before = [addr(&world, 0).await, addr(&world, 1).await];
    world.kill(&[0, 1]).await;

    move_house(&mut world, 0, before[0], 10_000, &["--dht", &nodes]).await;
    move_house(&mut world, 1, before[1], 10_001, &["--dht", &nodes]).await;
    say(&world, 0, "after the move").await;
    assert!(sees(&world, 0, "before the move").await && sees(&world, 1, "after the move").await);

    // Either choice is remembered.
    world.kill(&[0, 1]).await;
    move_house(&mut world, 1, before[1], 10_002, &["--dht", "off"]).await;
    world.kill(&[1]).await;
    move_house(&mut world, 1, before[1], 10_003, &[]).await;
    move_house(&mut world, 0, before[0], 10_004, &[]).await;
    sleep(Duration::from_secs(8)).await;
    assert_eq!(world.client(1).status().await.unwrap().round_trip_ms, None);

    world.kill(&[1]).await;
    world.start(1, &["run", "--dht", &nodes]);
    say(&world, 1, "and again").await;
    assert!(sees(&world, 0, "and again").await);
}

#[tokio::test]
async fn an_invite_outlives_every_address_in_it() {
    let ((_net, nodes), mut world) = (testnet(), World::empty());
    world.add(&["new", "--local", "--dht", &nodes]).await;
    let (invite, before) = (world.client(0).invite().await.unwrap(), addr(&world, 0).await);
    world.stop(0, Signal::INT).await;
    move_house(&mut world, 0, before, 10_000, &[]).await;

    let friend = world.add(&["join", &invite, "--dht", &nodes]).await;
    say(&world, friend, "found you").await;
    assert!(sees(&world, 0, "found you").await);
}

#[tokio::test]
async fn status_and_doctor_say_whether_the_dht_answers() {
    let ((_net, nodes), mut world) = (testnet(), World::empty());
    let silent = std::net::UdpSocket::bind((Ipv4Addr::LOCALHOST, 0)).unwrap();
    for (nodes, answers) in [(nodes, true), (silent.local_addr().unwrap().to_string(), false)] {
        let peer = world.add(&["new", "--local", "--dht", &nodes]).await;
        let asked = async || world.client(peer).status().await.ok().filter(|it| it.dht_answers.is_some());
        let status = eventually("a round with the DHT", asked).await;
        assert!(status.dht_answers == Some(answers) && status.uplink.sent["dht"] > 0, "{status:?}");
        for command in ["status", "doctor"] {
            let said = world.cli(peer, &[command]).await.out.to_lowercase();
            assert!(said.contains(if answers { "answers" } else { "does not answer" }), "{said}");
        }
    }
}
