//! Hand-made histories. Each that breaks a promise has a twin that differs in one step and breaks none.

mod exposure;
mod figures;
mod history;
mod items;
mod lab;
mod liars;
mod machines;
mod majority;
mod random;
