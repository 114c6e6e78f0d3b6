//! Whatever is said or written carries its author's key, from the moment at which its cell takes up rules 18.

use driftmoor_rules::*;
use game::Game;
use wire::{CellId, Data, PlayerId, decode, encode};

use crate::island::*;

fn speak_as_ann(cell: &mut dyn game::Cell, out: &mut game::Effects) {
    let data = || Data("words".into());
    let rename = |name: &str| Action::Rename { name: name.into() };
    let deeds = [
        rename("Ann"),
        Action::Say { text: "words".into() },
        Action::Write { data: data() },
        Action::Paint { data: data() },
        rename("Ada"),
    ];
    deeds.iter().for_each(|deed| cell.act(ADA, &encode(deed), out).unwrap());
}

/// Of the chat, the logbook and the mural.
fn authors(cell: &dyn game::Cell) -> [Vec<Option<PlayerId>>; 3] {
    let (view, ledger) = (decode::<View>(&cell.view()).unwrap(), decode::<Ledger>(&cell.audit()).unwrap());
    let entries = read_page(&ledger.open_page.0).unwrap();
    assert!(view.chat.iter().all(|line| line.name == "Ann") && entries.iter().all(|entry| entry.by == "Ann"));
    [view.chat.iter().map(|it| it.player).collect(), entries.iter().map(|it| it.player).collect(), vec![view.painter]]
}

#[test]
fn words_get_their_authors_key_from_the_upgrade_on_whether_or_not_the_cell_was_saved_meanwhile() {
    let ends = [false, true].map(|is_reloaded| {
        let reload =
            |mut cell: Box<dyn game::Cell>| if is_reloaded { Driftmoor.load(&cell.save()).unwrap() } else { cell };
        let (mut cell, out) = (Driftmoor.create(&world(), CellId(6)), &mut game::Effects::default());
        let (mut watcher, avatar) = (Driftmoor.load_view(&cell.view()).unwrap(), &Driftmoor.avatar(ADA, "Ada"));
        cell.arrive(game::Arrival { player: ADA, avatar, rules: 0, from: CellId(6), beside: None }, out).unwrap();
        speak_as_ann(&mut *cell, out);
        cell = reload(cell);
        let next = |cell: &dyn game::Cell| cell.next_rules().map(|it| it.version);
        assert_eq!((authors(&*cell), next(&*cell)), ([vec![None], vec![None], vec![None]], Some(18)));

        cell.upgrade(wire::Tick(0), out);
        speak_as_ann(&mut *cell, out);
        cell = reload(cell);
        let both = vec![None, Some(ADA)];
        assert_eq!((authors(&*cell), next(&*cell)), ([both.clone(), both, vec![Some(ADA)]], Some(19)));
        out.events.iter().for_each(|(tick, event)| watcher.apply(*tick, event));
        assert_eq!(watcher.save(), cell.view());
        cell.save()
    });
    assert_eq!(ends[0], ends[1]);
}
