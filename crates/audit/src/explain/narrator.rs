//! Tells of a lane's entries: what each says, who wrote it, and who first witnessed it.

use super::{LISTED_MAX, Report, entries, optional, time};
use crate::View;
use crate::contents::Doubt;
use crate::sighting::Witnessed;
use serde_json::Value;
use std::collections::{BTreeMap, BTreeSet};
use twinlaw_history::entry::{Entry, Law};
use twinlaw_history::{EntryId, Height, Lane, Position, Within, WriterId};

pub(super) struct Narrator<'a> {
    pub view: &'a View<'a>,
    pub reading: Value,
    first: Vec<Option<Witnessed>>,
    untrusted: BTreeMap<EntryId, (Doubt, WriterId)>,
}

impl<'a> Narrator<'a> {
    pub fn new(view: &'a View<'a>) -> Self {
        let reading = twinlaw_laws::json_value(&view.reading()).expect("a reading is JSON");
        let untrusted = view.dossier.untrusted_entries(view.whole);
        Narrator { view, reading, untrusted, first: view.dossier.sightings.first(view.whole, |_| true) }
    }

    /// One of the reading's lists.
    pub fn list(&self, name: &str) -> &[Value] {
        items(&self.reading[name])
    }

    /// Where an entry of the view is among the file's runs.
    pub fn locate(&self, position: Position) -> Within {
        self.view.whole.lane.find(position).expect("the view's entries are in the file")
    }

    /// An order is told as one thing, whichever of its two entries is asked for.
    pub fn tell(&self, within: Within) -> String {
        let View { dossier, whole, .. } = self.view;
        let run = &whole.lane.runs()[within.run].run;
        let writer = dossier.name_of(run.writer()).escape_debug();
        let (position, entry) = run.entries().nth(within.count as usize - 1).expect("the entry is in its run");
        let (what, origin) = match (entry, twinlaw_laws::order_of(run)) {
            (Entry::Patch(patch), _) => {
                let (by, at, source) = (optional(" by ", patch.by), time(patch.at.unix_ms()), patch.source);
                (
                    entries::patch(&patch.body) + &entries::fields(patch.fields),
                    format!("recorded on {writer}{by} at {at}{}", optional(" from ", source)),
                )
            }
            (_, Some((submission, receipt))) => {
                let (by, at) = (submission.by.escape_debug(), time(receipt.at.unix_ms()));
                let asked = format!("sent with the token {:?}, by {by} (only a claim)", receipt.token);
                (entries::order(&submission, &receipt), format!("{asked}, decided by {writer} at {at}"))
            }
            _ => ("join".to_owned(), format!("written by {writer}")),
        };
        let mut told = format!("{what}\nentry {:.12} at height {}, {origin}", position.id, position.height);
        if run.summary().law == Law::Merge {
            told += &self.first[within.run].map_or("\nthe file has no witness of it".into(), |first| {
                let (by, at) = (dossier.name_of(first.by).escape_debug(), time(first.at_ms));
                match first.through_descendant {
                    false => format!("\nfirst witnessed by {by} at {at}"),
                    true => format!("\nwitnessed by {by} at {at}, under a later entry"),
                }
            });
        }
        told += match self.untrusted.get(&position.id) {
            Some((Doubt::Later, _)) => "\nsealed after its writer's last trusted seal",
            Some((Doubt::Unproven, _)) => "\nits writer is revoked, and the file cannot show when it was sealed",
            None => "",
        };
        told
    }

    /// Lists entries of the view: open findings first, then orders, then the rest.
    pub fn tell_all(&self, report: &mut Report, heading: &str, positions: &[Position]) {
        self.tell_all_with(report, heading, positions, |_| String::new());
    }

    /// As [`Narrator::tell_all`], with `remark` after each.
    pub fn tell_all_with(
        &self,
        report: &mut Report,
        heading: &str,
        positions: &[Position],
        remark: impl Fn(Within) -> String,
    ) {
        let open: BTreeSet<_> = self.list("open_findings").iter().map(position_of).collect();
        let orders = self.view.lane.runs().iter().filter(|held| held.run.summary().key.is_some());
        let receipts: BTreeSet<_> = orders.map(|held| held.run.last()).collect();
        let mut ranked: Vec<_> = positions.iter().map(|at| (!open.contains(at), !receipts.contains(at), *at)).collect();
        ranked.sort_unstable();
        let told = ranked.into_iter().take(LISTED_MAX).map(|(is_other, _, position)| {
            let (mark, within) = (if is_other { "" } else { "OPEN FINDING: " }, self.locate(position));
            format!("{mark}{}{}", self.tell(within), remark(within))
        });
        report.list(heading, positions.len() as u64, told);
    }
}

/// The patches and receipts that `lane` has and `other` lacks. Joins say nothing, and submissions go with receipts.
pub(super) fn only_in(lane: &Lane, other: &Lane) -> Vec<Position> {
    fn entries(lane: &Lane) -> impl Iterator<Item = (Position, Entry<'_>)> {
        lane.runs().iter().flat_map(|held| held.run.entries().skip(held.held as usize))
    }
    let theirs: foldhash::HashSet<_> = entries(other).map(|(position, _)| position.id).collect();
    let telling = entries(lane).filter(|(_, entry)| matches!(entry, Entry::Patch(_) | Entry::Receipt(_)));
    telling.map(|(position, _)| position).filter(|position| !theirs.contains(&position.id)).collect()
}

pub(super) fn items(list: &Value) -> &[Value] {
    list.as_array().expect("the reading has a list here")
}

pub(super) fn text(value: &Value) -> &str {
    value.as_str().expect("the reading has text here")
}

/// Of an open finding in a reading.
pub(super) fn position_of(finding: &Value) -> Position {
    let height = Height(finding["height"].as_u64().expect("a finding has a height"));
    Position { height, id: text(&finding["id"]).parse().expect("a finding has an id") }
}
