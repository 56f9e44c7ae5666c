//! Many orders in one call: JSON Lines in, and a line for each out, in the same order.
//!
//! A stream takes further lines only while few of its orders are unanswered, so it holds little whatever its client does.

use super::orders::{self, Receipt};
use super::typed;
use crate::api::access::ORDER_STREAM;
use crate::api::input::{Arriving, NoQuery, Upload};
use crate::api::problem::{Answer, Problem};
use crate::api::{Api, limits};
use crate::tokens::Pass;
use axum::body::Body;
use axum::extract::State;
use axum::response::{IntoResponse, Response};
use axum::routing::post;
use axum::{Extension, Router};
use bytes::Bytes;
use futures_util::FutureExt;
use std::collections::VecDeque;
use std::sync::Arc;
use tokio::sync::{mpsc, oneshot};
use tokio::time::timeout;
use twinlaw_runtime::{
    Authority, Code, Error, ORDER_BYTES_MAX, OrderAnswer, OrderLines, OrderStream, Reply, WaitingOrder,
};

/// The network's thread serves others after so many lines, or so many of their bytes.
const TURN_LINES: usize = 256;
const TURN_BYTES: usize = 64 << 10;
/// Answers go to the connection in pieces of at most this size.
const PIECE_BYTES: usize = 64 << 10;

#[derive(serde::Serialize, Default)]
struct AnswerLine {
    line: u64,
    #[serde(skip_serializing_if = "Option::is_none")]
    receipt: Option<Receipt>,
    #[serde(skip_serializing_if = "Option::is_none")]
    problem: Option<serde_json::Value>,
    #[serde(skip_serializing_if = "Option::is_none")]
    retry_after_s: Option<u64>,
    /// Neither this line nor any later one was read.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    stopped: bool,
}

impl AnswerLine {
    fn refusing(line: u64, problem: &Problem) -> AnswerLine {
        AnswerLine { line, problem: Some(problem.body()), retry_after_s: problem.retry_after_s(), ..<_>::default() }
    }

    fn add_to(&self, unsent: &mut Vec<u8>) {
        serde_json::to_writer(&mut *unsent, self).expect("plain fields");
        unsent.push(b'\n');
    }
}

/// A line that has no answer yet.
struct Taken {
    number: u64,
    size_bytes: usize,
    /// None for a bad line.
    order: Option<WaitingOrder>,
    answer: oneshot::Receiver<Result<OrderAnswer, Error>>,
}

/// The client has gone, or reads nothing.
struct Gone;

struct Streaming {
    api: Api,
    pass: Pass,
    /// None once it has all been read.
    body: Option<Arriving>,
    lines: OrderLines,
    stream: Arc<OrderStream>,
    /// The plant decides no more of the stream's orders once this is dropped.
    client: Arc<()>,
    taken: VecDeque<Taken>,
    taken_bytes: usize,
    refused_bytes: usize,
    /// Why no more lines are taken.
    stop: Option<Problem>,
    /// An empty piece marks the end of a whole answer.
    pieces: mpsc::Sender<Bytes>,
}

pub(super) fn routes() -> Router<Api> {
    Router::new().route(ORDER_STREAM, post(begin))
}

async fn begin(
    State(api): State<Api>,
    _: NoQuery,
    Extension(pass): Extension<Pass>,
    mut body: Arriving,
) -> Answer<Response> {
    api.runtime.require_taking_orders()?;
    // Many clients and proxies read nothing while they send, or stop sending at the first answer.
    let (first, body) = match body.declares_at_most(ORDER_BYTES_MAX) {
        true => (Some(Bytes::from_owner(Upload::<ORDER_BYTES_MAX>::receive(body, &api).await?)), None),
        false => (body.next_chunk().await?, Some(body)),
    };
    let place = api.order_streams.clone().try_acquire_owned();
    let place = place.map_err(|_| Problem::new(Code::Busy, "too many streams of orders are open"))?;
    let (mut lines, (pieces, mut sent)) = (OrderLines::default(), mpsc::channel(1));
    let body = body.filter(|_| first.is_some());
    lines.feed(first);
    let (stream, client, taken, taken_bytes, refused_bytes, stop) = Default::default();
    let streaming = Streaming {
        api,
        pass,
        body,
        lines,
        stream,
        client,
        taken,
        taken_bytes,
        refused_bytes,
        stop,
        pieces: pieces.clone(),
    };
    tokio::spawn(async move {
        tokio::select! { _ = streaming.run() => {}, () = pieces.closed() => {} }
        drop(place);
    });
    let answers = futures_util::stream::poll_fn(move |task| {
        sent.poll_recv(task).map(|piece| match piece {
            Some(piece) => (!piece.is_empty()).then_some(Ok(piece)),
            None => Some(Err(Error::new(Code::Stalled, "the client has stopped reading"))),
        })
    });
    Ok(typed("application/jsonl", Body::from_stream(answers)).into_response())
}

