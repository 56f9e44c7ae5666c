use super::node::NodeWriter;
use crate::block::{BlockRef, ObjectWriter};
use crate::original::Pattern;
use crate::{Archive, Result, Shape};
use twinlaw_history::cbor::Codec;

/// The nodes at one distance from the leaves. They have objects of their own, since a node names its children's objects.
struct Level {
    node: NodeWriter,
    object: ObjectWriter<Vec<u8>>,
}

/// It keeps one object for each level in memory, however large the table is.
pub(crate) struct TableWriter<'a> {
    pub(super) archive: &'a Archive,
    shape: Shape,
    levels: Vec<Level>,
    /// For the levels that have yet to begin, the next one last.
    patterns: Vec<Pattern>,
}

impl<'a> TableWriter<'a> {
    pub fn new(archive: &'a Archive, shape: Shape, patterns: Vec<Pattern>) -> Self {
        TableWriter { archive, shape, levels: Vec::new(), patterns }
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
        let node = &self.level(level).node;
        if node.rows >= 2 && node.raw_bytes() >= self.shape.node_bytes as usize {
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

    pub fn write<K: AsRef<[u8]>>(mut self, rows: impl IntoIterator<Item = (K, Vec<u8>)>) -> Result<BlockRef> {
        rows.into_iter().try_for_each(|(key, value)| self.push(key.as_ref(), &value))?;
        self.finish()
    }
}
