//! A *plain page*, from format 3 on: copies of some runs that are too scattered to be read from the volume, such as orders.
//!
//! The runs and their proofs are compressed apart. So judging an order expands no proof, and parses only its own lane's runs.

use crate::block::{RAW_BYTES_MAX, kind};
use crate::{BookRun, Error, ItemAt, PackAt, Proofs, Result};
use bytes::Bytes;
use std::ops::Range;
use std::sync::OnceLock;
use twinlaw_history::cbor::{Codec, Reader, Writer};
use twinlaw_history::{Proof, Run, Tip, WriterId, compact};

/// Byte strings, end to end.
struct Records {
    raw: Bytes,
    contents: Vec<Range<u32>>,
}

impl Records {
    fn parse(r: &mut Reader<'_>) -> Result<Records> {
        let raw = Bytes::from(compact::expand(r, RAW_BYTES_MAX)?.into_owned());
        let (mut r, mut contents) = (Reader::new(&raw), Vec::new());
        while !r.is_done() {
            let len = r.bytes()?.len();
            contents.push((r.offset() - len) as u32..r.offset() as u32);
        }
        Ok(Records { raw, contents })
    }

    fn get(&self, index: u32) -> Result<&[u8]> {
        let range = self.contents.get(index as usize).ok_or_else(|| Error::Format("a page lacks a run".to_owned()))?;
        Ok(&self.raw[range.start as usize..range.end as usize])
    }
}

pub(crate) struct PlainPage {
    runs: Records,
    stored_proofs: Bytes,
    proofs: OnceLock<Records>,
}

impl PlainPage {
    /// Adds a run's record to `runs`, and its proof's to `proofs`. `holder` is the seal of the pack that has the run.
    pub fn add_records(
        (at, holder): (ItemAt, (WriterId, Tip)),
        (run, proof): (&Run, &Option<Proof>),
        [runs, proofs]: [&mut Vec<u8>; 2],
    ) {
        let mut record = Vec::with_capacity(run.bytes().len().max(512) + 128);
        let adopted = Some(run.writer()).filter(|writer| *writer != holder.0);
        Writer::new(&mut record).put(&at.pack.index).put(&at.item).put(&holder).put(&adopted);
        record.extend_from_slice(run.bytes());
        Writer::new(runs).bytes(&record);
        record.clear();
        Writer::new(&mut record).put(proof);
        Writer::new(proofs).bytes(&record);
    }

    /// A block with the records of some runs, and those of their proofs.
    pub fn block(runs: &[u8], proofs: &[u8]) -> Vec<u8> {
        let mut bytes = crate::block::squeezed(kind::PLAIN_PAGE, runs);
        compact::squeeze(proofs, &mut Writer::new(&mut bytes));
        bytes
    }

    pub fn parse(body: &[u8]) -> Result<PlainPage> {
        let mut r = Reader::new(body);
        let runs = Records::parse(&mut r)?;
        Ok(PlainPage { runs, stored_proofs: Bytes::copy_from_slice(r.rest()), proofs: OnceLock::new() })
    }

    /// The bytes that this build would write for it.
    pub fn encoded_anew(&self) -> Result<Vec<u8>> {
        Ok(PlainPage::block(&self.runs.raw, &self.proofs()?.raw))
    }

    fn proofs(&self) -> Result<&Records> {
        if let Some(proofs) = self.proofs.get() {
            return Ok(proofs);
        }
        let mut r = Reader::new(&self.stored_proofs);
        let proofs = Records::parse(&mut r)?;
        r.finish()?;
        Ok(self.proofs.get_or_init(|| proofs))
    }

    /// The run with this index in the page, which is of this era.
    pub fn run(&self, era: u32, index: u32, proofs: Proofs) -> Result<BookRun> {
        let r = &mut Reader::new(self.runs.get(index)?);
        let at = ItemAt { pack: PackAt { era, index: Codec::decode(r)? }, item: Codec::decode(r)? };
        let (holder, adopted): ((WriterId, Tip), Option<WriterId>) = (Codec::decode(r)?, Codec::decode(r)?);
        // A copy, or a run that stays in some cache would keep its whole page in memory.
        let run = Run::parse(adopted.unwrap_or(holder.0), Bytes::copy_from_slice(r.rest()))?;
        let proof = if proofs == Proofs::With { self.proof(index)? } else { None };
        Ok(BookRun { at, run, proof, holder: Some(holder) })
    }

    pub fn proof(&self, index: u32) -> Result<Option<Box<Proof>>> {
        Ok(Codec::from_cbor(self.proofs()?.get(index)?)?)
    }

    /// Expanded proofs take about twice their stored size.
    pub fn size_bytes(&self) -> usize {
        self.runs.raw.len() + 2 * size_of_val(&self.runs.contents[..]) + 3 * self.stored_proofs.len()
    }
}
