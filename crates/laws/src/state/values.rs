//! One characteristic's measurements in the order of their values.
//!
//! A revision that moves a limit changes the meaning of only the values between the old limit and the new. This finds
//! them without a look at the others. It is made when the first such revision comes, and brought up to date at each.

use super::evidence::Evidence;
use std::sync::Arc;
use twinlaw_history::entry::Decimal;

#[derive(Debug, Clone, Default)]
pub(super) struct Values {
    /// Sorted lists of a value and its row. Each is over twice as long as the next, so there are few, and clones share them.
    lists: Vec<Arc<[(Decimal, u32)]>>,
    /// How many of the lane's rows and fixes it has looked at.
    rows: u32,
    fixes: usize,
}

impl Values {
    /// Takes in the values of the characteristic's new measurements and fixes.
    pub fn catch_up(&mut self, evidence: &Evidence, characteristic: u32) {
        let rows = evidence.rows_of(characteristic).take_while(|row| *row >= self.rows);
        let mut new: Vec<_> = rows.filter_map(|row| Some((evidence.row(row).value?, row))).collect();
        let fixes = evidence.fixes[self.fixes..].values().filter_map(|fix| fix.value.zip(evidence.row_of(&fix.target)));
        new.extend(fixes.filter(|(_, row)| evidence.row(*row).characteristic == characteristic));
        (self.rows, self.fixes) = (evidence.rows.len() as u32, evidence.fixes.len());
        if new.is_empty() {
            return;
        }
        while let Some(list) = self.lists.pop_if(|list| list.len() <= 2 * new.len()) {
            new.extend_from_slice(&list);
        }
        new.sort();
        self.lists.push(new.into());
    }

    /// The rows with a value from one of these numbers to the other. One may come more than once.
    pub fn between(&self, a: Decimal, b: Decimal) -> impl Iterator<Item = u32> {
        let (low, high) = (a.min(b), a.max(b));
        self.lists.iter().flat_map(move |list| {
            let from = list.partition_point(|(value, _)| value.compare(low).is_lt());
            list[from..].iter().take_while(move |(value, _)| value.compare(high).is_le()).map(|(_, row)| *row)
        })
    }

    pub fn size_bytes(&self) -> usize {
        self.lists.iter().map(|list| size_of_val(&**list)).sum()
    }
}
