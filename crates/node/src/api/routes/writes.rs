//! Patches.

use crate::api::Api;
use crate::api::input::{Query, Upload};
use crate::api::problem::{Answer, Problem};
use axum::extract::State;
use axum::http::HeaderMap;
use axum::response::{IntoResponse, Response};
use axum::routing::post;
use axum::{Json, Router};
use twinlaw_runtime::{RECORD_BYTES_MAX, Runtime};

pub(super) fn routes() -> Router<Api> {
    Router::new().route("/v1/patches", post(patches))
}

#[derive(serde::Deserialize)]
#[serde(deny_unknown_fields)]
struct Mode {
    #[serde(default)]
    only_repeat: bool,
}

async fn patches(
    State(api): State<Api>,
    Query(mode): Query<Mode>,
    headers: HeaderMap,
    body: Upload<RECORD_BYTES_MAX>,
) -> Answer<Response> {
    let key = idempotency_key(&headers)?;
    let call = if mode.only_repeat { Runtime::repeat } else { Runtime::record };
    // Megabytes of ids are written out on this thread too, not on the network's.
    let record = move |runtime: &Runtime| Ok(Json(call(runtime, body.bytes()?, key.as_deref())?).into_response());
    api.writes.run(record).await
}

pub(super) fn idempotency_key(headers: &HeaderMap) -> Answer<Option<String>> {
    let mut keys = headers.get_all("idempotency-key").iter().map(|key| str::from_utf8(key.as_bytes()));
    match (keys.next(), keys.next()) {
        (None, _) => Ok(None),
        (Some(Ok(key)), None) => Ok(Some(key.to_owned())),
        _ => Err(Problem::bad_input("send at most one Idempotency-Key, in UTF-8")),
    }
}
