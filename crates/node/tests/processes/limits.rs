//! A peer keeps to the limits that its owner sets.

use std::time::Instant;

use client::Address;
use tokio::io::AsyncReadExt;

use crate::client_api::get;
use crate::disks::{fill_logbook, pages, until_it_holds};
use crate::scribe::Scribe;
use crate::world::{World, fresh, within};

async fn bytes_received(world: &World, peer: usize) -> f64 {
    let (address, mut text) = (Address::in_folder(&world.folder(peer)).unwrap(), String::new());
    let mut metrics = get(&address, "/metrics", "Host: localhost\r\nConnection: close").await;
    within("the metrics", metrics.read_to_string(&mut text)).await.unwrap();
    text.lines().find_map(|line| line.strip_prefix("driftmoor_datagram_received_bytes_total ")?.parse().ok()).unwrap()
}

/// It is the guest who counts, and it hears from nobody else.
#[tokio::test]
async fn a_host_copies_a_cell_and_plays_on_within_its_upload_limit() {
    let mut world = World::empty();
    world.add(&["new", "--max-upload", "1mbit"]).await;
    fill_logbook(world.client(0), 32).await;
    let cell = fresh(world.client(0)).await.cell;
    let pages = pages(world.client(0), cell).await;

    let start = Instant::now();
    let guest = world.join(0).await;
    let mut scribe = Scribe::start(world.client(guest));
    until_it_holds(&world, guest, &pages).await;
    let bits = 8.0 * bytes_received(&world, guest).await;
    assert!(bits > 8e6 && bits < 1e6 * start.elapsed().as_secs_f64(), "{bits} bits in {:?}", start.elapsed());

    scribe.progress().await;
    scribe.check(world.client(guest), cell).await;
}
