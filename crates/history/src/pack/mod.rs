//! Packs as they travel and lie on disk: a head, then compressed frames of items.
//!
//! Each frame holds the items under one node of the seal's Merkle tree, and the head has that node's hash. So one
//! frame can be taken out, checked and proven without touching the others. A small pack is *bare*: it has no head.

mod as_sent;
mod bare;
mod builder;
pub mod compression;
mod decode;
mod frame;
mod head;
mod slice;
mod stencil;

pub use as_sent::AsSent;
pub use bare::{BARE_MARK, BARE_PACK_BYTES, BARE_UNIQUE};
pub use builder::{PackBuilder, seal_suffix, unsealed_suffix};
pub use frame::Frame;
pub use head::{FrameSpan, PackHead};
pub use slice::{SLICE_MARK, slice};

use crate::cbor::Reader;
use crate::compact::Care;
use crate::{
    CheckedGrants, Enrolment, EntryId, FleetId, Invalid, Item, Refusal, Seal, SealNumber, Signers, Tip, WriterId,
};
use bytes::Bytes;

const NOT_ENROLLED: Invalid = Invalid::Misplaced("a writer's first pack starts with its enrolment");

/// A whole pack whose head has been read. Its items and signature are not checked until [`Pack::verify`].
#[derive(Debug, Clone)]
pub struct Pack {
    head: PackHead,
    bytes: Bytes,
    tip: Option<Tip>,
    /// Of a bare pack's own runs. Its root was made from these, so nothing in it need be hashed again.
    bare_ids: Option<Vec<EntryId>>,
    /// Its writer's signature is known to be valid.
    is_signed: bool,
}

/// Takes the first pack's bytes off the front of a suffix. See [`Pack::append_to`].
pub fn take_pack(suffix: &mut Bytes) -> Result<Bytes, Invalid> {
    let len = suffix.first_chunk().map(|len| u32::from_be_bytes(*len) as usize).filter(|len| *len <= suffix.len() - 4);
    let len = len.ok_or(Invalid::Broken("the suffix ends inside a pack"))?;
    Ok(suffix.split_to(4 + len).slice(4..))
}

impl Pack {
    pub fn parse(bytes: Bytes, fleet: FleetId) -> Result<Pack, Refusal> {
        let (head, bare_ids) = PackHead::parse_with_ids(&bytes, fleet)?;
        if head.pack_len() != bytes.len() {
            return Err(head.refuse(None, Invalid::Broken("the frames do not fill the pack")));
        }
        Ok(Pack { tip: head.seal().map(Seal::tip), head, bytes, bare_ids, is_signed: false })
    }

