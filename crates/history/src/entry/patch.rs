use super::limits::{MAX_DELTA, MAX_IDS, MAX_PHOTO_BYTES, MAX_ROW_MARK};
use super::record::{self, Field, Record, maybe, name, positive, set, text, unless_zero};
use super::{Decimal, FieldsRef, Stamp, Tie, Verdict};
use crate::cbor::{Codec, Malformed, Reader, Writer};
use crate::{EntryId, PhotoId};

/// A claimed time, in milliseconds since 1970 began in UTC. It never orders entries.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Default)]
pub struct Time(i64);

impl Time {
    /// The first millisecond of the year 1, and the last of 9998.
    pub(super) const RANGE_MS: std::ops::RangeInclusive<i64> = -62_135_596_800_000..=253_370_764_799_999;

    /// `None` outside the years 1 to 9998.
    #[inline]
    pub fn from_unix_ms(ms: i64) -> Option<Self> {
        Self::RANGE_MS.contains(&ms).then_some(Time(ms))
    }

    /// For a clock's reading: a wrong clock must not stop a shift.
    pub fn saturating_from_unix_ms(ms: i64) -> Self {
        Time(ms.clamp(*Self::RANGE_MS.start(), *Self::RANGE_MS.end()))
    }

    pub fn unix_ms(self) -> i64 {
        self.0
    }
}

impl Codec for Time {
    fn encode(&self, w: &mut Writer<'_>) {
        w.int(self.0);
    }

    #[inline(always)]
    fn decode(r: &mut Reader<'_>) -> Result<Self, Malformed> {
        Time::from_unix_ms(r.int()?).ok_or_else(|| r.expected("a time in the years 1 to 9998"))
    }
}

/// What a tablet records.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Patch<'a> {
    pub at: Time,
    pub by: Option<&'a str>,
    pub source: Option<&'a str>,
    pub fields: FieldsRef<'a>,
    /// Of a file's row that has its own time of day, and otherwise 0. Patches with one mark are copies.
    pub row_mark: u64,
    pub body: Body<'a>,
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Body<'a> {
    Measure(Measure<'a>),
    Flag(Flag<'a>),
    Note {
        text: &'a str,
        attachment: Option<Attachment<'a>>,
    },
    Tag {
        tag: &'a str,
    },
    /// `adds` are the `tag` patches that the writer saw, ascending.
    Untag {
        tag: &'a str,
        adds: Vec<EntryId>,
    },
    Count {
        counter: &'a str,
        delta: i64,
    },
    Correct(Correction<'a>),
    Stamp(Box<Stamp>),
}

/// It has a value, a verdict or both.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Default)]
pub struct Measure<'a> {
    pub characteristic: &'a str,
    pub value: Option<Decimal>,
    pub gauge: Option<&'a str>,
    pub unit: Option<&'a str>,
    pub verdict: Option<Verdict>,
    pub sample: Option<&'a str>,
    pub lower: Option<Decimal>,
    pub upper: Option<Decimal>,
    /// Present if it is a further value of another measurement.
    pub tie: Option<Tie>,
    /// How many measurements are tied to it.
    pub further_count: u32,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Default)]
pub struct Flag<'a> {
    pub code: &'a str,
    pub text: &'a str,
    pub reference: Option<&'a str>,
    pub severity: Option<&'a str>,
    pub characteristic: Option<&'a str>,
    pub attachment: Option<Attachment<'a>>,
}

/// With neither a value nor a verdict, it withdraws its target.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Correction<'a> {
    pub target: EntryId,
    pub text: &'a str,
    pub value: Option<Decimal>,
    pub verdict: Option<Verdict>,
    /// Of a fix: one more than the greatest that its tablet saw for the target. It is 0 before schema 4.
    pub number: u32,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Attachment<'a> {
    pub name: &'a str,
    pub media_type: &'a str,
    pub photo: PhotoId,
    pub length_bytes: u64,
}

