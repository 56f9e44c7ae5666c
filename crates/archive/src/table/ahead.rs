//! Fetching the blocks of a merge's next step before the merge asks for them, in one round trip for each level of its tables.
//!
//! It only saves time. Each block has been checked against its hash, and the merge itself reads any that is not here.

use super::merge::key_after;
use crate::archive::Found;
use crate::block::{Block, BlockRef, count_within, kind};
use crate::{Archive, Result};

/// The tables that a step merges, and the one that it goes on with.
pub(crate) struct Step {
    pub inputs: Vec<BlockRef>,
    pub so_far: Option<BlockRef>,
}

impl Step {
    /// About `size_bytes` of the inputs, as they are stored. After a failure it gives what has come.
    pub fn fetch(&self, archive: &Archive, size_bytes: u64) -> Found {
        let mut found = Found::new();
        _ = self.fetch_into(&mut found, archive, (size_bytes / self.inputs.len() as u64).max(1));
        found
    }

    fn fetch_into(&self, found: &mut Found, archive: &Archive, bytes_of_each: u64) -> Result<()> {
        let (mut edge, mut from) = (self.so_far, None);
        let mut levels = Vec::from_iter(self.inputs.iter().map(|root| vec![*root]));
        while edge.is_some() || levels.iter().any(|level| !level.is_empty()) {
            let (mut came, outcome) = archive.read(&Vec::from_iter(levels.iter().flatten().copied().chain(edge)));
            found.append(&mut came);
            outcome?;
            if let Some(last) = edge {
                let block = Block::parse(&found[&last], Default::default())?;
                let node = block.node()?;
                from = from.or_else(|| (0..).map_while(|index| node.row(index)).last().map(|(key, _)| key_after(key)));
                edge = node.children.last().copied();
            }
            for level in &mut levels {
                *level = children(level, found, from.as_deref().unwrap_or_default(), bytes_of_each)?;
            }
        }
        Ok(())
    }
}

/// The first of the blocks just below these that have the keys from `from` on, as far as it takes to reach a size.
fn children(level: &[BlockRef], found: &Found, from: &[u8], size_bytes: u64) -> Result<Vec<BlockRef>> {
    let mut below = Vec::new();
    for index in level.iter().map(|block| &found[block]).take_while(|bytes| bytes.first() == Some(&kind::INDEX)) {
        let block = Block::parse(index, Default::default())?;
        below.extend(block.node()?.children.iter().skip(block.node()?.seek(from)));
        let count = count_within(below.iter(), size_bytes);
        if count < below.len() {
            below.truncate(count);
            break;
        }
    }
    Ok(below)
}
