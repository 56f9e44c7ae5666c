//! Saves what a file adds to its parts' histories, and nothing twice.

use crate::client::{Answer, Client, Problem};
use crate::output::{self, words};
use anyhow::{Context, Result, anyhow, bail};
use serde_json::Value;
use std::collections::BTreeSet;
use std::io::{BufRead, BufReader};
use twinlaw_files::{Comparison, Histories, Patches};
use ureq::http::Method;

const IF_REWORKED: &str = "if it was measured after the rework, date it or give --again";
/// `--again` for the whole file would bring its old values back, also those that were withdrawn.
const IF_REWORKED_AMONG_OLD: &str = "if it was measured after the rework, date it, or first load its row as a file of \
    its own, with the failure's sample and --again";

const OLD_OR_TIMED: &str =
    "if it is the old one, give --only-new; if it is new, give it its own time; if the whole file is new, give --again";
const SAVED_AT_REFUSAL: &str =
    "the failures that were saved when this file was refused are left out; a further --again records them once more";

pub struct Saving {
    pub node: Client,
    pub patches: Patches,
}

pub struct Saved {
    /// `None` if the file was recorded already.
    pub answer: Option<Answer>,
    /// A warning, or why the command fails although it has saved something.
    pub remark: Result<Option<String>>,
}

fn has_code(error: &anyhow::Error, code: &str) -> bool {
    error.downcast_ref().is_some_and(|problem: &Problem| problem.code == code)
}

impl Saving {
    /// Saves the whole file. The first time, that leaves out the failures which were saved when it was refused.
    pub fn again(&self) -> Result<Saved> {
        let Patches { key, reading_key, .. } = &self.patches;
        let is_begun = self.is_used(&self.key("refused"))? && !self.is_used(key)? && !self.is_used(reading_key)?;
        let saved = if is_begun { self.saved_at_refusal(&self.compare()?)? } else { BTreeSet::new() };
        let rest = self.patches.only(&Comparison::default(), |line| !saved.contains(&line));
        let answer = Some(self.post(None, &Patches::after_rework(&rest))?);
        self.remember(true, None);
        Ok(Saved { answer, remark: Ok((!saved.is_empty()).then(|| SAVED_AT_REFUSAL.into())) })
    }

    fn saved_at_refusal(&self, found: &Comparison) -> Result<BTreeSet<usize>> {
        let mut saved = BTreeSet::new();
        if self.is_used(&self.key("refused"))? {
            let held = (1..=self.patches.json_lines.lines().count()).filter(|line| !found.unheld.contains(line));
            for line in &self.patches.failures(&held.collect(), &[], self)? | &found.old_fixes {
                saved.extend(self.is_used(&self.key(&format!("refused-{line}")))?.then_some(line));
            }
        }
        Ok(saved)
    }

