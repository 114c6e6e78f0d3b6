//! What a stranger's page can give a door: an address, a visit, the memory that a visitor's peer starts from, and its messages.

use std::time::Duration;

use peer::{Boot, ClientId, Effect, Input, Origin, Peer, Visit};
use protocol::visit::{Resumption, ToDoor};
use wire::{Data, DoorUrl, Hash, Identity, Invite, Lineage, Loan, Time};

use crate::peers::{self, documented};
use crate::tape::{self, IDENTITIES, contact};

const PAGE: ClientId = ClientId(0);
const UNTIL: u32 = 600;

fn loan(until: u32) -> (Identity, Loan) {
    let key = Identity::from_secret([99; 32]);
    let loan = Loan::sign(&IDENTITIES[0], peers::world().id(), key.id(), until);
    (key, loan)
}

/// The first part is the memory. Each other is a message, or else the answer to all that the page has been asked.
pub fn run(input: &[u8]) {
    let (mut parts, world, (key, loan)) = (tape::parts(input), peers::world(), loan(UNTIL));
    let memory = parts.next().unwrap_or_default();
    let boot = Boot {
        game: &rules::Driftmoor,
        identity: key.borrowing(IDENTITIES[0].id(), world.id(), loan).expect("the loan is sound"),
        world,
        addr: contact(0).addr,
        name: String::new(),
        origin: Origin::Return,
        date: Duration::ZERO,
        entropy: 1,
        records: peer::visitors_records(memory),
        chunks: Vec::new(),
        guard: Default::default(),
        planted: Default::default(),
    };
    let Ok(mut peer) = Peer::boot(Time(0), boot) else { return };
    let last_login = input.last().map_or(0, |&byte| u32::from_le_bytes([byte; 4]));
    let resumes = (input.len() % 2 == 1).then_some(Resumption {
        login: last_login,
        reconnects: last_login,
        last_action: Default::default(),
    });
    peer.enter_by(contact(1), contact(1), Visit { last_login, resumes, memory, invite: None });
    peer.handle(Time(0), Input::ClientCame(PAGE));
    let mut effects = Vec::new();
    for (part, step) in parts.zip(1..) {
        let (now, asked) = (Time(step * 100_000), peer.take_questions());
        match (serde_json::from_slice::<api::Request>(part), serde_json::from_slice(part)) {
            (Ok(request), _) => peer.handle(now, Input::Request(PAGE, request.encode())),
            (_, Ok(ToDoor::DoorVisit { invite, loan, player, .. })) => {
                drop((invite.parse::<Invite>(), loan.to(player)))
            }
            (_, Ok(ToDoor::DoorRenew { loan: renewed })) => _ = renewed.to(loan.key).map(|it| peer.renew_loan(now, it)),
            (_, Ok(ToDoor::DoorAnswers { answers })) => {
                peer.on_answers(now, answers.into_iter().map(|(id, it)| (id, it.map(|it| it.0.into()))))
            }
            _ => {
                if let Ok(url) = String::from_utf8_lossy(part).parse::<DoorUrl>() {
                    assert!(url.is_valid() && !url.host().is_empty() && url.port() > 0);
                }
                peer.on_answers(now, asked.iter().map(|it| (it.id(), Some(part.to_vec()))))
            }
        }
        peer.flush(now, &mut effects);
        assert!(effects.drain(..).all(|effect| !matches!(effect, Effect::StoreChunk(..) | Effect::ReadPart(_))));
        peer.take_memory();
    }
}

pub fn seeds() -> Vec<Vec<u8>> {
    let memory =
        peer::visitors_memory(&Lineage::of_founder(&peers::world(), IDENTITIES[0].id()).expect("it is the founder"));
    let (player, invite) = (IDENTITIES[0].id(), String::from_utf8_lossy(&crate::decoders::invites()[0]).into());
    let own = [
        ToDoor::DoorVisit {
            player,
            loan: loan(UNTIL).1.into(),
            invite,
            name: "Cy".into(),
            last_login: 1,
            memory: Data(memory.clone()),
            page: Some(1),
            resumes: None,
        },
        ToDoor::DoorRenew { loan: loan(2 * UNTIL).1.into() },
        ToDoor::DoorAnswers { answers: vec![(Hash([1; 32]), Some(Data::default()))] },
    ];
    let own = own.iter().map(|message| serde_json::to_vec(message).expect("it serialises"));
    let messages = documented("    > ").into_iter().chain(own).chain([b"https://[2001:db8::1]:8443".into()]);
    messages.map(|message| [&memory[..], &message, &[1; 64], &[1; 64]].join(tape::NEXT)).collect()
}