impl<'a> Body<'a> {
    /// The `kind` that users type.
    pub fn kind(&self) -> &'static str {
        match self {
            Body::Stamp(_) => "stamp",
            _ => ["measure", "flag", "note", "tag", "untag", "count", "correct"][self.number() as usize],
        }
    }

    #[inline]
    pub fn attachment(&self) -> Option<&Attachment<'a>> {
        match self {
            Body::Flag(Flag { attachment, .. }) | Body::Note { attachment, .. } => attachment.as_ref(),
            _ => None,
        }
    }

    /// What follows the patch's fields: a measurement's tie and count, or a fix's number.
    fn additions(&self) -> (Option<Tie>, u32) {
        match self {
            Body::Measure(measure) => (measure.tie, measure.further_count),
            Body::Correct(correction) => (None, correction.number),
            _ => (None, 0),
        }
    }

    fn number(&self) -> u64 {
        match self {
            Body::Measure(_) => 0,
            Body::Flag(_) => 1,
            Body::Note { .. } => 2,
            Body::Tag { .. } => 3,
            Body::Untag { .. } => 4,
            Body::Count { .. } => 5,
            Body::Correct(_) => 6,
            Body::Stamp(_) => super::STAMP,
        }
    }
}

impl<'a> Patch<'a> {
    /// With no author, source or fields.
    pub fn new(at: Time, body: Body<'a>) -> Self {
        Patch { at, by: None, source: None, fields: FieldsRef::default(), row_mark: 0, body }
    }

    /// The first schema that has all that it says.
    pub fn schema(&self) -> u64 {
        match self.body {
            Body::Stamp(_) => 6,
            _ if self.fields.is_empty() && self.body.additions() == (None, 0) && self.row_mark == 0 => 1,
            _ => 4,
        }
    }

    /// Writes the patch as an entry.
    pub fn encode(&self, w: &mut Writer<'_>) {
        let ((tie, number), row_mark) = (self.body.additions(), Some(self.row_mark).filter(|mark| *mark != 0));
        let last: [&dyn Field; 5] =
            [&maybe(&self.source), &self.fields, &maybe(&tie), &unless_zero(&number), &maybe(&row_mark)];
        let mut write = |fields: &[&dyn Field]| {
            record::write_between(w, &[&self.body.number(), &self.at, &maybe(&self.by)], fields, &last);
        };
        match &self.body {
            Body::Measure(m) => write(&[
                &m.characteristic,
                &maybe(&m.value),
                &maybe(&m.gauge),
                &maybe(&m.unit),
                &maybe(&m.verdict),
                &maybe(&m.sample),
                &maybe(&m.lower),
                &maybe(&m.upper),
            ]),
            Body::Flag(f) => write(&[
                &f.code,
                &f.text,
                &maybe(&f.reference),
                &maybe(&f.severity),
                &maybe(&f.characteristic),
                &maybe(&f.attachment),
            ]),
            Body::Note { text, attachment } => write(&[text, &maybe(attachment)]),
            Body::Tag { tag } => write(&[tag]),
            Body::Untag { tag, adds } => write(&[tag, adds]),
            Body::Count { counter, delta } => write(&[counter, delta]),
            Body::Correct(c) => write(&[&c.target, &c.text, &maybe(&c.value), &maybe(&c.verdict)]),
            Body::Stamp(stamp) => write(&[stamp]),
        }
    }

    #[inline(always)]
    pub(super) fn read(kind: u64, f: &mut Record<'_, 'a>) -> Result<Self, Malformed> {
        f.check(super::is_patch(kind), "a known kind of entry")?;
        let (at, by) = (f.required(Time::decode)?, f.optional(name)?);
        let body = if kind == 0 { Body::Measure(Measure::read(f)?) } else { Body::read_other(kind, f)? };
        let mut patch = Patch { by, source: f.optional(name)?, ..Patch::new(at, body) };
        if !f.is_done() {
            patch.read_additions(f)?;
        }
        Ok(patch)
    }

