//! The game, through its public face.

mod authors;
mod careless;
mod copies;
mod eras;
mod formats;
mod histories;
mod homesteads;
mod island;
mod judging;
mod labour;
mod mail;
mod making;
mod moderation;
mod patches;
mod terrain;
mod trading;
mod travel;
mod works;
