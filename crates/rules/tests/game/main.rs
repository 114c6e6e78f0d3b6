//! The game, through its public face.

mod careless;
mod formats;
mod histories;
mod homesteads;
mod island;
mod judging;
mod making;
mod trading;
mod travel;
