//! What makes the shell one game's program.

use std::borrow::Cow;

use game::Game;
use protocol::{Dialect, Reply, Request, RequestIn};

#[derive(Clone, Copy)]
pub struct App {
    /// Of the command, and of its default data folder.
    pub name: &'static str,
    /// The first line of `--help`.
    pub about: &'static str,
    pub game: &'static dyn Game,
    /// The web page's file at a path, such as `/`. A game that has a `/launcher.html` gets a launcher.
    pub page: fn(&str) -> Option<File>,
    pub json: Json,
}

pub struct File {
    pub mime_type: String,
    pub contents: Cow<'static, [u8]>,
}

/// Translates between the JSON that a game's clients speak and the bytes that the peer carries.
#[derive(Clone, Copy)]
pub struct Json {
    pub(crate) read: fn(&str) -> serde_json::Result<Request>,
    pub(crate) write: fn(Reply) -> String,
}

impl Json {
    pub const fn of<D: Dialect>() -> Self {
        Self {
            read: |json| serde_json::from_str(json).map(RequestIn::<D>::encode),
            write: |reply| serde_json::to_string(&reply.decode::<D>()).expect("replies all serialise"),
        }
    }
}

impl App {
    /// The page's address, if there is a page at it.
    pub(crate) fn how_to_play(&self, address: String) -> String {
        match (self.page)("/") {
            Some(file) if file.mime_type.starts_with("text/html") => address,
            _ => format!("see `{} --help`. This program was built without a page", self.name),
        }
    }
}

#[test]
#[cfg(feature = "driftmoor")]
fn only_a_program_with_a_page_gives_a_link_to_play() {
    let (game, json) = (&rules::Driftmoor, Json::of::<api::Driftmoor>());
    let advice = |page| App { name: "game", about: "", game, json, page }.how_to_play("the link".into());
    fn file(mime_type: &str) -> Option<File> {
        Some(File { mime_type: mime_type.into(), contents: Vec::new().into() })
    }
    assert_eq!(advice(|_| file("text/html")), "the link");
    assert!([advice(|_| file("text/plain")), advice(|_| None)].iter().all(|it| it.contains("without a page")));
}
