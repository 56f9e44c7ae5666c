//! Look-ups in one directory, for a caller that follows the archive as it grows and has seen the others already.

use crate::block::BlockRef;
use crate::cold::Use;
use crate::eras::{blocks_of, lane_rows};
use crate::names::Name;
use crate::rows::{lane_key, topic};
use crate::table::Table;
use crate::terms::{self, ANY_PART};
use crate::{ColdBlock, Eras, Error, Result, gather};
use twinlaw_history::PlanId;

/// The directory of some eras, with its name set.
#[derive(Clone, PartialEq, Eq)]
pub struct Directory {
    root: BlockRef,
    names: BlockRef,
    last_era: u32,
}

impl Directory {
    pub fn last_era(&self) -> u32 {
        self.last_era
    }
}

impl Eras {
    /// The oldest first.
    pub fn list_directories(&self) -> Vec<Directory> {
        self.spans().iter().map(|it| Directory { root: it.directory, names: it.names, last_era: it.last_era }).collect()
    }

    /// [Lists](crate::listing) the blocks that have its parts' names and their lanes' rows, as far as they fit in `room_bytes`.
    pub fn list_lanes_in(&self, directory: &Directory, room_bytes: &mut u64) -> Result<()> {
        let prefixes = [terms::prefix(ANY_PART), vec![topic::LANE]];
        gather(prefixes.iter().map(|prefix| self.table(&directory.root).list(prefix, room_bytes))).map(drop)
    }

    /// The first `limit` of its parts, from the name `from` on.
    pub fn parts_in(&self, directory: &Directory, from: &str, limit: usize) -> Result<Vec<String>> {
        let mut names = Vec::new();
        self.table(&directory.root).some((&terms::prefix(ANY_PART), from.as_bytes()), limit, &mut names)?;
        let text = |name| String::from_utf8(name).map_err(|_| Error::Format("a part's name is not text".to_owned()));
        names.into_iter().map(text).collect()
    }

    /// As [`Eras::pages`].
    pub fn pages_in(&self, directory: &Directory, part: &str) -> Result<Vec<(ColdBlock, Vec<PlanId>)>> {
        let (name, names) = (Name::of(part), Table { blocks: self.blocks(), root: &directory.names, used: Use::Names });
        if names.first((&name.key, &[]), |_, row| name.is_in(row))? != Some(true) {
            return Ok(Vec::new());
        }
        Ok(blocks_of(lane_rows(self.table(&directory.root), &lane_key(part))?.iter().flatten()))
    }
}
