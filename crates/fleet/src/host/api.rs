//! A client for one node's public HTTP API.

use std::borrow::Cow;
use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail};
use bytes::Bytes;
use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};
use serde::Deserialize;
use serde::de::DeserializeOwned;
use serde_json::json;
use tokio::time::{Instant, sleep, timeout, timeout_at};
use twinlaw_history::PhotoId;

use super::http::{Client, Response};
use crate::workload::{Node, Part};

const RETRY_PAUSE_MIN: Duration = Duration::from_millis(10);
const RETRY_PAUSE_MAX: Duration = Duration::from_millis(500);
/// A request that is refused again and again waits twice as long each time, up to this many times the advice.
const REFUSAL_FACTOR_MAX: u32 = 16;
/// An order that a busy plant has refused gets this many times the usual patience more, since it backs off for long.
const BUSY_PATIENCE: u32 = 10;
/// Requests in flight to one node. One that has to wait for room is late, and that counts in its delay. Probes have room
/// of their own, as another user would. Together they stay below a node's limit of connections.
const IN_FLIGHT_MAX: usize = 3_500;
/// A plant with a full disk advises no time to wait. It has room again once it has dropped history.
const DISK_FULL: u16 = 507;
const DISK_FULL_PAUSE: Duration = Duration::from_secs(1);
const FOUND: &str = "/v1/found";
const HELD_PHOTOS: &str = "/v1/held-photos";
const KNOWN: &str = "/v1/known";
const ORDERS: &str = "/v1/orders";
const SYNC: &str = "/v1/sync";

#[derive(Clone)]
pub struct Api {
    pub node: Node,
    client: Arc<Client>,
    /// What [`Api::for_probes`] uses.
    spare: Arc<Client>,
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
    pub photos_missing: u64,
    pub archive: Option<Archived>,
}

#[derive(Debug, Deserialize)]
pub struct Archived {
    pub era: u64,
    pub unarchived_bytes: u64,
    pub floor_bytes: u64,
    pub budget_bytes: u64,
}

#[derive(Debug, Deserialize)]
pub struct Receipt {
    pub order: String,
    pub verdict: String,
    pub reason: Option<String>,
    pub copies: u32,
    pub sites: u32,
    pub waited: bool,
    /// A release that waited until its plant had heard from enough others.
    pub waited_for_touch: bool,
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

#[derive(Deserialize)]
struct Problem {
    code: String,
}

/// The answer to the last try of a request.
pub struct Answer {
    found: bool,
    pub body: Bytes,
    pub sent_at: Instant,
    pub retries: u32,
    /// An earlier try was refused, with a time to retry.
    pub refused: bool,
    /// An earlier try was a release that ended its wait for other plants in vain. That does not count as refused.
    pub out_of_touch: bool,
}

/// A request was never sent, or was only ever refused as busy. So the node has not taken it.
#[derive(Debug, thiserror::Error)]
#[error("given up")]
pub struct GivenUp;

#[derive(Deserialize)]
pub struct HeldPhotos {
    pub held: BTreeSet<PhotoId>,
    /// A build that keeps every photo at every plant names none.
    #[serde(default)]
    pub archived: BTreeSet<PhotoId>,
}

impl Api {
    pub fn new(node: Node, address: String, token: &str, patience: Duration) -> Api {
        let authorization = format!("authorization: Bearer {}\r\n", token.trim());
        let client = || Arc::new(Client::new(address.clone(), IN_FLIGHT_MAX));
        Api { node, client: client(), spare: client(), authorization, patience }
    }

    /// The same node, over connections that a backlog of other requests cannot use up.
    pub fn for_probes(&self) -> Api {
        Api { client: self.spare.clone(), ..self.clone() }
    }

    /// Sends this client and its clones to the node's new process, or has them wait for one.
    pub fn move_to(&self, restarted: Option<&Api>) {
        for client in [&self.client, &self.spare] {
            client.move_to(restarted.and_then(|api| api.client.address()));
        }
    }

    /// The bytes of messages that the node has sent to peers since it started.
    pub async fn sent_bytes(&self) -> Result<u64> {
        let body = self.call("GET", "/metrics", None, Bytes::new()).await?.body;
        let value = std::str::from_utf8(&body)?.lines().find_map(|l| l.strip_prefix("twinlaw_peer_sent_bytes_total "));
        Ok(value.with_context(|| format!("{} does not count the bytes that it sends", self.node))?.parse()?)
    }

    /// One try, as a balancer makes.
    pub async fn is_healthy(&self) -> bool {
        let ask = async { self.spare.send(self.spare.room().await, "GET", "/health", "", &[]).await };
        let answer = timeout(self.patience, ask).await;
        matches!(answer, Ok(Ok(Response { status: 200, .. })))
    }

