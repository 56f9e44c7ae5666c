//! The parts that a tablet follows, and the work that is left on them.

use super::page_limit;
use crate::api::input::{JsonUpload, Names, NoQuery, Query};
use crate::api::problem::{Answer, Problem};
use crate::api::{Api, limits};
use axum::extract::State;
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use axum::{Json, Router};
use serde_json::{Value, json};
use twinlaw_runtime::Roles;
use twinlaw_runtime::{Code, Runtime, WORK_LIST_PARTS_MAX, WorkList, WorkQuery};

type Parts = Names<WORK_LIST_PARTS_MAX>;

pub(super) fn routes() -> Router<Api> {
    Router::new().route("/v1/worklist", get(show).put(replace).patch(change)).route("/v1/work", get(work).post(work_on))
}

#[derive(serde::Deserialize)]
#[serde(deny_unknown_fields)]
struct Replacement {
    parts: Option<Parts>,
    #[serde(default)]
    all: bool,
}

#[derive(serde::Deserialize, Default)]
#[serde(deny_unknown_fields, default)]
struct Change {
    add: Parts,
    drop: Parts,
}

async fn show(State(api): State<Api>, _: NoQuery) -> Answer<Json<Value>> {
    let show = |runtime: &Runtime| {
        let mut shown = match &*runtime.replica().work_list() {
            WorkList::All => json!({ "all": true }),
            WorkList::Parts(parts) => json!({ "parts": parts }),
        };
        let unsynced = runtime.replica().tablet().map_or(Ok(Vec::new()), |tablet| tablet.unsynced_parts())?;
        if !unsynced.is_empty() {
            shown["unsynced"] = unsynced.into();
        }
        Ok(Json(shown))
    };
    api.reads.run(show).await
}

async fn replace(State(api): State<Api>, _: NoQuery, body: JsonUpload) -> Answer<Json<Value>> {
    let replace = move |runtime: &Runtime| match body.json()? {
        Replacement { parts: Some(Names(parts)), all: false } => follow(runtime, WorkList::Parts(parts)),
        Replacement { parts: None, all: true } => follow(runtime, WorkList::All),
        _ => Err(Problem::bad_input(r#"send either {"parts": [...]} or {"all": true}"#)),
    };
    api.work_list.run(replace).await
}

async fn change(State(api): State<Api>, _: NoQuery, body: JsonUpload) -> Answer<Json<Value>> {
    let change = move |runtime: &Runtime| {
        let Change { add: Names(add), drop: Names(drop) } = body.json()?;
        if drop.len() > WORK_LIST_PARTS_MAX {
            return Err(Problem::new(Code::TooLarge, format!("drop at most {WORK_LIST_PARTS_MAX} parts at once")));
        }
        Ok(summary(&*runtime.change_work_list(add, &drop)?))
    };
    api.work_list.run(change).await
}

fn summary(list: &WorkList) -> Json<Value> {
    Json(match list {
        WorkList::All => json!({ "all": true }),
        WorkList::Parts(parts) => json!({ "all": false, "count": parts.len() }),
    })
}

fn follow(runtime: &Runtime, list: WorkList) -> Answer<Json<Value>> {
    let answer = summary(&list);
    runtime.follow(list)?;
    Ok(answer)
}

#[derive(serde::Deserialize, Default)]
#[serde(deny_unknown_fields, default)]
struct Page {
    after: String,
    limit: Option<usize>,
}

#[derive(serde::Deserialize)]
#[serde(deny_unknown_fields)]
struct Named {
    parts: Names<{ limits::PAGE_PARTS }>,
}

async fn work(State(api): State<Api>, Query(Page { after, limit }): Query<Page>) -> Answer<Response> {
    let query = WorkQuery { parts: None, after, limit: page_limit(limit)? };
    api.recalls.read(move |runtime| Ok(Json(runtime.work(&query)?).into_response())).await
}

async fn work_on(State(api): State<Api>, _: NoQuery, body: JsonUpload) -> Answer<Response> {
    let work_on = move |runtime: &Runtime| {
        let (Named { parts: Names(parts) }, limit) = (body.json()?, limits::PAGE_PARTS);
        if parts.len() > limit {
            return Err(Problem::new(Code::TooLarge, format!("ask for at most {limit} parts")));
        }
        Ok(Json(runtime.work(&WorkQuery { parts: Some(parts), after: String::new(), limit })?).into_response())
    };
    api.recalls.read(work_on).await
}
