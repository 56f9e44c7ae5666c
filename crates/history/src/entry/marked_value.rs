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

impl Patch<'_> {
    #[inline]
    pub fn marked_value(&self) -> Option<MarkedValue> {
        let Body::Measure(measure) = &self.body else { return None };
        MarkedValue::new(self.row_mark, self.at, measure.value)
    }
}

impl Sketch<'_> {
    #[inline]
    pub fn marked_value(&self) -> Option<MarkedValue> {
        MarkedValue::new(self.row_mark, self.at(), self.value)
    }
}
