//! A founder patches the catalog from her terminal.

use rules::{Action, Kind};

use crate::command_line::assert_fails;
use crate::world::{World, fresh, save, within};

#[tokio::test]
async fn a_new_item_is_crafted_without_a_restart_cannot_be_taken_back_and_outlives_the_world() {
    let (mut world, scratch) = (World::of(3).await, tempfile::tempdir().unwrap());
    let [before, after, backup] =
        ["before.toml", "after.toml", "backup"].map(|name| scratch.path().join(name).to_str().unwrap().to_owned());
    let (tables, glider) = (world.cli(0, &["tables"]).await.out, "glider".parse::<Kind>().unwrap());
    save(world.client(1), Action::Gather { node: None }).await;
    let gathered = fresh(world.client(1)).await.satchel.items[0].kind;
    let added =
        format!("\u{feff}items = [\r\n{{ id = 'glider', name = 'Glider', from = {{ {gathered} = 1 }}, ticks = 1 }},");
    std::fs::write(&before, &tables).unwrap();
    std::fs::write(&after, tables.replace("items = [", &added)).unwrap();

    let in_1252 = before.replace("before", "1252");
    std::fs::write(&in_1252, [b"# Cr\xe8me\n", tables.as_bytes()].concat()).unwrap();
    assert_fails(world.cli(0, &["patch", &in_1252]).await, 1, "UTF-8");
    let misspelt = before.replace("before", "misspelt");
    std::fs::write(&misspelt, tables.replacen("takes =", "tkaes\t=", 1).replace('\n', "\r\n")).unwrap();
    let said = world.cli(0, &["patch", &misspelt]).await.err;
    assert!(said.contains("tkaes") && said.lines().count() > 1 && !said.contains('\u{fffd}'), "{said}");
    assert!(world.cli(0, &["patch", &before]).await.out.contains("nothing was ordered"));
    assert_fails(world.cli(1, &["patch", &after]).await, 1, "the founder's key");
    assert!(world.cli(0, &["patch", &after, "--dry-run"]).await.out.contains("glider: new among the items"));
    assert_eq!(world.cli(1, &["act", "craft", "glider"]).await.code, 2);

    assert!(world.cli(0, &["patch", &after]).await.out.contains("That is order 1"));
    within("the patch", world.client(1).until(|scene| scene.view.catalog.recipe(glider).is_some())).await;
    assert_eq!(world.cli(1, &["act", "craft", "glider"]).await.code, 0);
    within("the glider", world.client(1).until(|scene| scene.satchel.count(glider) == 1)).await;
    assert_fails(world.cli(0, &["patch", &before]).await, 1, "glider is gone from the items");
    assert!(world.cli(2, &["releases"]).await.out.contains("(100%)"));

    let backed_up = world.cli(0, &["backup", &backup]).await;
    assert_eq!(backed_up.code, 0, "{backed_up:?}");
    let heir = world.add(&["new", "--local", "--from", &backup]).await;
    assert!(world.cli(heir, &["tables"]).await.out.contains("glider"));
}
