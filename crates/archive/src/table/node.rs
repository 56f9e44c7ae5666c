use crate::Result;
use crate::block::{self, BlockRef, kind};
use twinlaw_history::cbor::{Codec, Reader, Writer};

/// A leaf has rows. An index has one for each block below it: that block's last key, and its [`BlockRef`].
pub(crate) struct Node {
    /// Each row's key and then its value. An index keeps only the keys here.
    bytes: Vec<u8>,
    /// Where each row starts, where its value starts, and where that ends.
    rows: Vec<[u32; 3]>,
    /// Empty in a leaf.
    pub children: Vec<BlockRef>,
}

impl Node {
    pub fn parse(is_leaf: bool, body: &[u8]) -> Result<Node> {
        let raw = block::expanded(body)?;
        let (mut r, mut node) = (Reader::new(&raw), Node { bytes: Vec::new(), rows: Vec::new(), children: Vec::new() });
        while !r.is_done() {
            let ([last, last_end, _], start) = (node.rows.last().copied().unwrap_or_default(), node.bytes.len());
            let shared = u32::decode(&mut r)?;
            if shared > last_end - last {
                return Err(r.expected("no more shared bytes than the last key has").into());
            }
            node.bytes.extend_from_within(last as usize..(last + shared) as usize);
            node.bytes.extend_from_slice(r.bytes()?);
            let (key_end, value) = (node.bytes.len(), r.bytes()?);
            if is_leaf {
                node.bytes.extend_from_slice(value);
            } else {
                node.children.push(BlockRef::from_cbor(value)?);
            }
            node.rows.push([start as u32, key_end as u32, node.bytes.len() as u32]);
        }
        node.bytes.shrink_to_fit();
        node.rows.shrink_to_fit();
        node.children.shrink_to_fit();
        Ok(node)
    }

    pub fn size_bytes(&self) -> usize {
        self.bytes.len() + size_of_val(&self.rows[..]) + size_of_val(&self.children[..])
    }

    #[inline]
    pub fn row(&self, index: usize) -> Option<(&[u8], &[u8])> {
        let [start, key_end, end] = *self.rows.get(index)?;
        Some(self.bytes[start as usize..end as usize].split_at((key_end - start) as usize))
    }

    /// The index of the first row whose key is not below this one.
    pub fn seek(&self, key: &[u8]) -> usize {
        self.rows.partition_point(|[start, end, _]| &self.bytes[*start as usize..*end as usize] < key)
    }
}

#[derive(Default)]
pub(super) struct NodeWriter {
    raw: Vec<u8>,
    last_key: Vec<u8>,
    pub rows: usize,
}

impl NodeWriter {
    pub fn push(&mut self, key: &[u8], value: &[u8]) {
        let shared = key.iter().zip(&self.last_key).take_while(|(a, b)| a == b).count();
        Writer::new(&mut self.raw).uint(shared as u64).bytes(&key[shared..]).bytes(value);
        key.clone_into(&mut self.last_key);
        self.rows += 1;
    }

    pub fn raw_bytes(&self) -> usize {
        self.raw.len()
    }

    /// Its last key, and its block.
    pub fn finish(self, is_leaf: bool) -> (Vec<u8>, Vec<u8>) {
        (self.last_key, block::squeezed(if is_leaf { kind::LEAF } else { kind::INDEX }, &self.raw))
    }
}
