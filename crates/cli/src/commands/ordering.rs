//! Submitting an order.

use super::recalls::{read_parts, text_of};
use super::{No, Target, dry_run, number, order_lines, read_input, short_ids};
use crate::client::Client;
use crate::output::{self, counted, items, words};
use crate::progress;
use anyhow::{Context, Result, bail, ensure};
use serde_json::value::RawValue;
use serde_json::{Value, json};
use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use twinlaw_history::entry::{Action, STAMP_FIELD, Suspect, Voided};
use twinlaw_history::{Basis, Height};
use twinlaw_runtime::ORDER_BYTES_MAX;

/// The most parts, and the most gauges and lots, that one order is warned about.
pub(super) const DOUBTS_MAX: usize = 20;
/// A lane as low as this may have only rejected orders with the same mistake. So many of an order's are read to see.
const SHORT_HEIGHT: Height = Height(65);
/// An order's own submission and receipt are at heights 1 and 2 of a lane that was empty.
pub(super) const AFTER_A_FIRST_ORDER: Height = Height(3);
const TRAILS_MAX: usize = 100;

/// Submit an order to a plant, or a file of orders. Exits 0 only if each is accepted
#[derive(clap::Args)]
pub struct Order {
    #[command(flatten)]
    target: Target,
    /// The order as JSON, or - for standard input
    file: PathBuf,
    /// The file has an order on each line [default: if its name ends in .jsonl or .ndjson]
    #[arg(long, conflicts_with_all = ["parts", "dry_run"])]
    lines: bool,
    /// Repeat its steps, which name no part, for each part in this file: one a line, or what `parts` or `uses` saved
    #[arg(long, value_name = "FILE")]
    parts: Option<PathBuf>,
    /// Allow parts in that file that have no history yet
    #[arg(long, requires = "parts")]
    new_parts: bool,
    /// Write nothing, and show every blocker and each status that would change
    #[arg(long)]
    dry_run: bool,
}

impl Order {
    pub fn run(self) -> Result<()> {
        let is_named_so = self.file.extension().is_some_and(|it| it == "jsonl" || it == "ndjson");
        if self.lines || (is_named_so && self.parts.is_none() && !self.dry_run) {
            return order_lines::run(&self.target, &self.file);
        }
        let (node, mut order) = (self.target.connect()?, read_input(&self.file)?);
        let values = serde_json::Deserializer::from_slice(&order).into_iter::<serde::de::IgnoredAny>();
        ensure!(
            values.take(2).flatten().count() < 2,
            "the file has several orders: put each on a line, and give --lines without --parts or --dry-run"
        );
        if let Some(path) = &self.parts {
            let parts = read_parts(path)?;
            order = for_each_part(&order, &parts)?;
            if !self.new_parts {
                // A hold on a mistyped name would be accepted, and the part that was meant would go free.
                let known = self.target.format.checked(node.post_json("/v1/known", &json!({ "parts": parts })));
                known.context("the order was not submitted")?;
            }
        }
        let order = short_ids::in_order(&node, order).context("the order was not submitted")?;
        if self.dry_run {
            return dry_run::run(&self.target, &node, &order);
        }
        let answer = progress::of_step("waiting for the receipt", || node.post("/v1/orders", &order));
        let answer = self.target.format.print_answer(answer, describe_receipt)?;
        ensure!(answer["verdict"] == "accepted", No("the order was rejected".into()));
        require_not_undone(&answer)?;
        if let (false, Ok(order)) = (self.new_parts, twinlaw_laws::Order::parse(&order)) {
            output::warn(progress::of_step("checking its names", || doubts(&node, &order, &answer["bases"])));
        }
        Ok(())
    }
}

/// A repeated order gets its old receipt, whatever has happened since.
pub fn require_not_undone(answer: &Value) -> Result<()> {
    let undone = items(&answer["undone"]);
    let mut shown = Vec::from_iter(undone.iter().take(DOUBTS_MAX).map(words));
    shown.extend((undone.len() > DOUBTS_MAX).then(|| format!("and {} more", undone.len() - DOUBTS_MAX)));
    let remedy = if answer["unsure"] == true { "send it again later, or to another plant" } else { "use a new key" };
    let told = format!("this is the receipt of an earlier order, and {}: {remedy}", shown.join("; "));
    ensure!(undone.is_empty(), No(told));
    Ok(())
}

pub fn describe_receipt(answer: &Value) -> Vec<String> {
    let plants = counted(number(&answer["copies"]), "plant", "plants");
    let sites = counted(number(&answer["sites"]), "site", "sites");
    let rows = [
        ("verdict", words(&answer["verdict"])),
        ("reason", words(&answer["reason"])),
        ("detail", words(&answer["detail"])),
        ("blocked by", words(&answer["blocked_by"])),
        ("order", words(&answer["order"])),
        ("tick", words(&answer["tick"])),
        (
            "saved on",
            if number(&answer["copies"]).max(number(&answer["sites"])) > 1 {
                format!("{plants}, at {sites}")
            } else {
                plants
            },
        ),
    ];
    output::facts(rows)
}

