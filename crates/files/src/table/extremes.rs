//! The columns `Min` and `Max`, which are limits on a hand-made sheet and measured values on a machine's.

use super::fields::Field;
use super::limits::Numbers;
use super::row::Row;
use crate::Error;
use crate::number::Limits;

/// The least and greatest values that were measured. It is open if the cells only repeat the row's `limits`.
pub(super) fn measured(row: &Row, numbers: &Numbers, limits: Limits) -> Result<Limits, Error> {
    let spread = Limits { lower: numbers.number(row, Field::Min)?, upper: numbers.number(row, Field::Max)? };
    let sides = |limits: Limits| [limits.lower.is_some(), limits.upper.is_some()];
    let agrees = limits.agreed(spread).is_some();
    if agrees && sides(spread) == sides(limits) {
        return Ok(Limits::default());
    }
    // Under a bare heading, they are measured only beside a value, and beside limits that they do not repeat.
    let bare = [Field::Min, Field::Max].into_iter().filter(|&field| row.stated(field).is_some());
    match bare.filter_map(|field| row.headings.doubt_of(field)).next() {
        Some(doubt) if agrees || row.stated(Field::Value).is_none() => Err(row.error(doubt)),
        _ => Ok(spread),
    }
}
