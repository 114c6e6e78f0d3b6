//! The client library sends nothing over which the peer would hang up.

use api::Outcome;
use rules::{Action, Breach};

use crate::world::World;

#[tokio::test]
async fn a_request_that_is_too_long_to_send_is_answered_and_holds_up_no_other() {
    let world = World::of(1).await;
    let (client, say) = (world.client(0), |length| Action::Say { text: "x".repeat(length) });
    let (long, short) = tokio::join!(client.act(say(300_000)), client.act(say(3)));
    assert_eq!(long, Outcome::AgainstRules { why: Breach::TooLong });
    assert!(matches!(short, Outcome::Saved { .. }), "{short:?}");
    assert_eq!(client.post(client.player(), say(300_000)).await.unwrap(), Some(Breach::TooLong));
    assert!(matches!(client.intervene(wire::CellId(0), say(300_000)).await, Err(client::Error::Declined(_))));
}