    /// With no key the patches are events, and only one that repeats a result is kept from answering a rework.
    pub fn once(&self, is_keyed: bool, is_only_new: bool) -> Result<Saved> {
        let Patches { key, reading_key, former_keys, json_lines, count, .. } = &self.patches;
        let mut found = self.compare()?;
        let early = found.early.iter().find(|(_, is_repeat)| is_keyed || *is_repeat).map(|(line, _)| {
            self.patches.locate(format!("line {line}: this value would answer a rework, but it has no date"))
        });
        if !is_keyed {
            return match early {
                Some(cause) => self.refuse(&found, &cause, IF_REWORKED),
                None => Ok(Saved { answer: Some(self.post(None, json_lines)?), remark: Ok(None) }),
            };
        }
        // The user has said what this very file is. Damage may have taken its patches since.
        if found.unheld.is_subset(&found.old) && self.is_used(reading_key)? {
            return Ok(Saved { answer: None, remark: Ok(None) });
        }
        for key in former_keys {
            if self.is_used(key)? {
                return self.known(&found);
            }
        }
        let saved = self.saved_at_refusal(&found)?;
        found.unsaved.retain(|line| !saved.contains(line));
        found.unproven.retain(|line| !saved.contains(line));
        let unproven = self.unproven(&found)?;
        found.old.extend(saved);
        let doubt = &Comparison::both(found.doubt.clone(), unproven);
        if (doubt.is_some() || found.old.len() == *count) && self.is_used(key)? {
            return self.known(&found);
        }
        if let Some((cause, fix)) = doubt.as_ref().filter(|_| !is_only_new) {
            return self.refuse(&found, cause, fix);
        }
        if let Some(cause) = early.filter(|_| found.old.len() < *count) {
            let has_old = !found.old.is_subset(&found.awaiting);
            return self.refuse(&found, &cause, if has_old { IF_REWORKED_AMONG_OLD } else { IF_REWORKED });
        }
        let news = self.patches.only(&found, |line| !found.old.contains(&line));
        let answer = match (found.old.len() < *count).then(|| self.post(Some(key), &news)).transpose() {
            Err(error) if has_code(&error, "key-reused") => return self.known(&found),
            answer => answer?,
        };
        self.remember(doubt.is_some(), found.empty_rows_key.as_ref());
        Ok(Saved { answer, remark: Ok(remark(&found)) })
    }

    /// Why some lines may be new although they equal old ones, unless the file starts with one that had them.
    fn unproven(&self, found: &Comparison) -> Result<Option<(String, &'static str)>> {
        let Patches { key, json_lines, is_converted, .. } = &self.patches;
        // A repeat also brings back photos that were lost.
        // After a restore, only the patches of a converted file show that it was loaded.
        let may_repeat = !is_converted || !found.unproven.is_empty() && !self.is_used(key)?;
        let is_a_repeat = may_repeat && !found.old.is_empty() && self.is_used_for(key, json_lines)?;
        let Some(line) = found.unproven.first().filter(|_| !is_a_repeat) else { return Ok(None) };
        for key in self.patches.keys_of_starts(found) {
            if self.is_used(&key)? {
                return Ok(None);
            }
        }
        let cause =
            format!("line {line}: an equal row is already recorded, but nothing shows that this is the same one");
        Ok(Some((self.patches.locate(cause), OLD_OR_TIMED)))
    }

    /// This very file was loaded, but another release or other options may have read it in another way.
    fn known(&self, found: &Comparison) -> Result<Saved> {
        // Another command may have loaded it since it was compared.
        let fresh = (!found.missing.is_empty()).then(|| self.compare()).transpose()?;
        let found = fresh.as_ref().unwrap_or(found);
        let failures = self.patches.failures(&found.unheld, &[], self)?;
        let lacking = found.missing.iter().find(|(line, _)| !failures.contains(line)).map(|(_, source)| source);
        if failures.is_empty() {
            self.remember(false, None);
            let remark = found.redated.as_ref().map(|source| format!("{source} is recorded with another time"));
            return lacking
                .map_or(Ok(Saved { answer: None, remark: Ok(remark) }), |it| Err(lacks(it, "nothing changed")));
        }
        let answer = Some(self.post(None, &self.patches.only(found, |line| failures.contains(&line)))?);
        self.remember(false, None);
        let remark = lacking.map_or(Ok(remark(found)), |it| Err(lacks(it, "only its new failures were saved")));
        Ok(Saved { answer, remark })
    }

    /// Fails, after saving the file's new failures. They do not take the file's key, since the rest is still to be loaded.
    fn refuse(&self, found: &Comparison, cause: &str, fix: &str) -> Result<Saved> {
        let failures = &self.patches.failures(&found.unsaved, &found.early, self)? | &found.failing_fixes;
        if failures.is_empty() {
            bail!("{cause}; nothing changed; {fix}");
        }
        failures.iter().try_for_each(|line| self.mark(&self.key(&format!("refused-{line}"))))?;
        let failures = self.patches.only(found, |line| failures.contains(&line));
        let answer = match self.post(Some(&self.key("refused")), &failures) {
            Err(error) if has_code(&error, "key-reused") => self.post(None, &failures),
            answer => answer,
        };
        Ok(Saved {
            answer: Some(answer?),
            remark: Err(anyhow!("{cause}; only the file's new failures were saved; {fix}")),
        })
    }

