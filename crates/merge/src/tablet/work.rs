//! The work list as an inspector needs it: how each part stands, what is still to measure, and what is still to send.

use crate::Tablet;
use serde::Serialize;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound::{Excluded, Unbounded};
use twinlaw_exchange::{Delivered, WorkList};
use twinlaw_files::{SEQUENCE, plan_order};
use twinlaw_history::entry::Time;
use twinlaw_laws::{Ground, Occasion, ShownNeed, State, Status, ToDo};
use twinlaw_replica::recall::awaited::once_recalled;
use twinlaw_replica::{Component, Result, Showing};

#[derive(Debug, Clone)]
pub struct WorkQuery {
    /// By default, those on the work list and any other with something unsent.
    pub parts: Option<BTreeSet<String>>,
    /// Only the parts whose names come after this.
    pub after: String,
    pub limit: usize,
}

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize)]
pub struct Work {
    pub part: String,
    /// None if the tablet holds nothing of it, or withholds it until the next sync.
    pub status: Option<Status>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub grounds: Vec<Ground>,
    /// See [`Status::is_marked_by`].
    #[serde(skip_serializing_if = "Option::is_none")]
    pub unreleased_component: Option<Component>,
    /// It is not followed, is withheld, or has joined the list since the last sync with a plant. So what is shown may be of any age.
    /// Or it is owed a void or a hold that will make it worse.
    pub stale: bool,
    /// The names of those in force. With none, the tablet does not know what to measure.
    pub revisions: Vec<String>,
    /// In [the plan's order](plan_order). A value that a recall will void does not count.
    pub to_do: Vec<ToDo>,
    /// The stamps that its release needs. With none, no stamp is required.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub needs: Vec<ShownNeed>,
    /// Its entries and photos that no plant is known to have saved.
    pub unsent: u64,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize)]
pub struct WorkPage {
    /// By name.
    pub parts: Vec<Work>,
    /// The `after` of the next page, unless this is the last.
    pub next: Option<String>,
}

/// With whether it is an assembly.
fn of_state(occasion: Occasion<'_>, state: &State, recalls: &State) -> (Work, bool) {
    let recalled = once_recalled(recalls, occasion.part, state);
    let (to_do, needs) =
        (recalled.as_ref().unwrap_or(state).to_do(), recalled.as_ref().unwrap_or(state).needs(occasion));
    let placed = to_do.into_iter().map(|it| (state.field_of_line(&it.characteristic, SEQUENCE), it));
    let mut placed = Vec::from_iter(placed);
    placed.sort_by(|a, b| plan_order((a.0, &a.1.characteristic), (b.0, &b.1.characteristic)));
    let to_do = placed.into_iter().map(|(_, it)| it).collect();
    let revisions = state.revision_names().map(str::to_owned).collect();
    let status = state.status();
    let work =
        Work { status: Some(status), grounds: state.grounds(status), revisions, to_do, needs, ..Work::default() };
    (work, state.components().next().is_some())
}

impl Tablet {
    /// Each part is shown as it stands when its turn comes, so that a long list holds up no recording.
    pub fn work(&self, delivered: &Delivered, query: &WorkQuery, now_ms: i64) -> Result<WorkPage> {
        let (fleet, at) = (self.identity().fleet(), Time::saturating_from_unix_ms(now_ms));
        let mut names = self.names_for(delivered, query)?;
        let has_more = names.len() > query.limit;
        names.truncate(query.limit);
        let withheld = self.reader().withheld()?;
        let (mut parts, mut assemblies) = (Vec::new(), BTreeSet::new());
        let mut awaiting = self.awaiting();
        for part in names {
            let is_recalled = awaiting.at_a_tablet(&part);
            let mut reader = self.reader();
            let recalls = reader.state(twinlaw_laws::RECALLS, None, |state, _| state.clone())?.unwrap_or_default();
            reader.passing = true;
            let showing = withheld.showing(&part)?;
            let shown = match showing {
                Showing::Withheld => None,
                _ => reader
                    .state(&part, None, |state, _| of_state(Occasion { fleet, part: &part, at }, state, &recalls))?,
            };
            let (work, is_assembly) = shown.unwrap_or_default();
            assemblies.extend(is_assembly.then(|| part.clone()));
            parts.push(Work { stale: is_recalled || showing != Showing::Current, part, ..work });
        }
        let mut worst = if assemblies.is_empty() { BTreeMap::new() } else { self.worst_components(assemblies)? };
        for work in &mut parts {
            let marks = |it: &Component| work.status.is_some_and(|status| status.is_marked_by(it.status));
            work.unreleased_component = worst.remove(&work.part).filter(marks);
        }
        // Counted last, so that a value which is recorded meanwhile is never shown as sent.
        self.unsent_by_part(delivered, |part, count| {
            if let Ok(index) = parts.binary_search_by(|work| work.part.as_str().cmp(part)) {
                parts[index].unsent += count;
            }
        })?;
        Ok(WorkPage { next: parts.last().filter(|_| has_more).map(|last| last.part.clone()), parts })
    }

    /// Ascending, and more than the limit if there is another page.
    fn names_for(&self, delivered: &Delivered, WorkQuery { parts, after, limit }: &WorkQuery) -> Result<Vec<String>> {
        let page_of = |parts: &BTreeSet<String>| {
            let later = parts.range::<str, _>((Excluded(after.as_str()), Unbounded));
            Vec::from_iter(later.take(limit.saturating_add(1)).cloned())
        };
        let mut names = match (parts, &*self.work_list()) {
            (Some(parts), _) => return Ok(page_of(parts)),
            (None, WorkList::Parts(parts)) => BTreeSet::from_iter(page_of(parts)),
            (None, WorkList::All) => self.held_parts_after(after, limit.saturating_add(1))?,
        };
        self.unsent_by_part(delivered, |part, _| _ = names.insert(part.to_owned()))?;
        Ok(page_of(&names))
    }
}
