use crate::block::BlockRef;
use crate::cold::{ColdBlock, Use};
use crate::{Blocks, Result, gather};

/// Reads one table from the blocks at hand. `read` is given a row's key after the prefix, and its value.
#[derive(Clone, Copy)]
pub(crate) struct Table<'a> {
    pub blocks: &'a Blocks,
    pub root: &'a BlockRef,
    pub used: Use,
}

impl Table<'_> {
    /// The first row whose key is not below `prefix` and `from` together, if it has that prefix. That takes one leaf.
    pub fn first<T>(
        self,
        (prefix, from): (&[u8], &[u8]),
        read: impl FnOnce(&[u8], &[u8]) -> Result<T>,
    ) -> Result<Option<T>> {
        let joined = if from.is_empty() { Vec::new() } else { [prefix, from].concat() };
        let (key, mut block) = (if from.is_empty() { prefix } else { &joined }, self.blocks.get(self.root, self.used)?);
        loop {
            let node = block.node()?;
            let index = node.seek(key);
            let Some(child) = node.children.get(index) else {
                let row = node.row(index).and_then(|(key, value)| Some((key.strip_prefix(prefix)?, value)));
                return row.map(|(rest, value)| read(rest, value)).transpose();
            };
            block = self.blocks.get(child, self.used)?;
        }
    }

    /// As [`Table::first`], with all the later rows that have the prefix.
    pub fn all<T>(self, (prefix, from): (&[u8], &[u8]), read: &impl Fn(&[u8], &[u8]) -> Result<T>) -> Result<Vec<T>> {
        let block = self.blocks.get(self.root, self.used)?;
        let node = block.node()?;
        let first = node.seek(&[prefix, from].concat());
        let rows = (first..).map_while(|index| node.row(index));
        let rows = rows.map_while(|(key, value)| Some((key.strip_prefix(prefix)?, value)));
        if node.children.is_empty() {
            return rows.map(|(rest, value)| read(rest, value)).collect();
        }
        // The first child whose last key is past the prefix may still begin with it.
        let children = node.children[first..].iter().take(rows.count() + 1);
        let found = gather(children.map(|root| Table { root, ..self }.all((prefix, from), read)))?;
        Ok(found.into_iter().flatten().collect())
    }

    /// Adds the keys after the prefix, from `from` on, until there are `limit`.
    pub fn some(self, (prefix, from): (&[u8], &[u8]), limit: usize, keys: &mut Vec<Vec<u8>>) -> Result<()> {
        let block = self.blocks.get(self.root, self.used)?;
        let node = block.node()?;
        for index in node.seek(&[prefix, from].concat()).. {
            let Some((key, _)) = node.row(index).filter(|_| keys.len() < limit) else { break };
            match node.children.get(index) {
                Some(root) => Table { root, ..self }.some((prefix, from), limit, keys)?,
                None => keys.extend(key.strip_prefix(prefix).map(Vec::from)),
            }
            if !key.starts_with(prefix) {
                break;
            }
        }
        Ok(())
    }

    /// Cold unless all its blocks are at hand, as far as they fit in `room_bytes`. Those with the highest keys go first.
    pub fn touch(self, room_bytes: &mut usize) -> Result<()> {
        let block = self.blocks.get(self.root, self.used);
        // One that is cold counts as it is stored, which is less. The next try knows better.
        let size_bytes = block.as_ref().map_or(self.root.size_bytes as usize, |block| block.size_bytes());
        let Some(left_bytes) = room_bytes.checked_sub(size_bytes) else { return Ok(()) };
        *room_bytes = left_bytes;
        gather(block?.node()?.children.iter().rev().map(|root| Table { root, ..self }.touch(room_bytes))).map(drop)
    }

    /// [Lists](crate::listing) the blocks that have the rows with a prefix, as far as they fit in `room_bytes`. It reads few leaves.
    pub fn list(self, prefix: &[u8], room_bytes: &mut u64) -> Result<()> {
        *room_bytes = room_bytes.saturating_sub(self.root.size_bytes.into());
        if *room_bytes == 0 {
            return Ok(());
        }
        let block = self.blocks.get(self.root, self.used)?;
        let node = block.node()?;
        let first = node.seek(prefix);
        let within = (first..).map_while(|index| node.row(index)).take_while(|(key, _)| key.starts_with(prefix));
        let children = node.children.iter().skip(first).take(within.count() + 1);
        let Some(any) = children.clone().next() else { return Ok(()) };
        if !self.blocks.get(any, self.used)?.node()?.children.is_empty() {
            return gather(children.map(|root| Table { root, ..self }.list(prefix, room_bytes))).map(drop);
        }
        for leaf in children {
            *room_bytes = room_bytes.saturating_sub(leaf.size_bytes.into());
            (*room_bytes > 0).then(|| crate::cold::list(ColdBlock(*leaf, self.used)));
        }
        Ok(())
    }

    /// The same as [`Table::touch`], but its leaves need only be on disk. They count as they are stored, and are not decoded.
    pub fn touch_stored(self, room_bytes: &mut u64) -> Result<()> {
        if *room_bytes == 0 {
            return Ok(());
        }
        let block = self.blocks.get(self.root, self.used)?;
        let children = &block.node()?.children;
        let Some(last) = children.last() else { return Ok(()) };
        let are_leaves = self.blocks.get(last, self.used)?.node()?.children.is_empty();
        let touches = children.iter().rev().map(|root| {
            *room_bytes = room_bytes.saturating_sub(root.size_bytes.into());
            match are_leaves && *room_bytes > 0 {
                true => self.blocks.touch(ColdBlock(*root, self.used)),
                false => Table { root, ..self }.touch_stored(room_bytes),
            }
        });
        gather(touches).map(drop)
    }
}
