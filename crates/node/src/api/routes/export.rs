//! A part's history as a file for an auditor.

use super::{at, typed};
use crate::api::Api;
use crate::api::input::{JsonUpload, NoQuery, Query};
use crate::api::problem::Answer;
use axum::Router;
use axum::extract::State;
use axum::response::IntoResponse;
use axum::routing::get;
use twinlaw_runtime::{ExportRequest, FrontierFile, wall_ms};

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
}

async fn export(api: Api, Export { part, basis, frontier, photos, as_held }: Export) -> Answer<impl IntoResponse> {
    let at = at(basis, frontier)?;
    let request = ExportRequest { part, at, photos, as_held, now_ms: wall_ms() };
    let file = api.exports.read(move |runtime| Ok(runtime.export(&request)?)).await?;
    Ok(typed("application/octet-stream", file))
}