impl Streaming {
    async fn run(mut self) -> Result<(), Gone> {
        loop {
            self.take_lines().await;
            let is_taking = self.stop.is_none() && self.has_room();
            let (has_lines, is_reading) = (!self.lines.is_used_up(), self.lines.is_used_up() && self.body.is_some());
            if self.taken.is_empty() && !(is_taking && (has_lines || is_reading)) {
                break;
            }
            let (front, body) = (self.taken.front_mut(), self.body.as_mut().filter(|_| is_taking && is_reading));
            tokio::select! {
                            biased;
                            Some(answer) = async { Some((&mut front?.answer).await) } => self.answer_lines(answer).await?,
                            () = self.api.waiting.stopped(), if self.stop.is_none() => self.stop = Some(Problem::stopping()),
                            Some(piece) = async { Some(body?.next_chunk().await) } => match piece {
                                Ok(Some(piece)) => self.lines.feed(Some(piece)),
                                Ok(None) => {
             self.body = None;
             self.lines.feed(None);
            }
                                Err(problem) => self.stop = Some(problem),
                            },
                            () = std::future::ready(()), if is_taking && has_lines => {}
                        }
            tokio::task::yield_now().await;
        }
        let has_more = self.body.is_some() || !self.lines.is_used_up();
        if let Some(problem) = self.stop.as_ref().filter(|_| has_more) {
            let mut last = Vec::new();
            AnswerLine { stopped: true, ..AnswerLine::refusing(self.lines.next_number(), problem) }.add_to(&mut last);
            self.send(last.into()).await?;
        }
        self.send(Bytes::new()).await
    }

    fn has_room(&self) -> bool {
        let streams = limits::ORDER_STREAMS - self.api.order_streams.available_permits();
        self.taken.len() * streams < limits::STREAMED_ORDERS && self.taken_bytes * streams < limits::STREAMED_BYTES
    }

    /// Submits the lines of one turn.
    async fn take_lines(&mut self) {
        let (lines_max, bytes_max) = (self.taken.len() + TURN_LINES, self.taken_bytes + TURN_BYTES);
        let mut submitted = Vec::<(_, Reply<OrderAnswer>)>::new();
        self.stop = self.stop.take().or_else(|| self.pass.check().err().map(Problem));
        while self.stop.is_none() && self.has_room() && self.taken.len() < lines_max && self.taken_bytes < bytes_max {
            let mut line = self.lines.take();
            if line.is_none() && self.body.is_none() {
                self.lines.feed(None);
                line = self.lines.take();
            }
            let Some((number, json)) = line else { break };
            let (size_bytes, (reply, answer)) = (json.as_ref().map_or(0, Bytes::len), oneshot::channel());
            let order = match async { orders::parse(&self.api, &self.pass, json?).await }.await {
                Ok(order) => {
                    let line = order.clone().for_client(&self.client).in_stream(&self.stream, number);
                    submitted.push((line.under(self.pass.clone()), Box::new(|it| drop(reply.send(it)))));
                    Some(order)
                }
                Err(Problem(error)) => {
                    // Its parts are not known, so no later line may pass it.
                    self.stop = error.may_pass().then(|| Problem(error.clone()));
                    let _ = reply.send(Err(error));
                    None
                }
            };
            self.taken_bytes += size_bytes;
            self.taken.push_back(Taken { number, size_bytes, order, answer });
        }
        self.api.runtime.submit_all(submitted);
    }

    /// Answers the first line with `first`, and those after it whose answers have come too.
    async fn answer_lines(
        &mut self,
        first: Result<Result<OrderAnswer, Error>, oneshot::error::RecvError>,
    ) -> Result<(), Gone> {
        let (mut next, mut unsent, mut asked_ms) = (Some(first), Vec::new(), None);
        while let Some(answer) = next {
            let Taken { number, size_bytes, order, .. } = self.taken.pop_front().expect("it has an answer");
            self.taken_bytes -= size_bytes;
            let line = match answer.unwrap_or_else(|_| Err(Problem::stopping().0)) {
                Ok(answer) => {
                    let order = order.expect("only an order gets a receipt");
                    let receipt = Some(orders::receipt(&self.api, order, answer, &mut asked_ms).await);
                    AnswerLine { line: number, receipt, ..AnswerLine::default() }
                }
                Err(error) => {
                    self.refused_bytes += if error.may_pass() { size_bytes } else { 0 };
                    if self.refused_bytes > limits::STREAM_REFUSED_BYTES {
                        self.stop.get_or_insert_with(|| Problem(error.clone()));
                    }
                    AnswerLine::refusing(number, &Problem(error))
                }
            };
            line.add_to(&mut unsent);
            next = self.taken.front_mut().and_then(|taken| (&mut taken.answer).now_or_never());
            if next.is_none() || unsent.len() >= PIECE_BYTES / 2 {
                let mut unsent = Bytes::from(std::mem::take(&mut unsent));
                while !unsent.is_empty() {
                    self.send(unsent.split_to(unsent.len().min(PIECE_BYTES))).await?;
                }
            }
        }
        Ok(())
    }

    async fn send(&mut self, piece: Bytes) -> Result<(), Gone> {
        let mut room = timeout(limits::STALL_TIME, self.pieces.reserve()).await;
        if let (Err(_), Some(body)) = (&room, &mut self.body) {
            // The client may be waiting to send the rest before it reads anything, so let it.
            while let Ok(Some(_)) = body.next_chunk().await {}
            let detail = format!(
                "the answers were not read: read them while you send, or send at most {} MiB in a call, with a Content-Length",
                ORDER_BYTES_MAX >> 20
            );
            self.stop.get_or_insert(Problem::new(Code::Stalled, detail));
            room = timeout(limits::STALL_TIME, self.pieces.reserve()).await;
        }
        room.map_err(|_| Gone)?.map_err(|_| Gone)?.send(piece);
        Ok(())
    }
}
