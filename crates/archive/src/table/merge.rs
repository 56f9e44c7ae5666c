use super::TableWriter;
use crate::block::{Block, BlockRef, count_within};
use crate::{Archive, Result};
use std::cmp::Ordering;
use std::collections::VecDeque;

/// About this much of all the tables is asked for at once, or less if a step needs less.
const AHEAD_BYTES_MAX: u64 = 12 << 20;

/// Goes through a table's rows in order, past any cache.
struct Cursor<'a> {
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

    /// Opens fetched blocks until it has a row. False if it needs a fetch for that.
    fn settle(&mut self, archive: &Archive) -> Result<bool> {
        while self.row().is_none() && !self.ahead.is_empty() {
            let (next, fetched) = &mut self.ahead[0];
            let Some(bytes) = fetched.take().or_else(|| archive.at_hand(next)) else { return Ok(false) };
            self.ahead.pop_front();
            let block = Block::parse(&bytes, Default::default())?;
            let (children, first) = (&block.node()?.children, block.node()?.seek(self.from));
            children.iter().skip(first).rev().for_each(|child| self.ahead.push_front((*child, None)));
            self.leaf = children.is_empty().then_some((block, first));
        }
        Ok(true)
    }
}

/// Gives each cursor a row, unless it has come to its end. Whenever one needs a fetch, all read ahead in the same round trip.
fn settle(cursors: &mut [Cursor<'_>], archive: &Archive, ahead_bytes: u64) -> Result<()> {
    while !cursors.iter_mut().try_fold(true, |all, cursor| cursor.settle(archive).map(|own| all & own))? {
        let mut wanted = Vec::from_iter(cursors.iter_mut().flat_map(|cursor| {
            let count = count_within(cursor.ahead.iter().map(|(block, _)| block), ahead_bytes);
            cursor.ahead.iter_mut().take(count).filter(|(_, bytes)| bytes.is_none())
        }));
        let (found, outcome) = archive.read(&Vec::from_iter(wanted.iter().map(|(block, _)| *block)));
        outcome?;
        wanted.iter_mut().for_each(|(block, bytes)| *bytes = found.get(block).cloned());
    }
    Ok(())
}

/// The least key that is greater.
pub(super) fn key_after(key: &[u8]) -> Vec<u8> {
    [key, &[0]].concat()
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
    let from = &writer.resumed.as_ref().map_or(Vec::new(), |(_, last_key)| key_after(last_key));
    let cursor = |root| Cursor { ahead: [(root, None)].into(), leaf: None, from };
    let mut cursors = Vec::from_iter(roots.map(cursor));
    let ahead_bytes = (room_bytes.min(AHEAD_BYTES_MAX) / cursors.len() as u64).max(1);
    settle(&mut cursors, archive, ahead_bytes)?;
    if let Some((root, _)) = writer.resumed.as_ref().filter(|_| cursors.iter().all(|it| it.row().is_none())) {
        return Ok((*root, true));
    }
    let (mut least, mut value) = (Vec::new(), Vec::new());
    loop {
        let mut first = None;
        for (index, row) in cursors.iter().enumerate().filter_map(|(index, cursor)| Some((index, cursor.row()?))) {
            let order = first.map_or(Ordering::Less, |(key, _): (&[u8], _)| row.0.cmp(key));
            if order.is_lt() {
                first = Some(row);
                least.clear();
            }
            least.extend(order.is_le().then_some(index));
        }
        let Some(first) = first else { break };
        first.0.clone_into(&mut key);
        first.1.clone_into(&mut value);
        for (_, next) in least[1..].iter().filter_map(|index| cursors[*index].row()) {
            value = combine(&key, &value, next)?;
        }
        writer.push(&key, &value)?;
        least.iter().for_each(|index| cursors[*index].leaf.iter_mut().for_each(|(_, row)| *row += 1));
        if least.iter().any(|index| cursors[*index].row().is_none()) {
            settle(&mut cursors, archive, ahead_bytes)?;
        }
        let Some(left_bytes) = room_bytes.checked_sub((key.len() + value.len()) as u64) else { break };
        room_bytes = left_bytes;
    }
    Ok((writer.finish()?, cursors.iter().all(|cursor| cursor.row().is_none())))
}
