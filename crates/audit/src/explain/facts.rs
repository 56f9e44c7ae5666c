//! A reading as one line for each thing that it says, so that two can be set side by side.

use super::entries::quote;
use super::narrator::{items, text};
use super::{Report, optional};
use serde_json::Value;
use std::collections::BTreeSet;

fn facts(reading: &Value) -> Vec<String> {
    let mut facts = vec![format!("status {}", text(&reading["status"]))];
    let mut each = |list: &str, fact: &dyn Fn(&Value) -> String| facts.extend(items(&reading[list]).iter().map(fact));
    let field = |before, value: &Value| optional(before, value.as_str());
    each("scrapped", &|id| format!("scrapped for finding {:.12}", text(id)));
    each("contests", &|contest| match contest["entries"].as_array() {
        Some(entries) => {
            format!("in doubt which came first ({}), for {} of its patches", text(&contest["kind"]), entries.len())
        }
        None => format!("contested {}, {} sides", text(&contest["kind"]), items(&contest["sides"]).len()),
    });
    each("holds", &|hold| format!("hold {:.12}{}", text(&hold["id"]), field(", ref ", &hold["ref"])));
    each("open_findings", &|finding| {
        let about =
            [field(" ", &finding["code"]), field(" ", &finding["characteristic"]), field(" = ", &finding["value"])];
        format!("open finding {:.12}: {}{}", text(&finding["id"]), text(&finding["kind"]), about.concat())
    });
    each("releases", &|release| {
        let ended = if release["ended"] == true { ", ended" } else { "" };
        format!("release {:.12}{}{ended}", text(&release["id"]), field(", certificate ", &release["certificate"]))
    });
    each("revisions", &|it| format!("revision {}, plan {:.12}", quote(text(&it["revision"])), text(&it["plan"])));
    each("installed_in", &|assembly| format!("installed in {}", quote(text(assembly))));
    each("components", &|component| format!("component {}", quote(text(component))));
    each("tags", &|tag| format!("tag {}", quote(text(tag))));
    let named = |map: &str| reading[map].as_object().expect("the reading has a map here");
    facts.extend(named("counters").iter().map(|(name, total)| format!("counter {} = {}", quote(name), text(total))));
    facts.extend(named("measurements").iter().map(|(name, shown)| {
        let last = [field(" = ", &shown["value"]), field(" ", &shown["unit"]), field(", verdict ", &shown["verdict"])];
        let range = field(", from ", &shown["min"]) + &field(" to ", &shown["max"]);
        format!("measurement {}{} ({} counting{range})", name.escape_debug(), last.concat(), shown["count"])
    }));
    facts
}

/// Lists what only one of two readings says.
pub(super) fn contrast(report: &mut Report, readings: [(&str, &Value); 2]) {
    let facts = readings.map(|(_, reading)| facts(reading));
    for (side, (heading, _)) in readings.into_iter().enumerate() {
        let others: BTreeSet<_> = facts[1 - side].iter().collect();
        let own: Vec<_> = facts[side].iter().filter(|fact| !others.contains(fact)).cloned().collect();
        report.list(heading, own.len() as u64, own);
    }
}
