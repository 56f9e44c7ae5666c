use super::TableWriter;
use crate::block::{Block, BlockRef};
use crate::{Archive, Result};
use std::collections::VecDeque;

/// How many blocks of one table are asked for at once.
const BLOCKS_AHEAD: usize = 64;

/// Goes through a table's rows in order, past any cache.
struct Cursor<'a> {
    archive: &'a Archive,
    /// The blocks that are still to come, in order, with their bytes if those have been fetched.
    ahead: VecDeque<(BlockRef, Option<bytes::Bytes>)>,
    leaf: Option<(Block, usize)>,
    /// The least key that it gives.
    from: &'a [u8],
}

impl Cursor<'_> {
    fn row(&self) -> Option<(&[u8], &[u8])> {
        let (Block::Node(leaf), index) = self.leaf.as_ref()? else { return None };
        leaf.row(*index)
    }

    fn advance(&mut self) -> Result<()> {
        self.leaf.iter_mut().for_each(|(_, index)| *index += 1);
        while self.row().is_none() {
            if let Some((_, None)) = self.ahead.front() {
                let unfetched = || self.ahead.iter().take(BLOCKS_AHEAD).take_while(|(_, bytes)| bytes.is_none());
                let (found, outcome) = self.archive.read(&Vec::from_iter(unfetched().map(|(block, _)| *block)));
                outcome?;
                let count = unfetched().count();
                self.ahead.iter_mut().take(count).for_each(|(block, bytes)| *bytes = found.get(block).cloned());
            }
            let Some((_, bytes)) = self.ahead.pop_front() else { break };
            let block = Block::parse(&bytes.expect("it has been fetched"), Default::default())?;
            let (children, first) = (&block.node()?.children, block.node()?.seek(self.from));
            children.iter().skip(first).rev().for_each(|child| self.ahead.push_front((*child, None)));
            self.leaf = children.is_empty().then_some((block, first));
        }
        Ok(())
    }
}

/// It gets a key that several tables have, with two of its values: the one so far, and the one from the next table.
pub(crate) type Combine = fn(&[u8], &[u8], &[u8]) -> Result<Vec<u8>>;

/// Adds to a table about `room_bytes` of the rows of all these, from where it ends. It gives the root, and whether no row is left.
pub(crate) fn merge(
    mut writer: TableWriter<'_>,
    roots: impl Iterator<Item = BlockRef>,
    combine: Combine,
    mut room_bytes: u64,
) -> Result<(BlockRef, bool)> {
    let (archive, mut key) = (writer.archive, Vec::new());
    let from = &writer.resumed.as_ref().map_or(Vec::new(), |(_, last_key)| [last_key, &[0][..]].concat());
    let cursor = |root| Cursor { archive, ahead: [(root, None)].into(), leaf: None, from };
    let mut cursors = Vec::from_iter(roots.map(cursor));
    cursors.iter_mut().try_for_each(Cursor::advance)?;
    if let Some((root, _)) = writer.resumed.as_ref().filter(|_| cursors.iter().all(|it| it.row().is_none())) {
        return Ok((*root, true));
    }
    while let Some(least) = cursors.iter().filter_map(|cursor| Some(cursor.row()?.0)).min() {
        least.clone_into(&mut key);
        let mut value: Option<Vec<u8>> = None;
        for cursor in &mut cursors {
            let Some((_, next)) = cursor.row().filter(|(own, _)| *own == key) else { continue };
            value = Some(value.map_or_else(|| Ok(next.to_vec()), |value| combine(&key, &value, next))?);
            cursor.advance()?;
        }
        let value = value.expect("one of them had the least key");
        writer.push(&key, &value)?;
        let Some(left_bytes) = room_bytes.checked_sub((key.len() + value.len()) as u64) else { break };
        room_bytes = left_bytes;
    }
    Ok((writer.finish()?, cursors.iter().all(|cursor| cursor.row().is_none())))
}
