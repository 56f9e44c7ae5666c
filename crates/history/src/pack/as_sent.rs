//! An unsealed pack whose runs are in the [compact](crate::compact) form in which they were sent.
//!
//! It is only for a node's own log, and is invalid in a suffix or an export. It has a usual head and one frame. That frame's
//! hash is the SHA-256 of its stored bytes, and its raw size is only about right.

use super::{FrameSpan, Pack, PackHead};
use crate::cbor::{Codec, Reader, Writer};
use crate::compact::{self, Care};
use crate::merkle::Node;
use crate::{FleetId, Hash, Invalid, Item, Refusal, WriterId, limits};
use sha2::{Digest, Sha256};

/// Where a compressed frame has zstd's magic number.
const MAGIC: &[u8] = b"tlc1";

/// Makes such a pack of some items and then the runs of one compact body.
pub struct AsSent {
    frame: Vec<u8>,
    items: u32,
    raw_len: usize,
}

impl AsSent {
    pub fn new(first: &[Item], writers: &[WriterId], body: &[u8]) -> AsSent {
        let mut raw = Vec::new();
        first.iter().for_each(|item| item.encode(&mut Writer::new(&mut raw)));
        let mut frame = Vec::with_capacity(raw.len() + 34 * writers.len() + body.len() + 32);
        frame.extend_from_slice(MAGIC);
        let mut w = Writer::new(&mut frame);
        compact::squeeze(&raw, &mut w);
        writers.iter().fold(w.array(writers.len()), Writer::put).encoded(body);
        AsSent { frame, items: first.len() as u32, raw_len: raw.len() }
    }

    /// Must be told of each run in the body.
    pub fn count(&mut self, run: &compact::Proven) {
        self.items += 1;
        self.raw_len += run.0.bytes().len();
    }

    pub fn finish(self, fleet: FleetId) -> Result<Pack, Refusal> {
        let node = Node { leaves: 0..self.items, hash: Hash(Sha256::digest(&self.frame).into()) };
        let span = FrameSpan { node, bytes: 0..self.frame.len(), raw_len: self.raw_len.max(self.frame.len() + 1) };
        Pack::parse([PackHead::encode(None, &[span], &[]), self.frame].concat().into(), fleet)
    }
}

impl PackHead {
    /// Given a frame's stored bytes.
    pub(super) fn is_as_sent(&self, stored: &[u8]) -> bool {
        self.writer_of_runs().is_none()
            && matches!(self.spans(), [span] if stored.len() < span.raw_len)
            && stored.starts_with(MAGIC)
    }

    pub(super) fn visit_as_sent<E: From<Refusal>>(
        &self,
        stored: &[u8],
        care: Care,
        mut visit: impl FnMut(u32, Item) -> Result<(), E>,
    ) -> Result<(), E> {
        let Node { mut leaves, hash } = self.spans()[0].node.clone();
        let mut failure = None;
        let mut take = |item| {
            let index = leaves.next().ok_or(Invalid::Compression)?;
            visit(index, item).map_err(|error| failure = Some(error)).or(Err(Invalid::Compression))
        };
        let mut decode = || {
            if care == Care::Checking && Sha256::digest(stored) != hash.0 {
                return Err(super::decode::FALSE_HASH);
            }
            let mut r = Reader::new(&stored[MAGIC.len()..]);
            let raw = compact::expand(&mut r, limits::PACK_RAW_BYTES)?;
            let mut first = Reader::new(&raw);
            while !first.is_done() {
                take(Item::decode(&mut first, None)?)?;
            }
            let writers = Vec::decode(&mut r)?;
            compact::visit(r.rest(), &writers, self.fleet(), care, |(run, proof), _| take(Item::Foreign { run, proof }))
        };
        let decoded = decode().and_then(|()| leaves.is_empty().then_some(()).ok_or(Invalid::Compression));
        failure.map_or_else(|| decoded.map_err(|reason| self.refuse(None, reason).into()), Err)
    }
}

impl Pack {
    /// The stored bytes of its frame, if it is such a pack.
    pub(super) fn as_sent(&self) -> Option<&[u8]> {
        Some(&self.bytes[self.head.spans().first()?.bytes.clone()]).filter(|stored| self.head.is_as_sent(stored))
    }

    /// Refuses a pack that only a node's own log may have.
    pub fn check_may_travel(&self) -> Result<(), Refusal> {
        let is_local = self.as_sent().is_some() || self.head.whole.is_some();
        if is_local { Err(self.head.refuse(Some(0), Invalid::Compression)) } else { Ok(()) }
    }
}
