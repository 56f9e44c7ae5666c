//! How the measurements of one result name each other.

use super::limits::MAX_TIE;
use crate::cbor::{Codec, Malformed, Reader, Writer};

/// Says whose further value a measurement is, by how many patches of its call to its part lie from it to that one.
///
/// A distance, unlike an id, stays true when damage or a repeated call gives the patches new ids.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub enum Tie {
    /// It is a later measurement's value once more, for a further gauge.
    Gauge { ahead: u16 },
    /// It is a further value of an earlier measurement, such as its greatest.
    Value { back: u16 },
}

impl Tie {
    /// What to add to its place, for that of the measurement that it names.
    pub fn distance(self) -> i64 {
        match self {
            Tie::Gauge { ahead } => ahead.into(),
            Tie::Value { back } => -i64::from(back),
        }
    }

    /// The word that users type for it.
    pub fn name(self) -> &'static str {
        match self {
            Tie::Gauge { .. } => "gauge",
            Tie::Value { .. } => "value",
        }
    }
}

impl Codec for Tie {
    fn encode(&self, w: &mut Writer<'_>) {
        w.int(self.distance());
    }

    fn decode(r: &mut Reader<'_>) -> Result<Self, Malformed> {
        let distance = r.int()?;
        match u16::try_from(distance.unsigned_abs()) {
            Ok(ahead @ 1..=MAX_TIE) if distance > 0 => Ok(Tie::Gauge { ahead }),
            Ok(back @ 1..=MAX_TIE) => Ok(Tie::Value { back }),
            _ => Err(r.expected("a tie of 1 to 1,024 places")),
        }
    }
}
