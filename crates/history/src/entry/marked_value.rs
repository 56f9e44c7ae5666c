use super::{Body, Decimal, Patch, Sketch, Time};

/// What the copies of a measurement with a row mark share. So the mark need not depend on the time or the value, and
/// repeats from part to part.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub struct MarkedValue(u64, Time, Option<Decimal>);

impl MarkedValue {
    #[inline]
    fn new(row_mark: u64, at: Time, value: Option<Decimal>) -> Option<MarkedValue> {
        (row_mark != 0).then(|| MarkedValue(row_mark, at, value.map(Decimal::without_zeros)))
    }
}

/// The same for copies that were read in different time zones. They share the text of their time, which ends their `source`.
#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub struct WrittenValue(u64, Box<[u8]>, Option<Decimal>);

impl WrittenValue {
    #[inline]
    fn new(MarkedValue(row_mark, _, value): MarkedValue, source: &[u8]) -> Option<WrittenValue> {
        let start = source.strip_suffix(b")")?.iter().rposition(|byte| *byte == b'(')?;
        Some(WrittenValue(row_mark, source[start..].into(), value))
    }
}

impl Patch<'_> {
    pub fn written_value(&self) -> Option<WrittenValue> {
        WrittenValue::new(self.marked_value()?, self.source?.as_bytes())
    }

    #[inline]
    pub fn marked_value(&self) -> Option<MarkedValue> {
        let Body::Measure(measure) = &self.body else { return None };
        MarkedValue::new(self.row_mark, self.at, measure.value)
    }
}

impl Sketch<'_> {
    #[inline]
    pub fn written_value(&self) -> Option<WrittenValue> {
        WrittenValue::new(self.marked_value()?, self.source?)
    }

    #[inline]
    pub fn marked_value(&self) -> Option<MarkedValue> {
        MarkedValue::new(self.row_mark, self.at(), self.value)
    }
}
