//! Orders. They do not pass the router's layers, so each is checked and timed here.

use crate::api::input::{NoQuery, Query, Upload};
use crate::api::problem::{Answer, Problem};
use crate::api::{Api, access, limits, work};
use crate::tokens::Access;
use axum::extract::{FromRequest, Request, State};
use axum::http::Method;
use axum::response::{IntoResponse, Response};
use axum::routing::post;
use axum::{Json, Router};
use std::sync::Arc;
use std::time::{Duration, Instant};
use twinlaw_runtime::{ORDER_BYTES_MAX, OrderAnswer, WaitingOrder};

const PATH: &str = "/v1/orders";
/// The steps of a repeated order that one read looks at.
const STEPS_PER_LOOK: usize = 256;
/// A hold does not wait for a failing archive, so nor does its repeat.
const HOLD_LOOK_MAX: Duration = Duration::from_secs(5);

#[derive(serde::Serialize)]
struct Receipt {
    #[serde(flatten)]
    answer: OrderAnswer,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    undone: Vec<String>,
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

async fn order(api: &Api, mut request: Request) -> Answer<Json<Receipt>> {
    let (caller, pass) = access::caller(api, request.headers()).await?;
    access::require(&caller, Access::SomeSteps)?;
    if request.uri().query().is_some() {
        let _: NoQuery = Query::of(request.uri())?;
    }
    request.extensions_mut().insert(pass.clone());
    let body = Upload::<ORDER_BYTES_MAX>::from_request(request, api).await?;
    // An ordinary order is parsed in less time than a change of threads would take.
    let is_ordinary = body.size_bytes() <= limits::FREE_BODY_BYTES;
    let parse = move || {
        let order = WaitingOrder::parse(body.bytes()?, &caller.name)?;
        access::require_steps(&caller, &order).map(|()| order)
    };
    let order = if is_ordinary { parse()? } else { Box::pin(api.writes.run(move |_| parse())).await? };
    // If the client hangs up, this future is dropped and `client` with it.
    let (client, (reply, answer)) = (Arc::new(()), work::reply());
    api.runtime.submit(order.clone().for_client(&client).under(Arc::new(pass)), reply);
    let answer = answer.await?;
    let may_be_undone = answer.is_repeat && answer.decision.answer.is_accepted();
    let undone = if may_be_undone { Box::pin(undone(api, order)).await } else { Vec::new() };
    Ok(Json(Receipt { answer, undone }))
}

/// The receipt is given even if its parts cannot be read. The last sentence then says so.
async fn undone(api: &Api, order: WaitingOrder) -> Vec<String> {
    let mut undone = Vec::new();
    for first in (0..order.kinds().count()).step_by(STEPS_PER_LOOK) {
        let asked = order.clone();
        let look = api.reads.read(move |it| Ok(it.undone(&asked, first..first + STEPS_PER_LOOK)?));
        let found = if order.is_hold() { tokio::time::timeout(HOLD_LOOK_MAX, look).await } else { Ok(look.await) };
        let cause = match found {
            Ok(Ok(more)) => {
                undone.extend(more);
                continue;
            }
            Ok(Err(Problem(error))) => error.detail().to_owned(),
            Err(_) => "its parts could not be read in time".to_owned(),
        };
        undone.push(format!("this plant cannot tell whether the order still holds: {cause}"));
        break;
    }
    undone
}
