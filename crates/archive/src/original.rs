//! Writing an era again that another build wrote.
//!
//! Two versions of zstd, or of the compact form's encoder, may give different bytes for one block. So whoever writes an era
//! again goes through the original's blocks in step, and takes each in place of its own if the two decode alike. Every hash
//! above that block then agrees too.

use crate::block::{Block, BlockRef, hash};
use crate::cold::{ColdBlock, Use};
use crate::lane_row::{PageRow, Pick};
use crate::manifest::Span;
use crate::rows::{key, topic};
use crate::{Archive, Blocks, Eras, Manifest, Result, gather};
use std::collections::VecDeque;
use std::sync::Arc;
use twinlaw_history::PlanId;
use twinlaw_history::cbor::Codec;

const CACHE_BYTES: usize = 16 << 20;
/// Once one block differs, so many are fetched with it.
const BLOCKS_AHEAD: usize = 64;

/// The era that is being written again. Nothing in it is trusted.
#[derive(Clone)]
pub(crate) struct Original {
    archive: Archive,
    blocks: Arc<Blocks>,
    eras: Eras,
}

/// The original's blocks of one kind, in the order in which they were written. The default has none.
#[derive(Default)]
pub(crate) struct Pattern {
    original: Option<Original>,
    /// Each with how many levels of index lie between it and the blocks that are meant.
    ahead: VecDeque<(BlockRef, usize)>,
    /// The nodes of a table that end below this key were written by an earlier era.
    pub from: Vec<u8>,
}

impl Original {
    pub fn new(archive: &Archive, manifest: &Manifest) -> Original {
        let blocks = Arc::new(Blocks::new(manifest.fleet(), 0, CACHE_BYTES));
        Original { archive: archive.clone(), eras: Eras::new(manifest.clone(), blocks.clone()), blocks }
    }

    fn warm<T>(&self, read: impl FnMut() -> Result<T>) -> Result<T> {
        self.blocks.warm(&self.archive, read)
    }

    fn pattern(&self, blocks: Vec<BlockRef>, depth: usize) -> Pattern {
        let ahead = blocks.into_iter().map(|block| (block, depth)).collect();
        Pattern { original: Some(self.clone()), ahead, from: Vec::new() }
    }

    fn children(&self, node: &BlockRef, from: &[u8]) -> Result<Vec<BlockRef>> {
        let block = self.warm(|| self.blocks.get(node, Use::Other))?;
        Ok(block.node()?.children.iter().skip(block.node()?.seek(from)).copied().collect())
    }

    /// It may be one that is still being merged.
    pub fn span(&self, eras: [u32; 2]) -> Option<Span> {
        let mut spans = self.eras.spans().iter().chain(&self.eras.manifest().content.merging);
        spans.find(|span| [span.first_era, span.last_era] == eras).copied()
    }

    pub fn side_table(&self) -> Result<BlockRef> {
        Ok(self.warm(|| self.eras.era(self.eras.manifest().era()))?.side_table)
    }

    /// The plans whose lines have no terms, ascending. None if its terms are [exact](crate::Indexing::Exact).
    pub fn unread_plans(&self) -> Result<Option<Vec<PlanId>>> {
        let era = self.eras.manifest().era();
        let directory = self.eras.directory_of(era)?;
        let row = |key: &[u8]| self.warm(|| directory.first((key, &[]), |_, row| Ok(row.to_vec())));
        let unread =
            row(&key(topic::UNREAD_PLANS, &[&era.to_be_bytes()]))?.map(|row| Vec::from_cbor(&row)).transpose()?;
        Ok(row(&[topic::OLD_DIRECTORIES])?.map(|_| unread.unwrap_or_default()))
    }

    pub fn volume(&self) -> Result<Pattern> {
        Ok(self.pattern(self.warm(|| self.eras.volume(self.eras.manifest().era()))?, 0))
    }

    pub fn book(&self) -> Result<Pattern> {
        // The other rows of a lane have its heads.
        let is_paged = |row: &PageRow| !matches!(row.pick, Some(Pick::InShift { .. }));
        let page = |_: &[u8], row: &[u8]| Ok(PageRow::from_cbor(row).ok().filter(is_paged).map(|row| row.page));
        let directory = self.eras.directory_of(self.eras.manifest().era())?;
        let mut pages =
            Vec::from_iter(self.warm(|| directory.all((&[topic::LANE], &[]), &page))?.into_iter().flatten());
        pages.dedup();
        Ok(self.pattern(pages, 0))
    }

    /// One for each level, the leaves last.
    pub fn table(&self, root: BlockRef) -> Result<Vec<Pattern>> {
        let (mut levels, mut first) = (Vec::new(), Some(root));
        while let Some(node) = first {
            levels.push(self.pattern(vec![root], levels.len()));
            first = self.children(&node, &[])?.first().copied();
        }
        Ok(levels)
    }

    /// The original's manifest if that decodes as `own` does, and otherwise `own`.
    pub fn manifest(&self, own: Manifest) -> Manifest {
        let theirs = self.eras.manifest();
        if Block::encoded_anew(theirs.bytes(), own.fleet()).is_ok_and(|it| it == **own.bytes()) {
            theirs.clone()
        } else {
            own
        }
    }
}

impl Pattern {
    /// The original's next block if that decodes as `own` does, and otherwise `own`.
    pub fn follow(&mut self, own: Vec<u8>) -> Result<Vec<u8>> {
        let Pattern { original: Some(original), ahead, from } = self else { return Ok(own) };
        while let Some((node, depth)) = ahead.pop_front_if(|(_, depth)| *depth > 0) {
            original.children(&node, from)?.into_iter().rev().for_each(|child| ahead.push_front((child, depth - 1)));
        }
        let Some((next, _)) = ahead.pop_front().filter(|(next, _)| next.hash != hash(&own)) else { return Ok(own) };
        let read = |block: &BlockRef| original.blocks.bytes(ColdBlock(*block, Use::Other));
        let with_later = || [&next].into_iter().chain(ahead.iter().take(BLOCKS_AHEAD).map(|(block, _)| block));
        let theirs = original.warm(|| read(&next).or_else(|_| Ok(gather(with_later().map(read))?.swap_remove(0))))?;
        let is_alike = Block::encoded_anew(&theirs, original.eras.manifest().fleet()).is_ok_and(|it| it == own);
        Ok(if is_alike { theirs.to_vec() } else { own })
    }
}

#[cfg(test)]
pub(crate) mod tests;
