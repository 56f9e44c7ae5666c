//! How the node is doing.

use super::typed;
use crate::api::input::{NoQuery, Query};
use crate::api::problem::Answer;
use crate::api::{Api, OPENAPI};
use axum::extract::State;
use axum::response::IntoResponse;
use axum::routing::get;
use axum::{Json, Router};
use serde_json::{Value, json};
use twinlaw_runtime::{Runtime, Status, wall_ms};

pub(super) fn routes() -> Router<Api> {
    Router::new()
        .route("/v1/status", get(status))
        .route("/v1/writers", get(writers))
        .route("/v1/builds", get(builds))
        .route("/v1/progress", get(progress))
        .route("/metrics", get(metrics))
        .route("/openapi.json", get(async |_: NoQuery| typed("application/json", OPENAPI)))
}

/// These need no token.
pub(super) fn open_routes() -> Router<Api> {
    Router::new().route("/health", get(health))
}

async fn status(State(api): State<Api>, _: NoQuery) -> Answer<Json<Status>> {
    api.statuses.run(|runtime| Ok(Json(runtime.replica().despite_letting_go(|| runtime.status())?))).await
}

#[derive(serde::Deserialize)]
#[serde(deny_unknown_fields)]
struct WritersWith {
    witnesses: Option<bool>,
}

async fn writers(State(api): State<Api>, Query(query): Query<WritersWith>) -> Answer<Json<Value>> {
    let list = move |runtime: &Runtime| runtime.replica().writers_with(query.witnesses.unwrap_or(true));
    api.writers.read(move |runtime| Ok(Json(json!({ "writers": list(runtime)?, "now_ms": wall_ms() })))).await
}

async fn builds(State(api): State<Api>, _: NoQuery) -> Answer<Json<twinlaw_runtime::RollCall>> {
    let (reply, answer) = crate::api::work::reply();
    api.runtime.roll_call(reply);
    Ok(Json(answer.await?))
}

async fn progress(State(api): State<Api>, _: NoQuery) -> Json<Value> {
    let traffic = &api.metrics.traffic;
    let (sent, received) = (traffic.sent_bytes.get(), traffic.received_bytes.get());
    Json(json!({ "job": api.long_jobs.progress(), "bytes_sent": sent, "bytes_received": received }))
}

async fn metrics(State(api): State<Api>, query: NoQuery) -> Answer<impl IntoResponse> {
    let Json(status) = status(State(api.clone()), query).await?;
    let writers = |runtime: &Runtime| Ok(runtime.replica().writers()?);
    let may_wait = status.archive.as_ref().is_some_and(|archive| archive.stalled.is_none());
    let writers = if may_wait { api.writers.read(writers).await } else { api.writers.run(writers).await };
    // An index or an archive that cannot be read must not hide the metrics that tell of it.
    let rendered = api.metrics.render(&status, &writers.unwrap_or_default(), api.waiting.count());
    Ok(typed("application/openmetrics-text; version=1.0.0; charset=utf-8", rendered))
}

async fn health(State(api): State<Api>, _: NoQuery) -> Answer<Json<Value>> {
    api.health.require_fit()?;
    api.runtime.require_running()?;
    api.health_checks.run(|runtime| Ok(runtime.replica().require_working_disk()?)).await?;
    api.runtime.replica().require_ready()?;
    api.health.on_check_passed();
    Ok(Json(json!({ "ready": true })))
}
