//! What a player is told of a successor, in the same words wherever it is shown.

use protocol::{AvatarFate, Obstacle, Successor, SuccessorLoss};

use crate::words::reader::Reader;
use crate::words::text::{ago, player, some_of};

/// Who founded it, from what, and what following would lose.
pub fn describe(successor: &Successor) -> String {
    let Successor { world, founder, founder_name, founded, last_played, loss, is_rival, obstacle } = successor;
    let founder = player(*founder, Some(founder_name.as_str()).filter(|name| !name.is_empty()));
    let now = std::time::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs();
    let when = |then: u64| ago(now.saturating_sub(then));
    let copies = last_played.map(|then| format!(", last played {}", when(then))).unwrap_or_default();
    if *obstacle == Some(Obstacle::Deserted) {
        return format!(
            "{founder} founded world {world:.8} {}, but all who are known to have played there have left it for another \
             successor.",
            when(*founded)
        );
    }
    if *is_rival {
        let outcome = match obstacle {
            Some(_) => "Yours is the one that goes on, so they are told to follow you.",
            None => "Theirs is the one that goes on, so they wait for you.",
        };
        return format!(
            "{founder} founded another successor of the same world {}: world {world:.8}, from its copies{copies}. Friends \
             who play there do not meet you here, and neither world has what is played in the other. {outcome}",
            when(*founded)
        );
    }
    let loss = loss.as_ref().map_or("The world is too large to say what they lack.".into(), describe_loss);
    format!(
        "{founder} founded a successor {}, world {world:.8}, from copies of this one{copies}. {loss}",
        when(*founded)
    )
}

pub fn with_advice(successor: &Successor, reader: &Reader) -> String {
    let follow = reader.run(&format!("follow {:.8}", successor.world), "press “Follow”");
    let advice = match successor.obstacle {
        None => format!(" To go on there, {follow}."),
        Some(Obstacle::GivesWay) => {
            " If you all prefer theirs, have one of them run `refound --anyway`, and follow that.".into()
        }
        Some(Obstacle::Deserted) => String::new(),
    };
    describe(successor) + &advice
}

fn describe_loss(loss: &SuccessorLoss) -> String {
    let SuccessorLoss { cells_ahead, events, cells_emptied, avatar, cells_incomplete, cells_unsure, letters, reports } =
        loss;
    let avatar = match avatar {
        AvatarFate::Kept => "Your avatar is there, as those copies had it.",
        AvatarFate::EmptyHanded => "Your avatar is there, but has lost all that it carried.",
        AvatarFate::Missing => "Your avatar is not there, so you would begin again.",
    };
    let name = |cells: &[_]| format!("cell{} {}", if cells.len() == 1 { "" } else { "s" }, some_of(cells.iter()));
    let cells = name(cells_ahead);
    let history = match events {
        0 => "It lacks no event that your copies have.".into(),
        1 => format!("It lacks the last event that you have of {cells}."),
        _ => format!("It lacks the last {events} events that you have of {cells}."),
    };
    let count = |count: Option<u32>, what, which| {
        count.filter(|&it| it > 0).map(|it| format!("It lacks {it} {what}{} {which}.", if it == 1 { "" } else { "s" }))
    };
    let of = |words, cells: &[_]| (!cells.is_empty()).then(|| format!("{words} {}.", name(cells)));
    let more = [
        count(*letters, "letter", "to or from you"),
        count(*reports, "report", "to the moderators"),
        of("All that can be carried away is gone from", cells_emptied),
        of("Some chunks, such as a logbook's pages or a mural, are gone from", cells_incomplete),
        of("Your peer cannot tell whether it lacks the last that you or others did in", cells_unsure),
        letters.is_none().then(|| "The news does not say whether it has all letters, reports and chunks.".into()),
    ];
    Vec::from_iter([avatar.into(), history].into_iter().chain(more.into_iter().flatten())).join(" ")
}
