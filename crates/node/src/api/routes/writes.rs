//! Patches and orders.

use crate::api::input::{NoQuery, Upload};
use crate::api::problem::{Answer, Problem};
use crate::api::{Api, access, limits, work};
use crate::tokens::Caller;
use axum::extract::State;
use axum::http::HeaderMap;
use axum::response::{IntoResponse, Response};
use axum::routing::post;
use axum::{Extension, Json, Router};
use std::sync::Arc;
use twinlaw_runtime::{ORDER_BYTES_MAX, OrderAnswer, RECORD_BYTES_MAX, Runtime, WaitingOrder};

pub(super) fn routes() -> Router<Api> {
    Router::new().route("/v1/patches", post(patches)).route("/v1/orders", post(order))
}

async fn patches(
    State(api): State<Api>,
    _: NoQuery,
    headers: HeaderMap,
    body: Upload<RECORD_BYTES_MAX>,
) -> Answer<Response> {
    let key = idempotency_key(&headers)?;
    // Megabytes of ids are written out on this thread too, not on the network's.
    let record = move |runtime: &Runtime| Ok(Json(runtime.record(body.bytes(), key.as_deref())?).into_response());
    api.writes.run(record).await
}

fn idempotency_key(headers: &HeaderMap) -> Answer<Option<String>> {
    let mut keys = headers.get_all("idempotency-key").iter().map(|key| str::from_utf8(key.as_bytes()));
    match (keys.next(), keys.next()) {
        (None, _) => Ok(None),
        (Some(Ok(key)), None) => Ok(Some(key.to_owned())),
        _ => Err(Problem::bad_input("send at most one Idempotency-Key, in UTF-8")),
    }
}

async fn order(
    State(api): State<Api>,
    _: NoQuery,
    Extension(caller): Extension<Caller>,
    body: Upload<ORDER_BYTES_MAX>,
) -> Answer<Json<OrderAnswer>> {
    // An ordinary order is parsed in less time than a change of threads would take.
    let is_ordinary = body.bytes().len() <= limits::FREE_BODY_BYTES;
    let parse = move || {
        let order = WaitingOrder::parse(body.bytes(), &caller.name)?;
        access::require_steps(&caller, &order).map(|()| order)
    };
    let order = if is_ordinary { parse()? } else { api.writes.run(move |_| parse()).await? };
    // If the client hangs up, this future is dropped and `client` with it.
    let (client, (reply, answer)) = (Arc::new(()), work::reply());
    api.runtime.submit(order.for_client(&client), reply);
    answer.await.map(Json)
}
