//! The world's figures on the command line, and over HTTP.

use client::Address;
use tokio::io::AsyncReadExt;

use crate::client_api::get;
use crate::world::{World, eventually, within};

async fn body(world: &World, path: &str) -> String {
    let (address, mut response) = (Address::in_folder(&world.folder(0)).unwrap(), String::new());
    let mut stream = get(&address, path, "Host: localhost\r\nConnection: close").await;
    within(path, stream.read_to_string(&mut response)).await.unwrap();
    assert!(response.starts_with("HTTP/1.1 200"), "{response}");
    response.split_once("\r\n\r\n").unwrap().1.into()
}

#[tokio::test]
async fn the_command_the_metrics_and_the_health_check_all_tell_of_frozen_cells() {
    let mut world = World::of(3).await;
    world.settled(0).await;
    let ran = world.cli(0, &["overview"]).await;
    assert!(ran.out.contains("peers: 3,") && ran.out.contains("frozen: 0,"), "{ran:?}");
    assert_eq!(body(&world, "/healthz").await, "ok\n");

    world.kill(&[1, 2]).await;
    let tells = async || body(&world, "/healthz").await.starts_with("ok\nFrozen cells in the world: ").then_some(());
    eventually("the health check to tell of them", tells).await;
    let ran = world.cli(0, &["overview"]).await;
    assert!(ran.out.contains("peers: 1,") && ran.out.contains("\nFrozen "), "{ran:?}");
    let metrics = body(&world, "/metrics").await;
    let frozen = metrics.lines().find_map(|line| line.strip_prefix("driftmoor_world_cells_frozen "));
    assert!(frozen.unwrap().parse::<f64>().unwrap() >= 1.0, "{metrics}");
}
