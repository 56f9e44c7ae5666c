//! Inspection files, as they are on disk or as `twinlaw record` has converted them.

use super::writes::idempotency_key;
use crate::api::Api;
use crate::api::input::{NoQuery, Upload};
use crate::api::problem::{Answer, Problem};
use axum::extract::State;
use axum::http::HeaderMap;
use axum::response::{IntoResponse, Response};
use axum::routing::post;
use axum::{Json, Router};
use base64::{Engine, engine::general_purpose::STANDARD_PAD_INDIFFERENT};
use serde::Deserialize;
use std::collections::BTreeMap;
use twinlaw_files::{Loading, Options, Outline, Skimmed};
use twinlaw_runtime::{Load, Mode, RECORD_BYTES_MAX, RawFile, Runtime};

/// The largest JSON Lines fit, in base64 or with their outline.
const BODY_BYTES_MAX: usize = RECORD_BYTES_MAX / 2 * 3;

pub(super) fn routes() -> Router<Api> {
    Router::new()
        .route("/v1/files", post(file))
        .route("/v1/converted-files", post(converted_file))
        .route("/v1/refused-files", post(refused_file))
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct FileBody {
    name: String,
    base64: String,
    #[serde(default)]
    mode: Mode,
    written_at_ns: Option<i64>,
    #[serde(default)]
    keep: bool,
    #[serde(default)]
    options: Options,
    /// The text of a saved file of options.
    saved_options: Option<String>,
    /// The plans that QIF results refer to, in base64 by their names.
    #[serde(default)]
    beside: BTreeMap<String, String>,
}

async fn file(
    State(api): State<Api>,
    _: NoQuery,
    headers: HeaderMap,
    body: Upload<BODY_BYTES_MAX>,
) -> Answer<Response> {
    let key = idempotency_key(&headers)?;
    let offsets = headers.get("Twinlaw-Utc-Offset").map(|it| String::from_utf8_lossy(it.as_bytes()));
    let offsets = offsets.map(|all| all.split(',').map(|it| it.trim().parse()).collect::<Result<Vec<_>, _>>());
    let offsets = offsets.transpose().map_err(|cause| Problem::bad_input(format!("Twinlaw-Utc-Offset: {cause}")))?;
    let load = move |runtime: &Runtime| {
        let FileBody { name, base64, mode, written_at_ns, keep, mut options, saved_options, beside } = body.json()?;
        options.loading = offsets.map(|offsets| Loading::here_and_now().sent_from(&offsets));
        if let Some(saved) = saved_options {
            options = options
                .with_saved("saved_options", saved.as_bytes())
                .map_err(|it| Problem::bad_input(it.to_string()))?;
        }
        let bytes = STANDARD_PAD_INDIFFERENT.decode(base64);
        let bytes = bytes.map_err(|cause| Problem::bad_input(format!("the body: bad base64: {cause}")))?;
        let beside = |name: &str| {
            let base64 = beside.get(name).ok_or_else(|| std::io::Error::other("it is not in `beside`"))?;
            STANDARD_PAD_INDIFFERENT.decode(base64).map_err(std::io::Error::other)
        };
        let file = RawFile { name: &name, bytes: &bytes, options: &options, beside: &beside };
        let load = Load { mode, written_at_ns, key, keep, ..Load::default() };
        Ok(Json(runtime.load_file(&file, &load)?).into_response())
    };
    api.writes.run(load).await
}

/// The first line of the body. The patches follow it.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Head {
    outline: Outline,
    #[serde(default)]
    load: Load,
}

async fn converted_file(
    State(api): State<Api>,
    _: NoQuery,
    headers: HeaderMap,
    body: Upload<BODY_BYTES_MAX>,
) -> Answer<Response> {
    let key = idempotency_key(&headers)?;
    let load = move |runtime: &Runtime| {
        let text = str::from_utf8(body.bytes()?).map_err(|_| Problem::bad_input("the body is not UTF-8"))?;
        let (head, json_lines) = text.split_once('\n').unwrap_or((text, ""));
        let head = serde_json::from_str(head);
        let Head { outline, load } = head.map_err(|cause| Problem::bad_input(format!("the first line: {cause}")))?;
        Ok(Json(runtime.load(&outline, json_lines, &Load { key, ..load })?).into_response())
    };
    api.writes.run(load).await
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Refused {
    file: Skimmed,
    #[serde(default)]
    mode: Mode,
}

async fn refused_file(State(api): State<Api>, _: NoQuery, body: Upload<BODY_BYTES_MAX>) -> Answer<Response> {
    let stop = move |runtime: &Runtime| {
        let Refused { file, mode } = body.json()?;
        Ok(Json(serde_json::json!({ "warnings": runtime.stop_parts(&file, mode)? })).into_response())
    };
    api.writes.run(stop).await
}
