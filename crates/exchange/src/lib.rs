//! The one protocol that any two nodes speak: compare, offer, admit, acknowledge.
//!
//! [`Exchange`] has no sockets, threads or clock. Its driver feeds it link events, the time and the results of
//! jobs, and carries out what [`Exchange::poll`] returns. `spec/protocol.md` describes the conversation.
//!
//! It is made of *parts*. Each is a struct with private fields, which is handed the time, the links and the outbox as a
//! `Node`. A part may be lent another to read, but never changes one. Only `wiring` can reach them all, and it routes
//! between them.

mod ages;
mod arrears;
mod assurance;
mod canvass;
mod census;
mod cold;
mod contacts;
mod dial;
mod fetch;
mod fitness;
mod follow;
mod held;
mod intake;
mod level;
mod link;
mod lone;
mod message;
mod needs;
mod note;
mod photo;
mod problem;
mod referral;
mod revoked;
mod roster;
mod safe;
mod seam;
mod spread;
mod status;
mod tablet;
mod touch;
mod transfer;
mod tuning;
mod vouch;
mod watch;
mod wiring;
mod witnesses;

pub use ages::Lag;
pub use assurance::Thing;
pub use cold::Patience;
pub use contacts::{Build, PlantBuild, RollCall, TabletContact, TabletRefusal};
pub use dial::{AddressNews, KnownPlant, reachable};
pub use fetch::compare::converse;
pub use fitness::Unfit;
pub use follow::{Past, moved_tokens, was_last_list};
pub use held::{Adopted, Deferred, DeferredStatus, Orphans, name_of};
pub use intake::Imported;
pub use level::{SyncCall, SyncWith, Synced};
pub use link::{Distance, Ends, PlantLink, kind_of_message};
pub use problem::{Deferral, Delay, Problem};
pub use roster::{Leavers, Loss, LossKind, NotFounded, NotRetired, Quorum, Roll, SEAT_NOTE, Shortfall};
pub use seam::*;
pub use status::{CatchUpStatus, PeerStatus, RefusalStatus, Status};
pub use tablet::{Delivered, Reached, Stretch};
pub use touch::{Lease, TOUCH_MS};
pub use transfer::{write_spool, write_suffix};
pub use tuning::{Timer, Tuning};
pub use vouch::{Provenance, STANDING_NOTE, Standing};
pub use wiring::{CALLERS_MS, Exchange};

use wiring::{Node, Part};

#[derive(Debug, Clone, Default)]
pub struct Config {
    /// Addresses to keep in sync with.
    pub peers: Vec<String>,
    /// Where other plants can reach this one.
    pub advertise: Option<String>,
    /// The name of this plant's site, if it was given one.
    pub site: Option<String>,
    pub provenance: Provenance,
    /// This start does not wait for its keepers.
    pub start_alone: bool,
    /// A plant lets go of a photo only once this many different archives have it.
    pub archive_copies_min: usize,
    pub tuning: Tuning,
    /// The filler that opens a long link's windows. A network that has no windows needs none.
    pub warming_bytes: usize,
}

/// The time, as the driver tells it.
#[derive(Debug, Clone, Copy, Default)]
pub struct Now {
    /// Never goes back. Timeouts use this alone.
    pub steady_ms: u64,
    /// Since 1970, for claimed times.
    pub wall_ms: i64,
}
