//! A *slice* is some neighbouring frames of a sealed pack, as they are stored, with that pack's head.
//!
//! The head has each frame's hash and the seal over them, so it proves every run in the slice. A plant can therefore serve
//! such runs without decoding them, and a tablet logs them as they came. A slice reads as an unsealed pack of foreign runs
//! with proofs. It is invalid in a suffix or an export.

use super::{BARE_MARK, FrameSpan, Pack, PackHead, decode};
use crate::cbor::{Codec, Reader};
use crate::item::check_author;
use crate::merkle::Node;
use crate::{Enrolment, FleetId, Invalid, Item, Refusal, Run};
use std::ops::Range;

/// Where another pack has its head's length. That length follows, then the first frame and the count, and then the head.
pub const SLICE_MARK: u8 = 0xf7;
pub(super) const NOT_OWN_RUNS: Invalid = Invalid::Misplaced("a slice has only its sealer's own runs");

/// What a slice was cut from.
#[derive(Debug, Clone, PartialEq, Eq)]
pub(super) struct Whole {
    pub head: PackHead,
    pub first_frame: usize,
}

/// Makes a slice of a pack's `head`, and the `stored` bytes of these frames.
pub fn slice(head: &[u8], frames: Range<usize>, stored: &[u8]) -> Vec<u8> {
    let which = (frames.start as u32, frames.len() as u32).to_cbor();
    [&[SLICE_MARK], &((which.len() + head.len()) as u64).to_cbor()[..], &which, head, stored].concat()
}

/// Given all of a slice's head, what it was cut from and its own frames.
pub(super) fn parse(bytes: &[u8], fleet: FleetId) -> Result<(Whole, Vec<FrameSpan>), Invalid> {
    const NO_SLICE: Invalid = Invalid::Broken("a slice has some of the frames of a sealed pack with a head");
    let mut r = Reader::new(&bytes[1..]);
    let (first, count) = r.uint().and_then(|_| <(u32, u32)>::decode(&mut r))?;
    if matches!(r.rest().first(), None | Some(&(BARE_MARK | SLICE_MARK))) {
        return Err(NO_SLICE);
    }
    let (head, first_frame) = (PackHead::parse(r.rest(), fleet)?, first as usize);
    let spans = head.seal().and(head.spans().get(first_frame..)).and_then(|rest| rest.get(..count as usize));
    let Some(spans @ [first, ..]) = spans else { return Err(NO_SLICE) };
    let (item, offset) = (|at| at - first.node.leaves.start, |at| at - first.bytes.start + bytes.len());
    let moved = |FrameSpan { node, bytes, raw_len }: &FrameSpan| FrameSpan {
        node: Node { leaves: item(node.leaves.start)..item(node.leaves.end), hash: node.hash },
        bytes: offset(bytes.start)..offset(bytes.end),
        raw_len: *raw_len,
    };
    let spans = spans.iter().map(moved).collect();
    Ok((Whole { head, first_frame }, spans))
}

impl Pack {
    /// Checks a slice's signature and hashes, and that `author` may write each run, handing the runs to `visit` in order.
    /// They are sound only if this returns `Ok`.
    pub fn verify_slice<E: From<Refusal>>(
        &self,
        author: &Enrolment,
        mut visit: impl FnMut(u32, &Run) -> Result<(), E>,
    ) -> Result<(), E> {
        let seal = self.head.seal_of_slice().filter(|seal| seal.writer == author.id()).ok_or(NOT_OWN_RUNS);
        seal.and_then(|seal| seal.check(author)).map_err(Refusal::from)?;
        decode::visit(self, &mut |index, item| {
            let refuse = |reason| self.head.refuse(Some(index), reason);
            let Item::Run(run) = item else { return Err(refuse(NOT_OWN_RUNS).into()) };
            check_author(&run, author.role()).map_err(refuse)?;
            visit(index, &run)
        })
    }

    /// As [`Pack::visit`].
    pub(super) fn visit_slice<E: From<Refusal>>(
        &self,
        mut visit: impl FnMut(u32, Item) -> Result<(), E>,
    ) -> Result<(), E> {
        for (number, FrameSpan { node, .. }) in self.head.spans().iter().enumerate() {
            let frame = self.frame(number)?;
            if frame.tree().is_none_or(|tree| tree.root() != node.hash) {
                return Err(self.head.refuse(Some(node.leaves.start), decode::FALSE_HASH).into());
            }
            for index in node.leaves.clone() {
                visit(index, frame.item(index).map_err(|reason| self.head.refuse(Some(index), reason))?)?;
            }
        }
        Ok(())
    }
}
