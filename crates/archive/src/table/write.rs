use super::node::NodeWriter;
use crate::block::{Block, BlockRef, ObjectWriter};
use crate::original::Pattern;
use crate::{Archive, Format, Result, Shape};
use twinlaw_history::cbor::Codec;

/// From format 3 on, an index is this many times a leaf's size. A look-up expands a leaf, and mostly finds the few indexes decoded.
/// Each level of them would cost a cold one a round trip.
const LEAVES_IN_AN_INDEX: usize = 8;

/// The nodes at one distance from the leaves. They have objects of their own, since a node names its children's objects.
struct Level {
    node: NodeWriter,
    object: ObjectWriter<Vec<u8>>,
}

/// It keeps one object for each level in memory, however large the table is.
pub(crate) struct TableWriter<'a> {
    pub(super) archive: &'a Archive,
    shape: Shape,
    index_bytes: usize,
    levels: Vec<Level>,
    /// For the levels that have yet to begin, the next one last.
    patterns: Vec<Pattern>,
    /// The root and the last key of the table that it goes on with.
    pub(super) resumed: Option<(BlockRef, Vec<u8>)>,
}

impl<'a> TableWriter<'a> {
    pub fn new(archive: &'a Archive, (shape, format): (Shape, Format), patterns: Vec<Pattern>) -> Self {
        let index_bytes = shape.node_bytes as usize * if format >= Format::Third { LEAVES_IN_AN_INDEX } else { 1 };
        TableWriter { archive, shape, index_bytes, levels: Vec::new(), patterns, resumed: None }
    }

    /// Goes on with a table, by opening the last node of each level again.
    pub fn resume(mut self, root: BlockRef) -> Result<Self> {
        let (mut edge, mut next) = (Vec::new(), Some(root));
        while let Some(named) = next {
            let (found, outcome) = self.archive.read(&[named]);
            let block = outcome.and_then(|()| Block::parse(&found[&named], Default::default()))?;
            next = block.node()?.children.last().copied();
            edge.push(block);
        }
        for (level, block) in edge.iter().rev().enumerate() {
            let node = block.node()?;
            let rows = Vec::from_iter((0..).map_while(|index| node.row(index)));
            let Some((last_key, _)) = rows.last() else { break };
            self.patterns.iter_mut().for_each(|pattern| pattern.from = last_key.to_vec());
            self.resumed = Some((root, last_key.to_vec()));
            let open = &mut self.level(level).node;
            match node.children.split_last() {
                Some((_, closed)) => {
                    rows.iter().zip(closed).for_each(|(row, child)| open.push(row.0, &child.to_cbor()))
                }
                None => rows.iter().for_each(|(key, value)| open.push(key, value)),
            }
        }
        Ok(self)
    }

    fn level(&mut self, level: usize) -> &mut Level {
        if level == self.levels.len() {
            let object = ObjectWriter::new(self.patterns.pop().unwrap_or_default());
            self.levels.push(Level { node: NodeWriter::default(), object });
        }
        &mut self.levels[level]
    }

    /// Keys must ascend.
    pub fn push(&mut self, key: &[u8], value: &[u8]) -> Result<()> {
        self.push_at(0, key, value)
    }

    fn push_at(&mut self, level: usize, key: &[u8], value: &[u8]) -> Result<()> {
        // With two rows at least, each level is smaller than the one below it.
        let full_bytes = if level == 0 { self.shape.node_bytes as usize } else { self.index_bytes };
        let node = &self.level(level).node;
        if node.rows >= 2 && node.raw_bytes() >= full_bytes {
            let closed = self.close(level, self.shape.object_bytes)?;
            self.push_above(level, closed)?;
        }
        self.levels[level].node.push(key, value);
        Ok(())
    }

    /// Ends a level's node, and its object if that has this many bytes.
    fn close(&mut self, level: usize, object_bytes: u32) -> Result<Vec<(Vec<u8>, BlockRef)>> {
        let (archive, Level { node, object }) = (self.archive, self.level(level));
        let (last_key, block) = std::mem::take(node).finish(level == 0);
        object.push(last_key, block)?;
        object.close(object_bytes, archive)
    }

    fn push_above(&mut self, level: usize, closed: Vec<(Vec<u8>, BlockRef)>) -> Result<()> {
        closed.into_iter().try_for_each(|(last_key, block)| self.push_at(level + 1, &last_key, &block.to_cbor()))
    }

    /// Returns the root.
    pub fn finish(mut self) -> Result<BlockRef> {
        let mut level = 0;
        loop {
            match self.close(level, 0)? {
                closed if closed.len() == 1 && self.levels.len() == level + 1 => return Ok(closed[0].1),
                closed => self.push_above(level, closed)?,
            }
            level += 1;
        }
    }

    pub fn write<B: AsRef<[u8]>>(mut self, rows: impl IntoIterator<Item = (B, B)>) -> Result<BlockRef> {
        rows.into_iter().try_for_each(|(key, value)| self.push(key.as_ref(), value.as_ref()))?;
        self.finish()
    }
}
