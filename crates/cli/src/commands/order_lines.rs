//! Submitting a file with an order on each line.
//!
//! The file goes in batches that the plant receives whole, since this client cannot read while it sends.

use super::ordering::{AFTER_A_FIRST_ORDER, DOUBTS_MAX, doubts, require_not_undone};
use super::{No, Target, open_input};
use crate::client::{Client, Problem};
use crate::output::{self, counted, words};
use crate::progress;
use anyhow::{Context, Result, anyhow, bail, ensure};
use bytes::Bytes;
use serde::Deserialize;
use serde_json::value::RawValue;
use serde_json::{Value, json};
use std::borrow::Cow;
use std::collections::BTreeMap;
use std::io::{BufRead, BufReader, Read};
use std::path::Path;
use twinlaw_history::Basis;
use twinlaw_runtime::{ORDER_BYTES_MAX, OrderLines};

const BATCH_BYTES: usize = ORDER_BYTES_MAX / 2;
const PRINTED_BYTES_MAX: usize = 64 << 10;

/// A line's number in the file, and its text.
type Line = (u64, Bytes);

#[derive(Deserialize)]
struct LineAnswer<'a> {
    #[serde(borrow)]
    receipt: Option<&'a RawValue>,
    problem: Option<&'a RawValue>,
    #[serde(default)]
    stopped: bool,
}

/// What is looked at in every receipt.
#[derive(Deserialize)]
struct Gist<'a> {
    verdict: &'a str,
    undone: Option<&'a RawValue>,
    #[serde(borrow)]
    bases: BTreeMap<Cow<'a, str>, &'a str>,
}

#[derive(Default)]
struct Sending {
    is_json: bool,
    unprinted: String,
    accepted: u64,
    rejected: u64,
    undone: u64,
    failed: u64,
    /// The first line that the plant may take another time. No later batch may pass it.
    refused_line: Option<u64>,
    warnings: Vec<String>,
}

pub(super) fn run(target: &Target, file: &Path) -> Result<()> {
    let (node, unreadable) = (target.connect()?, || format!("cannot read {}", file.display()));
    let (mut input, size_bytes) =
        (open_input(file).with_context(unreadable)?, file.metadata().map_or(0, |it| it.len()));
    let mut sending = Sending { is_json: target.format.json, ..Sending::default() };
    let sent = progress::here(|report| {
        let (mut lines, mut done_bytes) = (OrderLines::default(), 0);
        loop {
            let mut piece = Vec::new();
            let is_last =
                input.by_ref().take(BATCH_BYTES as u64).read_to_end(&mut piece).with_context(unreadable)? == 0;
            lines.feed((!is_last).then(|| piece.into()));
            sending.submit_all(&node, &mut lines, &mut |answered, line_bytes| {
                done_bytes += line_bytes as u64 + 1;
                report(
                    &format!("{} answered", counted(answered, "order", "orders")),
                    done_bytes.min(size_bytes),
                    size_bytes,
                );
            })?;
            if is_last {
                return anyhow::Ok(());
            }
        }
    });
    sending.finish(sent)
}

impl Sending {
    fn answered(&self) -> u64 {
        self.accepted + self.rejected + self.undone + self.failed
    }

    fn submit_all(&mut self, node: &Client, lines: &mut OrderLines, report: &mut impl FnMut(u64, usize)) -> Result<()> {
        let (mut batch, mut size_bytes) = (Vec::new(), 0);
        while let Some((number, text)) = lines.take() {
            if text.as_ref().map_or(true, |text| size_bytes + text.len() > ORDER_BYTES_MAX) {
                self.submit(node, &std::mem::take(&mut batch), report)?;
                size_bytes = 0;
            }
            match text {
                Ok(text) => {
                    size_bytes += text.len() + 1;
                    batch.push((number, text));
                }
                Err(error) => {
                    let (status, code, detail) = (error.status(), error.code(), error.detail());
                    let problem =
                        json!({"title": "Payload Too Large", "status": status, "code": code, "detail": detail});
                    self.on_problem(number, &problem.to_string())?;
                }
            }
        }
        self.submit(node, &batch, report)
    }

