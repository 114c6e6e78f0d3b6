//! The `amend` events: the founder and her deputy give orders by turns, and what they were told of each must be true.

use api::{Amendment, Reply, Request, Tag};
use sim::Sim;
use stage::scenario::Kind;
use stage::{FOUNDER, PeerNo, Scenario};

use crate::agenda::Agenda;
use crate::trial::welcome;
use crate::waiver::Waiver;

/// Far from all other tags.
const FIRST_TAG: Tag = 1 << 29;
const DEPUTY: PeerNo = PeerNo(1);
const DESIGNS: &str = "designs = [";

/// An order that adds a building. That building's name and the order's tag follow from its place among the others.
struct Patch {
    by: PeerNo,
    /// Whether it also switches to the latest rules.
    is_release: bool,
}

pub(crate) struct Signers {
    agenda: Agenda,
    needs_deputy: bool,
    turns: usize,
    patches: Vec<Patch>,
}

impl Signers {
    pub fn of(scenario: &Scenario) -> Self {
        let needs_deputy = scenario.events.iter().any(|event| event.kind == Kind::Amend);
        Self { agenda: Agenda::of(scenario, Kind::Amend), needs_deputy, turns: 0, patches: Vec::new() }
    }

    pub fn act(&mut self, sim: &mut Sim) {
        if self.needs_deputy && sim.is_running(FOUNDER) && sim.is_in_play(FOUNDER) {
            let amendment = Amendment { deputies: Some(vec![sim.id(DEPUTY)]), ..Amendment::default() };
            sim.request(FOUNDER, Request::Order { tag: FIRST_TAG - 1, amendment, dry_run: false });
            self.needs_deputy = false;
        }
        while let Some(mut dice) = self.agenda.due(sim.now()) {
            let by = [FOUNDER, DEPUTY][self.turns % 2];
            self.turns += 1;
            if sim.players().any(|it| it == by) && sim.is_running(by) && sim.peer(by).is_some_and(|it| !it.is_leaving())
            {
                self.give(sim, Patch { by, is_release: by == FOUNDER && dice.u8(..4) > 0 });
            }
        }
    }

    /// As a person does it, by editing the tables that the signer's own peer has.
    fn give(&mut self, sim: &mut Sim, patch: Patch) {
        sim.listen_to(patch.by);
        let Reply::Read { data, .. } = sim.ask(patch.by, |tag| Request::Tables { tag }) else { return };
        let nth = self.patches.len();
        let row = format!("{DESIGNS}{{ id = '{}', about = 'New.', any = 1, holds = 9, size = 3 }},", building(nth));
        let tables = Some(String::from_utf8_lossy(&data.0).replacen(DESIGNS, &row, 1));
        let amendment = Amendment { tables, release: patch.is_release.then_some(true), ..Amendment::default() };
        sim.request(patch.by, Request::Order { tag: FIRST_TAG + nth as Tag, amendment, dry_run: false });
        self.patches.push(patch);
    }

    /// Whether its signer was told that it holds, or that it does not.
    fn answer(&self, sim: &Sim, nth: usize) -> Option<bool> {
        let asked = FIRST_TAG + nth as Tag;
        sim.transcript(self.patches[nth].by).replies.iter().find_map(|(_, reply)| match reply {
            Reply::Ordered { tag, .. } if *tag == asked => Some(true),
            Reply::Error { tag, message, .. } if *tag == Some(asked) && message.starts_with("nothing was") => {
                Some(false)
            }
            _ => None,
        })
    }

    /// Once the world has recovered, each player's cell must bear those answers out.
    pub fn check(&self, sim: &Sim, waiver: &Waiver) -> Result<(), String> {
        let playing = welcome(sim).filter(|it| sim.is_in_play(*it) && !waiver.players.contains(it));
        for (player, sight) in playing.filter_map(|it| Some((it, sim.sight(it)?))) {
            for (nth, Patch { by, is_release }) in self.patches.iter().enumerate() {
                let (building, told) = (building(nth), self.answer(sim, nth));
                let holds = sight.view.catalog.designs().any(|it| it.to_string() == building);
                if told == Some(!holds) {
                    let fate = if holds { "refused" } else { "confirmed" };
                    return Err(format!("{by}'s patch of the {building} was {fate}, but not so in {player}'s cell"));
                }
                if told == Some(true) && *is_release && sight.view.rules < rules::id().version {
                    return Err(format!(
                        "a release was confirmed, and {player} plays under rules {}",
                        sight.view.rules
                    ));
                }
            }
        }
        Ok(())
    }
}

fn building(nth: usize) -> String {
    String::from_iter("bin".chars().chain([nth / 26, nth].map(|it| char::from(b'a' + (it % 26) as u8))))
}
