//! Recalling a gauge or a lot across the fleet.

use super::ordering::{describe_receipt, doubt_of, require_not_undone};
use super::{No, Target, dry_run, instant};
use crate::client::Client;
use crate::output::{self, items, table, words};
use crate::progress;
use anyhow::{Context, Result, anyhow, ensure};
use serde_json::{Value, json};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;
use twinlaw_history::Hash;
use twinlaw_history::entry::{Fields, PlainField, Suspect, is_same_gauge};
use twinlaw_laws::Withdrawal;

const POLL: Duration = Duration::from_millis(50);

/// Hold every part of a lot, void a gauge's measurements, or withdraw a key's stamps, also those that reach a plant later
#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("suspect").required(true).args(["gauge", "fields", "stamp"]))]
pub struct Recall {
    #[command(flatten)]
    target: Target,
    /// The gauge's name. Case and spaces make no difference
    #[arg(long)]
    gauge: Option<String>,
    /// Withdraw the stamps of this key for good, and hold their parts. `twinlaw people` lists the keys
    #[arg(long, value_name = "KEY", conflicts_with = "end")]
    stamp: Option<Hash>,
    /// Spare the gauge's values, or the key's stamps, that are known to be older than this: RFC 3339, or a day in UTC such as 2026-03-01
    #[arg(long, value_name = "TIME", value_parser = instant, conflicts_with_all = ["fields", "end"])]
    since: Option<String>,
    /// The lot: each part that has this field, such as heat=H-9. Repeat it for the parts that have several
    #[arg(long = "field", value_name = "NAME=TEXT")]
    fields: Vec<String>,
    /// Names this order, so that it is safe to repeat
    #[arg(long, required_unless_present = "dry_run")]
    key: Option<String>,
    /// Who gives the order
    #[arg(long, value_name = "WHO", required_unless_present = "dry_run")]
    by: Option<String>,
    /// The reason, which each part will show
    #[arg(long, value_name = "WHY", required_unless_present = "dry_run")]
    text: Option<String>,
    /// End the recall. That lifts a lot's holds. A gauge's earlier values stay void, and those known to be later count
    #[arg(long)]
    end: bool,
    /// Return with the receipt, while the plants are still writing the voids or holds
    #[arg(long)]
    no_wait: bool,
    /// Write nothing, and show each status that would change
    #[arg(long)]
    dry_run: bool,
}

impl Recall {
    pub fn run(self) -> Result<()> {
        let Recall { target, gauge, stamp, since, fields, key, by, text, end, no_wait, dry_run } = self;
        let [key, by, text] = [key, by, text].map(|given| given.unwrap_or_else(|| "a dry run".into()));
        let lot = match stamp {
            Some(Hash(key)) => {
                let since = since.as_deref().map(twinlaw_laws::instant).transpose();
                Withdrawal { key, since: since.map_err(|cause| anyhow!("--since: {cause}"))? }.lot()
            }
            None => Fields::parse_sought(&fields)?,
        };
        let suspect = gauge.map_or(Suspect::Lot(lot), Suspect::Gauge);
        let (field, value) = match &suspect {
            Suspect::Gauge(gauge) => ("gauge", json!(gauge)),
            Suspect::Lot(lot) => ("having", json!(BTreeMap::from_iter(lot.iter()))),
        };
        let (named_by, name) = stamp.map_or((field, value.clone()), |key| ("stamp", json!(key)));
        let mut step = json!({ "kind": if end { "end-recall" } else { "recall" }, named_by: name, "text": text });
        since.into_iter().for_each(|since| step["since"] = since.into());
        let (node, order) = (target.connect()?, json!({ "key": key, "by": by, "steps": [step] }));
        let check_name = || output::warn(progress::of_step("checking its name", || doubt_of(&node, &suspect)));
        if dry_run {
            return dry_run::run(&target, &node, order.to_string().as_bytes()).map(|()| check_name());
        }
        let answer = progress::of_step("waiting for the receipt", || node.post_json("/v1/orders", &order));
        let answer = target.format.print_answer(answer, describe_receipt)?;
        ensure!(answer["verdict"] == "accepted", No("the order was rejected".into()));
        let require_no_namesake = || match end.then(|| open_namesake(&node, &suspect)).transpose()?.flatten() {
            Some(other) => Err(No(format!("this recall has ended, but that of {other} is open: end it too")).into()),
            None => Ok(()),
        };
        if no_wait {
            return require_not_undone(&answer).and_then(|()| require_no_namesake());
        }
        let is_open = progress::of_step("the plants are writing to each part", || await_voids(&node, (field, value)))
            .context("the order stands, and `twinlaw recalls` shows when it has reached every part")?;
        // A repeated order gets its old receipt, whatever has happened since.
        if is_open == end {
            let what = if suspect.gauge().is_some() { "gauge" } else { "lot" };
            let now = if is_open { "recalled" } else { "not recalled" };
            return Err(No(format!("a later order has undone this one, so the {what} is {now}: use a new key")).into());
        }
        require_no_namesake()?;
        check_name();
        Ok(())
    }
}

