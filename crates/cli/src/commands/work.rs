//! What is left to do at a tablet.

use super::recalls::describe_status;
use super::stamping::needs_in_brief;
use super::{Target, number};
use crate::output::{counted, items, table, words};
use anyhow::{Context, Result};
use serde_json::{Value, json};

/// Show what is still to measure on each part of a tablet's work list, and what is still unsent
#[derive(clap::Args)]
pub struct Work {
    #[command(flatten)]
    target: Target,
    /// Show only these parts
    #[arg(value_name = "PART")]
    parts: Vec<String>,
}

impl Work {
    pub fn run(self) -> Result<()> {
        let (node, format, mut parts) = (self.target.connect()?, &self.target.format, Vec::new());
        let mut after = Some(String::new());
        while let Some(last) = after {
            let query = [("after", &*last), ("limit", "10000")];
            let query = form_urlencoded::Serializer::new(String::new()).extend_pairs(query).finish();
            let answer = match self.parts.is_empty() {
                true => node.get(&format!("/v1/work?{query}")),
                false => node.post_json("/v1/work", &json!({ "parts": self.parts })),
            };
            let mut page = format.checked(answer)?.json()?;
            parts.append(page["parts"].as_array_mut().context("the node's answer has no parts")?);
            after = page["next"].as_str().map(String::from);
        }
        let mut answer = json!({ "next": null });
        answer["parts"] = parts.into();
        format.print(&answer, |answer| describe(items(&answer["parts"])))
    }
}

fn describe(parts: &[Value]) -> Vec<String> {
    let row = |part: &Value| {
        let status = describe_status(part) + if part["stale"] == true { " (may be old)" } else { "" };
        let unsent = Some(number(&part["unsent"])).filter(|count| *count > 0).map(|count| format!("{count} unsent"));
        let to_do = match (items(&part["to_do"]), items(&part["revisions"])) {
            ([], []) => "no plan here".to_owned(),
            ([], _) => "nothing to measure".to_owned(),
            (to_do, _) => format!("to measure: {}", Vec::from_iter(to_do.iter().map(describe_to_do)).join(", ")),
        };
        [words(&part["part"]), status, unsent.unwrap_or_default(), to_do, needs_in_brief(items(&part["needs"]))]
    };
    let unfinished = parts.iter().filter(|part| !items(&part["to_do"]).is_empty()).count();
    let total = format!("{}, {unfinished} with something to measure", counted(parts.len() as u64, "part", "parts"));
    let stamps = match parts.iter().filter(|part| items(&part["needs"]).iter().any(|it| it["state"] != "met")).count() {
        _ if parts.iter().all(|part| part["needs"].is_null()) => "no stamps required".to_owned(),
        count => format!("{count} to stamp"),
    };
    let total = format!("{total}, {stamps}");
    table(parts.iter().map(row)).into_iter().chain([total]).collect()
}

fn describe_to_do(to_do: &Value) -> String {
    let sample = to_do["sample"].as_str().map(|sample| format!(" sample {sample}"));
    let why = to_do["why"].as_str().filter(|why| *why != "unmeasured").map(|why| format!(" ({why})"));
    [Some(words(&to_do["characteristic"])), sample, why].into_iter().flatten().collect()
}
