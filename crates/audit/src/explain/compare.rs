//! An export proves its own entries, and not that there are no others. A second export can show some.

use super::narrator::{Narrator, only_in};
use super::{Report, entry_count, time};
use crate::{Dossier, View};
use twinlaw_history::{Lane, PlanId};
use twinlaw_laws::Archive;

/// Two exports of a part, side by side.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Comparison {
    /// How many patches and orders each leaves out that the other has.
    pub left_out: [u64; 2],
    pub report: String,
}

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum Incomparable {
    #[error("the two exports are from different fleets")]
    Fleets,
    #[error("the second export has no part {0:?}")]
    Part(String),
}

impl Dossier {
    /// Compares all that the two exporters held, whatever basis each file is read at.
    pub fn compare(&self, other: &Dossier) -> Result<Comparison, Incomparable> {
        let part = &self.claim.part;
        if self.exporter.fleet() != other.exporter.fleet() {
            return Err(Incomparable::Fleets);
        }
        if !other.lanes.contains_key(part) {
            return Err(Incomparable::Part(part.clone()));
        }
        let (mut report, mut left_out) = (Report::default(), [0; 2]);
        for (name, dossier) in [("first", self), ("second", other)] {
            let (exporter, at) = (dossier.exporter.name().escape_debug(), time(dossier.claim.at_ms));
            report.line(format_args!("The {name} export was signed by {exporter} at {at}."));
        }
        let others = self.lanes.iter().filter(|(name, ours)| {
            *name != part && other.lanes.get(*name).is_some_and(|theirs| theirs.lane.heads() != ours.lane.heads())
        });
        for part in [part].into_iter().chain(others.map(|(part, _)| part)) {
            let [first, second] = [self, other].map(|dossier| dossier.view(part, None).expect("both have the lane"));
            tell_statuses(&mut report, &first, &second);
            left_out[0] += tell_left_out(&mut report, "The first export leaves out", (self, &first.lane), &second);
            left_out[1] += tell_left_out(&mut report, "The second export leaves out", (other, &second.lane), &first);
        }
        for (side, name, has, lacks) in [(0, "first", other, self), (1, "second", self, other)] {
            // An export of another part has lanes that are nothing to this one.
            let inside = has.view(part, None).expect("both have the lane").deep(has.laws).parts;
            let is_due = |lane: &String| has.claim.part == lacks.claim.part || inside.contains_key(lane);
            let only = has.lanes.keys().filter(|lane| !lacks.lanes.contains_key(*lane));
            let (due, unrelated): (Vec<_>, Vec<_>) = only.partition(|lane| is_due(lane));
            for lane in due {
                let whole = has.view(lane, None).expect("it is one of the file's lanes");
                report.line(format_args!(
                    "\nPart {lane:?} is not in the {name} export. It reads {} in the other.",
                    whole.status()
                ));
                let heading = format!("The {name} export leaves out");
                left_out[side] += tell_left_out(&mut report, &heading, (lacks, &Lane::default()), &whole);
            }
            let heading = format!("Lanes that the {name} export has no need to carry");
            report.list(heading, unrelated.len() as u64, unrelated.iter().map(|lane| format!("{lane:?}")));
        }
        if left_out == [0; 2] {
            report.line("\nNeither leaves out a patch or an order that the other has.");
        }
        Ok(Comparison { left_out, report: report.0 })
    }
}

fn tell_statuses(report: &mut Report, first: &View<'_>, second: &View<'_>) {
    let both: Lane = [first, second].iter().flat_map(|view| view.lane.runs()).map(|held| held.run.clone()).collect();
    let plans = |id: &PlanId| first.dossier.plan(id).or_else(|| second.dossier.plan(id));
    let together = twinlaw_laws::replay(&both, &plans).expect("each cited plan is in one of the files");
    report.line(format_args!("\nPart {:?} reads", first.part));
    for (name, state) in [("in the first", &first.state), ("in the second", &second.state), ("together", &together)] {
        report.line(format_args!("  {} {name}, from {}", state.status(), entry_count(state.entries())));
    }
}

fn tell_left_out(report: &mut Report, heading: &str, (lacks, lane): (&Dossier, &Lane), has: &View<'_>) -> u64 {
    let (left_out, exporter) = (only_in(&has.lane, lane), &lacks.exporter);
    let by_exporter = has.dossier.sightings.first(has.whole, |witness| witness == exporter.id());
    Narrator::new(has).tell_all_with(report, heading, &left_out, |within| {
        let name = exporter.name().escape_debug();
        match by_exporter[within.run] {
            Some(witnessed) => format!("\n{name}, which left it out, itself witnessed it at {}", time(witnessed.at_ms)),
            None => String::new(),
        }
    });
    left_out.len() as u64
}
