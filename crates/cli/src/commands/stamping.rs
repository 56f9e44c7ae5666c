//! Stamping parts, and showing what their plans need.

use super::badges::{Passphrase, read_badge};
use super::ordering::{describe_receipt, for_each_part};
use super::recalls::{read_parts, text_of};
use super::{No, Target, read_input, short_ids};
use crate::client::Client;
use crate::output::{self, counted, items, short, table, words};
use anyhow::{Context, Result, anyhow, ensure};
use serde_json::{Value, json};
use std::collections::BTreeSet;
use std::path::PathBuf;
use twinlaw_history::entry::Unsigned;
use twinlaw_history::{Domain, Hash};
use twinlaw_laws::{as_text, from_text};

/// Sign, with a person's badge, that parts may be released, or agree to a disposition or a revision. It works offline at a tablet
#[derive(clap::Args)]
pub struct Stamp {
    #[command(flatten)]
    target: Target,
    /// A part's exact name
    #[arg(value_name = "PART", required_unless_present_any = ["parts", "order"])]
    names: Vec<String>,
    /// A file of parts: one a line, or what `parts` or `uses` saved
    #[arg(long, value_name = "FILE")]
    parts: Option<PathBuf>,
    /// The person's badge
    #[arg(long, value_name = "FILE")]
    badge: PathBuf,
    /// The role that they stamp in
    #[arg(long)]
    role: String,
    /// Stamp only this operation, for a need such as inspector@20
    #[arg(long, conflicts_with = "finding")]
    operation: Option<String>,
    /// Stamp a disposition of the finding with this id or ref, and not a release
    #[arg(long, value_name = "ID", requires = "verdict")]
    finding: Option<String>,
    /// That disposition, such as use-as-is
    #[arg(long, requires = "finding")]
    verdict: Option<String>,
    /// Stamp each release, dispose and revise in this order. If parts are given too, its steps name none
    #[arg(long, value_name = "FILE", conflicts_with = "finding")]
    order: Option<PathBuf>,
    /// Show what would be signed, and sign nothing
    #[arg(long)]
    dry_run: bool,
    #[command(flatten)]
    passphrase: Passphrase,
}

impl Stamp {
    fn steps(&self, node: &Client) -> Result<Vec<Value>> {
        let mut parts = self.parts.as_deref().map(read_parts).transpose()?.unwrap_or_default();
        parts.extend(self.names.iter().cloned());
        let step = match &self.finding {
            Some(finding) => json!({ "kind": "dispose", "finding": finding, "verdict": self.verdict }),
            None => json!({ "kind": "release" }),
        };
        let mut order = self.order.as_deref().map_or(Ok(json!({ "steps": [step] }).to_string().into()), read_input)?;
        if self.parts.is_some() || !parts.is_empty() {
            order = for_each_part(&order, &parts)?;
        }
        let order = short_ids::in_order(node, order)?;
        let order: Value = serde_json::from_str(text_of(&order)?).context("cannot read the order")?;
        let takes_one = |step: &&Value| ["release", "dispose", "revise"].iter().any(|kind| step["kind"] == *kind);
        let steps = Vec::from_iter(items(&order["steps"]).iter().filter(takes_one).cloned());
        ensure!(!steps.is_empty(), "the order has no release, dispose or revise to stamp");
        Ok(steps)
    }

    pub fn run(self) -> Result<()> {
        let (node, badge, format) = (self.target.connect()?, read_badge(&self.badge)?, &self.target.format);
        let (credential, role) = (badge.credential()?, &self.role);
        let asked = json!({ "credential": as_text(credential), "role": role, "operation": self.operation, "steps": self.steps(&node)? });
        let answer = format.checked(node.post_json("/v1/to-sign", &asked))?.json()?;
        let (person, stamps) = (&credential.holder().person, items(&answer["stamps"]));
        let shown = table(stamps.iter().map(|it| [format!("  {}", words(&it["part"])), words(&it["summary"])]));
        let shown = Vec::from_iter([format!("{person} stamps as {role}:")].into_iter().chain(shown));
        let warnings = stamps
            .iter()
            .flat_map(|it| items(&it["warnings"]).iter().map(|doubt| format!("part {}: {}", it["part"], words(doubt))));
        if self.dry_run {
            return format.print(&answer, |_| shown).map(|()| output::warn(warnings));
        }
        // The person reads this before the prompt, whatever becomes of standard output.
        shown.iter().for_each(|line| output::tell(line));
        output::warn(warnings);
        let key = badge.unlock(&self.passphrase.read(&format!("Passphrase of {person}: "))?)?;
        let sign = |it: &Value| {
            let says: Unsigned =
                from_text(&words(&it["stamp"])).map_err(|_| anyhow!("the node's answer has no stamp"))?;
            Ok(twinlaw_badge::signed(&words(&it["part"]), says, &key))
        };
        let signed = stamps.iter().map(sign).collect::<Result<Vec<_>>>()?;
        self.save(&node, person, signed)
    }

    /// As patches at a tablet, or as one order at a plant.
    fn save(&self, node: &Client, person: &str, mut signed: Vec<Value>) -> Result<()> {
        let (format, count) = (&self.target.format, counted(signed.len() as u64, "stamp", "stamps"));
        if node.get("/v1/status")?.json()?["role"] == "tablet" {
            signed.iter_mut().for_each(|patch| patch["by"] = person.into());
            let lines = String::from_iter(signed.iter().map(|patch| format!("{patch}\n")));
            return format.print_answer(node.post("/v1/patches", lines), |_| vec![format!("saved {count}")]).map(drop);
        }
        let key = format!("stamp-{}", Hash(Domain::Key.hash(json!(signed).to_string().as_bytes())));
        let answer = node.post_json("/v1/orders", &json!({ "key": key, "by": person, "steps": signed }));
        let answer =
            format.print_answer(answer, |it| [vec![format!("saved {count}")], describe_receipt(it)].concat())?;
        ensure!(answer["verdict"] == "accepted", No("the order was rejected".into()));
        Ok(())
    }
}

/// Such as `inspector@20`, or `mrb for use-as-is of 1e25775411d7`.
fn label(need: &Value) -> String {
    match need["means"].as_str() {
        Some("dispose") => {
            format!("{} for {} of {}", words(&need["need"]), words(&need["verdict"]), short(&need["finding"]))
        }
        Some("revise") => format!("{} for the revision", words(&need["need"])),
        _ => words(&need["need"]),
    }
}

/// A row for each need, with the people and their warrants.
pub fn describe_needs(needs: &[Value]) -> Vec<String> {
    let by = |it: &Value| {
        let [person, at, from, until] = ["person", "at", "from", "until"].map(|name| words(&it[name]));
        format!("{person} at {at}, warranted from {from} until {until}")
    };
    let row = |need: &Value| {
        [label(need), words(&need["state"]), Vec::from_iter(items(&need["stamps"]).iter().map(by)).join("; ")]
    };
    table(needs.iter().map(row))
}

/// The same in one line.
pub fn needs_in_brief(needs: &[Value]) -> String {
    let brief = |need: &Value| {
        let people = BTreeSet::from_iter(items(&need["stamps"]).iter().map(|it| words(&it["person"])));
        let by = if people.is_empty() { String::new() } else { format!(" ({})", Vec::from_iter(people).join(", ")) };
        format!("{} {}{by}", label(need), words(&need["state"]))
    };
    if needs.is_empty() {
        String::new()
    } else {
        format!("stamps: {}", Vec::from_iter(needs.iter().map(brief)).join(", "))
    }
}
