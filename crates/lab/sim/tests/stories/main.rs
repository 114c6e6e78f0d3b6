//! Short stories of whole worlds, in virtual time. Each ends with the judge's audit of every promise.

mod afar;
mod always_on;
mod births;
mod clients;
mod connectivity;
mod crowds;
mod disks;
mod floods;
mod ground;
mod homes;
mod homesteads;
mod interrupted_crossings;
mod invitations;
mod limits;
mod murals;
mod outages;
mod quiet_cells;
mod repairs;
mod restores;
mod routers;
mod small_worlds;
mod strangers;
mod telling;
mod thaws;
mod transfers;
mod weeks;
