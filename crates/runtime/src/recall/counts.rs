//! How many parts have each status. A plant may have millions, so each count goes only so far.

use super::{Filter, Moment};
use crate::{Replica, Result};
use serde::Serialize;
use twinlaw_history::Hash;
use twinlaw_laws::Status;

#[derive(Debug, Clone, PartialEq, Eq, Serialize)]
pub struct Counts {
    /// The worst status first.
    pub counts: Vec<Count>,
    pub frontier: Hash,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize)]
pub struct Count {
    pub status: Status,
    pub parts: usize,
    /// If not, the count stopped early, and there may be more.
    pub exact: bool,
}

impl Replica {
    /// Counts the parts that match. That costs no more than a listing's page of `limit` for each status, and one more.
    pub fn counts(&self, filter: &Filter, limit: usize) -> Result<Counts> {
        let (moment, frontier, _) = self.moment()?;
        let shows_all = moment.withheld.left_out(&filter.prefix)?.is_empty();
        let mut counts = self.mending_catalogue(|| moment.counts(filter, limit.max(1)))?;
        counts.iter_mut().for_each(|count| count.exact &= shows_all);
        Ok(Counts { counts, frontier })
    }
}

impl Moment<'_> {
    /// One page often has all. Past that each status is sought by itself, so a rare one is exact beside a common one.
    fn counts(&self, filter: &Filter, limit: usize) -> Result<Vec<Count>> {
        let (first, rest) = self.page(filter, filter.start(), limit)?;
        let count = |status: Status| {
            let alone = Filter { statuses: vec![status], ..filter.clone() };
            let (later, next) =
                rest.as_ref().map(|from| self.page(&alone, from, limit)).transpose()?.unwrap_or_default();
            let parts = first.iter().filter(|it| it.status == status).count() + later.len();
            Ok(Count { status, parts, exact: next.is_none() })
        };
        let is_wanted = |status: &Status| filter.statuses.is_empty() || filter.statuses.contains(status);
        twinlaw_archive::gather(Status::ALL.into_iter().filter(is_wanted).map(count))
    }
}
