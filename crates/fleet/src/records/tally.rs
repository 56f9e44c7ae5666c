//! Sets compared without moving them: a count and a sum of hashes.
//!
//! The host that submits and the host that reads a trail each tally what they see, in any order. A lost, doubled or
//! changed entry makes the tallies differ. This finds faults; it is not meant to withstand an attacker.

use std::iter::Sum;
use std::ops::AddAssign;

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tally(pub u64, pub u64);

/// The fields of a patch that must come back as they were submitted.
pub struct PatchFields<'a> {
    pub part: &'a str,
    pub id: &'a str,
    pub kind: &'a str,
    pub at_ms: i64,
    /// `by`, `characteristic`, `value`, `unit`, `gauge`, `text`, and the id of its photo.
    pub optional: [Option<&'a str>; 7],
}

impl Tally {
    pub fn count(self) -> u64 {
        self.0
    }

    fn of<'a>(fields: impl IntoIterator<Item = &'a [u8]>) -> Tally {
        Tally(1, fields.into_iter().fold(0, |hash, field| xxh3_64_with_seed(field, hash)))
    }

    pub fn patch(fields: &PatchFields<'_>) -> Tally {
        let texts = [fields.part, fields.id, fields.kind].into_iter().chain(fields.optional.map(|f| f.unwrap_or("")));
        Tally::of(texts.map(str::as_bytes).chain([&fields.at_ms.to_le_bytes()[..]]))
    }

    /// An order's submission and receipt in one lane.
    pub fn order(part: &str, key: &str, order: &str, verdict: &str) -> Tally {
        Tally::of([part, key, order, verdict].map(str::as_bytes))
    }

    pub fn reading(bytes: &[u8]) -> Tally {
        Tally::of([bytes])
    }
}

impl AddAssign for Tally {
    fn add_assign(&mut self, other: Tally) {
        *self = Tally(self.0 + other.0, self.1.wrapping_add(other.1));
    }
}

impl Sum for Tally {
    fn sum<I: Iterator<Item = Tally>>(tallies: I) -> Tally {
        let mut sum = Tally::default();
        tallies.for_each(|tally| sum += tally);
        sum
    }
}
