//! Orders. They do not pass the router's layers, so each is checked and timed here.

use crate::api::input::{Arriving, NoQuery, Query, Upload};
use crate::api::problem::{Answer, Problem};
use crate::api::{Api, access, limits, work};
use crate::tokens::{Access, Pass};
use axum::body::HttpBody;
use axum::extract::{Request, State};
use axum::http::{Method, Uri};
use axum::response::{IntoResponse, Response};
use axum::routing::post;
use axum::{Json, Router};
use std::sync::Arc;
use std::time::{Duration, Instant};
use twinlaw_runtime::{Authority, Code, ORDER_BYTES_MAX, OrderAnswer, RepeatHearing, WaitingOrder};

const PATH: &str = "/v1/orders";
/// The steps of a repeated order that one read looks at.
const STEPS_PER_LOOK: usize = 256;
/// A hold does not wait for a failing archive, so nor does its repeat.
const HOLD_LOOK_MAX: Duration = Duration::from_secs(5);
/// How often a repeated release looks whether its plant has heard the others.
const HEARING_LOOK: Duration = Duration::from_millis(10);

#[derive(serde::Serialize)]
pub(super) struct Receipt {
    #[serde(flatten)]
    answer: OrderAnswer,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    undone: Vec<String>,
    /// The last sentence of `undone` says why this plant cannot tell.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    unsure: bool,
}

/// This lets the router name the right method to a client that uses another.
pub(super) fn routes() -> Router<Api> {
    Router::new().route(PATH, post(async |State(api), request| order(&api, request).await))
}

pub(super) fn is_one<B>(request: &Request<B>) -> bool {
    request.method() == Method::POST && request.uri().path() == PATH
}

pub(super) async fn answer(api: &Api, request: Request) -> Response {
    let started = Instant::now();
    let response = order(api, request).await.into_response();
    api.metrics.note(PATH.into(), response.status(), started);
    response
}

/// An ordinary order costs no look at its token's file, since the tick that decides it looks once for all its orders.
async fn order(api: &Api, request: Request) -> Answer<Json<Receipt>> {
    let (head, body) = request.into_parts();
    let token = access::token(&head.headers)?;
    let is_ordinary = body.size_hint().exact().is_some_and(|size| size <= limits::FREE_BODY_BYTES as u64);
    let pass = match api.tokens.remembered(token).filter(|_| is_ordinary) {
        Some(pass) => pass,
        None => api.tokens.pass(token).await?,
    };
    let body = Arriving::new(api, pass.clone(), body).checked_later(is_ordinary);
    let answer = order_under(api, &pass, &head.uri, body).await;
    if answer.is_err() {
        // Whoever has a removed token is told nothing else.
        pass.check()?;
    }
    answer
}

async fn order_under(api: &Api, pass: &Pass, uri: &Uri, body: Arriving) -> Answer<Json<Receipt>> {
    access::require(&pass.caller, Access::SomeSteps)?;
    if uri.query().is_some() {
        let _: NoQuery = Query::of(uri)?;
    }
    let body = Upload::<ORDER_BYTES_MAX>::receive(body, api).await?;
    let order = parse(api, pass, body).await?;
    // If the client hangs up, this future is dropped and `client` with it.
    let (client, (reply, answer)) = (Arc::new(()), work::reply());
    api.runtime.submit(order.clone().for_client(&client).under(pass.clone()), reply);
    Ok(Json(receipt(api, order, answer.await?, &mut None).await))
}

/// Orders that have all come by now may share `asked_ms`, so that the other plants are asked only once for their repeats.
pub(super) async fn receipt(
    api: &Api,
    order: WaitingOrder,
    answer: OrderAnswer,
    asked_ms: &mut Option<u64>,
) -> Receipt {
    let may_be_undone = answer.is_repeat && answer.decision.answer.is_accepted();
    let mut undone = Vec::new();
    // The receipt is given even if the plant cannot tell.
    let doubt = if may_be_undone { Box::pin(find_undone(api, order, asked_ms, &mut undone)).await.err() } else { None };
    let cannot_tell =
        |Problem(error): &Problem| format!("this plant cannot tell whether the order still holds: {}", error.detail());
    undone.extend(doubt.as_ref().map(cannot_tell));
    Receipt { answer, undone, unsure: doubt.is_some() }
}

pub(super) async fn parse(api: &Api, pass: &Pass, json: impl AsRef<[u8]> + Send + 'static) -> Answer<WaitingOrder> {
    // An ordinary order is parsed in less time than a change of threads would take.
    let (is_ordinary, pass) = (json.as_ref().len() <= limits::FREE_BODY_BYTES, pass.clone());
    let parse = move || {
        let order = WaitingOrder::parse(json.as_ref(), &pass.caller.name)?;
        access::require_steps(&pass.caller, &order).map(|()| order)
    };
    if is_ordinary { parse() } else { Box::pin(api.writes.run(move |_| parse())).await }
}

/// Adds a sentence for each step that does not hold now. The other plants are heard first, since they may bring a hold.
async fn find_undone(
    api: &Api,
    order: WaitingOrder,
    asked_ms: &mut Option<u64>,
    undone: &mut Vec<String>,
) -> Answer<()> {
    let heard = if order.releases() { hear_plants(api, &order, asked_ms).await } else { Ok(()) };
    for first in (0..order.kinds().count()).step_by(STEPS_PER_LOOK) {
        let asked = order.clone();
        let look = api.reads.read(move |it| Ok(it.undone(&asked, first..first + STEPS_PER_LOOK)?));
        let found = if order.is_hold() { tokio::time::timeout(HOLD_LOOK_MAX, look).await } else { Ok(look.await) };
        undone.extend(found.map_err(|_| Problem::new(Code::Busy, "its parts could not be read in time"))??);
    }
    heard
}

async fn hear_plants(api: &Api, order: &WaitingOrder, since: &mut Option<u64>) -> Answer<()> {
    loop {
        let (reply, hearing) = work::reply();
        api.runtime.hear_for_repeat(order.clone(), *since, reply);
        let RepeatHearing::Waits { asked_ms } = hearing.await? else { return Ok(()) };
        *since = Some(asked_ms);
        tokio::time::sleep(HEARING_LOOK).await;
    }
}
