//! The parts that a tablet follows.

use crate::api::Api;
use crate::api::input::{JsonUpload, Names, NoQuery};
use crate::api::problem::{Answer, Problem};
use axum::extract::State;
use axum::routing::get;
use axum::{Json, Router};
use serde_json::{Value, json};
use twinlaw_runtime::{Code, Runtime, WORK_LIST_PARTS_MAX, WorkList};

type Parts = Names<WORK_LIST_PARTS_MAX>;

pub(super) fn routes() -> Router<Api> {
    Router::new().route("/v1/worklist", get(show).put(replace).patch(change))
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
        let unsynced = runtime.replica().unsynced_parts();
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
        let Change { add: Names(mut add), drop: Names(drop) } = body.json()?;
        if drop.len() > WORK_LIST_PARTS_MAX {
            return Err(Problem::new(Code::TooLarge, format!("drop at most {WORK_LIST_PARTS_MAX} parts at once")));
        }
        match &*runtime.replica().work_list() {
            WorkList::All if drop.is_empty() => follow(runtime, WorkList::All),
            WorkList::All => Err(Problem::bad_input("this node follows everything, so it has no list to drop from")),
            WorkList::Parts(parts) => {
                add.extend(parts.difference(&drop).cloned());
                follow(runtime, WorkList::Parts(add))
            }
        }
    };
    api.work_list.run(change).await
}

fn follow(runtime: &Runtime, list: WorkList) -> Answer<Json<Value>> {
    let answer = match &list {
        WorkList::All => json!({ "all": true }),
        WorkList::Parts(parts) => json!({ "all": false, "count": parts.len() }),
    };
    runtime.follow(list)?;
    Ok(Json(answer))
}
