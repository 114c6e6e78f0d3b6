//! How the program speaks to a person: plain text, advice that suits its reader, and output that must not be lost.

pub mod output;
pub mod reader;
pub mod text;

/// `invite` says this before the link, after all its notes.
pub const IN_A_BROWSER: &str = "To play in a browser:";