/// The gauge or lot of an open recall that covers just the same, in another spelling.
fn open_namesake(node: &Client, suspect: &Suspect) -> Result<Option<Value>> {
    let answer = node.get("/v1/recalls")?.json()?;
    let mut open = items(&answer["recalls"]).iter().filter(|recall| recall["ended"].is_null());
    Ok(open.find_map(|recall| match suspect {
        Suspect::Gauge(gauge) => is_same_gauge(gauge, recall["gauge"].as_str()?).then(|| recall["gauge"].clone()),
        Suspect::Lot(lot) => {
            let having = recall["having"].as_object()?.iter();
            let having = having.filter_map(|(name, text)| Some(PlainField::of((name, text.as_str()?))));
            (BTreeSet::from_iter(having) == lot.iter().map(PlainField::of).collect()).then(|| recall["having"].clone())
        }
    }))
}

/// Waits for the recalls that have this value in this field, and says whether any is open.
pub fn await_voids(node: &Client, (field, value): (&str, Value)) -> Result<bool> {
    loop {
        let answer = node.get("/v1/recalls")?.json()?;
        let recalls: Vec<_> = items(&answer["recalls"]).iter().filter(|recall| recall[field] == value).collect();
        if recalls.iter().all(|recall| recall["applied"] == true) {
            return Ok(recalls.iter().any(|recall| recall["ended"].is_null()));
        }
        std::thread::sleep(POLL);
    }
}

/// List the fleet's recalls
#[derive(clap::Args)]
pub struct Recalls {
    #[command(flatten)]
    target: Target,
}

impl Recalls {
    pub fn run(self) -> Result<()> {
        let row = |recall: &Value| {
            let state = recall["ended"].as_str().map_or("open".into(), |at| format!("ended {at}"));
            let since = recall["since"].as_str().map_or(String::new(), |at| format!(" since {at}"));
            let suspect = words(&recall["gauge"]) + &since + &words(&recall["having"]);
            let voids = if recall["applied"] == true { "written" } else { "being written" };
            [suspect, state, voids.into(), words(&recall["text"])]
        };
        let doubt = |recall: &Value| {
            let (gauge, id) = (words(&recall["gauge"]), words(&recall["id"]));
            format!(
                "the end of a recall of {gauge} is in doubt: confirm or correct it with `twinlaw resolve --recall {id}`"
            )
        };
        let describe = |answer: &Value| match items(&answer["recalls"]) {
            [] => vec!["no gauge or lot has been recalled".into()],
            all => {
                let heading = ["gauge or lot", "recall", "voids or holds", "reason"].map(String::from);
                let doubts = all.iter().filter(|recall| recall["in_doubt"] == true).map(doubt);
                table([heading].into_iter().chain(all.iter().map(row))).into_iter().chain(doubts).collect()
            }
        };
        self.target.format.print_answer(self.target.connect()?.get("/v1/recalls"), describe).map(drop)
    }
}
