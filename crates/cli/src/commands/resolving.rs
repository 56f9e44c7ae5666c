//! Giving a person's word on which came first, where the history does not say.

use super::ordering::describe_receipt;
use super::recalling::await_voids;
use super::{No, Target, short_ids};
use crate::progress;
use anyhow::{Context, Result, ensure};
use serde_json::{Value, json};

/// Say when a contested part's values were taken, or when a recall that is in doubt really ended
#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("subject").required(true).args(["parts", "recall"]))]
pub struct Resolve {
    #[command(flatten)]
    target: Target,
    /// The contested parts. `twinlaw why` shows the values and the order that are in doubt
    #[arg(value_name = "PART", requires = "taken")]
    parts: Vec<String>,
    /// Whether the values were taken before or after that order
    #[arg(long, value_parser = ["before", "after"], conflicts_with = "recall")]
    taken: Option<String>,
    /// Only this measurement or flag of the part. Repeat it for several
    #[arg(long = "entry", value_name = "ID", conflicts_with = "recall")]
    entries: Vec<String>,
    /// The id of a recall, as `twinlaw recalls` or a rejected release gives it
    #[arg(long, value_name = "ID")]
    recall: Option<String>,
    /// When that recall really ended, in RFC 3339. Without it, the time on record is confirmed
    #[arg(long, value_name = "TIME", conflicts_with = "parts")]
    ended: Option<String>,
    /// Names this order, so that it is safe to repeat
    #[arg(long)]
    key: String,
    /// Who gives the order
    #[arg(long, value_name = "WHO")]
    by: String,
    /// How you know
    #[arg(long, value_name = "WHY")]
    text: String,
}

impl Resolve {
    pub fn run(self) -> Result<()> {
        let Resolve { target, parts, taken, entries, recall, ended, key, by, text } = self;
        ensure!(
            entries.is_empty() || parts.len() == 1,
            "an entry belongs to one part, so give --entry with only that part"
        );
        let entries = Some(entries).filter(|entries| !entries.is_empty());
        let of_part =
            |part| json!({ "kind": "resolve", "part": part, "taken": taken, "entries": entries, "text": text });
        let of_recall = |id| json!({ "kind": "resolve", "recall": id, "ended": ended, "text": text });
        let steps = Vec::from_iter(parts.iter().map(of_part).chain(recall.iter().map(of_recall)));
        let (node, order) = (target.connect()?, json!({ "key": key, "by": by, "steps": steps }));
        let order: Value = serde_json::from_slice(&short_ids::in_order(&node, order.to_string().into_bytes())?)?;
        let answer = progress::of_step("waiting for the receipt", || node.post_json("/v1/orders", &order));
        let answer = target.format.print_answer(answer, describe_receipt)?;
        ensure!(answer["verdict"] == "accepted", No("the order was rejected".into()));
        if let Some(id) = recall {
            progress::of_step("the plants are writing the voids", || {
                await_voids(&node, ("id", id.to_lowercase().into()))
            })
            .context("the order stands, and `twinlaw recalls` shows when it has reached every part")?;
        }
        Ok(())
    }
}
