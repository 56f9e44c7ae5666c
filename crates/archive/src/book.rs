//! A book: an era's runs with their proofs, sorted by part, so that a lane takes a few reads and not one for each tick.
//! Before format 3 its pages are *compact*, as here. Later ones are [plain](crate::page).

use crate::block::{kind, squeezed};
use crate::{Error, ItemAt, PackAt, Result};
use std::cmp::Ordering;
use std::ops::Range;
use std::sync::Arc;
use twinlaw_history::cbor::{Codec, Reader};
use twinlaw_history::compact::{self, Care, Proven};
use twinlaw_history::{FleetId, Invalid, Proof, Run, Tip, WriterId, cbor_struct};

/// A run, and where the archive has it.
#[derive(Debug, Clone)]
pub struct BookRun {
    pub at: ItemAt,
    pub run: Run,
    /// An adopted run has the one that it came with, if any. A read [without proofs](crate::Proofs) may leave it out.
    pub proof: Option<Box<Proof>>,
    /// The seal of its pack. A compact page has it only if that is not the one in the proof.
    pub(crate) holder: Option<(WriterId, Tip)>,
}

impl BookRun {
    /// About how much memory it holds. A run's header is also kept decoded.
    pub(crate) fn size_bytes(&self) -> usize {
        size_of::<BookRun>() + self.run.header_bytes().len() + raw_bytes(self)
    }

    /// The seal of the pack that it is in.
    pub fn holder(&self) -> (WriterId, Tip) {
        let own = || self.proof.as_ref().map(|proof| (proof.seal.writer, proof.seal.tip()));
        self.holder.or_else(own).expect("a page has only runs of sealed packs")
    }
}

/// What a page has besides its runs in compact form.
struct Margin {
    era: u32,
    writers: Vec<WriterId>,
    packs: Vec<u32>,
    items: Vec<u32>,
    adopters: Vec<Option<(WriterId, Tip)>>,
}
cbor_struct!(Margin { era, writers, packs, items, adopters });

fn unplaced() -> Error {
    Error::Format("a page lacks a place or a seal for a run".to_owned())
}

impl Margin {
    /// With the rest of the page.
    fn parse(body: &[u8]) -> Result<(Margin, &[u8])> {
        let mut r = Reader::new(body);
        Ok((Margin::from_cbor(&compact::expand(&mut r, compact::CHUNK_BYTES_MAX)?)?, r.rest()))
    }

    fn placed(&self, index: usize, (run, proof): Proven) -> Result<BookRun> {
        let facts = self.packs.get(index).zip(self.items.get(index)).zip(self.adopters.get(index));
        let ((&index, &item), &adopter) =
            facts.filter(|(_, it)| proof.is_some() || it.is_some()).ok_or_else(unplaced)?;
        Ok(BookRun { at: ItemAt { pack: PackAt { era: self.era, index }, item }, run, proof, holder: adopter })
    }
}

/// One block of a book. Its runs ascend by part, and then by where they are.
#[derive(Clone)]
pub struct Page(pub(crate) Arc<[BookRun]>);

impl Page {
    /// The runs of one part.
    pub fn lane(&self, part: &str) -> &[BookRun] {
        &self.0[self.range_of(part)]
    }

    pub(crate) fn range_of(&self, part: &str) -> Range<usize> {
        let start = self.0.partition_point(|it| it.run.part() < part);
        start..start + self.0[start..].partition_point(|it| it.run.part() == part)
    }

    /// A block with some of one era's runs. It has been decoded again, since a plant may drop its packs on its strength.
    pub(crate) fn block(runs: &[&BookRun], fleet: FleetId) -> Result<Vec<u8>> {
        let proven: Vec<Proven> = runs.iter().map(|it| (it.run.clone(), it.proof.clone())).collect();
        let compact::Body { bytes: body, writers, .. } = compact::encode(&proven);
        let (packs, items) = runs.iter().map(|it| (it.at.pack.index, it.at.item)).unzip();
        let adopters = runs.iter().map(|it| it.holder).collect();
        let margin = Margin { era: runs[0].at.pack.era, writers, packs, items, adopters };
        let mut bytes = squeezed(kind::PAGE, &margin.to_cbor());
        bytes.extend(body);
        fn facts(it: &BookRun) -> impl PartialEq {
            (it.at, it.run.last(), &it.proof, it.holder)
        }
        let is_same = Page::parse(&bytes[1..], fleet)?.0.iter().map(facts).eq(runs.iter().copied().map(facts));
        if is_same { Ok(bytes) } else { Err(Error::NotAnEra("its runs do not read back from their page")) }
    }

    pub(crate) fn parse(body: &[u8], fleet: FleetId) -> Result<Page> {
        let (margin, body) = Margin::parse(body)?;
        let runs = compact::decode(body, &margin.writers, fleet)?;
        if [margin.packs.len(), margin.items.len(), margin.adopters.len()] != [runs.len(); 3] {
            return Err(unplaced());
        }
        runs.into_iter().enumerate().map(|(index, run)| margin.placed(index, run)).collect::<Result<_>>().map(Page)
    }

    /// The same page with only one part's runs. It does not check those before them, and stops after them.
    pub(crate) fn parse_lane(body: &[u8], fleet: FleetId, part: &str) -> Result<Page> {
        let ((margin, body), mut passed, mut runs) = (Margin::parse(body)?, 0, Vec::new());
        let visited = compact::visit(body, &margin.writers, fleet, Care::Trusting, |(run, proof), _| {
            match run.part().cmp(part) {
                Ordering::Less => passed += 1,
                Ordering::Equal => runs.push((Run::parse(run.writer(), run.bytes().clone())?, proof)),
                Ordering::Greater => return Err(None::<Invalid>),
            }
            Ok(())
        });
        visited.err().flatten().map_or(Ok(()), Err)?;
        (passed..).zip(runs).map(|(index, run)| margin.placed(index, run)).collect::<Result<_>>().map(Page)
    }

    pub(crate) fn size_bytes(&self) -> usize {
        self.0.iter().map(BookRun::size_bytes).sum()
    }
}

/// As [`compact::size_bytes`], but the same on every machine, since it decides where pages end.
pub(crate) fn raw_bytes(it: &BookRun) -> usize {
    const PROOF_BYTES: usize = 256;
    it.run.bytes().len() + it.proof.as_ref().map_or(0, |proof| PROOF_BYTES + 32 * proof.path.len())
}
