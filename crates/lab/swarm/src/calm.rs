//! Until something goes wrong, no load may leave an action without a definite answer, or a cell without its majority.

use std::time::Duration;

use api::{Outcome, Refusal, Reply};
use sim::Sim;
use stage::scenario::Session;

/// For a cell to find its coordinator and its rate.
pub(crate) const RUNNING_IN: Duration = Duration::from_secs(20);

/// Reads what the players were told before the first event, unless peers came and went by themselves.
pub(crate) fn check(sim: &mut Sim) -> Result<(), String> {
    let scenario = sim.population().scenario();
    if scenario.week.is_some() || scenario.churn.median_session != Session::Endless {
        return Ok(());
    }
    let first_event = scenario.events.iter().map(|event| event.at).min().unwrap_or(scenario.duration);
    let calm = scenario.timed_from() + RUNNING_IN..scenario.timed_from() + first_event.0;
    for player in sim.players() {
        sim.listen_to(player);
        for (at, reply) in sim.transcript(player).replies.iter().filter(|(at, _)| calm.contains(at)) {
            if let Reply::Outcome { id, outcome } = reply
                && matches!(outcome, Outcome::Unknown | Outcome::Refused { why: Refusal::NoMajority })
            {
                return Err(format!("at {at:?}, before any fault, {player}'s action {id} ended as {outcome:?}"));
            }
        }
    }
    Ok(())
}