    pub async fn status(&self) -> Result<Status> {
        self.parse(&self.call("GET", "/v1/status", None, Bytes::new()).await?.body)
    }

    /// Tries again while a `--peer` is silent. False if the program is an earlier release, which has no such call.
    pub async fn found(&self, is_forced: bool) -> Result<bool> {
        self.call("POST", FOUND, None, json!({"force": is_forced}).to_string().into()).await.map(|it| it.found)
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
        Ok(self.order_with_tries(body, None).await?.0)
    }

    /// From `give_up_at` on, it fails with [`GivenUp`], unless the node may have taken the order.
    pub async fn order_with_tries(&self, body: String, give_up_at: Option<Instant>) -> Result<(Receipt, Answer)> {
        let body = Bytes::from(body);
        let answer = self.call_with("POST", ORDERS, None, give_up_at, |_| body.clone()).await?;
        Ok((self.parse(&answer.body)?, answer))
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
        self.sync_any(|_| json!({"peer": peer})).await
    }

    /// Tries until a sync succeeds. `body` is given the number of tries that failed.
    pub async fn sync_any(&self, body: impl Fn(u32) -> serde_json::Value) -> Result<(Exchange, Answer)> {
        let body = |retries: u32| body(retries).to_string().into();
        let answer = self.call_with("POST", SYNC, None, None, body).await?;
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

    /// A photo's bytes, which the node may have to fetch, or `None` if it finds no such photo.
    pub async fn photo(&self, id: PhotoId) -> Result<Option<Bytes>> {
        let answer = self.call("GET", &format!("/v1/photo?id={id}"), None, Bytes::new()).await?;
        Ok(answer.found.then_some(answer.body))
    }

    /// Those of the photos that are on the node's own disk or are archived, or `None` if its program has no such call.
    pub async fn held_photos(&self, ids: impl Iterator<Item = PhotoId>) -> Result<Option<HeldPhotos>> {
        let body = json!({"ids": Vec::from_iter(ids)}).to_string();
        let answer = self.call("POST", HELD_PHOTOS, None, body.into()).await?;
        answer.found.then(|| self.parse(&answer.body)).transpose()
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
    /// busy, full, catching up or out of reach of its peer; any other error, but an unknown part, ends the run.
    async fn call(&self, method: &str, path: &str, key: Option<&str>, body: Bytes) -> Result<Answer> {
        self.call_with(method, path, key, None, |_| body.clone()).await
    }

    /// `body` is given the number of tries that have failed.
    async fn call_with(
        &self,
        method: &str,
        path: &str,
        key: Option<&str>,
        mut give_up_at: Option<Instant>,
        body: impl Fn(u32) -> Bytes,
    ) -> Result<Answer> {
        let headers = match key {
            Some(key) => {
                format!("{}idempotency-key: {key}\r\ncontent-type: application/x-ndjson\r\n", self.authorization)
            }
            None => format!("{}content-type: application/json\r\n", self.authorization),
        };
        let mut last = Cow::Borrowed("no answer");
        let was_busy = AtomicBool::new(false);
        let tries = async {
            let (mut pause, mut retries, mut factor) = (RETRY_PAUSE_MIN, 0, 1);
            let (mut refused, mut out_of_touch) = (false, false);
            loop {
                let (sent_at, mut advised) = (Instant::now(), Duration::ZERO);
                let sent = body(retries);
                let room = unless_given_up(give_up_at, self.client.room()).await?;
                let outcome = self.client.send(room, method, path, &headers, &sent).await;
                give_up_at = give_up_at.filter(|_| outcome.as_ref().is_ok_and(is_refused_as_busy));
                match outcome {
                    Ok(Response { status, body: answer, retry_after }) => {
                        let may_be_unknown = method == "GET" || [KNOWN, FOUND, HELD_PHOTOS].contains(&path);
                        if (200..300).contains(&status) || (status == 404 && may_be_unknown) {
                            let (found, body) = (status != 404, answer.into());
                            return Ok(Answer { found, body, sent_at, retries, refused, out_of_touch });
                        }
                        let problem = format!("{status}: {}", String::from_utf8_lossy(&answer));
                        if !matches!(status, 502..=504 | DISK_FULL) {
                            bail!(problem);
                        }
                        last = problem.into();
                        let retry_after = retry_after.or((status == DISK_FULL).then_some(DISK_FULL_PAUSE));
                        // Reads are the run's instruments, and are soon repeated. So is a sync with another plant.
                        let is_load = path == ORDERS || (path == SYNC && (retries > 0 || body(1) == sent));
                        if let Some(retry_after) = retry_after.filter(|_| is_load) {
                            let is_touch = self.parse::<Problem>(&answer)?.code == "out-of-touch";
                            (refused, out_of_touch) = (refused || !is_touch, out_of_touch || is_touch);
                            advised = (retry_after * factor).mul_f64(1.0 + fastrand::f64() / 2.0);
                            factor = REFUSAL_FACTOR_MAX.min(factor * 2);
                            was_busy.store(refused && path == ORDERS, Relaxed);
                        }
                    }
                    Err(error) => last = format!("{error:#}").into(),
                }
                unless_given_up(give_up_at, sleep(pause.max(advised))).await?;
                (pause, retries) = (RETRY_PAUSE_MAX.min(pause * 2), retries + 1);
            }
        };
        let outcome = {
            let mut tries = std::pin::pin!(tries);
            let mut outcome = timeout(self.patience, &mut tries).await;
            if outcome.is_err() && was_busy.load(Relaxed) {
                outcome = timeout(self.patience * BUSY_PATIENCE, &mut tries).await;
            }
            outcome
        };
        let outcome = outcome.unwrap_or_else(|_| Err(anyhow!("no success in {:?}: {last}", self.patience)));
        outcome.with_context(|| format!("{method} {path} at {}", self.node))
    }
}

fn is_refused_as_busy(response: &Response) -> bool {
    response.status == 503 && serde_json::from_slice::<Problem>(&response.body).is_ok_and(|it| it.code == "busy")
}

async fn unless_given_up<T>(give_up_at: Option<Instant>, wait: impl Future<Output = T>) -> Result<T, GivenUp> {
    match give_up_at {
        Some(give_up_at) => timeout_at(give_up_at, wait).await.map_err(|_| GivenUp),
        None => Ok(wait.await),
    }
}

fn list_of(parts: &[impl ToString]) -> Bytes {
    json!({"parts": parts.iter().map(ToString::to_string).collect::<Vec<_>>()}).to_string().into()
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};

    use super::*;

    #[tokio::test]
    async fn a_refused_order_is_sent_again_no_sooner_than_advised() {
        for (code, expected) in [("busy", (true, false)), ("out-of-touch", (false, true))] {
            let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
            let api =
                Api::new(Node::Plant(0), listener.local_addr().unwrap().to_string(), "t", Duration::from_secs(60));
            let node = async {
                let (mut socket, _) = listener.accept().await.unwrap();
                let receipt = json!({
                    "order": "1", "verdict": "accepted", "copies": 2, "sites": 2, "waited": false, "waited_for_touch": false
                });
                let mut asked_at = Vec::new();
                for (status, body) in [(503, json!({"code": code}).to_string()), (200, receipt.to_string())] {
                    assert!(socket.read(&mut [0; 1_000]).await.unwrap() > 0);
                    asked_at.push(Instant::now());
                    let head =
                        format!("HTTP/1.1 {status} X\r\nretry-after: 1\r\ncontent-length: {}\r\n\r\n", body.len());
                    socket.write_all((head + &body).as_bytes()).await.unwrap();
                }
                asked_at[1] - asked_at[0]
            };
            let (answered, pause) = tokio::join!(api.order_with_tries("{}".into(), None), node);
            let (_, answer) = answered.unwrap();
            assert_eq!((answer.refused, answer.out_of_touch), expected);
            assert!(pause >= Duration::from_secs(1));
        }
    }

    #[tokio::test]
    async fn an_order_is_given_up_only_if_its_plant_cannot_have_taken_it() {
        let receipt =
            r#"{"order":"1","verdict":"accepted","copies":2,"sites":2,"waited":false,"waited_for_touch":false}"#;
        let (busy, in_doubt) = ((503, r#"{"code":"busy"}"#), (503, r#"{"code":"too-few-copies"}"#));
        for (answers, is_given_up) in [(vec![busy], true), (vec![in_doubt, busy, (200, receipt)], false)] {
            let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
            let address = listener.local_addr().unwrap().to_string();
            let api = Api::new(Node::Plant(0), address, "t", Duration::from_secs(600));
            let advice = if is_given_up { "retry-after: 300\r\n" } else { "" };
            let node = async {
                let (mut socket, _) = listener.accept().await.unwrap();
                for (status, body) in answers {
                    assert!(socket.read(&mut [0; 1_000]).await.unwrap() > 0);
                    let head = format!("HTTP/1.1 {status} X\r\n{advice}content-length: {}\r\n\r\n", body.len());
                    socket.write_all((head + body).as_bytes()).await.unwrap();
                }
            };
            let (outcome, ()) = tokio::join!(api.order_with_tries("{}".into(), Some(Instant::now())), node);
            assert_eq!(outcome.err().map(|error| error.is::<GivenUp>()), is_given_up.then_some(true));
        }
    }
}
