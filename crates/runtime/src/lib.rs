//! The two runtimes: a plant that decides orders in ticks, and a tablet that records patches offline.

pub mod core;
mod driver;
mod eras;
mod error;
mod export;
pub mod folder;
mod plant;
mod read;
mod recall;
mod replica;
mod tablet;

pub use core::{
    Adoption, ArchiveStatus, BudgetStatus, Config, Contents, Fork, OrderAnswer, Readable, Recovery, RepeatHearing,
    Reply, Status, fold_site_name,
};
pub use driver::{Blown, Fuse, Network, Runtime, Slice, wait, wall_ms};
pub use eras::{Archiving, DISK_BUDGET_BYTES, DISK_BUDGET_BYTES_MIN, PlaceStatus};
pub use error::{Code, Error, Result};
pub use export::ExportRequest;
pub use plant::{
    Answer, Authority, Copies, Decision, ORDER_BYTES_MAX, SiteCount, TickInput, TickOutput, Touch, WaitingOrder, Warmed,
};
pub use read::{At, ChangesPage, FindingMarks, FrontierFile, PartStatus, Trail, WriterStatus};
pub use recall::{
    Blocking, Component, Count, Counts, DryRun, DryRunRest, DryRunShare, Filter, Listed, ListedRecall, PartsPage,
    Reached, StatusChange, Survey, Surveyed, Sweep, Swept, Upkeep, Use, Uses,
};
pub use replica::{
    Admission, BackedUp, Excerpt, IncomingLanes, LaneAnswer, Options, Replica, Sealed, Verification, VerifyProgress,
    unused_revocation,
};
pub use tablet::budget::{TABLET_BUDGET_BYTES, TABLET_BUDGET_BYTES_MIN};
pub use tablet::withheld::Showing;
pub use tablet::{
    Load, Loaded, Mode, RECORD_BYTES_MAX, RawFile, Recorded, WORK_LIST_PARTS_MAX, Work, WorkPage, WorkQuery,
};
pub use twinlaw_exchange::{
    AddressNews, Admit, Build, Channel, Commit, Deferred, Ends, Imported, Kept, LaneRequest, LinkId, MESSAGE_BYTES_MAX,
    PlantBuild, Provenance, RollCall, SyncCall, SyncWith, Synced, TabletContact, WorkList, reachable,
};
pub use twinlaw_files::Options as FileOptions;
pub use twinlaw_laws::{Concern, Lack, Laws, ToDo, Verdict};
