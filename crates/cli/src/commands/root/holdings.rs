//! What a plant holds of the writer that is to be revoked, by its own word or by its frontier.

use crate::client::Client;
use crate::output::{items, words};
use anyhow::{Result, bail};
use serde::Deserialize;
use serde_json::Value;
use std::collections::BTreeMap;
use twinlaw_history::entry::Time;
use twinlaw_history::{SealId, Tip, Trusted, WriterId};
use twinlaw_laws::time_text;
use twinlaw_runtime::FrontierFile;

pub(super) enum Holdings<'a> {
    Node(&'a Client),
    Frontier(Box<FrontierFile>),
    /// Neither was given.
    Unknown,
}

#[derive(Deserialize)]
struct Chain {
    tips: Vec<Tip>,
    loose_seals: Vec<Tip>,
    loose_runs: Vec<twinlaw_history::EntryId>,
    revocations: Vec<Trusted>,
}

fn chain(node: &Client, writer: WriterId, query: &str) -> Result<Chain> {
    Ok(serde_json::from_value(node.get(&format!("/v1/chain?writer={writer}&allow_stale=true{query}"))?.json()?)?)
}

impl Holdings<'_> {
    /// All of it, or only one seal.
    pub fn of(&self, writer: WriterId, seal: Option<SealId>) -> Result<Trusted> {
        match self {
            Holdings::Node(node) => {
                let query = seal.map(|seal| format!("&seal={seal}")).unwrap_or_default();
                let Chain { tips, loose_seals, loose_runs, .. } = chain(node, writer, &query)?;
                Ok(Trusted { tips, loose_seals, loose_runs })
            }
            Holdings::Frontier(frontier) => {
                let tips = frontier.chains.get(&writer).cloned().unwrap_or_default();
                let all = Trusted { tips, ..frontier.beyond_tips.get(&writer).cloned().unwrap_or_default() };
                Ok(seal.map_or_else(|| all.clone(), |seal| all.only(seal)))
            }
            Holdings::Unknown => bail!("give --frontier, to say which of its seals are trusted"),
        }
    }

    /// The last seal of each branch that a plant witnessed before this time.
    pub fn witnessed_before(&self, writer: WriterId, time: Time) -> Result<Vec<Tip>> {
        let Holdings::Node(node) = self else { bail!("only a plant has the witnesses: give --data") };
        Ok(chain(node, writer, &format!("&witnessed_before={}", time_text(time)))?.tips)
    }

    /// The revocations of a writer that the node has heard of.
    pub fn revocations(&self, writer: WriterId) -> Result<Vec<Trusted>> {
        let Holdings::Node(node) = self else { return Ok(Vec::new()) };
        let is_revoked = |known: &Value| known["writer"] == writer.to_string() && known["revoked"] == true;
        let any = items(&node.get("/v1/writers?witnesses=false")?.json()?["writers"]).iter().any(is_revoked);
        Ok(if any { chain(node, writer, "")?.revocations } else { Vec::new() })
    }

    /// Whether it shows that `seal` is one of the trusted seals, or comes before one.
    pub fn shows_trusted(&self, writer: WriterId, seal: Tip, trusted: &Trusted) -> Result<bool> {
        let mut is_trusted = trusted.seals().any(|last| last == seal);
        for last in trusted.seals() {
            is_trusted = is_trusted || self.shows_before(writer, seal, last)?;
        }
        Ok(is_trusted)
    }

    /// Whether it shows that `seal` comes before `last`.
    fn shows_before(&self, writer: WriterId, seal: Tip, last: Tip) -> Result<bool> {
        Ok(seal.number < last.number
            && match self {
                Holdings::Node(node) => {
                    // If `last` is lost, only its number is known. Should it come, the earlier revocation still holds.
                    !chain(node, writer, &format!("&seal={}&before={}", seal.id, last.id))?.tips.is_empty()
                        || self.of(writer, Some(last.id))?.tips.is_empty()
                }
                // An earlier frontier names an earlier seal, unless the chain has forked since. It cannot show that.
                Holdings::Frontier(frontier) => frontier.chains.get(&writer).is_some_and(|tips| *tips == [seal]),
                Holdings::Unknown => false,
            })
    }
}

pub(super) fn may_lack_eras(status: &Value) -> bool {
    status["archive"]["lacks"].is_string() || status["unasked_archives"].is_string()
}

/// Why the node with this status may lack much of what tablets have delivered.
pub(in crate::commands) fn why_stale(status: &Value) -> Option<String> {
    let unheard: Vec<_> = items(&status["out_of_touch_with"]).iter().map(words).collect();
    if status["role"] != "plant" {
        Some("is a tablet, which need not have the whole history".to_owned())
    } else if let Some(why) = status["archive"]["lacks"].as_str() {
        Some(format!("has yet to catch up with its archives ({why})"))
    } else if status["ready"] != true {
        Some(format!("is not ready ({})", words(&status["waiting_for"])))
    } else if !unheard.is_empty() {
        Some(format!("is out of touch with {}", unheard.join(", ")))
    } else {
        status["unasked_archives"].as_str().map(|why| format!("cannot tell what the fleet has archived ({why})"))
    }
}

/// Has the node with this status fetch what the other plants hold now, of one writer or of all. Gives its status after
/// that, and the plants that may still hold more.
pub(in crate::commands) fn census(
    node: &Client,
    status: Value,
    of: Option<WriterId>,
) -> Result<(Value, BTreeMap<WriterId, String>)> {
    if status["role"] != "plant" {
        return Ok((status, BTreeMap::new()));
    }
    let query = of.map(|writer| format!("?writer={writer}")).unwrap_or_default();
    let unheard = serde_json::from_value(node.get(&format!("/v1/census{query}"))?.json()?["unheard"].take())?;
    Ok((node.get("/v1/status")?.json()?, unheard))
}
