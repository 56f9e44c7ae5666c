//! A lane as a graph with one row for each run, for people to look at.
//!
//! Unlike a reading, it may differ between nodes: one may hold as a single run what another got in two parts.

use super::json::{Fields, Json, fields, list};
use super::trail::{line, new_entries};
use crate::ancestry::first_holder;
use crate::state::ascending;
use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::ops::Range;
use twinlaw_history::entry::Entry;
use twinlaw_history::{EntryId, Lane, LaneRun, Within, WriterId};

/// Some `rows` of a lane's graph, as JSON. Row 0 is the newest, and each run's parents are in later rows.
/// `open_findings` must ascend.
pub fn graph<'a>(
    lane: &Lane,
    rows: Range<usize>,
    open_findings: &[EntryId],
    name: impl Fn(WriterId) -> Option<&'a str>,
) -> Vec<u8> {
    let runs = lane.runs();
    let mut order: Vec<_> = (0..runs.len()).filter(|index| runs[*index].held < runs[*index].run.count()).collect();
    order.sort_by_cached_key(|index| {
        let LaneRun { run, held, .. } = &runs[*index];
        Reverse((run.first_height().0 + u64::from(*held), run.last()))
    });
    let (mut row_of, mut children) = (vec![0; runs.len()], vec![0_u64; runs.len()]);
    for (row, index) in order.iter().enumerate() {
        row_of[*index] = row as u64;
        parents(lane, *index).for_each(|parent| children[parent] += 1);
    }
    let page = order.iter().skip(rows.start).take(rows.len());
    let surveys: Vec<_> = page.map(|index| (*index, Survey::of(&runs[*index], open_findings))).collect();
    let page = surveys.iter().map(|(index, Survey { first, last, kinds, open_findings })| {
        let run = &runs[*index].run;
        fields! {
            "children": children[*index],
            "entries": kinds.values().sum::<u64>(),
            "first": Json::Written(line(run, first.0, first.1, &first.2)),
            "kinds": kinds.iter().map(|(kind, count)| (*kind, (*count).into())).collect::<Fields<'_>>(),
            "last": Json::Written(line(run, last.0, last.1, &last.2)),
            "name": name(run.writer()),
            "open_findings": *open_findings,
            "parents": list(ascending(parents(lane, *index).map(|parent| row_of[parent]))),
            "row": row_of[*index],
        }
    });
    let mut out = Vec::new();
    Json::Object(fields! { "rows": order.len() as u64, "runs": list(page) }).write(&mut out);
    out
}

/// The runs that have the parents of a run's first new entry, each once.
fn parents(lane: &Lane, index: usize) -> impl Iterator<Item = usize> {
    let LaneRun { held, parents, .. } = &lane.runs()[index];
    let shared = [Within { run: index, count: *held }];
    let parents = if *held == 0 { &parents[..] } else { &shared };
    ascending(parents.iter().map(|parent| first_holder(lane, *parent)).collect::<Vec<_>>())
}

type Placed<'a> = (twinlaw_history::Position, Option<EntryId>, Entry<'a>);

/// What is in the new entries of a run.
struct Survey<'a> {
    first: Placed<'a>,
    last: Placed<'a>,
    kinds: BTreeMap<&'static str, u64>,
    open_findings: u64,
}

impl<'a> Survey<'a> {
    fn of(held: &'a LaneRun, open: &[EntryId]) -> Survey<'a> {
        let (mut kinds, mut open_findings) = (BTreeMap::new(), 0);
        let mut entries = new_entries(held).inspect(|(position, _, entry)| {
            open_findings += u64::from(open.binary_search(&position.id).is_ok());
            let kind = match entry {
                Entry::Patch(patch) => patch.body.kind(),
                Entry::Submission(_) => "submission",
                Entry::Receipt(_) => "receipt",
                Entry::Join => "join",
            };
            *kinds.entry(kind).or_default() += 1;
        });
        let first = entries.next().expect("a run with no new entry has no row");
        let last = entries.last().unwrap_or_else(|| first.clone());
        Survey { first, last, kinds, open_findings }
    }
}