/// A hold or a void is accepted whatever it names, so a mistyped name would leave the real part free unnoticed.
pub(super) fn doubts(node: &Client, order: &twinlaw_laws::Order, bases: &Value) -> Vec<String> {
    let mut trails_left = TRAILS_MAX;
    let was_empty = |part: &&str| match words(&bases[part]).parse::<Basis>().map(|basis| basis.next_height()) {
        Ok(AFTER_A_FIRST_ORDER) => true,
        Ok(next) if next <= SHORT_HEIGHT && trails_left > 0 => {
            trails_left -= 1;
            has_only(node, part, order).unwrap_or(false)
        }
        _ => false,
    };
    let (mut parts, mut suspects, mut revised) = (BTreeSet::new(), BTreeSet::new(), BTreeSet::new());
    for (part, step) in order.steps() {
        match &step.action {
            Action::Revise { .. } => _ = revised.insert(part),
            Action::Hold { .. } => _ = parts.insert(part),
            Action::Void { what: Voided::Gauge(gauge), .. } => {
                _ = (parts.insert(part), suspects.insert(Suspect::Gauge(gauge.clone())))
            }
            Action::Recall { of, .. } => _ = suspects.insert(of.clone()),
            _ => {}
        }
    }
    let parts = parts.difference(&revised).copied().filter(was_empty).take(DOUBTS_MAX);
    let parts = parts.map(|part| format!("part {part:?} had no history before this order: check its name"));
    parts.chain(suspects.iter().take(DOUBTS_MAX).filter_map(|suspect| doubt_of(node, suspect))).collect()
}

/// Whether a part has no patch, and no other order that was accepted.
fn has_only(node: &Client, part: &str, order: &twinlaw_laws::Order) -> Result<bool> {
    for entry in serde_json::Deserializer::from_reader(node.post_json("/v1/trail", &json!({ "part": part }))?.reader())
        .into_iter()
    {
        let entry: Value = entry?;
        let is_idle = entry["kind"] == "submission" || entry["kind"] == "join" || entry["verdict"] == "rejected";
        if !is_idle && entry["order"] != order.id().to_string() {
            return Ok(false);
        }
    }
    Ok(true)
}

pub fn doubt_of(node: &Client, suspect: &Suspect) -> Option<String> {
    let mut query = form_urlencoded::Serializer::new(String::new());
    let doubt = match suspect {
        Suspect::Gauge(gauge) => {
            query.append_pair("gauge", gauge);
            format!("this plant has no measurement by gauge {gauge:?}: check its name")
        }
        Suspect::Lot(lot) if let Some(key) = lot.get(STAMP_FIELD) => {
            query.append_pair("field", &format!("{STAMP_FIELD}={key}"));
            format!("this plant has no stamp by the key {key}: check it against `twinlaw people`")
        }
        Suspect::Lot(lot) => {
            query.extend_pairs(lot.iter().map(|(name, text)| ("field", format!("{}={text}", name.replace('=', "_")))));
            format!("this plant has no part with {:?}: check its spelling", suspect.label())
        }
    };
    let page = node.get(&format!("/v1/parts?limit=1&{}", query.finish())).and_then(|answer| answer.json()).ok()?;
    items(&page["parts"]).is_empty().then_some(doubt)
}

/// An order with its steps once for each part. All else stays as it was typed, for the plant to check.
pub fn for_each_part(order: &[u8], parts: &BTreeSet<String>) -> Result<Vec<u8>> {
    #[derive(serde::Deserialize)]
    struct Steps<'a> {
        #[serde(borrow)]
        steps: &'a RawValue,
    }
    ensure!(!parts.is_empty(), "the file of parts has none");
    let order = text_of(order).context("cannot read the order")?;
    let listed = serde_json::from_str::<Steps>(order).context("cannot read the order")?.steps.get();
    let steps: Vec<&RawValue> = serde_json::from_str(listed).context("the order's steps are not a list")?;
    for (index, step) in steps.iter().enumerate() {
        match serde_json::from_str::<BTreeMap<String, &RawValue>>(step.get()) {
            Ok(fields) if fields.contains_key("kind") && !fields.contains_key("part") => {}
            _ => bail!("with --parts, steps[{index}] must have a \"kind\" and no \"part\""),
        }
    }
    let (mut repeated, mut size_bytes) = (Vec::new(), 0);
    for (part, step) in parts.iter().flat_map(|part| steps.iter().map(move |step| (part, step))) {
        let step = format!("{{\"part\":{},{}", json!(part), &step.get()[1..]);
        size_bytes += step.len();
        ensure!(size_bytes <= ORDER_BYTES_MAX, "the order would pass {} MiB: split the file", ORDER_BYTES_MAX >> 20);
        repeated.push(step);
    }
    let (before, rest) = order.split_at(listed.as_ptr().addr() - order.as_ptr().addr());
    Ok(format!("{before}[{}]{}", repeated.join(","), &rest[listed.len()..]).into_bytes())
}
