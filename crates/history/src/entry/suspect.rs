//! What a recall is of.

use super::Fields;
use super::limits::MAX_NAME_BYTES;
use super::record::Field;
use crate::cbor::Writer;
use std::cmp::Ordering;

#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Suspect {
    Gauge(String),
    /// The parts that have all of these fields. There is at least one.
    Lot(Fields),
}

impl Suspect {
    pub fn gauge(&self) -> Option<&str> {
        if let Suspect::Gauge(gauge) = self { Some(gauge) } else { None }
    }

    pub fn lot(&self) -> Option<&Fields> {
        if let Suspect::Lot(fields) = self { Some(fields) } else { None }
    }

    /// The gauge, or the fields as in `heat=H-9, lot=7`, cut to the length of a name.
    pub fn label(&self) -> String {
        let mut label = match self {
            Suspect::Gauge(gauge) => gauge.clone(),
            Suspect::Lot(lot) => Vec::from_iter(lot.iter().map(|(name, text)| format!("{name}={text}"))).join(", "),
        };
        label.truncate(label.floor_char_boundary(MAX_NAME_BYTES));
        label
    }
}

/// Lots come first, by their lists of pairs.
impl Ord for Suspect {
    fn cmp(&self, other: &Self) -> Ordering {
        match self.lot().zip(other.lot()) {
            Some((own, other)) => own.iter().cmp(other.iter()),
            None => self.gauge().cmp(&other.gauge()),
        }
    }
}

impl PartialOrd for Suspect {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl Field for Suspect {
    fn is_absent(&self) -> bool {
        false
    }

    fn write(&self, w: &mut Writer<'_>) {
        match self {
            Suspect::Gauge(gauge) => gauge.write(w),
            Suspect::Lot(fields) => fields.write(w),
        }
    }
}
