//! Checking all of a suffix that needs neither a lock nor its causes.

use super::vouching::{self, Loose};
use super::{Facts, Link, Mention, SealFacts, Spool, SuffixId, Verified};
use crate::{Error, Missing, Result, Snapshot, limits};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use twinlaw_history::*;

/// Who made a suffix.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Source {
    Peer,
    /// This node has just sealed it. Its signatures are not checked, and it may end on a seal that says more follows.
    Own,
}

pub(super) struct Verifier {
    pub held: Snapshot,
    /// Of the packs so far, before compression.
    pub raw_bytes: u64,
    id: SuffixId,
    facts: Facts,
    enrolments: BTreeMap<WriterId, Enrolment>,
    proofs: ProofChecker,
    loose: Vec<Loose>,
    seals: Vec<SealFacts>,
}

/// Refuses a suffix of this size that holds more before compression than `base_bytes` allows.
pub(super) fn check_expansion(raw_bytes: u64, size_bytes: u64, base_bytes: u64) -> Result<()> {
    let limit = base_bytes + limits::SUFFIX_RAW_FACTOR * size_bytes;
    Error::check_limit("bytes before compression in a suffix of this size", raw_bytes, limit)
}

/// A shift has no limit of its own, since release 0.1.0 sealed a backlog of any length as one.
fn check_raw_bytes(packs: impl Iterator<Item = Result<(Option<SealId>, u64)>>, size_bytes: u64) -> Result<()> {
    let (mut loose_bytes, mut all_bytes, mut seals) = (0, 0, BTreeSet::new());
    for pack in packs {
        let (seal, raw_bytes) = pack?;
        loose_bytes = if seal.is_some_and(|seal| seals.insert(seal)) { 0 } else { loose_bytes + raw_bytes };
        all_bytes += raw_bytes;
        check_expansion(loose_bytes, size_bytes, limits::SUFFIX_RAW_BYTES)?;
        check_expansion(all_bytes, size_bytes, limits::SUFFIX_ALL_RAW_BYTES)?;
    }
    Ok(())
}

/// As [`verify`] for each, from peers. The signatures of their first packs are checked together.
pub(crate) fn verify_all(held: &Snapshot, spools: Vec<Arc<Spool>>) -> Vec<Result<Verified>> {
    let first_pack =
        |spool: &Arc<Spool>| parse(held, spool, spool.in_memory_bytes().and(spool.spans_from(0).next())?).ok();
    let mut firsts: Vec<_> = spools.iter().map(first_pack).collect();
    let signed = firsts.iter_mut().flatten().filter_map(|pack| {
        let author = held.enrolment(pack.seal()?.writer)?;
        Some((pack, author))
    });
    Pack::check_signatures(signed, &held.shared.signers);
    spools.into_iter().zip(firsts).map(|(spool, first)| verify(held, spool, Source::Peer, first)).collect()
}

fn parse(held: &Snapshot, spool: &Arc<Spool>, span: Result<(u64, usize)>) -> Result<Pack> {
    Ok(Pack::parse(span.and_then(|(offset, len)| spool.share(offset, len))?, held.fleet())?)
}

/// `first` is the spool's first pack, if that has been parsed.
pub(crate) fn verify(held: &Snapshot, spool: Arc<Spool>, source: Source, mut first: Option<Pack>) -> Result<Verified> {
    let mut verifier = Verifier::new(held.clone());
    let mut is_limited = source == Source::Peer;
    for span in spool.spans_from(0) {
        let pack = first.take().map_or_else(|| parse(held, &spool, span), Ok)?;
        // One pack cannot pass this limit, and a suffix of one pack is the common case.
        if verifier.facts.end() > 0 && std::mem::take(&mut is_limited) {
            let sized = |head: PackHead| (head.seal().map(Seal::id), super::spool::raw_bytes_of(&head));
            check_raw_bytes(spool.heads(held.fleet()).map(|head| head.map(sized)), spool.len())?;
        }
        verifier.pack(&pack, source)?;
    }
    if source == Source::Peer {
        check_ending(&verifier.facts)?;
    }
    verifier.finish(spool)
}

fn enrolment<'a>(
    held: &'a Snapshot,
    earlier: &'a BTreeMap<WriterId, Enrolment>,
    id: WriterId,
) -> Result<&'a Enrolment> {
    held.enrolment(id).or_else(|| earlier.get(&id)).ok_or(Error::Missing(Missing::Enrolment(id)))
}

impl Verifier {
    pub fn new(held: Snapshot) -> Verifier {
        let facts = Facts::new(held.keys(), held.fleet());
        let (id, enrolments, proofs, loose, seals) = Default::default();
        Verifier { held, raw_bytes: 0, id, facts, enrolments, proofs, loose, seals }
    }

    /// For the answer to a work list.
    pub fn of_answer(held: Snapshot) -> Verifier {
        let mut verifier = Verifier::new(held);
        verifier.facts.limit_bytes = limits::ANSWER_FACT_BYTES;
        verifier
    }

    /// Makes room for this many foreign runs. Room that is not used costs nothing, and growing would copy to new pages.
    pub fn reserve(&mut self, runs: usize) {
        self.facts.runs.reserve(runs);
        self.facts.parents.reserve(runs);
    }

    pub fn begin(&mut self, pack: &Pack) -> Result<()> {
        self.id.add(pack.head());
        self.raw_bytes += super::spool::raw_bytes_of(pack.head());
        self.facts.begin_pack(pack)
    }

