//! Why a part has its status, and what the plant knew when it released it.

use super::entries::quote;
use super::facts::contrast;
use super::narrator::{Narrator, items, only_in, position_of, text};
use super::{LISTED_MAX, Report, entry_count, optional};
use crate::View;
use serde_json::Value;
use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use twinlaw_history::entry::{Action, Disposition, Step, effect_id};
use twinlaw_history::{Basis, EffectId, PlanId, Position};
use twinlaw_laws::{Archive, Deep, Laws, Status, order_of};

/// Each release takes a replay at its own basis. More than one stands only if plants released concurrently.
const RELEASES_TOLD_MAX: usize = 4;

struct Why<'a> {
    narrator: Narrator<'a>,
    /// The receipt that put each effect in force. Of a retried order, it is the first by position.
    receipts: BTreeMap<EffectId, Position>,
    /// The plans that each open finding's value breaks, by its id.
    broken_plans: BTreeMap<String, Vec<PlanId>>,
    revision_names: BTreeMap<PlanId, String>,
    report: Report,
}

impl View<'_> {
    /// Why the part has its status, down to the entries.
    pub fn why(&self) -> String {
        let (narrator, receipts) = (Narrator::new(self), self.receipts());
        let names = self.accepted_steps(|step, _, _| match &step.action {
            Action::Revise { revision, plan, .. } => Some((*plan, revision.clone())),
            _ => None,
        });
        let (broken_plans, revision_names) = (self.broken_plans(&narrator.reading), names.into_iter().collect());
        let mut why = Why { narrator, receipts, broken_plans, revision_names, report: Report::default() };
        why.report.line(format_args!("Part {:?} reads {}: {}.", self.part, self.status(), meaning(self.status())));
        let deep = self.deep(self.state.laws());
        let components = deep.worst_first(self.part);
        if let Some((status, part)) = components.first()
            && self.status().is_marked_by(*status)
        {
            why.report.line(format_args!("But its component {part:?} is {}.", standing(*status)));
        }
        tell_a_components_finding(&mut why.report, &components, &deep);
        why.report.line(format_args!(
            "This is from {}, at basis {}",
            entry_count(self.lane.entries()),
            self.lane.heads()
        ));
        why.tell_grounds();
        self.tell_needs(&mut why.report);
        self.tell_stampers(&mut why.report);
        why.tell_components(&components, &deep.with_findings);
        for release in why.narrator.list("releases").to_vec().iter().take(RELEASES_TOLD_MAX) {
            why.tell_release(release);
        }
        why.report.0
    }

    fn broken_plans(&self, reading: &Value) -> BTreeMap<String, Vec<PlanId>> {
        // A reading of laws 1 does not say, and each of its open findings is open under laws 2.
        let by_laws_2 = (self.state.laws() == Laws::One).then(|| {
            let bytes = twinlaw_laws::reading(&self.state.clone().under(Laws::Two), self.part, &self.lane.heads());
            twinlaw_laws::json_value(&bytes).expect("a reading is JSON")
        });
        let plans = |finding: &Value| {
            added(&finding["breaks"]).iter().filter_map(|it| it["plan"].as_str()?.parse().ok()).collect()
        };
        let findings = items(&by_laws_2.as_ref().unwrap_or(reading)["open_findings"]);
        findings.iter().map(|finding| (text(&finding["id"]).to_owned(), plans(finding))).collect()
    }

    fn receipts(&self) -> BTreeMap<EffectId, Position> {
        let mut effects = self.accepted_steps(|step, effect, receipt| match step.action {
            Action::HoldLot { recall, .. } => Some((recall, receipt)),
            _ => Some((effect, receipt)),
        });
        // The last of equal keys is kept.
        effects.sort_unstable_by_key(|effect| Reverse(*effect));
        effects.into_iter().collect()
    }

    /// What `pick` makes of each step that took effect, given its effect's id and its receipt.
    fn accepted_steps<T>(&self, pick: impl Fn(&Step, EffectId, Position) -> Option<T>) -> Vec<T> {
        let mut picked = Vec::new();
        for run in self.lane.runs().iter().map(|held| &held.run) {
            if let Some((submission, _)) = order_of(run).filter(|(_, receipt)| receipt.rejection.is_none()) {
                let order = submission.order_id(self.part);
                let steps = submission.indexed_steps();
                picked.extend(steps.filter_map(|(index, step)| pick(step, effect_id(&order, index), run.last())));
            }
        }
        picked
    }
}