    /// Checks many packs' signatures at once where that is quicker, so that [`Pack::verify`] need not. Each comes with
    /// its writer's enrolment.
    pub fn check_signatures<'a>(packs: impl Iterator<Item = (&'a mut Pack, &'a Enrolment)>, signers: &Signers) {
        let (mut flags, mut signed, mut rare) = (Vec::new(), Vec::new(), 0);
        // Only a plant signs often enough for a table.
        let mut packs = Vec::from_iter(packs);
        packs.sort_by_key(|(_, author)| author.role() == crate::Role::Plant);
        for (Pack { head, tip, is_signed, .. }, author) in packs {
            if let Some((seal, tip)) = head.seal().zip(tip.as_ref()).filter(|(seal, _)| seal.writer == author.id()) {
                signed.push((author.key(), &tip.id.0, &seal.signature));
                flags.push(is_signed);
                rare += usize::from(author.role() != crate::Role::Plant);
            }
        }
        flags
            .into_iter()
            .zip(signers.confirm_after_rare(&signed, rare))
            .for_each(|(is_signed, is_valid)| *is_signed = is_valid);
    }

    /// Where its seal stands.
    pub fn tip(&self) -> Option<Tip> {
        self.tip
    }

    pub fn head(&self) -> &PackHead {
        &self.head
    }

    pub fn seal(&self) -> Option<&Seal> {
        self.head.seal()
    }

    pub fn bytes(&self) -> &Bytes {
        &self.bytes
    }

    pub fn frame(&self, index: usize) -> Result<Frame, Refusal> {
        self.head.frame(index, &self.bytes[self.head.spans()[index].bytes.clone()])
    }

    /// The first item, unchecked.
    pub fn first_item(&self) -> Result<Option<Item>, Refusal> {
        let first = || self.frame(0)?.item(0).map_err(|reason| self.head.refuse(Some(0), reason));
        (!self.head.spans().is_empty()).then(first).transpose()
    }

    /// All items, checked against the head's hashes but not against a signature.
    pub fn items(&self) -> Result<Vec<Item>, Refusal> {
        let mut items = Vec::new();
        self.visit::<Refusal>(|_, item| {
            items.push(item);
            Ok(())
        })?;
        Ok(items)
    }

    /// As [`Pack::items`], one at a time with its index. The items are sound only if this returns `Ok`.
    pub fn visit<E: From<Refusal>>(&self, mut visit: impl FnMut(u32, Item) -> Result<(), E>) -> Result<(), E> {
        match self.as_sent() {
            Some(stored) => self.head.visit_as_sent(stored, Care::Checking, visit),
            None if self.head.whole.is_some() => self.visit_slice(visit),
            None => decode::visit(self, &mut visit),
        }
    }

    /// The same for a pack that was verified earlier, which may spare it some checks.
    pub fn revisit<E: From<Refusal>>(&self, visit: impl FnMut(u32, Item) -> Result<(), E>) -> Result<(), E> {
        match self.as_sent() {
            Some(stored) => self.head.visit_as_sent(stored, Care::Trusting, visit),
            None => self.visit(visit),
        }
    }

    /// The writer, part and entries' bytes of each run in a pack that was verified earlier. It checks no hash.
    pub fn skim(&self, mut visit: impl FnMut(WriterId, &str, &[u8])) -> Result<(), Refusal> {
        self.skim_with_headers(|writer, header, entries| visit(writer, &header.part, entries))
    }

    /// The same with each run's whole header.
    pub fn skim_with_headers(&self, mut visit: impl FnMut(WriterId, &crate::Header, &[u8])) -> Result<(), Refusal> {
        let Some(stored) = self.as_sent() else {
            return self.head.spans().iter().try_for_each(|span| self.skim_frame(span, &mut visit));
        };
        self.head.visit_as_sent(stored, Care::RunsAlone, |_, item| {
            item.run().inspect(|run| visit(run.writer(), run.header(), run.entry_bytes()));
            Ok(())
        })
    }

    /// The part of each run, for a small share of what [`Pack::skim`] costs, since it expands no measurements. That relies on a
    /// stencil's rows being measurements, which no reader checks. So it is only for choosing what to cache.
    pub fn skim_parts(&self, mut visit: impl FnMut(&str)) -> Result<(), Refusal> {
        if self.as_sent().is_some() {
            return self.skim(|_, part, _| visit(part));
        }
        for span in self.head.spans() {
            let parts = stencil::literal_parts(&self.bytes[span.bytes.clone()], span.raw_len);
            match parts.filter(|parts| parts.len() == span.node.leaves.len()) {
                Some(parts) => parts.iter().for_each(|part| visit(part)),
                None => self.skim_frame(span, |_, header, _| visit(&header.part))?,
            }
        }
        Ok(())
    }

    fn skim_frame(
        &self,
        span: &FrameSpan,
        mut visit: impl FnMut(WriterId, &crate::Header, &[u8]),
    ) -> Result<(), Refusal> {
        let raw = self.head.expand(span, &self.bytes[span.bytes.clone()])?;
        let mut r = Reader::new(&raw);
        while !r.is_done() {
            Item::skim(&mut r, self.head.writer_of_runs(), &mut visit)?;
        }
        Ok(())
    }

    /// The checked enrolment that a writer's first pack starts with; none for any other pack.
    pub fn own_enrolment(&self) -> Result<Option<Enrolment>, Refusal> {
        let Some(seal) = self.seal().filter(|seal| seal.number == SealNumber(1)) else { return Ok(None) };
        match self.first_item()? {
            Some(Item::Enrolment(own)) if own.id() == seal.writer => own.check(seal.fleet).map(|()| Some(own)),
            _ => Err(NOT_ENROLLED),
        }
        .map_err(|reason| self.head.refuse(Some(0), reason))
    }

    /// Checks the signature, each hash, each enrolment and the sealer's right to each item, handing the items to
    /// `visit` in order. The pack is valid only if this returns `Ok`.
    ///
    /// `author` is the sealer's checked enrolment (for a first pack, from [`Pack::own_enrolment`]), or none for an
    /// unsealed pack. Foreign runs are the caller's to check, with a [`ProofChecker`](crate::ProofChecker) and
    /// [`vouch`](crate::vouch).
    pub fn verify<E: From<Refusal>>(
        &self,
        author: Option<&Enrolment>,
        mut visit: impl FnMut(u32, Item) -> Result<(), E>,
    ) -> Result<(), E> {
        assert_eq!(self.seal().is_some(), author.is_some(), "a sealed pack, and no other, has an author");
        if let Some((seal, author)) = self.seal().zip(author) {
            let checked = if self.is_signed { seal.check_all_but_signature(author) } else { seal.check(author) };
            checked.map_err(|reason| self.refuse_seal(reason))?;
        }
        // A node that already knows the writer must refuse the same first packs as one that does not.
        let newcomer = self.seal().filter(|seal| seal.number == SealNumber(1)).map(|seal| seal.writer);
        if newcomer.is_some() && self.head.spans().is_empty() {
            return Err(self.head.refuse(Some(0), NOT_ENROLLED).into());
        }
        let mut checked = CheckedGrants::default();
        self.visit(|index, item| {
            let refuse = |reason| self.head.refuse(Some(index), reason);
            item.check_sealer(author.map(Enrolment::role)).map_err(refuse)?;
            let enrolment = if let Item::Enrolment(enrolment) = &item { Some(enrolment) } else { None };
            if index == 0 && newcomer.is_some() && enrolment.map(Enrolment::id) != newcomer {
                return Err(refuse(NOT_ENROLLED).into());
            }
            if let Some(enrolment) = enrolment.filter(|enrolment| Some(*enrolment) != author) {
                enrolment.check_among(self.head.fleet(), &mut checked).map_err(refuse)?;
            }
            visit(index, item)
        })
    }

    /// Only its signature covers a bare pack's items, so damage to them shows there first.
    fn refuse_seal(&self, reason: Invalid) -> Refusal {
        match reason {
            Invalid::Signature(_) if self.bytes[0] == BARE_MARK => self.items().err().unwrap_or_else(|| {
                self.head.refuse(None, Invalid::Broken("the seal's signature does not match the hash of the items"))
            }),
            reason => self.head.refuse(None, reason),
        }
    }

    /// Appends the pack to a suffix: its length in 4 big-endian bytes, then its bytes.
    pub fn append_to(&self, suffix: &mut Vec<u8>) {
        suffix.extend_from_slice(&(self.bytes.len() as u32).to_be_bytes());
        suffix.extend_from_slice(&self.bytes);
    }
}