    fn compare(&self) -> Result<Comparison> {
        self.patches.compare(&words(&self.node.get("/v1/status")?.json()?["writer"]), self)
    }

    /// A further key of the file's.
    fn key(&self, purpose: &str) -> String {
        format!("{}-{purpose}", self.patches.key)
    }

    fn post(&self, key: Option<&String>, json_lines: &str) -> Result<Answer> {
        self.call("/v1/patches", key, json_lines).inspect(|_| output::warn(self.patches.warnings_of(json_lines)))
    }

    fn call(&self, path: &str, key: Option<&String>, json_lines: &str) -> Result<Answer> {
        let request = self.node.request(Method::POST, path).header("Content-Type", "application/jsonl");
        self.node.run(key.into_iter().fold(request, |request, key| request.header("Idempotency-Key", key)), json_lines)
    }

    /// Notes that the file is loaded, and whether an option settled what it is. The load stands even if that fails,
    /// and a later one then asks.
    fn remember(&self, is_settled: bool, empty_rows: Option<&String>) {
        let (text, sheet) = (self.patches.text_key(), self.patches.sheet_key(|_| false));
        let keys = [is_settled.then_some(&self.patches.reading_key), Some(&text), sheet.as_ref(), empty_rows];
        keys.into_iter().flatten().for_each(|key| _ = self.mark(key));
    }

    /// Uses up a key, with no patch.
    fn mark(&self, key: &String) -> Result<()> {
        self.post(Some(key), "").map(drop)
    }

    fn is_used(&self, key: &String) -> Result<bool> {
        self.is_used_for(key, "")
    }

    /// A key that a restore took is still known by the parts of its patches.
    fn is_used_for(&self, key: &String, json_lines: &str) -> Result<bool> {
        match self.call("/v1/patches?only_repeat=true", Some(key), json_lines) {
            Err(error) if has_code(&error, "key-reused") || has_code(&error, "basis-not-held") => Ok(true),
            answer => Ok(answer?.json()?["repeated"] == true),
        }
    }
}

impl Histories for Saving {
    type Error = anyhow::Error;

    /// A part with no history has no lines, and nor has one whose name the node will refuse.
    fn trail(&self, part: &str, see: &mut dyn FnMut(&str)) -> Result<()> {
        let answer = match self.node.read_held("/v1/trail", part) {
            Err(error) if has_code(&error, "no-such-part") || has_code(&error, "bad-input") => return Ok(()),
            answer => answer.context("cannot tell whether the file is recorded already; --again records it anyway")?,
        };
        BufReader::new(answer.reader()).lines().try_for_each(|line| Ok(line.map(|line| see(&line))?))
    }

    fn is_marked(&self, key: &str) -> Result<bool> {
        self.is_used(&key.to_owned())
    }

    fn reading(&self, part: &str) -> Result<Value> {
        match self.node.read_held("/v1/reading", part) {
            Err(error) if has_code(&error, "no-such-part") => Ok(Value::Null),
            answer => answer?.json(),
        }
    }
}

fn remark(found: &Comparison) -> Option<String> {
    let source = found.earlier.as_ref()?;
    Some(format!("results that are already recorded, as from {source}, are left out; --again records them once more"))
}

fn lacks(source: &str, outcome: &str) -> anyhow::Error {
    anyhow!(
        "this file is already recorded, but its part does not have {source} as it is read now; {outcome}; --dry-run \
         shows what is read, and --again records it beside what is there"
    )
}