    fn submit(&mut self, node: &Client, batch: &[Line], report: &mut impl FnMut(u64, usize)) -> Result<()> {
        if batch.is_empty() {
            return Ok(());
        }
        self.require_no_refusal()?;
        let body = Vec::from_iter(batch.iter().map(|(_, text)| &text[..])).join(&b'\n');
        let mut answers = match node.post("/v1/order-stream", &body) {
            Err(error) if error.downcast_ref().is_some_and(|it: &Problem| it.code == "no-such-call") => {
                return self.submit_singly(node, batch, report);
            }
            answers => BufReader::with_capacity(PRINTED_BYTES_MAX, answers?),
        };
        let mut text = String::new();
        for line @ (number, order) in batch {
            text.clear();
            let is_whole = answers.read_line(&mut text).is_ok() && text.ends_with('\n');
            ensure!(is_whole, "the node's answer broke off at line {number}");
            match serde_json::from_str(&text)? {
                LineAnswer { receipt: Some(receipt), .. } => self.on_receipt(node, line, receipt.get())?,
                LineAnswer { problem: Some(problem), stopped: false, .. } => self.on_problem(*number, problem.get())?,
                LineAnswer { problem, .. } => {
                    let problem: Problem = serde_json::from_str(problem.map_or("", RawValue::get))?;
                    return Err(anyhow!(problem).context(format!("the plant stopped at line {number}")));
                }
            }
            report(self.answered(), order.len());
            if answers.buffer().is_empty() || self.unprinted.len() > PRINTED_BYTES_MAX {
                self.print()?;
            }
        }
        Ok(())
    }

    /// For a plant of a release that takes no streams.
    fn submit_singly(&mut self, node: &Client, batch: &[Line], report: &mut impl FnMut(u64, usize)) -> Result<()> {
        for line @ (number, order) in batch {
            self.require_no_refusal()?;
            match node.post("/v1/orders", &order[..]) {
                Ok(answer) => self.on_receipt(node, line, &answer.text()?)?,
                Err(error) => self.on_problem(*number, &error.downcast::<Problem>()?.text)?,
            }
            report(self.answered(), order.len());
            self.print()?;
        }
        Ok(())
    }

    fn require_no_refusal(&self) -> Result<()> {
        self.refused_line.map_or(Ok(()), |line| bail!("line {line} was refused for now, so the rest was not sent"))
    }

    fn on_receipt(&mut self, node: &Client, (number, order): &Line, receipt: &str) -> Result<()> {
        let (gist, whole) = (serde_json::from_str::<Gist>(receipt)?, || serde_json::from_str::<Value>(receipt));
        let remark = if gist.verdict != "accepted" {
            self.rejected += 1;
            let receipt = whole()?;
            Some(format!("rejected: {} ({})", words(&receipt["detail"]), words(&receipt["reason"])))
        } else if gist.undone.is_some() {
            self.undone += 1;
            require_not_undone(&whole()?).err().map(|it| it.to_string())
        } else {
            self.accepted += 1;
            let is_new = |basis: &&str| basis.parse().is_ok_and(|it: Basis| it.next_height() == AFTER_A_FIRST_ORDER);
            if self.warnings.len() < DOUBTS_MAX && gist.bases.values().any(is_new) {
                let found = doubts(node, &twinlaw_laws::Order::parse(order)?, &whole()?["bases"]);
                self.warnings.extend(found.into_iter().map(|doubt| format!("line {number}: {doubt}")));
            }
            None
        };
        self.show(*number, ("receipt", receipt), remark);
        Ok(())
    }

    fn on_problem(&mut self, number: u64, text: &str) -> Result<()> {
        self.failed += 1;
        if serde_json::from_str::<Value>(text)?["status"].as_u64() >= Some(500) {
            self.refused_line.get_or_insert(number);
        }
        self.show(number, ("problem", text), Some(format!("error: {}", serde_json::from_str::<Problem>(text)?)));
        Ok(())
    }

    /// A program is shown every answer, and a person only those that have a remark.
    fn show(&mut self, number: u64, (field, json): (&str, &str), remark: Option<String>) {
        match remark {
            _ if self.is_json => self.unprinted += &format!("{{\"line\":{number},\"{field}\":{json}}}\n"),
            Some(remark) => self.unprinted += &format!("line {number}: {}\n", output::safe(&remark)),
            None => {}
        }
    }

    fn print(&mut self) -> Result<()> {
        if self.unprinted.is_empty() {
            return Ok(());
        }
        progress::clear_line();
        output::exact(&std::mem::take(&mut self.unprinted))
    }

    fn finish(mut self, sent: Result<()>) -> Result<()> {
        let Sending { accepted, rejected, undone, failed, .. } = self;
        let others =
            [(rejected, "rejected"), (undone, "accepted earlier and not known to hold"), (failed, "with an error")];
        let others = others.iter().filter(|(count, _)| *count > 0).map(|(count, what)| format!(", {count} {what}"));
        let summary = format!("{} accepted{}\n", counted(accepted, "order", "orders"), String::from_iter(others));
        self.unprinted += if self.is_json { "" } else { &summary };
        self.print()?;
        output::warn(&self.warnings);
        sent.context("not every order was answered, and it is safe to submit the file again")?;
        ensure!(self.answered() > 0, "the file has no orders");
        ensure!(failed == 0, "{} got an error in place of a receipt", counted(failed, "line", "lines"));
        ensure!(rejected + undone == 0, No("not every order was accepted".into()));
        Ok(())
    }
}
