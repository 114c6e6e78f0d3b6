//! The game: a cell's state, actions, events and ticks.
