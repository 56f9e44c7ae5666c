//! What a reading holds against a part, in words.

use crate::output::{counted, items, words};
use serde_json::Value;
use twinlaw_laws::Status;

/// The most lines about one kind of thing. The rest are counted.
const TOLD_MAX: usize = 20;

/// Each component in a deep reading with its status, worst first. With no deep reading, those of the reading with none.
pub fn components(reading: &Value, deep: &Value) -> Vec<(Option<Status>, String)> {
    let Some(parts) = deep["parts"].as_object() else {
        return items(&reading["components"]).iter().map(|part| (None, words(part))).collect();
    };
    let status = |held: &Value| held["status"].as_str().and_then(Status::from_name);
    let others = parts.iter().filter(|(part, _)| reading["part"] != **part);
    let mut all: Vec<_> = others.map(|(part, held)| (status(held), part.clone())).collect();
    all.sort_by_key(|(status, part)| Status::rank_of_component(*status, hides_a_finding(deep, part)));
    all
}

fn hides_a_finding(deep: &Value, part: &str) -> bool {
    deep["parts"][part]["open_finding"] == true
}

/// The status of a part in a deep reading, with any open finding that the status hides.
pub fn standing_in(deep: &Value, part: &str) -> String {
    let status = deep["parts"][part]["status"].as_str().unwrap_or("not held");
    format!("{status}{}", if hides_a_finding(deep, part) { ", with an open finding" } else { "" })
}

/// The part's own status, which never stands alone if a component is bad.
pub fn status(reading: &Value, deep: &Value, components: &[(Option<Status>, String)]) -> String {
    let own = words(&reading["status"]);
    match components.first() {
        Some((worst, part)) if Status::from_name(&own).is_some_and(|own| own.is_marked_by(*worst)) => {
            let is_faulty =
                |(status, part): &&(_, String)| *status == Some(Status::Nonconforming) || hides_a_finding(deep, part);
            let faulty = components.iter().find(is_faulty).filter(|_| worst.is_some_and(Status::may_have_grounds));
            let finding = faulty.map(|(_, part)| finding_in(part)).unwrap_or_default();
            format!("{own}, but component {part} is {}{finding}", worst.map_or("not held here", Status::name))
        }
        _ => own,
    }
}

/// Follows the words on an assembly's worst component.
pub fn finding_in(component: &str) -> String {
    format!(", and {component} has an open finding")
}

fn told(lines: impl IntoIterator<Item = String>) -> Vec<String> {
    let mut lines = lines.into_iter();
    let mut first: Vec<_> = lines.by_ref().take(TOLD_MAX).collect();
    first.extend(Some(lines.count()).filter(|rest| *rest > 0).map(|rest| format!("and {rest} more")));
    first
}

fn contest(contest: &Value) -> String {
    let cause = match contest["kind"].as_str() {
        Some("copies") => "was saved twice, and only one copy saw the order",
        Some("age") => "is dated before its tablet heard of the order, whose age no plant knew",
        _ => return format!("orders clash over its {}", words(&contest["kind"])),
    };
    format!("it is in doubt whether a patch follows an order: the patch {cause}. `twinlaw resolve` settles that")
}

pub fn why(reading: &Value, deep: &Value) -> Vec<String> {
    let each = |name: &str, tell: &dyn Fn(&Value) -> String| told(items(&reading[name]).iter().map(tell));
    let of_releases = |name: &'static str| items(&reading["releases"]).iter().flat_map(move |it| items(&it[name]));
    let unjudged = of_releases("unjudged").filter(|name| !items(&reading["unjudged"]).contains(name));
    let voided = reading["voided"].as_object().into_iter().flatten();
    [
        each("scrapped_findings", &|it| format!("scrapped: {}", finding(reading, it))),
        each("contests", &contest),
        told(items(&deep["cycle"]).iter().map(|part| format!("installs have put {} inside itself", words(part)))),
        each("holds", &|it| format!("hold {}: {}", words(&it["ref"]), words(&it["text"]))),
        each("open_findings", &|it| finding(reading, it)),
        told(of_releases("unmeasured").map(|name| format!("its release now lacks a value for {}", words(name)))),
        told(unjudged.map(|name| format!("the plan of its release does not accept a value for {}", words(name)))),
        each("unjudged", &|name| format!("{} has a value with no limits and no verdict", words(name))),
        each("mismatched", &|it| {
            let [name, field] = ["characteristic", "field"].map(|key| words(&it[key]));
            format!("a value of {name} states {field} {}, and the plan demands {}", it["stated"], it["demanded"])
        }),
        told(voided.map(|(name, it)| {
            let lacking = Some(words(&it["samples"])).filter(|samples| !samples.is_empty());
            let lacking = lacking.map(|samples| format!(", and none is left for sample {samples}")).unwrap_or_default();
            let count = counted(super::number(&it["count"]), "voided value", "voided values");
            let unnamed = if it["no_sample"] == true { ", and the one with no sample is not replaced" } else { "" };
            format!("{name} has {count}{lacking}{unnamed}")
        })),
        each("voided_gauges", &|it| {
            let state = if it["recalled"] == true { "is recalled" } else { "was voided" };
            format!("gauge {} {state}: {}", words(&it["gauge"]), words(&it["text"]))
        }),
        each("pieces", &|it| {
            format!("the rest of a lost shift or order by {:.12} may be missing", words(&it["writer"]))
        }),
    ]
    .concat()
}

fn finding(reading: &Value, finding: &Value) -> String {
    let after = |before: &str, name: &str| finding[name].as_str().map(|it| format!("{before}{it}")).unwrap_or_default();
    if finding["kind"] == "flag" {
        return [after("flag ", "code"), after(" on ", "characteristic"), after(": ", "text")].concat();
    }
    let mut faults: Vec<_> = items(&finding["breaks"]).iter().flat_map(|it| broken(reading, it)).collect();
    faults.extend((finding["verdict"] == "fail").then(|| "has the verdict fail".to_owned()));
    let faults = if faults.is_empty() { "was disposed of as a finding".into() } else { faults.join(", and ") };
    let name = finding["characteristic"].as_str().unwrap_or("a correction");
    format!("{name}{} {faults}", [after(" sample ", "sample"), after(" = ", "value"), after(" ", "unit")].concat())
}

fn broken(reading: &Value, broken: &Value) -> impl Iterator<Item = String> {
    let revision = items(&reading["revisions"]).iter().find(|revision| revision["plan"] == broken["plan"]);
    let whose = match revision {
        Some(revision) => format!("revision {}'s", words(&revision["revision"])),
        None if broken["plan"].is_null() => "its own".into(),
        None => "an earlier revision's".into(),
    };
    let ways = [("lower", "below", "lower limit"), ("upper", "above", "upper limit"), ("unit", "not in", "unit")];
    ways.into_iter()
        .filter_map(move |(name, how, what)| Some(format!("is {how} {whose} {what} {}", broken[name].as_str()?)))
}
