//! Saves what a file adds to its parts' histories, and nothing twice.

use crate::client::{Answer, Client, Problem};
use crate::output::{items, words};
use anyhow::{Context, Result, anyhow, bail};
use serde_json::{Value, json};
use std::collections::BTreeSet;
use std::io::{BufRead, BufReader};
use twinlaw_files::{Comparison, Patches, Stale};
use ureq::http::Method;

const IF_REWORKED: &str = "if it was measured after the rework, date it or give --again";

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
    pub fn again(&self) -> Result<Saved> {
        Ok(Saved { answer: Some(self.post(None, &self.patches.json_lines)?), remark: Ok(None) })
    }

    /// With no key the patches are events, and only one that repeats a result is kept from answering a rework.
    pub fn once(&self, is_keyed: bool) -> Result<Saved> {
        let Patches { key, former_keys, .. } = &self.patches;
        let writer = words(&self.node.get("/v1/status")?.json()?["writer"]);
        let mut found = self.patches.compare(&writer, |part| self.trail(part))?;
        if !is_keyed {
            found.stale.retain(|stale| stale.is_repeat);
            return self.whole(&found, None);
        }
        let save = || {
            former_keys.iter().try_for_each(|key| self.try_key(key))?;
            if let Some(source) = &found.undecided {
                let cause =
                    format!("beside new rows, this file has values that are already recorded, as from {source}");
                let fix = "if they were measured again, give --again; if not, load a file of only the new rows";
                return self.refuse(&found, &cause, fix);
            }
            match &found.earlier {
                None => self.whole(&found, Some(key)),
                Some(source) if found.news.is_empty() => {
                    self.try_key(key)?;
                    if let Some(cause) = self.early_answer(&found, |_| true)? {
                        return self.refuse(&found, &cause, IF_REWORKED);
                    }
                    bail!(
                        "these values seem to be already recorded, from {source}, by an earlier release or from a file \
                         that has been edited since; nothing changed, and --again records them once more"
                    )
                }
                Some(source) => self.add(&found, &found.news, Some(key), source),
            }
        };
        match save() {
            // This is the same file, but another release or other options may have read it in another way.
            Err(error) if has_code(&error, "key-reused") => match (&found.earlier, &found.missing) {
                (Some(source), _) if !found.unheld.is_empty() => self.add(&found, &found.unheld, None, source),
                (_, Some((_, source))) => Err(lacks(source, "nothing changed")),
                (_, None) => {
                    let remark = found.redated.map(|source| format!("{source} is recorded with another time"));
                    Ok(Saved { answer: None, remark: Ok(remark) })
                }
            },
            saved => saved,
        }
    }

    fn whole(&self, found: &Comparison, key: Option<&String>) -> Result<Saved> {
        if let Some(cause) = self.early_answer(found, |_| true)? {
            return self.refuse(found, &cause, IF_REWORKED);
        }
        Ok(Saved { answer: Some(self.post(key, &self.patches.json_lines)?), remark: Ok(None) })
    }

    /// Saves some lines of a file whose other values are recorded, from `source`.
    fn add(&self, found: &Comparison, lines: &BTreeSet<usize>, key: Option<&String>, source: &str) -> Result<Saved> {
        if let Some(cause) = self.early_answer(found, |line| lines.contains(&line))? {
            return self.refuse(found, &cause, IF_REWORKED);
        }
        let answer = Some(self.post(key, &self.patches.only(lines))?);
        let remark = match found.missing.as_ref().filter(|(line, _)| !lines.contains(line)) {
            Some((_, source)) => Err(lacks(source, "only its new rows and failures were saved")),
            None => Ok(Some(format!(
                "the file's other values are already recorded, as from {source}; --again records them once more"
            ))),
        };
        Ok(Saved { answer, remark })
    }

    /// Tells of a value that would answer an open rework, and may have been measured before it.
    fn early_answer(&self, found: &Comparison, is_saved: impl Fn(usize) -> bool) -> Result<Option<String>> {
        for of_part in found.stale.chunk_by(|a, b| a.part == b.part) {
            let reading = self.reading(&of_part[0].part)?;
            let is_open = |stale: &Stale| items(&reading["open_findings"]).iter().any(|it| it["id"] == *stale.finding);
            let passes = |stale: &Stale| is_saved(stale.line) && !stale.fails(&reading);
            if let Some(Stale { line, .. }) = of_part.iter().find(|stale| passes(stale) && is_open(stale)) {
                let cause = format!("line {line}: this value would answer a rework, but it has no date");
                return Ok(Some(self.patches.locate(cause)));
            }
        }
        Ok(None)
    }

    /// Fails, after saving the file's new failures. They take no key, since the rest of the file is still to be loaded.
    fn refuse(&self, found: &Comparison, cause: &str, fix: &str) -> Result<Saved> {
        let failures = self.patches.failures(found, |part| self.reading(part))?;
        if failures.is_empty() {
            bail!("{cause}; nothing changed; {fix}");
        }
        let answer = Some(self.post(None, &self.patches.only(&failures))?);
        Ok(Saved { answer, remark: Err(anyhow!("{cause}; only the file's new failures were saved; {fix}")) })
    }

    fn reading(&self, part: &str) -> Result<Value> {
        match self.node.post_json("/v1/reading", &json!({ "part": part })) {
            Err(error) if has_code(&error, "no-such-part") => Ok(Value::Null),
            answer => answer?.json(),
        }
    }

    fn post(&self, key: Option<&String>, json_lines: &str) -> Result<Answer> {
        let request = self.node.request(Method::POST, "/v1/patches").header("Content-Type", "application/jsonl");
        self.node.run(key.into_iter().fold(request, |request, key| request.header("Idempotency-Key", key)), json_lines)
    }

    /// An empty body saves no patch, and is refused if its key was ever used for any. It uses up the key.
    fn try_key(&self, key: &String) -> Result<()> {
        self.post(Some(key), "")?.text().map(drop)
    }

    /// The lines of a part's trail. A part with no history has none, and nor has one whose name the node will refuse.
    fn trail(&self, part: &str) -> Result<impl Iterator<Item = Result<String>> + use<>> {
        let answer = match self.node.post_json("/v1/trail", &json!({ "part": part })) {
            Err(error) if has_code(&error, "no-such-part") || has_code(&error, "bad-input") => None,
            answer => {
                Some(answer.context("cannot tell whether the file is recorded already; --again records it anyway")?)
            }
        };
        Ok(answer.into_iter().flat_map(|answer| BufReader::new(answer.reader()).lines()).map(|line| Ok(line?)))
    }
}

fn lacks(source: &str, outcome: &str) -> anyhow::Error {
    anyhow!(
        "this file is already recorded, but its part does not have {source} as it is read now; {outcome}; --dry-run \
         shows what is read, and --again records it beside what is there"
    )
}
