//! An invite, a key or a setting means the same however it was saved or pasted.

use std::fs;

use driftmoor::cli::key;
use wire::{BadInvite, Identity, Invite};

use crate::world::World;

/// As people and their programs pass a code on.
fn pastings(code: &str) -> Vec<String> {
    let lines = |width| Vec::from_iter(code.as_bytes().chunks(width).map(String::from_utf8_lossy));
    vec![
        lines(72).join("\r\n"),
        lines(7).join("\u{200b}"),
        lines(30).join("-\n"),
        format!("On Friday, Ada wrote:\n> Here it is:\n> {}\n> See you there", lines(40).join("\n> ")),
        format!("\u{feff}“{code}”."),
        format!("```\n{code}\n```"),
        format!("Unpack driftmoor-linux-x64.tar.gz, then: driftmoor join '{code}' --name Bo 🙂"),
        format!("{code} and once more {code}"),
        code.replace('-', "\u{2011}\n"),
        code.replacen('d', "D", 1),
    ]
}

/// As Notepad and PowerShell save a text.
fn savings(text: &str) -> [Vec<u8>; 2] {
    let text = format!("\u{feff}{text}\r\n");
    [text.encode_utf16().flat_map(u16::to_le_bytes).collect(), text.into_bytes()]
}

#[tokio::test]
async fn an_invite_is_found_in_whatever_a_chat_has_made_of_it() {
    let mut world = World::of(1).await;
    let [text, other] = [world.client(0).invite().await.unwrap(), world.client(0).invite().await.unwrap()];
    for pasted in pastings(&text) {
        assert_eq!(pasted.parse::<Invite>().map(|invite| invite.to_string()).as_ref(), Ok(&text), "{pasted}");
    }
    for (pasted, why) in [
        (format!("{text} or {other}"), BadInvite::Several),
        (text.to_uppercase(), BadInvite::Damaged),
        (key::spell(&Identity::from_secret([9; 32])), BadInvite::SecretKey),
        (format!("driftmoor-{}", "a ".repeat(40_000)), BadInvite::TooLong),
    ] {
        assert_eq!(pasted.parse::<Invite>(), Err(why));
    }
    world.add(&["join", &text[..50], &text[50..], "see", "you"]).await;
}

#[tokio::test]
async fn so_is_a_key_and_in_whatever_file_windows_has_made_of_it() {
    let (world, identity) = (World::empty(), Identity::from_secret([9; 32]));
    let text = key::spell(&identity);
    let forms = pastings(&text).into_iter().chain([text.to_lowercase()]).map(String::into_bytes);
    for (peer, bytes) in forms.chain(savings(&text)).enumerate() {
        let file = world.folder(peer).with_extension("txt");
        fs::write(&file, bytes).unwrap();
        let ran = world.cli(peer, &["key", "import", file.to_str().unwrap()]).await;
        assert_eq!(
            store::read_identity(&world.folder(peer)).unwrap().map(|it| it.id()),
            Some(identity.id()),
            "{ran:?}"
        );
    }
    let two = format!("{text}\n{}", key::spell(&Identity::from_secret([8; 32])));
    assert!(key::parse(&two).is_err_and(|error| error.to_string().contains("more than one key")));
}

#[tokio::test]
async fn settings_are_read_from_such_files_too_in_any_case() {
    let mut world = World::empty();
    let text =
        "advertise = ' 127.0.0.9:9 '\r\nmax-upload = '2 Mbit/s'\r\nmax-disk = '1GiB'\r\ndht = 'OFF'\r\nlan = 'Off'";
    for (peer, bytes) in savings(text).into_iter().enumerate() {
        fs::create_dir(world.folder(peer)).unwrap();
        fs::write(world.folder(peer).join("config.toml"), bytes).unwrap();
        world.add(&["new", "--local", "--map-port", "Never"]).await;
        assert_eq!(world.client(peer).status().await.unwrap().addr.to_string(), "127.0.0.9:9");
        let discovery = store::read_profile(&world.folder(peer), &rules::Driftmoor).unwrap().unwrap().discovery;
        assert_eq!((discovery.lan, discovery.dht), (false, store::Dht::Off));
    }
}

#[tokio::test]
async fn an_invite_may_be_pasted_with_a_hyphen_before_it() {
    let mut world = World::of(1).await;
    for lead in ["- ", "-hey use "] {
        let invite = world.client(0).invite().await.unwrap();
        world.add(&["join", &format!("{lead}{invite}")]).await;
    }
}

#[tokio::test]
async fn a_setting_in_a_windows_code_page_is_refused_and_not_garbled() {
    let world = World::empty();
    fs::create_dir(world.folder(0)).unwrap();
    fs::write(world.folder(0).join("config.toml"), b"dht = 'off'\r\nname = 'Zo\xeb'\r\n").unwrap();
    crate::command_line::assert_fails(world.cli(0, &["run"]).await, 1, "line 2 is not in UTF-8");
}
