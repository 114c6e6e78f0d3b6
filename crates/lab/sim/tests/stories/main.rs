//! Short stories of whole worlds, in virtual time. Each ends with the judge's audit of every promise.

mod interrupted_crossings;
mod telling;
