//! A peer's data folder.
//!
//! | file | holds | if it is damaged |
//! | --- | --- | --- |
//! | `key` | the private key | mended from its own copies, which lie in more than one sector |
//! | `profile` | the world, the invite, the name and the addresses | the same |
//! | `profile.founding` | the profile, until a new world has cells; the folder holds no world meanwhile | |
//! | `invite.new` | an invite that has yet to admit this peer, or be refused | ignored |
//! | `log` | every record ([`Log`]) | written again by a running peer; else set aside as `log.damaged`, whose chunks stay; the peer starts with no replicas |
//! | `lineage` | in a successor, a spare of the peer's lineage and first contacts | made again |
//! | `restoring` | in a successor's first folder, the backup from which its dormant cells are born ([`Restoring`]) | mended from its own copies |
//! | `spare-chunks/` | beside it, the chunks that this backup lacked and another source had | the birth waits, or goes without |
//! | `damaged/` | any damaged log that was set aside before that one | |
//! | `chunks/HASH` | one chunk each ([`Chunks`]) | set aside as `HASH.damaged` when it is read, and fetched again |
//! | `copies/` | in a small world, every cell ([`Copies`]) | made again |
//! | `anchor-NUMBER` | nothing; one of the two shows that the folder is no copy | the folder counts as a copy |
//! | `anchor-last`, `anchor-last.note` | nothing, and the last commit's mark, which shows the same of a recent copy | ignored |
//! | `suspect` | nothing; until the next commit, the folder may have been renamed | |
//! | `lock` | nothing; a running peer holds a lock on it | |
//! | `lock.loan` | nothing; whoever wants a [`Loan`] of the folder holds a lock on it | |
//! | `ancestors/ID/` | the data folder of a world that this one has left for a successor | |
//! | `ancestors.list` | the ids of those worlds | an invite to one is refused, once its folder is gone too |
//!
//! The rest of the rollback guard lives [`Outside`] the folder.
//!
//! A peer uses the folder through [`Disk`], which writes on two threads of its own. Tools use it from
//! outside: [`Seed`] writes a stopped peer's folder, and [`Tail`] reads a running one's. A [`Source`] is a folder or a
//! backup file from which a new world is made, and a [`Draft`] writes such a file.

mod ancestors;
mod archive;
mod backup;
mod chunks;
mod copies;
mod disk;
mod error;
mod files;
mod folder;
mod guard;
mod lineage;
mod loan;
mod log;
mod medium;
mod place;
mod quota;
mod records;
mod seed;

pub use ancestors::{has_left, kept_world, last_left};
pub use archive::{Archive, Catalog, Choice, Cradle, Dated, Filling, Manifest, PassedOver, Restoring, Unborn};
pub use backup::{Damage, Draft, Source};
pub use chunks::Chunks;
pub use copies::Copies;
pub use disk::{Committer, Contents, Disk};
pub use error::Error;
pub use folder::{Dht, Discovery, Folder, Profile, finish_founding, left_of_a_world, read_identity, read_profile};
pub use guard::{CounterFile, Hardware, MarkFile, Marks, Outside};
pub use loan::Loan;
pub use log::{Log, News, Tail, read_whole, try_room_for_update};
pub use quota::{limit_to_follow, taken_by_folder};
pub use records::Records;
pub use seed::Seed;

pub const KEY_FILE: &str = "key";
pub const PROFILE_FILE: &str = "profile";
pub const LOG_FILE: &str = "log";
const LINEAGE_FILE: &str = "lineage";
pub const LOCK_FILE: &str = "lock";
pub const DAMAGED_LOG_FILE: &str = "log.damaged";
pub const DAMAGED_DIR: &str = "damaged";
pub const NEW_INVITE_FILE: &str = "invite.new";
pub const ANCESTORS_DIR: &str = "ancestors";
pub const RESTORING_FILE: &str = "restoring";
pub const SPARES_DIR: &str = "spare-chunks";
pub const CHUNKS_DIR: &str = "chunks";
pub const COPIES_DIR: &str = "copies";
