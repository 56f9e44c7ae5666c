use twinlaw_history::FleetId;

/// Limits of the store. Past one, a call fails with [`Error::Limit`](crate::Error::Limit) and changes nothing.
pub mod limits {
    /// The lists of keepers that are remembered from one tick: its last ones.
    pub const KEEPER_LISTS_MAX: usize = 8;
    /// Bytes in a suffix.
    pub const SUFFIX_BYTES: u64 = 4 << 30;
    /// A suffix's bytes before compression: this many, and this many more for each of its own.
    pub const SUFFIX_ALL_RAW_BYTES: u64 = 16 << 30;
    pub const SUFFIX_RAW_FACTOR: u64 = 64;
    /// The same for each stretch of unsealed or repeated packs in it, which cost their sender nothing to make.
    pub const SUFFIX_RAW_BYTES: u64 = 1 << 30;
    /// Memory for a suffix that is being written to a file, when the node's own disk has no room for it.
    pub const OUTGOING_MEMORY_BYTES: u64 = 256 << 20;
    /// Memory for what is known of a verified suffix: about 110 bytes a run, so about four million runs.
    pub const SUFFIX_FACT_BYTES: u64 = 512 << 20;
    /// The same for the answer to a work list, which the tablet asked for. A run that comes loose takes up to 500 bytes.
    pub const ANSWER_FACT_BYTES: u64 = 2 << 30;
    /// Branches of one writer's chain.
    pub const CHAIN_BRANCHES: u64 = u16::MAX as u64;
    /// Bytes in a memo's key and value together.
    pub const MEMO_BYTES: u64 = 64 << 20;
    /// Suffixes on the shelf.
    pub const SHELF_SUFFIXES: u64 = 1 << 20;
}

/// How much of the fleet's history a node holds, which decides what it needs before it admits a run.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Holding {
    /// All of it. Runs come only in sealed packs, and the bases that a receipt names are causes.
    Whole,
    /// The lanes on a work list, which come as runs with proofs.
    WorkList,
}

#[derive(Debug, Clone)]
pub struct Options {
    pub fleet: FleetId,
    /// Salts the hashes of a new index. It must be secret and random, except in a simulation.
    pub seed: u64,
    pub holding: Holding,
    /// A tablet waits for no peer's copy of a damaged pack, and keeps what is left of one for sealing again.
    pub is_tablet: bool,
    /// The index is saved whenever the log has grown by this much, which bounds the work of a restart.
    pub checkpoint_bytes: u64,
    /// Once the log or the shelf has grown by this much, its next batch begins a new file.
    pub file_bytes: u64,
    /// Whether files get a head. That saves each batch a sync, and costs 80 KiB however short the file is.
    pub has_heads: bool,
    /// Memory for packs' decoded heads, and for their frames.
    pub head_cache_bytes: usize,
    pub frame_cache_bytes: usize,
    /// Memory for what has been fetched from the archive: its name sets, and all else. Only a store with a floor uses it.
    pub name_cache_bytes: usize,
    pub archive_cache_bytes: usize,
    /// Disk for copies of the same, in the files `cache.*`.
    pub archive_disk_bytes: u64,
    /// How many plants get a table of 172 KiB, which makes checking their signatures about twice as quick.
    pub signers: usize,
    /// A suffix larger than this is spooled in a file, and is written and synced outside the commit lock.
    pub large_suffix_bytes: u64,
    /// But up to this size it shares the log's last file and its syncs, which holds up ticks less than a new file would.
    pub inline_suffix_bytes: u64,
    /// How many small packs are logged after a start until a dictionary is made, to abridge later ones.
    pub first_dictionary_packs: usize,
    /// Bytes of the suffixes on the shelf.
    pub shelf_bytes: u64,
}

impl Options {
    /// On a disk with little room, history moves between the log and the shelf in steps of about this size.
    pub(crate) fn step_bytes(&self) -> u64 {
        self.checkpoint_bytes / 8
    }

    pub fn plant(fleet: FleetId, seed: u64) -> Options {
        Options {
            fleet,
            seed,
            holding: Holding::Whole,
            is_tablet: false,
            checkpoint_bytes: 8 << 20,
            file_bytes: 64 << 20,
            has_heads: true,
            head_cache_bytes: 48 << 20,
            frame_cache_bytes: 16 << 20,
            name_cache_bytes: 64 << 20,
            archive_cache_bytes: 64 << 20,
            archive_disk_bytes: 0,
            signers: 512,
            large_suffix_bytes: 1 << 20,
            inline_suffix_bytes: 4 << 20,
            first_dictionary_packs: 256,
            shelf_bytes: limits::SUFFIX_BYTES,
        }
    }

    pub fn tablet(fleet: FleetId, seed: u64) -> Options {
        let plant = Options::plant(fleet, seed);
        Options {
            holding: Holding::WorkList,
            is_tablet: true,
            checkpoint_bytes: 2 << 20,
            file_bytes: 8 << 20,
            has_heads: false,
            inline_suffix_bytes: 0,
            head_cache_bytes: 256 << 10,
            frame_cache_bytes: 4 << 20,
            signers: 0,
            ..plant
        }
    }
}
