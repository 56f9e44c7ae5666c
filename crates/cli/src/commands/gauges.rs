//! Recalling a gauge across the fleet.

use super::ordering::{describe_receipt, doubt_of_gauge};
use super::{No, Target};
use crate::client::Client;
use crate::output::{self, items, table, words};
use crate::progress;
use anyhow::{Context, Result, ensure};
use serde_json::{Value, json};
use std::time::Duration;

const POLL: Duration = Duration::from_millis(50);

/// Void a gauge's measurements on every part, also those that reach a plant later
#[derive(clap::Args)]
pub struct Recall {
    #[command(flatten)]
    target: Target,
    /// The gauge's exact name
    #[arg(long)]
    gauge: String,
    /// Names this order, so that it is safe to repeat
    #[arg(long)]
    key: String,
    /// Who gives the order
    #[arg(long, value_name = "WHO")]
    by: String,
    /// The reason, which each part will show
    #[arg(long, value_name = "WHY")]
    text: String,
    /// End the gauge's recall. Values that are known to be taken later count again, and earlier ones stay void
    #[arg(long)]
    end: bool,
    /// Return with the receipt, while the plants are still writing the voids
    #[arg(long)]
    no_wait: bool,
}

impl Recall {
    pub fn run(self) -> Result<()> {
        let Recall { target, gauge, key, by, text, end, no_wait } = self;
        let step = json!({ "kind": if end { "end-recall" } else { "recall" }, "gauge": gauge, "text": text });
        let (node, order) = (target.connect()?, json!({ "key": key, "by": by, "steps": [step] }));
        let answer = progress::of_step("waiting for the receipt", || node.post_json("/v1/orders", &order));
        let answer = target.format.print_answer(answer, describe_receipt)?;
        ensure!(answer["verdict"] == "accepted", No("the order was rejected".into()));
        if no_wait {
            return Ok(());
        }
        let is_open = progress::of_step("the plants are writing the voids", || await_voids(&node, ("gauge", &gauge)))
            .context("the order stands, and `twinlaw recalls` shows when it has reached every part")?;
        // A repeated order gets its old receipt, whatever has happened since.
        if is_open == end {
            let now = if is_open { "recalled" } else { "not recalled" };
            return Err(No(format!("a later order has undone this one, so the gauge is {now}: use a new key")).into());
        }
        output::warn(progress::of_step("checking its name", || doubt_of_gauge(&node, &gauge)));
        Ok(())
    }
}

/// Waits for the recalls that have this value in this field, and says whether any is open.
pub fn await_voids(node: &Client, (field, value): (&str, &str)) -> Result<bool> {
    loop {
        let answer = node.get("/v1/recalls")?.json()?;
        let recalls: Vec<_> = items(&answer["recalls"]).iter().filter(|recall| recall[field] == value).collect();
        if recalls.iter().all(|recall| recall["applied"] == true) {
            return Ok(recalls.iter().any(|recall| recall["ended"].is_null()));
        }
        std::thread::sleep(POLL);
    }
}

/// List the fleet's recalls of gauges
#[derive(clap::Args)]
pub struct Recalls {
    #[command(flatten)]
    target: Target,
}

impl Recalls {
    pub fn run(self) -> Result<()> {
        let row = |recall: &Value| {
            let state = recall["ended"].as_str().map_or("open".into(), |at| format!("ended {at}"));
            let voids = if recall["applied"] == true { "written" } else { "being written" };
            [words(&recall["gauge"]), state, voids.into(), words(&recall["text"])]
        };
        let doubt = |recall: &Value| {
            let (gauge, id) = (words(&recall["gauge"]), words(&recall["id"]));
            format!(
                "the end of a recall of {gauge} is in doubt: confirm or correct it with `twinlaw resolve --recall {id}`"
            )
        };
        let describe = |answer: &Value| match items(&answer["recalls"]) {
            [] => vec!["no gauge has been recalled".into()],
            all => {
                let heading = ["gauge", "recall", "voids", "reason"].map(String::from);
                let doubts = all.iter().filter(|recall| recall["in_doubt"] == true).map(doubt);
                table([heading].into_iter().chain(all.iter().map(row))).into_iter().chain(doubts).collect()
            }
        };
        self.target.format.print_answer(self.target.connect()?.get("/v1/recalls"), describe).map(drop)
    }
}
