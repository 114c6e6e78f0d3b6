//! A bot that gathers a floatstone, waits for somebody to ask for one, and trades.
//!
//!     cargo run --package driftmoor-client --example mason -- out/play/peer-00

use api::{Driftmoor, Outcome, Scene};
use driftmoor_client::Client;
use rules::{Action, Approach, Kind, NodeId};

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let client = Client::<Driftmoor>::in_folder(std::env::args().nth(1).ok_or("name a peer's data folder")?).await?;
    let act = async |action: Action| match client.act(action.clone()).await {
        Outcome::Saved { .. } => Ok(()),
        outcome => Err(format!("{action:?} ended as {outcome:?}")),
    };

    let stone: Kind = "floatstone".parse()?;
    let scene = client.until(|scene| scene.stale.is_none()).await;
    let quarry = scene.view.nodes.iter().position(|node| node.kind == stone).ok_or("no floatstone here")?;
    let gather = Action::Gather { node: Some(NodeId(quarry as u8)) };
    act(Action::Walk { to: scene.view.nodes[quarry].at }).await?;
    let scene = client.look().await?;
    let is_done = |now: &Scene| {
        now.version >= scene.version
            && now.view.approach(client.player(), &now.satchel, now.tick, &gather) == Approach::Wait(0)
    };
    client.until(is_done).await;
    act(gather.clone()).await?;

    let bargain = |Scene { view, tick, .. }: &Scene| {
        let mut offers = view.figures().filter_map(|(slot, _)| Some((slot, view.offer(slot, *tick)?)));
        let (from, offer) = offers.find(|(_, offer)| offer.to.is_none() && offer.want == [stone])?;
        Some(Action::Accept { from, offer: offer.id })
    };
    let scene = client.until(|scene| bargain(scene).is_some()).await;
    act(bargain(&scene).ok_or("the offer is gone")?).await?;
    println!("Traded a floatstone.");
    Ok(act(Action::Say { text: "A pleasure doing business.".into() }).await?)
}
