//! A client for one node's public HTTP API.

use std::borrow::Cow;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail};
use bytes::Bytes;
use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};
use serde::Deserialize;
use serde::de::DeserializeOwned;
use serde_json::json;
use tokio::time::{Instant, sleep, timeout};

use super::http::{Client, Response};
use crate::workload::{Node, Part};

const RETRY_PAUSE_MIN: Duration = Duration::from_millis(10);
const RETRY_PAUSE_MAX: Duration = Duration::from_millis(500);
const KNOWN: &str = "/v1/known";

#[derive(Clone)]
pub struct Api {
    pub node: Node,
    client: Arc<Client>,
    authorization: String,
    patience: Duration,
}

#[derive(Debug, Deserialize)]
pub struct Status {
    pub ready: bool,
    pub entries: u64,
    pub history_hash: String,
    pub log_bytes: u64,
    pub index_bytes: u64,
}

#[derive(Debug, Deserialize)]
pub struct Receipt {
    pub order: String,
    pub verdict: String,
    pub reason: Option<String>,
    pub copies: u32,
    pub waited: bool,
}

#[derive(Debug, Deserialize)]
pub struct Exchange {
    pub received: u64,
    pub bytes_received: u64,
    pub saved_ms: f64,
}

/// The fields of a reading that the checks use.
#[derive(Debug, Deserialize)]
pub struct Reading {
    pub basis: String,
    pub entries: u64,
    pub status: String,
    pub revisions: Vec<serde::de::IgnoredAny>,
}

/// The answer to the last try of a request.
pub struct Answer {
    found: bool,
    pub body: Bytes,
    pub sent_at: Instant,
    pub retries: u32,
}

impl Api {
    pub fn new(node: Node, address: String, token: &str, patience: Duration) -> Api {
        let authorization = format!("authorization: Bearer {}\r\n", token.trim());
        Api { node, client: Arc::new(Client::new(address)), authorization, patience }
    }

    pub async fn status(&self) -> Result<Status> {
        self.parse(&self.call("GET", "/v1/status", None, Bytes::new()).await?.body)
    }

    /// Saves patches, given as JSON Lines, and returns their ids. Sending them again with the same key saves nothing new.
    pub async fn record(&self, key: &str, lines: Vec<u8>) -> Result<Vec<String>> {
        #[derive(Deserialize)]
        struct Saved {
            ids: Vec<String>,
        }
        Ok(self.parse::<Saved>(&self.call("POST", "/v1/patches", Some(key), lines.into()).await?.body)?.ids)
    }

    pub async fn order(&self, body: String) -> Result<Receipt> {
        self.parse(&self.call("POST", "/v1/orders", None, body.into()).await?.body)
    }

    pub async fn follow(&self, parts: &[impl ToString]) -> Result<()> {
        self.call("PUT", "/v1/worklist", None, list_of(parts)).await.map(drop)
    }

    /// What the node says of the first of these parts that it does not know, if there is one.
    pub async fn unknown(&self, parts: &[Part]) -> Result<Option<String>> {
        let answer = self.call("POST", KNOWN, None, list_of(parts)).await?;
        Ok((!answer.found).then(|| String::from_utf8_lossy(&answer.body).into_owned()))
    }

    pub async fn sync(&self, peer: &str) -> Result<(Exchange, Answer)> {
        self.sync_any(&[peer]).await
    }

    /// Tries the peers in turn until a sync succeeds.
    pub async fn sync_any(&self, peers: &[&str]) -> Result<(Exchange, Answer)> {
        let body = |retries: u32| json!({"peer": peers[retries as usize % peers.len()]}).to_string().into();
        let answer = self.call_with("POST", "/v1/sync", None, body).await?;
        Ok((self.parse(&answer.body)?, answer))
    }

    /// The bytes of a part's reading, or `None` if the node knows no such part. `more` is added to the query.
    pub async fn reading(&self, part: impl ToString, more: &str) -> Result<Option<Bytes>> {
        self.about("reading", &part.to_string(), more).await
    }

    /// A part's trail as JSON Lines, or `None` if the node knows no such part.
    pub async fn trail(&self, part: Part) -> Result<Option<Bytes>> {
        self.about("trail", &part.to_string(), "").await
    }

    pub fn parse<T: DeserializeOwned>(&self, body: &[u8]) -> Result<T> {
        let start = || String::from_utf8_lossy(&body[..body.len().min(400)]);
        serde_json::from_slice(body).with_context(|| format!("{} gave an unexpected answer: {}", self.node, start()))
    }

    async fn about(&self, what: &str, part: &str, more: &str) -> Result<Option<Bytes>> {
        let path = format!("/v1/{what}?part={}{more}", utf8_percent_encode(part, NON_ALPHANUMERIC));
        let answer = self.call("GET", &path, None, Bytes::new()).await?;
        Ok(answer.found.then_some(answer.body))
    }

    /// Sends a request until it succeeds or patience runs out. Every request here is safe to repeat. A node may be
    /// busy, catching up or out of reach of its peer; any other error, but an unknown part, ends the run.
    async fn call(&self, method: &str, path: &str, key: Option<&str>, body: Bytes) -> Result<Answer> {
        self.call_with(method, path, key, |_| body.clone()).await
    }

    /// `body` is given the number of tries that have failed.
    async fn call_with(
        &self,
        method: &str,
        path: &str,
        key: Option<&str>,
        body: impl Fn(u32) -> Bytes,
    ) -> Result<Answer> {
        let headers = match key {
            Some(key) => {
                format!("{}idempotency-key: {key}\r\ncontent-type: application/x-ndjson\r\n", self.authorization)
            }
            None => format!("{}content-type: application/json\r\n", self.authorization),
        };
        let mut last = Cow::Borrowed("no answer");
        let tries = async {
            let (mut pause, mut retries) = (RETRY_PAUSE_MIN, 0);
            loop {
                let sent_at = Instant::now();
                match self.client.send(method, path, &headers, &body(retries)).await {
                    Ok(Response { status, body }) => {
                        if (200..300).contains(&status) || (status == 404 && (method == "GET" || path == KNOWN)) {
                            return Ok(Answer { found: status != 404, body: body.into(), sent_at, retries });
                        }
                        let problem = format!("{status}: {}", String::from_utf8_lossy(&body));
                        if !matches!(status, 502..=504) {
                            bail!(problem);
                        }
                        last = problem.into();
                    }
                    Err(error) => last = format!("{error:#}").into(),
                }
                sleep(pause).await;
                (pause, retries) = (RETRY_PAUSE_MAX.min(pause * 2), retries + 1);
            }
        };
        let outcome = timeout(self.patience, tries).await;
        let outcome = outcome.unwrap_or_else(|_| Err(anyhow!("no success in {:?}: {last}", self.patience)));
        outcome.with_context(|| format!("{method} {path} at {}", self.node))
    }
}

fn list_of(parts: &[impl ToString]) -> Bytes {
    json!({"parts": parts.iter().map(ToString::to_string).collect::<Vec<_>>()}).to_string().into()
}
