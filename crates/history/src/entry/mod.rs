//! The entries of a run: patches, submissions, receipts and joins, and the plans that they cite.
//!
//! `spec/entries.md` gives every layout to the byte. Decoding checks everything that makes an entry well formed.
//! Encoding checks nothing, so whoever builds an entry from users' input keeps to [`limits`] first.

mod decimal;
mod fields;
mod labels;
pub mod limits;
mod marked_value;
mod order;
mod patch;
mod piecewise;
mod plan;
mod receipt;
mod record;
mod scan;
mod shape;
mod sketch;
mod skim;
mod spelling;
mod stamp;
mod submission;
mod suspect;
#[cfg(test)]
mod tests;
mod tie;
mod usual_order;
mod warrant;
mod words;

pub use decimal::{BadDecimal, Decimal};
pub use fields::{BadFields, Fields, FieldsRef};
pub use labels::Labels;
pub use marked_value::MarkedValue;
pub use order::{Action, RecallEnd, Resolved, Step, Voided, effect_id, key_id, order_id};
pub use patch::{Attachment, Body, Correction, Flag, Measure, Patch, Time};
pub(crate) use piecewise::{IntegerRole, Progress};
pub use plan::{BadPlan, Characteristic, Plan};
pub use receipt::{Blocker, Doubt, Named, Outcome, Receipt, Rejection};
pub(crate) use scan::{Known, Measurements, is_order, law_of, scan_in, scan_knowing};
pub use scan::{Law, Summary, scan};
pub use sketch::Sketch;
pub use spelling::{PlainField, firm_gauge, is_same_field_name, is_same_gauge, plain_gauge};
pub use stamp::{Meaning, Needs, STAMP_FIELD, STAMP_SINCE_FIELD, Stamp, Unsigned};
pub use submission::{Share, Submission};
pub use suspect::Suspect;
pub use tie::Tie;
pub(crate) use usual_order::{usual_order_id, usual_order_plan};
pub use warrant::{Credential, REGISTRAR, Unsound, Warrant};
pub use words::{Disposition, Reason, Taken, Verdict};

use crate::cbor::{Malformed, Reader, Writer};
use record::Record;

pub(crate) const SUBMISSION: u64 = 7;
const RECEIPT: u64 = 8;
const JOIN: u64 = 9;
const STAMP: u64 = 10;

/// Whether entries of this kind are patches.
#[inline]
pub(crate) fn is_patch(kind: u64) -> bool {
    kind < SUBMISSION || kind == STAMP
}

/// One entry of a lane. Its part, writer and parents are in its run's header.
#[derive(Debug, Clone, PartialEq, Eq)]
#[allow(clippy::large_enum_variant, reason = "nearly every entry is a patch, which must not allocate")]
pub enum Entry<'a> {
    Patch(Patch<'a>),
    Submission(Box<Submission>),
    Receipt(Box<Receipt>),
    /// Merges a lane's heads, and has no other effect.
    Join,
}

impl<'a> Entry<'a> {
    #[inline]
    pub fn decode(r: &mut Reader<'a>) -> Result<Self, Malformed> {
        let mut fields = Record::open(r)?;
        let entry = match fields.required(Reader::uint)? {
            SUBMISSION => Entry::Submission(Box::new(Submission::read(&mut fields)?)),
            RECEIPT => Entry::Receipt(Box::new(Receipt::read(&mut fields)?)),
            JOIN => Entry::Join,
            kind => Entry::Patch(Patch::read(kind, &mut fields)?),
        };
        fields.close()?;
        Ok(entry)
    }

    pub fn encode(&self, w: &mut Writer<'_>) {
        match self {
            Entry::Patch(patch) => patch.encode(w),
            Entry::Submission(submission) => submission.encode(w),
            Entry::Receipt(receipt) => receipt.encode(w),
            Entry::Join => record::write(w, &[&JOIN]),
        }
    }

    pub fn to_cbor(&self) -> Vec<u8> {
        let mut out = Vec::new();
        self.encode(&mut Writer::new(&mut out));
        out
    }
}
