//! Runs a plant or a tablet: one state machine for either role, the threads that drive it, and a node's folder.
//!
//! The roles themselves are `twinlaw-ordered` and `twinlaw-merge`, which never depend on each other. This crate passes on what
//! their users need.

pub mod core;
mod driver;
pub mod folder;
mod opening;
mod roles;

pub use core::{Config, Contents, Fork, Recovery, Status, clocks_of_news, write_suffix};
pub use driver::{Blown, Fuse, Network, Runtime, wait, wall_ms};
pub use opening::{open_backup, open_replica, start_replica};
pub use roles::Roles;
pub use twinlaw_exchange::{
    AddressNews, Admit, Build, Channel, Commit, Deferred, Ends, Imported, Kept, LaneRequest, LinkId, MESSAGE_BYTES_MAX,
    PlantBuild, Provenance, RollCall, SyncCall, SyncWith, Synced, TabletContact, WorkList, reachable,
};
pub use twinlaw_files::Options as FileOptions;
pub use twinlaw_laws::{Concern, Lack, Laws, ToDo, Verdict};
pub use twinlaw_merge::{
    BudgetStatus, Load, Loaded, Mode, OriginalFile, RECORD_BYTES_MAX, RawFile, Recorded, TABLET_BUDGET_BYTES,
    TABLET_BUDGET_BYTES_MIN, Tablet, WORK_LIST_PARTS_MAX, Work, WorkPage, WorkQuery,
};
pub use twinlaw_ordered::{
    Adoption, Answer, ArchiveStatus, Archiving, Authority, Blocking, Copies, DISK_BUDGET_BYTES, DISK_BUDGET_BYTES_MIN,
    Decision, DryRun, DryRunRest, DryRunShare, Founded, ListedRecall, ORDER_BYTES_MAX, OrderAnswer, OrderLines,
    OrderStream, PlaceStatus, Plant, Reached, RepeatHearing, SiteCount, StatusChange, Sweep, Swept, TickInput,
    TickOutput, Touch, WaitingOrder, Warmed, fold_site_name,
};
pub use twinlaw_replica::{
    Admission, At, BackedUp, ChangesPage, Code, Component, Count, Counts, Error, Excerpt, ExportRequest, Filter,
    FindingMarks, FrontierFile, InRole, IncomingLanes, KnownAt, LaneAnswer, Listed, Options, PartStatus, PartsPage,
    Readable, Replica, Reply, Result, Sealed, Showing, Signer, Slice, Survey, Surveyed, Trail, Upkeep, Use, Uses,
    Verification, VerifyProgress, WriterStatus, unused_revocation,
};
