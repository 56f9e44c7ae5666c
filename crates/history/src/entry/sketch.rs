//! Reads a measurement that was checked when its run was parsed, in a quarter of the time that decoding it takes.

use super::{Decimal, FieldsRef, Time};
use crate::cbor::{Codec, Malformed, Reader};

/// The fields of a measurement that a plan or a search looks at. Text is left as its bytes.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Sketch<'a> {
    at_ms: i64,
    pub characteristic: &'a [u8],
    pub value: Option<Decimal>,
    pub gauge: Option<&'a [u8]>,
    pub unit: Option<&'a [u8]>,
    /// Its own verdict is `fail`, or its value is outside its own limits.
    pub fails_itself: bool,
    /// It has a verdict or a limit of its own.
    pub judges_itself: bool,
    pub sample: Option<&'a [u8]>,
    pub fields: FieldsRef<'a>,
    /// It is a further value or has some.
    pub is_tied: bool,
    pub row_mark: u64,
    pub has_source: bool,
}

impl<'a> Sketch<'a> {
    /// Passes over the next entry, which must be well formed, if it is a measurement.
    #[inline(always)]
    pub fn take(r: &mut Reader<'a>) -> Option<Sketch<'a>> {
        let [0x85..=0x90, 0x00, ..] = r.rest() else { return None };
        Some(Sketch::read(r).expect("a run's entries were checked when it was parsed"))
    }

    pub fn at(&self) -> Time {
        Time::saturating_from_unix_ms(self.at_ms)
    }

    #[inline(always)]
    fn read(r: &mut Reader<'a>) -> Result<Sketch<'a>, Malformed> {
        let fields = r.array()?;
        let (_kind, at_ms, _person) = (r.uint()?, r.int()?, text(r, true)?);
        let (characteristic, value) = (r.text_bytes()?, decimal(r, true)?);
        let (gauge, unit) = (text(r, fields > 5)?, text(r, fields > 6)?);
        let (mut fails_itself, mut judges_itself, mut sample) = (false, false, None);
        let (mut stated, mut is_tied, mut row_mark) = (FieldsRef::default(), false, 0);
        let mut has_source = false;
        if fields > 7 {
            let verdict = Option::<super::Verdict>::decode(r)?;
            sample = text(r, fields > 8)?;
            let limits = (decimal(r, fields > 9)?, decimal(r, fields > 10)?);
            has_source = text(r, fields > 11)?.is_some();
            if fields > 12 {
                stated = if r.null() { stated } else { FieldsRef::read_again(r)? };
                for _ in 13..fields.min(15) {
                    is_tied |= !r.null() && r.skip().map(|()| true)?;
                }
                row_mark = if fields > 15 { r.uint()? } else { 0 };
            }
            judges_itself = verdict.is_some() || limits != (None, None);
            fails_itself = verdict == Some(super::Verdict::Fail) || value.is_some_and(|value| value.is_outside(limits));
        }
        Ok(Sketch {
            at_ms,
            characteristic,
            value,
            gauge,
            unit,
            fails_itself,
            judges_itself,
            sample,
            fields: stated,
            is_tied,
            row_mark,
            has_source,
        })
    }
}

#[inline(always)]
fn text<'a>(r: &mut Reader<'a>, is_there: bool) -> Result<Option<&'a [u8]>, Malformed> {
    Ok(if is_there && !r.null() { Some(r.text_bytes()?) } else { None })
}

#[inline(always)]
fn decimal(r: &mut Reader<'_>, is_there: bool) -> Result<Option<Decimal>, Malformed> {
    Ok(if is_there && !r.null() { Some(Decimal::decode(r)?) } else { None })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::entry::{Body, Entry, Fields, Labels, Measure, Patch, Tie, Time, Verdict};

    #[test]
    fn it_and_the_labels_agree_with_the_decoder_whichever_fields_are_there() {
        for (present, integer) in (0..1 << 14).flat_map(|present| [0, 5, i128::from(u64::MAX)].map(|n| (present, n))) {
            let has = |bit: u32| present >> bit & 1 == 1;
            let text = |bit, text| has(bit).then_some(text);
            let number = |bit, integer| Decimal::new(integer, 1).filter(|_| has(bit));
            let verdict = if has(9) { Verdict::Fail } else { Verdict::Pass };
            let measure = Measure {
                characteristic: "Ø17",
                value: number(0, integer),
                gauge: text(1, "G-3"),
                unit: text(2, "mm"),
                verdict: (has(3) || !has(0)).then_some(verdict),
                sample: text(4, "2"),
                lower: number(5, 1),
                upper: number(6, 9),
                tie: has(11).then_some(Tie::Value { back: 300 }),
                further_count: has(12).into(),
            };
            let fields = Fields::new(has(10).then_some(("lot", "7"))).unwrap();
            let fields = fields.borrowed();
            let (by, source, body) = (text(7, "ana"), text(8, "row 4"), Body::Measure(measure));
            let bytes = Entry::Patch(Patch {
                at: Time::saturating_from_unix_ms(-1),
                by,
                source,
                fields,
                row_mark: has(13).into(),
                body,
            })
            .to_cbor();
            let is_outside = has(0) && (has(5) && integer < 1 || has(6) && integer > 9);
            let expected = Sketch {
                at_ms: -1,
                has_source: has(8),
                fields,
                is_tied: has(11) || has(12),
                row_mark: has(13).into(),
                judges_itself: measure.verdict.is_some() || has(5) || has(6),
                sample: measure.sample.map(str::as_bytes),
                characteristic: "Ø17".as_bytes(),
                value: measure.value,
                gauge: measure.gauge.map(str::as_bytes),
                unit: measure.unit.map(str::as_bytes),
                fails_itself: is_outside || measure.verdict == Some(Verdict::Fail),
            };
            let mut r = Reader::new(&bytes);
            assert_eq!((Sketch::take(&mut r), r.is_done()), (Some(expected), true));
            let mut earlier = Labels::default();
            for _ in 0..2 {
                let mut rest = &bytes[..];
                earlier = Labels::take(&mut rest, &earlier).unwrap();
                assert_eq!((earlier.gauge(), earlier.fields, rest), (measure.gauge, fields, &[][..]));
            }
        }
    }
}