/// Names the first of `components` that has an open finding.
pub(super) fn tell_a_components_finding(report: &mut Report, components: &[(Option<Status>, String)], deep: &Deep) {
    if let Some((_, part)) = components.iter().find(|(_, part)| deep.with_findings.contains(part)) {
        report.line(format_args!("Its component {part:?} has an open finding."));
    }
}

fn is_scrap(step: &Step) -> bool {
    matches!(step.action, Action::Dispose { verdict: Disposition::Scrap, .. })
}

/// A list that a reading of laws 1 does not have.
fn added(list: &Value) -> &[Value] {
    list.as_array().map_or(&[], |list| list)
}

fn standing(status: Option<Status>) -> &'static str {
    status.map_or("not in the file", Status::name)
}

fn meaning(status: Status) -> &'static str {
    match status {
        Status::Escape => "it was released, and what is known now counts against that release",
        Status::Scrapped => "a finding was disposed of as scrap, which is final",
        Status::Contested => "orders clash, or it is in doubt which came first, and no later order has settled that",
        Status::Held => "a hold is open",
        Status::Nonconforming => "a finding is open",
        Status::InWork => "nothing is open against it, and no release is in force",
        Status::Released => "a release is in force, and nothing is open against it",
    }
}

impl Why<'_> {
    fn receipt_of(&self, effect: &Value) -> Position {
        self.receipts[&text(effect).parse().expect("an effect is named by its id")]
    }

    fn receipts_with(&self, wanted: impl Fn(&Step) -> bool) -> Vec<Position> {
        self.narrator.view.accepted_steps(|step, _, receipt| wanted(step).then_some(receipt))
    }

    fn tell_effect(&self, effect: &Value) -> String {
        self.narrator.tell(self.narrator.locate(self.receipt_of(effect)))
    }

    fn tell_each(&mut self, heading: &str, things: &[Value], tell: impl Fn(&Self, &Value) -> String) {
        let told: Vec<_> = things.iter().take(LISTED_MAX).map(|thing| tell(self, thing)).collect();
        self.report.list(heading, things.len() as u64, told);
    }

    fn tell_grounds(&mut self) {
        let reading = self.narrator.reading.clone();
        let by_id = |why: &Self, thing: &Value| why.tell_effect(&thing["id"]);
        let scraps = self.receipts_with(is_scrap);
        self.narrator.tell_all(&mut self.report, "Scrapped by", &scraps);
        for contest in items(&reading["contests"]).iter().take(LISTED_MAX) {
            if let Some(entries) = contest["entries"].as_array() {
                self.tell_doubts(contest, entries);
                continue;
            }
            let finding = optional(" of finding ", contest["finding"].as_str().map(|id| &id[..12]));
            let heading = format!("Sides of the contested {}{finding}", text(&contest["kind"]));
            self.tell_each(&heading, items(&contest["sides"]), Self::tell_effect);
        }
        self.tell_each("Open holds", items(&reading["holds"]), by_id);
        self.tell_each("Open findings", items(&reading["open_findings"]), Self::tell_finding);
        self.tell_closed_findings();
        let quoted = |_: &Self, name: &Value| quote(text(name));
        self.tell_each("Characteristics with a value that nothing judges", added(&reading["unjudged"]), quoted);
        let voided = reading["voided"].as_object().into_iter().flatten();
        let samples =
            voided.clone().flat_map(|(name, it)| items(&it["samples"]).iter().map(move |sample| (name, sample)));
        let mut told: Vec<_> =
            samples.map(|(name, sample)| format!("{}, sample {}", quote(name), quote(text(sample)))).collect();
        let unnamed = voided.filter(|(_, it)| it["no_sample"] == true);
        told.extend(unnamed.map(|(name, _)| format!("{}, the value with no sample", quote(name))));
        self.report.list("Samples that a void left with no measurement", told.len() as u64, told);
        let measured = reading["measurements"].as_object().into_iter().flatten();
        let told: Vec<_> = measured.filter(|(_, it)| it["incomplete"] == true).map(|(name, _)| quote(name)).collect();
        self.report.list("Characteristics whose measurements are not enough for a release", told.len() as u64, told);
        self.tell_each(
            "Values that do not satisfy the plan, by their fields",
            added(&reading["mismatched"]),
            |_, it| {
                let [name, stated, demanded] =
                    ["characteristic", "stated", "demanded"].map(|key| quote(text(&it[key])));
                format!("{name} states {} {stated}, and the plan demands {demanded}", text(&it["field"]).escape_debug())
            },
        );
        self.tell_each("Voided gauges", added(&reading["voided_gauges"]), |_, it| {
            let since = it["since"].as_str().map_or(String::new(), |since| format!(" since {since}"));
            format!("{}{since}: {}", quote(text(&it["gauge"])), quote(text(&it["text"])))
        });
        let pieces = self.receipts_with(|step| matches!(step.action, Action::Piece { .. }));
        self.narrator.tell_all(&mut self.report, "Pieces of a lost shift or order", &pieces);
        let cleared = self.receipts_with(|step| matches!(step.action, Action::Clear { .. }));
        self.narrator.tell_all(&mut self.report, "Unreadable suffixes that were cleared", &cleared);
        self.tell_each("Revisions in force", items(&reading["revisions"]), by_id);
        let fields = Vec::from_iter(reading["fields"].as_object().into_iter().flatten());
        let told = fields.iter().map(|(name, texts)| {
            let first = Vec::from_iter(items(texts).iter().take(LISTED_MAX).map(|it| quote(text(it))));
            let rest =
                (items(texts).len() - first.len()) as u64 + reading["fields_left_out"][name].as_u64().unwrap_or(0);
            format!(
                "{}: {}{}",
                name.escape_debug(),
                first.join(", "),
                if rest > 0 { format!(" and {rest} more") } else { String::new() }
            )
        });
        self.report.list("Fields", fields.len() as u64, told);
    }

    /// A scrapped finding is told apart, since no other disposition undoes a scrap.
    fn tell_closed_findings(&mut self) {
        let open = BTreeSet::from_iter(self.narrator.list("open_findings").iter().map(position_of));
        let scrapped = BTreeSet::from_iter(self.narrator.list("scrapped").iter().map(text));
        let mut closed = BTreeMap::<_, Vec<_>>::new();
        for (effect, finding, _) in self.narrator.view.state.standing_dispositions() {
            if !open.contains(&finding) && !scrapped.contains(&*finding.id.to_string()) {
                closed.entry(finding).or_default().push(self.receipts[&effect]);
            }
        }
        let tell = |position: &Position| self.narrator.tell(self.narrator.locate(*position));
        let told = closed.iter().take(LISTED_MAX).map(|(finding, receipts)| {
            Vec::from_iter([finding].into_iter().chain(receipts.iter().take(LISTED_MAX)).map(tell)).join("\n")
        });
        let told = Vec::from_iter(told);
        self.report.list("Findings that a disposition has closed", closed.len() as u64, told);
    }

    fn tell_doubts(&mut self, contest: &Value, entries: &[Value]) {
        let heading = match text(&contest["kind"]) {
            "copies" => "Saved twice, and only one copy saw the order. A resolve step says which came first",
            _ => {
                "Dated before the tablet heard of the order, whose age no plant knew. A resolve step says which came first"
            }
        };
        let listed = BTreeSet::from_iter(entries.iter().map(text));
        let all = self.narrator.view.lane.runs().iter().flat_map(|held| held.run.entries().skip(held.held as usize));
        let positions = Vec::from_iter(all.map(|(it, _)| it).filter(|it| listed.contains(&*it.id.to_string())));
        self.narrator.tell_all(&mut self.report, heading, &positions);
        self.tell_each("The order that it may or may not follow", items(&contest["sides"]), |why, side| {
            let id = text(side).parse().expect("a side is an id");
            let is_an_end = why.narrator.list("releases").iter().any(|release| release["id"] == *side);
            match why.receipts.contains_key(&id) {
                true => {
                    format!("{}{}", if is_an_end { "the end of the release in " } else { "" }, why.tell_effect(side))
                }
                false => format!("the voids of its gauge, or the end of that gauge's recall ({id:.12})"),
            }
        });
    }

    fn tell_finding(&self, finding: &Value) -> String {
        let mut told = self.narrator.tell(self.narrator.locate(position_of(finding)));
        for plan in self.broken_plans.get(text(&finding["id"])).into_iter().flatten() {
            let lines = self.narrator.view.dossier.plan(plan).expect("each cited plan is in the file");
            let line = lines.get(text(&finding["characteristic"])).expect("the finding breaks this line");
            let asks = [
                optional(" at least ", line.lower),
                optional(" at most ", line.upper),
                optional(" ", line.unit.as_ref()),
            ];
            let in_force = self.narrator.list("revisions").iter().find(|it| it["plan"] == plan.to_string());
            told += &match in_force {
                Some(revision) => format!("\nrevision {} asks for", quote(text(&revision["revision"]))),
                None => format!("\nrevision {}, since replaced, asked for", quote(&self.revision_names[plan])),
            };
            told += &asks.concat();
        }
        for disposition in items(&finding["dispositions"]) {
            let (verdict, receipt) = (text(&disposition["verdict"]), self.receipt_of(&disposition["id"]).id);
            told += &format!("\ndisposed of as {verdict} in entry {receipt:.12}, which does not close it yet");
            if matches!(verdict, "rework" | "repair") && finding["characteristic"].is_null() {
                told +=
                    "\nit has no characteristic to measure, so dispose of it as rework-verified once that is checked";
            }
        }
        told
    }

    fn tell_components(&mut self, parts: &[(Option<Status>, String)], with_findings: &BTreeSet<String>) {
        let told = parts.iter().map(|(status, part)| {
            let is_hidden = status.is_some_and(Status::may_have_grounds) && with_findings.contains(part);
            format!("{part:?}: {}{}", standing(*status), if is_hidden { ", with an open finding" } else { "" })
        });
        let when =
            if self.narrator.view.known_at.is_some() { "plants knew them then" } else { "the exporter held them" };
        self.report.list(format_args!("Components at any depth, as {when}, worst first"), parts.len() as u64, told);
    }

    fn tell_release(&mut self, release: &Value) {
        let (now, receipt) = (self.narrator.view, self.receipt_of(&release["id"]));
        let mut then =
            now.dossier.view(now.part, Some(&Basis::from_iter([receipt]))).expect("the receipt is in the file");
        let laws = Laws::of(&now.whole.lane.runs()[self.narrator.locate(receipt).run].run);
        then.state = then.state.under(laws);
        let by_laws =
            optional(" by laws ", (laws != now.state.laws().min(laws.max(Laws::OF_STATUSES))).then(|| laws.number()));
        let ended = if release["ended"] == true { ", since ended by a change to the part" } else { "" };
        self.report.list(format_args!("Release{ended}"), 1, [self.tell_effect(&release["id"])]);
        let (entries, status, basis) = (entry_count(then.lane.entries()), then.status(), then.lane.heads());
        self.report
            .line(format_args!("\nThen, the plant went by {entries} and read {status}{by_laws}, at basis {basis}"));
        let unmeasured = items(&release["unmeasured"]);
        let heading = "Required by that release, and now with no counting measurement";
        self.tell_each(heading, unmeasured, |_, name| quote(text(name)));
        contrast(
            &mut self.report,
            [("Only then", &Narrator::new(&then).reading), ("Only now", &self.narrator.reading)],
        );

        let after = self.descendants(receipt);
        let (later, unseen): (Vec<_>, Vec<_>) =
            only_in(&now.lane, &then.lane).into_iter().partition(|position| after.contains(position));
        let heading = "Not seen by the release, and written without sight of it";
        self.narrator.tell_all(&mut self.report, heading, &unseen);
        self.narrator.tell_all(&mut self.report, "Written after the release", &later);
    }

    fn descendants(&self, receipt: Position) -> BTreeSet<Position> {
        let mut found = BTreeSet::from([receipt]);
        for run in self.narrator.view.lane.runs().iter().map(|held| &held.run) {
            if run.parents().iter().any(|parent| found.contains(parent)) {
                found.extend(run.entries().map(|(position, _)| position));
            }
        }
        found
    }
}
