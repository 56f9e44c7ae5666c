//! Limits of format version 1. History past any of them is invalid on every node.

/// Bytes in a part's name.
pub const PART_BYTES: usize = 1024;
/// Bytes in a writer's name.
pub const NAME_BYTES: usize = 128;
/// Entries in a run. A writer with more starts another run.
pub const RUN_ENTRIES: usize = 65_535;
/// Bytes in a run, with its header.
pub const RUN_BYTES: usize = 8 << 20;
/// Bytes in an order's run of a schema after 1. The receipt of a release names each of the assembly's components, at every depth.
pub const ORDER_RUN_BYTES: usize = 32 << 20;
/// Parents of a run.
pub const RUN_PARENTS: usize = 16_384;
/// Bytes in a photo.
pub const PHOTO_BYTES: usize = 32 << 20;
/// The ids in one list of archived photos.
pub const ARCHIVED_PHOTOS: usize = 4_096;
/// Items in a frame, which are decoded at once.
pub const FRAME_ITEMS: usize = 16_384;
/// Items in a pack.
pub const PACK_ITEMS: usize = 1 << 20;
/// Bytes of a pack's items before compression.
pub const PACK_RAW_BYTES: usize = 64 << 20;
/// Bytes of a pack as it travels.
pub const PACK_BYTES: usize = 128 << 20;
/// Enrolments from a writer back to the fleet's founding key.
pub const ENROLMENT_DEPTH: usize = 16;
