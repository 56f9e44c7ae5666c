//! Stores with a floor, against stores that drop nothing.

mod compare;
mod ends;
mod examples;
mod leaping;
mod lost_files;
mod seeded;
mod vouching;

use crate::fixtures::*;
use std::ops::Range;
use twinlaw_archive::{Archive, Manifest as EraManifest, MemoryPlace, Shape};

/// A few rows, runs or packs fill a block, so that small eras have deep tables and lanes on many pages.
const TINY: Shape = Shape { node_bytes: 300, page_bytes: 2000, volume_block_bytes: 1500, object_bytes: 3000 };

fn new_era<'a>(archive: &'a Archive, previous: Option<&'a EraManifest>) -> NewEra<'a> {
    let (scratch, options) = (Arc::new(MemoryDisk::new(1)), Options::plant(root().fleet(), 99));
    NewEra {
        archive,
        previous,
        shape: TINY,
        format: twinlaw_archive::Format::Third,
        source: Source::Own,
        held: None,
        scratch,
        options,
    }
}

fn write_era(
    archive: &Archive,
    previous: Option<&EraManifest>,
    held: &Snapshot,
    range: Range<LogPosition>,
) -> Result<EraManifest> {
    new_era(archive, previous).write(held.packs_between(range).map(|pack| Ok(pack?.1)))
}

/// Every chain, as a peer that has nothing would ask for it.
fn all_chains(held: &Snapshot) -> Vec<(WriterId, Vec<Tip>)> {
    held.all_tips().map(|(writer, _)| (writer, Vec::new())).collect()
}
