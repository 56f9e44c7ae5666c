//! A part's history as a file for an auditor.

use super::tables::time;
use super::{at, dating, typed};
use crate::api::Api;
use crate::api::input::{JsonUpload, NoQuery, Query};
use crate::api::problem::Answer;
use axum::Router;
use axum::body::Bytes;
use axum::extract::State;
use axum::response::IntoResponse;
use axum::routing::get;
use twinlaw_runtime::{ExportRequest, FrontierFile, KnownAt, Runtime, wall_ms};

pub(super) fn routes() -> Router<Api> {
    let by_body = |State(api): State<Api>, _: NoQuery, body: JsonUpload| async move {
        let asked = api.reads.run(move |_| body.json()).await?;
        export(api, asked).await
    };
    Router::new().route("/v1/export", get(|State(api), Query(asked)| export(api, asked)).post(by_body))
}

#[derive(serde::Deserialize)]
#[serde(deny_unknown_fields)]
struct Export {
    part: String,
    basis: Option<String>,
    frontier: Option<FrontierFile>,
    #[serde(default)]
    photos: bool,
    #[serde(default)]
    as_held: bool,
    known_at: Option<String>,
}

async fn export(api: Api, asked: Export) -> Answer<impl IntoResponse> {
    let Export { part, basis, frontier, photos, as_held, known_at } = asked;
    let (at, known_at) = (at(basis, frontier)?, time("known_at", known_at)?);
    let request = ExportRequest { part, at, photos, as_held, known_at, now_ms: wall_ms() };
    let export = move |runtime: &Runtime| {
        let file = Bytes::from(runtime.export(&request)?);
        Ok((known_at.map(|at| KnownAt::of_export(file.clone(), at)).transpose()?, file))
    };
    let (known, file) = api.exports.read(export).await?;
    Ok((dating(known.as_ref()), typed("application/octet-stream", file)))
}
