//! Real `driftmoor` processes, with real sockets and disks. A test that fails keeps its folders and logs, and says where.

mod advice;
mod always_on;
mod backups;
mod belongings;
mod client_api;
mod collections;
mod command_line;
mod copies;
mod discovery;
mod disks;
mod divergence;
mod forwarding;
mod inheritance;
mod invitations;
mod last_release;
mod letters;
mod limits;
mod locks;
mod moderation;
mod namesakes;
mod output;
mod overview;
mod pasting;
mod patches;
mod players;
mod releases;
mod restores;
mod scribe;
mod successors;
mod survival;
mod thaws;
mod this_release;
mod waiting;
mod world;

type Client = client::Client<api::Driftmoor>;
type Connection = client::Connection<api::Driftmoor>;
