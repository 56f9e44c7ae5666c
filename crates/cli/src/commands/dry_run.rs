//! Showing what an order would do.

use super::{No, Target, number};
use crate::client::Client;
use crate::output::{self, counted, items, section, table, words};
use crate::progress;
use anyhow::{Result, ensure};
use serde_json::Value;
use std::collections::BTreeMap;

/// It fails if the order would be rejected.
pub fn run(target: &Target, node: &Client, order: &[u8]) -> Result<()> {
    let answer = progress::of_step("trying the order", || node.post("/v1/dry-run", order));
    let answer = target.format.print_answer(answer, describe)?;
    ensure!(answer["would_be"] == "accepted", No("the order would be rejected".into()));
    Ok(())
}

/// The totals come last, where they stay in view below a long list.
fn describe(answer: &Value) -> Vec<String> {
    let blocker = |it: &Value| {
        [words(&it["part"]), format!("steps[{}]", it["step"]), words(&it["reason"]), words(&it["blocked_by"])]
    };
    let change = |it: &Value| format!("{} to {}", it["from"].as_str().unwrap_or("new"), words(&it["to"]));
    let (changes, mut totals) = (items(&answer["changes"]), BTreeMap::<_, u64>::new());
    changes.iter().for_each(|it| *totals.entry(change(it)).or_default() += 1);
    let repeated = if answer["repeated"] == true { ", as it was already, and change nothing" } else { "" };
    let summary = [
        ("would be", words(&answer["would_be"]) + repeated),
        ("would reach", counted(number(&answer["parts_reached"]), "part", "parts")),
    ];
    let totals = totals.iter().map(|(change, count)| (change.as_str(), counted(*count, "part", "parts")));
    let summary = output::facts(summary.into_iter().chain(totals).chain([("frontier", words(&answer["frontier"]))]));
    let sections = [
        section("Blockers", table(items(&answer["blockers"]).iter().map(blocker))),
        section("Changes", table(changes.iter().map(|it| [words(&it["part"]), change(it)]))),
        section("Dry run: nothing was written", summary),
    ];
    sections.into_iter().flatten().skip(1).collect()
}
