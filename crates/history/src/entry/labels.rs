//! Reads only what a search finds a measurement by. A [`Sketch`](super::Sketch) reads more, and takes longer.

use super::FieldsRef;
use crate::cbor::{Reader, len_of, len_of_number};

/// The gauge and the fields of a measurement that was checked when its run was parsed.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Labels<'a> {
    /// As CBOR, which may be null or nothing.
    gauge: &'a [u8],
    pub fields: FieldsRef<'a>,
}

impl<'a> Labels<'a> {
    /// Passes over the first of these well-formed entries if it is a measurement. The next row of a file mostly has the labels of
    /// the `earlier` one, so those are tried first.
    #[inline(always)]
    pub fn take(entries: &mut &'a [u8], earlier: &Labels<'a>) -> Option<Labels<'a>> {
        let [head @ 0x85..=0x90, 0x00, ref rest @ ..] = **entries else { return None };
        let (places, mut rest, mut labels) = (head - 0x80, rest, Labels::default());
        let mut pass = |place: u8, len_of: fn(&[u8]) -> usize| {
            let len = if place < places { len_of(rest) } else { 0 };
            rest.split_off(..len).expect("it is whole")
        };
        let one = |bytes: &[u8]| len_of(bytes, 1);
        // The time, the author, the characteristic and the value.
        _ = (pass(1, len_of_number), pass(2, one), pass(3, one), pass(4, len_of_number));
        (labels.gauge, _) = (pass(5, one), pass(6, one));
        if places > 7 {
            // The verdict, the sample, the limits and the source.
            _ = (pass(7, one), pass(8, one), pass(9, len_of_number), pass(10, len_of_number), pass(11, one));
            if places > 12 {
                labels.fields = FieldsRef::take_again(&mut rest, earlier.fields);
                rest = &rest[len_of(rest, places - 13)..];
            }
        }
        *entries = rest;
        Some(labels)
    }

    /// It may be false for two that have no gauge.
    #[inline(always)]
    pub fn has_gauge_of(&self, other: &Labels<'_>) -> bool {
        self.gauge == other.gauge
    }

    pub fn gauge(&self) -> Option<&'a str> {
        Reader::new(self.gauge).text().ok()
    }
}