    #[inline(never)]
    fn read_additions(&mut self, f: &mut Record<'_, 'a>) -> Result<(), Malformed> {
        self.fields = f.optional(FieldsRef::read)?.unwrap_or_default();
        let (tie, number) = (f.optional(Tie::decode)?, f.optional(positive)?.unwrap_or(0));
        let row_mark = f.optional(Reader::uint)?;
        f.check(row_mark.is_none_or(|mark| (1..=MAX_ROW_MARK).contains(&mark)), "a row mark from 1 to 2^62")?;
        self.row_mark = row_mark.unwrap_or(0);
        match &mut self.body {
            Body::Measure(measure) => (measure.tie, measure.further_count) = (tie, number),
            Body::Correct(correction) if !correction.is_withdrawal() => correction.number = number,
            _ => {}
        }
        f.check(
            self.body.additions() == (tie, number),
            "a tie only in a measurement, and a number only there or in a fix",
        )
    }
}

impl Correction<'_> {
    pub fn is_withdrawal(&self) -> bool {
        self.value.is_none() && self.verdict.is_none()
    }
}

impl<'a> Measure<'a> {
    #[inline(always)]
    fn read(f: &mut Record<'_, 'a>) -> Result<Self, Malformed> {
        let measure = Measure {
            characteristic: f.required(name)?,
            value: f.optional(Decimal::decode)?,
            gauge: f.optional(name)?,
            unit: f.optional(name)?,
            verdict: f.optional(Verdict::decode)?,
            sample: f.optional(name)?,
            lower: f.optional(Decimal::decode)?,
            upper: f.optional(Decimal::decode)?,
            tie: None,
            further_count: 0,
        };
        f.check(measure.value.is_some() || measure.verdict.is_some(), "a measurement with a value or a verdict")?;
        Ok(measure)
    }
}

impl<'a> Body<'a> {
    /// Kept out of line, so that the loop over measurements stays small.
    #[inline(never)]
    fn read_other(kind: u64, f: &mut Record<'_, 'a>) -> Result<Self, Malformed> {
        Ok(match kind {
            1 => Body::Flag(Flag {
                code: f.required(name)?,
                text: f.required(text)?,
                reference: f.optional(name)?,
                severity: f.optional(name)?,
                characteristic: f.optional(name)?,
                attachment: f.optional(Attachment::read)?,
            }),
            2 => Body::Note { text: f.required(text)?, attachment: f.optional(Attachment::read)? },
            3 => Body::Tag { tag: f.required(name)? },
            4 => Body::Untag { tag: f.required(name)?, adds: f.required(|r| set(r, MAX_IDS))? },
            5 => {
                let (counter, delta) = (f.required(name)?, f.required(Reader::int)?);
                f.check((-MAX_DELTA..=MAX_DELTA).contains(&delta), "a delta of less than 2^53 in size")?;
                Body::Count { counter, delta }
            }
            super::STAMP => Body::Stamp(f.required(Codec::decode)?),
            _ => Body::Correct(Correction {
                target: f.required(EntryId::decode)?,
                text: f.required(text)?,
                value: f.optional(Decimal::decode)?,
                verdict: f.optional(Verdict::decode)?,
                number: 0,
            }),
        })
    }
}

impl<'a> Attachment<'a> {
    fn read(r: &mut Reader<'a>) -> Result<Self, Malformed> {
        r.array_of(4)?;
        let read =
            Attachment { name: name(r)?, media_type: name(r)?, photo: PhotoId::decode(r)?, length_bytes: r.uint()? };
        if read.length_bytes <= MAX_PHOTO_BYTES { Ok(read) } else { Err(r.expected("an attachment of at most 32 MiB")) }
    }
}

impl Field for Attachment<'_> {
    fn is_absent(&self) -> bool {
        false
    }

    fn write(&self, w: &mut Writer<'_>) {
        record::write(w, &[&self.name, &self.media_type, &self.photo, &self.length_bytes]);
    }
}
