//! How many parts have each status. A plant may have millions, so each count goes only so far.

use super::{Filter, Moment};
use crate::{Replica, Result};
use serde::Serialize;
use twinlaw_history::Hash;
use twinlaw_laws::Status;

/// Counting ends after this many pages that were cut short by their folds, or by their fetches from the archive.
const COSTLY_PAGES_MAX: usize = 8;
const ARCHIVED_PAGES_MAX: usize = 2;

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
    /// Counts the parts that match. A count may stop once it has reached `limit`.
    pub fn counts(&self, filter: &Filter, limit: usize) -> Result<Counts> {
        let (moment, frontier, _) = self.moment()?;
        let shows_all = moment.withheld.left_out(&filter.prefix)?.is_empty();
        let mut counts = self.mending_catalogue(|| moment.counts(filter, limit.max(1)))?;
        let lacks_nothing = self.refuse_doubtful_answer();
        counts.iter_mut().for_each(|count| count.exact &= shows_all && lacks_nothing.is_ok());
        if counts.iter().any(|count| count.status == Status::Released && count.parts > 0) {
            lacks_nothing?;
        }
        Ok(Counts { counts, frontier })
    }
}

impl Moment<'_> {
    /// A status that has reached the limit is no longer sought, so a rare one is exact beside a common one.
    fn counts(&self, filter: &Filter, limit: usize) -> Result<Vec<Count>> {
        let wanted = Status::ALL.into_iter().filter(|it| filter.statuses.is_empty() || filter.statuses.contains(it));
        let mut counts = Vec::from_iter(wanted.map(|status| Count { status, parts: 0, exact: false }));
        let (mut sought, mut costly_pages) = (filter.clone(), 0);
        let pages_max = if self.snapshot.floor().is_some() { ARCHIVED_PAGES_MAX } else { COSTLY_PAGES_MAX };
        while costly_pages < pages_max && counts.iter().any(|count| count.parts < limit) {
            let (parts, next) = self.page(&sought, sought.start(), limit)?;
            for count in counts.iter_mut().filter(|count| count.parts < limit) {
                count.parts += parts.iter().filter(|it| it.status == count.status).count();
                count.exact = next.is_none();
            }
            let Some(next) = next else { break };
            counts.iter_mut().for_each(|count| count.parts = count.parts.min(limit));
            sought.statuses = counts.iter().filter(|count| count.parts < limit).map(|count| count.status).collect();
            sought.from = next;
            costly_pages += usize::from(parts.len() < limit);
        }
        Ok(counts)
    }
}