    pub fn finish(self, spool: Arc<Spool>) -> Result<Verified> {
        vouching::check(&self.facts, &self.loose)?;
        Ok(Verified::new(self.facts, spool, self.id.finish(), self.seals))
    }

    fn pack(&mut self, pack: &Pack, source: Source) -> Result<()> {
        if source == Source::Peer {
            pack.check_may_travel()?;
        }
        let author = match (pack.own_enrolment()?, pack.seal()) {
            (None, Some(seal)) => match enrolment(&self.held, &self.enrolments, seal.writer) {
                Ok(author) => Some(author.clone()),
                Err(missing) => return Err(self.check_stranger(pack, seal).map_or_else(Error::from, |()| missing)),
            },
            (own, _) => own,
        };
        self.begin(pack)?;
        if let (Some(Link { writer, tip, previous, more }), Some(author)) =
            (self.facts.packs.last().and_then(|pack| pack.seal), &author)
        {
            self.seals.push(SealFacts { writer, role: author.role(), tip, previous, more });
        }
        let Some(own) = author.as_ref().filter(|_| source == Source::Own) else {
            return pack.verify(author.as_ref(), |index, item| self.item(pack, index, item));
        };
        pack.visit(|index, item| {
            item.check_sealer(Some(own.role())).map_err(|reason| pack.head().refuse(Some(index), reason))?;
            self.item(pack, index, item)
        })
    }

    /// Refuses a pack of an unknown writer if no enrolment that is yet to come can make it valid.
    fn check_stranger(&self, pack: &Pack, seal: &Seal) -> Result<(), Refusal> {
        let refuse = |reason| Err(pack.head().refuse(None, Invalid::Broken(reason)));
        if seal.previous_tip().is_some_and(|tip| self.is_anothers(seal.writer, tip)) {
            return refuse("a seal follows another writer's");
        }
        // Ids are hashes, so no two real ones agree in three quarters of their bytes.
        let is_alike =
            |known: &Enrolment| known.id().0.iter().zip(seal.writer.0).filter(|(a, b)| *a == b).count() >= 24;
        if self.held.enrolments().chain(self.enrolments.values()).any(is_alike) {
            return refuse("a seal's writer is a damaged copy of a known writer's id");
        }
        pack.visit(|_, _| Ok(()))
    }

    /// Whether this seal is known to be of another writer.
    fn is_anothers(&self, writer: WriterId, tip: Tip) -> bool {
        let log = self.held.log_alone();
        let mut others = self.held.enrolments().map(Enrolment::id).filter(|other| *other != writer);
        self.seals.iter().any(|seal| seal.tip == tip && seal.writer != writer)
            || others.any(|other| log.holds_seal(other, tip).is_yes())
    }

    fn item(&mut self, pack: &Pack, index: u32, item: Item) -> Result<()> {
        match &item {
            Item::Enrolment(enrolment) => drop(self.enrolments.insert(enrolment.id(), enrolment.clone())),
            Item::Foreign { run, proof } => {
                let author = enrolment(&self.held, &self.enrolments, run.writer())?;
                self.proofs.check(run, proof.as_deref(), author).map_err(|why| pack.head().refuse(Some(index), why))?;
                self.loose.resize_with(1, Loose::default);
                let before_bytes = self.loose[0].size_bytes();
                self.loose[0].push(self.facts.runs.len(), run, proof.is_some(), &[]);
                self.facts.grow(self.loose[0].size_bytes() - before_bytes)?;
            }
            _ => {}
        }
        self.facts.add(index, item)
    }

    /// Takes in all the checked items of the pack that began last.
    pub fn take_items(&mut self, facts: Facts, mut loose: Loose) -> Result<()> {
        for (_, mention) in &facts.packs[0].mentions {
            if let Mention::Enrolment(enrolment) = mention {
                self.enrolments.insert(enrolment.id(), (**enrolment).clone());
            }
        }
        for author in facts.authors.difference(&self.facts.authors) {
            enrolment(&self.held, &self.enrolments, *author)?;
        }
        loose.first = self.facts.runs.len();
        self.facts.take_items(facts);
        self.facts.grow(loose.size_bytes())?;
        self.loose.push(loose);
        Ok(())
    }
}

/// A shift is all or nothing, so no chain may stop at a seal that says more follows.
fn check_ending(facts: &Facts) -> Result<(), Refusal> {
    let seals = || facts.packs.iter().enumerate().filter_map(|(index, pack)| Some((index, pack.seal?)));
    let mut open: BTreeMap<_, _> =
        seals().filter(|(_, seal)| seal.more).map(|(pack, seal)| ((seal.writer, seal.tip), pack)).collect();
    // A pack may stand in a suffix twice, the second time after the one that follows it.
    seals().for_each(|(_, seal)| _ = seal.previous.map(|previous| open.remove(&(seal.writer, previous))));
    let unfinished = Invalid::Broken("the seal says that more follows, but the suffix ends there");
    open.into_values().min().map_or(Ok(()), |pack| Err(facts.refusal(pack, None, unfinished)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_long_shift_may_expand_further_than_unsealed_or_repeated_packs() {
        let is_taken = |packs: u16, seal: fn(u16) -> Option<u16>| {
            let id = |number: u16| SealId(Domain::Photo.hash(&number.to_be_bytes()));
            check_raw_bytes((0..packs).map(|pack| Ok((seal(pack).map(id), 64 << 20))), 1000).is_ok()
        };
        assert!(is_taken(256, Some) && !is_taken(257, Some));
        assert!(is_taken(16, |_| None) && !is_taken(17, |_| None));
        assert!(is_taken(17, |_| Some(0)) && !is_taken(18, |_| Some(0)));
    }
}
