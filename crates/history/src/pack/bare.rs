//! The encoding of a small sealed pack, such as a tick of one order. It leaves out all that follows from its items.

use super::FrameSpan;
use crate::cbor::{Codec, Reader};
use crate::item::{own_run, run_leaf};
use crate::merkle::{self, Node};
use crate::run::last_ids;
use crate::{EntryId, FleetId, Hash, Invalid, Seal, SealId, WriterId};
use std::ops::Range;

/// Where a pack with a head has that head's length.
pub const BARE_MARK: u8 = 0;
/// Whoever opens such a pack hashes all of it.
pub const BARE_PACK_BYTES: usize = 4096;
/// The previous seal's id and the signature, which no other pack shares. The mark and the writer come before them.
pub const BARE_UNIQUE: Range<usize> = 33..129;

/// None unless the pack can be bare.
pub(super) fn encode(seal: &Seal, items: &[u8]) -> Option<Vec<u8>> {
    let previous = seal.previous.filter(|_| !seal.more && (1..BARE_PACK_BYTES).contains(&items.len()))?;
    let bytes =
        [&[BARE_MARK], &seal.writer.0[..], &previous.0, &seal.signature, &seal.number.to_cbor(), items].concat();
    (bytes.len() <= BARE_PACK_BYTES).then_some(bytes)
}

pub(super) fn check_len(pack_len: usize) -> Result<usize, Invalid> {
    Invalid::unless_within("a bare pack's size", pack_len, BARE_PACK_BYTES).map(|()| pack_len)
}

/// The seal of a whole bare pack, which still lacks its count and root, and a reader at its first item.
pub(super) fn split(pack: &[u8], fleet: FleetId) -> Result<(Seal, Reader<'_>), Invalid> {
    check_len(pack.len())?;
    let fixed = || {
        let (writer, rest) = pack[1..].split_first_chunk()?;
        let (previous, rest) = rest.split_first_chunk()?;
        let (signature, rest) = rest.split_first_chunk()?;
        Some((WriterId(*writer), Some(SealId(*previous)), *signature, Reader::new(rest)))
    };
    let (writer, previous, signature, mut r) = fixed().ok_or(Invalid::Broken("the pack ends inside its seal"))?;
    let number = Codec::decode(&mut r)?;
    Ok((Seal { fleet, writer, number, previous, more: false, count: 0, root: Hash::default(), signature }, r))
}

/// As [`split`], with its items as one frame, and the last id of each of its own runs.
pub(super) fn parse(pack: &[u8], fleet: FleetId) -> Result<(Seal, FrameSpan, Vec<EntryId>), Invalid> {
    let (seal, mut r) = split(pack, fleet)?;
    let (raw_len, mut items) = (r.rest().len(), Vec::with_capacity(16));
    if r.is_done() {
        return Err(Invalid::Broken("the bare pack has no items"));
    }
    while !r.is_done() {
        items.push(r.skip_over()?);
    }
    let ids: Vec<_> = last_ids(seal.writer, &Vec::from_iter(items.iter().copied().filter_map(own_run))).collect();
    let mut next = ids.iter();
    let leaf =
        |item: &&[u8]| own_run(item).and_then(|_| next.next()).map_or_else(|| merkle::leaf(item), |id| run_leaf(*id));
    let node = Node { leaves: 0..items.len() as u32, hash: merkle::root(&merkle::nodes(items.iter().map(leaf))) };
    Ok((seal, FrameSpan { node, bytes: pack.len() - raw_len..pack.len(), raw_len }, ids))
}
