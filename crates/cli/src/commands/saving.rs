//! Saves what a file adds to its parts' histories, and nothing twice.

use crate::client::{Answer, Client, Problem};
use crate::output::words;
use anyhow::{Context, Result, anyhow, bail};
use serde_json::{Value, json};
use std::collections::BTreeSet;
use std::io::{BufRead, BufReader};
use twinlaw_files::{Comparison, Histories, Patches};
use ureq::http::Method;

const IF_REWORKED: &str = "if it was measured after the rework, date it or give --again";
/// `--again` for the whole file would bring its old values back, also those that were withdrawn.
const IF_REWORKED_AMONG_OLD: &str = "if it was measured after the rework, date it, or first load its row as a file of \
    its own, with the failure's sample and --again";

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

/// What a key had been used for.
#[derive(PartialEq)]
enum Use {
    Nothing,
    EmptyCall,
    Patches,
}

impl Saving {
    /// Saves the whole file. The first time, that leaves out the failures which were saved when it was refused.
    pub fn again(&self) -> Result<Saved> {
        let is_begun =
            self.spend(&self.key("refused"))? == Use::Patches && self.spend(&self.key("again"))? == Use::Nothing;
        let saved = if is_begun { self.saved_at_refusal().unwrap_or_default() } else { BTreeSet::new() };
        let rest = self.patches.only(&Comparison::default(), |line| !saved.contains(&line));
        Ok(Saved { answer: Some(self.post(None, &Patches::after_rework(&rest))?), remark: Ok(None) })
    }

    /// The refusal's key is spent, so it takes only the very lines that were saved, and saves nothing.
    fn saved_at_refusal(&self) -> Result<BTreeSet<usize>> {
        let found = self.compare()?;
        let lines = self.patches.only(&found, |line| found.awaiting.contains(&line));
        let is_exact = self.post(Some(&self.key("refused")), &lines).is_ok();
        Ok(if is_exact { found.awaiting } else { &found.awaiting - &found.doubted })
    }

    /// With no key the patches are events, and only one that repeats a result is kept from answering a rework.
    pub fn once(&self, is_keyed: bool, is_only_new: bool) -> Result<Saved> {
        let Patches { key, former_keys, json_lines, count, .. } = &self.patches;
        let found = self.compare()?;
        let early = found.early.iter().find(|(_, is_repeat)| is_keyed || *is_repeat).map(|(line, _)| {
            self.patches.locate(format!("line {line}: this value would answer a rework, but it has no date"))
        });
        if !is_keyed {
            return match early {
                Some(cause) => self.refuse(&found, &cause, IF_REWORKED),
                None => Ok(Saved { answer: Some(self.post(None, json_lines)?), remark: Ok(None) }),
            };
        }
        for key in former_keys {
            if self.spend(key)? == Use::Patches {
                return self.known(&found);
            }
        }
        if is_only_new && found.doubt.is_some() {
            // That ends the load which a refusal began.
            self.spend(&self.key("again"))?;
        }
        let doubt = found.doubt.as_ref().filter(|_| !is_only_new);
        if doubt.is_some() || found.old.len() == *count {
            if self.spend(key)? == Use::Patches {
                return self.known(&found);
            }
            let Some((cause, fix)) = doubt else { return Ok(Saved { answer: None, remark: Ok(remark(&found)) }) };
            return self.refuse(&found, cause, fix);
        }
        if let Some(cause) = early {
            let has_old = !found.old.is_subset(&found.awaiting);
            return self.refuse(&found, &cause, if has_old { IF_REWORKED_AMONG_OLD } else { IF_REWORKED });
        }
        let news = self.patches.only(&found, |line| !found.old.contains(&line));
        let answer = match self.post(Some(key), &news) {
            // A refusal has used up the file's key.
            Err(error) if has_code(&error, "key-reused") && self.spend(key)? != Use::Patches => {
                self.post(Some(&self.key("new")), &news)
            }
            answer => answer,
        };
        match answer {
            Err(error) if has_code(&error, "key-reused") => self.known(&found),
            answer => Ok(Saved { answer: Some(answer?), remark: Ok(remark(&found)) }),
        }
    }

    /// This very file was loaded, but another release or other options may have read it in another way.
    fn known(&self, found: &Comparison) -> Result<Saved> {
        let failures = self.patches.failures(&found.unheld, self)?;
        let lacking = found.missing.iter().find(|(line, _)| !failures.contains(line)).map(|(_, source)| source);
        if failures.is_empty() {
            let remark = found.redated.as_ref().map(|source| format!("{source} is recorded with another time"));
            return lacking
                .map_or(Ok(Saved { answer: None, remark: Ok(remark) }), |it| Err(lacks(it, "nothing changed")));
        }
        let answer = Some(self.post(None, &self.patches.only(found, |line| failures.contains(&line)))?);
        let remark = lacking.map_or(Ok(remark(found)), |it| Err(lacks(it, "only its new failures were saved")));
        Ok(Saved { answer, remark })
    }

    /// Fails, after saving the file's new failures. They do not take the file's key, since the rest is still to be loaded.
    fn refuse(&self, found: &Comparison, cause: &str, fix: &str) -> Result<Saved> {
        let failures = self.patches.failures(&found.unsaved, self)?;
        if failures.is_empty() {
            bail!("{cause}; nothing changed; {fix}");
        }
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
        let request = self.node.request(Method::POST, "/v1/patches").header("Content-Type", "application/jsonl");
        self.node.run(key.into_iter().fold(request, |request, key| request.header("Idempotency-Key", key)), json_lines)
    }

    /// An empty body saves no patch, and is refused if its key was ever used for any. It uses up the key.
    fn spend(&self, key: &String) -> Result<Use> {
        match self.post(Some(key), "") {
            Err(error) if has_code(&error, "key-reused") => Ok(Use::Patches),
            answer => Ok(if answer?.json()?["repeated"] == true { Use::EmptyCall } else { Use::Nothing }),
        }
    }
}

impl Histories for Saving {
    type Error = anyhow::Error;

    /// A part with no history has no lines, and nor has one whose name the node will refuse.
    fn trail(&self, part: &str, see: &mut dyn FnMut(&str)) -> Result<()> {
        let answer = match self.node.post_json("/v1/trail", &json!({ "part": part })) {
            Err(error) if has_code(&error, "no-such-part") || has_code(&error, "bad-input") => return Ok(()),
            answer => answer.context("cannot tell whether the file is recorded already; --again records it anyway")?,
        };
        BufReader::new(answer.reader()).lines().try_for_each(|line| Ok(line.map(|line| see(&line))?))
    }

    fn reading(&self, part: &str) -> Result<Value> {
        match self.node.post_json("/v1/reading", &json!({ "part": part })) {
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
