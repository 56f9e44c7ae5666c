//! Listing parts, where they are used, the recalls, and dry runs.

use super::page_limit;
use crate::api::input::{FieldsQuery, JsonUpload, Names, NoQuery, Query, Upload};
use crate::api::problem::{Answer, Problem};
use crate::api::work::cut_short;
use crate::api::{Api, limits};
use axum::extract::State;
use axum::response::{IntoResponse, Response};
use axum::routing::{get, post};
use axum::{Json, Router};
use std::collections::BTreeSet;
use tokio::task::JoinSet;
use twinlaw_history::entry::Fields;
use twinlaw_laws::Status;
use twinlaw_runtime::Roles;
use twinlaw_runtime::{Code, Counts, Filter, ORDER_BYTES_MAX, PartsPage, Uses, WaitingOrder, wall_ms};

pub(super) fn routes() -> Router<Api> {
    Router::new()
        .route("/v1/parts", get(parts))
        .route("/v1/counts", get(counts))
        .route("/v1/uses", get(uses_of_one).post(uses_of_many))
        .route("/v1/known", post(known))
        .route("/v1/recalls", get(recalls))
        .route("/v1/dry-run", post(dry_run))
}

#[derive(serde::Deserialize)]
#[serde(deny_unknown_fields)]
struct Listing {
    status: Option<String>,
    #[serde(default)]
    prefix: String,
    #[serde(default)]
    from: String,
    tag: Option<String>,
    gauge: Option<String>,
    writer: Option<String>,
    #[serde(default)]
    in_question: bool,
    after: Option<String>,
    limit: Option<usize>,
}

fn status(name: &str) -> Answer<Status> {
    let known = Status::ALL.map(Status::name).join(", ");
    Status::from_name(name).ok_or_else(|| Problem::bad_input(format!("status {name:?} is not one of {known}")))
}

impl Listing {
    fn split(self, fields: Fields) -> Answer<(Filter, Option<String>, usize)> {
        let Listing { status: names, prefix, from, tag, gauge, writer, in_question, after, limit } = self;
        let statuses = names.iter().flat_map(|names| names.split(',')).map(status).collect::<Answer<_>>()?;
        Ok((Filter { statuses, prefix, from, tag, gauge, writer, fields, in_question }, after, page_limit(limit)?))
    }
}

async fn counts(State(api): State<Api>, FieldsQuery(asked, fields): FieldsQuery<Listing>) -> Answer<Json<Counts>> {
    let (filter, None, limit) = asked.split(fields)? else {
        return Err(Problem::bad_input("after goes only with a listing"));
    };
    api.recalls.read(move |runtime| Ok(Json(runtime.replica().counts(&filter, limit)?))).await
}

async fn parts(State(api): State<Api>, FieldsQuery(asked, fields): FieldsQuery<Listing>) -> Answer<Json<PartsPage>> {
    let (filter, after, limit) = asked.split(fields)?;
    let page_after = |after: Option<String>| {
        let filter = filter.clone();
        api.recalls.read(move |runtime| Ok(runtime.replica().some_parts(&filter, after.as_deref(), limit)?))
    };
    let mut page = page_after(after).await?;
    while page.parts.is_empty() && page.next.is_some() {
        page = page_after(page.next).await?;
    }
    Ok(Json(page))
}

#[derive(serde::Deserialize)]
#[serde(deny_unknown_fields)]
struct One {
    part: String,
}

#[derive(serde::Deserialize)]
#[serde(deny_unknown_fields)]
struct Many {
    parts: Names<{ limits::USES_PARTS }>,
}

async fn uses_of_one(State(api): State<Api>, Query(One { part }): Query<One>) -> Answer<Json<Uses>> {
    api.reads.read(move |runtime| Ok(Json(runtime.replica().uses(&[part.clone()].into())?))).await
}

fn many(body: &JsonUpload) -> Answer<BTreeSet<String>> {
    let Many { parts: Names(parts) } = body.json()?;
    if parts.len() > limits::USES_PARTS {
        return Err(Problem::new(Code::TooLarge, format!("ask for at most {} parts", limits::USES_PARTS)));
    }
    Ok(parts)
}

async fn uses_of_many(State(api): State<Api>, _: NoQuery, body: JsonUpload) -> Answer<Json<Uses>> {
    api.recalls.read(move |runtime| Ok(Json(runtime.replica().uses(&many(&body)?)?))).await
}

async fn known(State(api): State<Api>, _: NoQuery, body: JsonUpload) -> Answer<Json<serde_json::Value>> {
    api.recalls.read(move |runtime| Ok(runtime.replica().require_parts(&many(&body)?)?)).await?;
    Ok(Json(serde_json::json!({})))
}

async fn recalls(State(api): State<Api>, _: NoQuery) -> Answer<Json<serde_json::Value>> {
    api.reads.read(|runtime| Ok(Json(serde_json::json!({ "recalls": runtime.replica().plant_or("a tablet knows only the voids of its own parts: ask a plant")?.recalls()? })))).await
}

async fn dry_run(State(api): State<Api>, _: NoQuery, body: Upload<ORDER_BYTES_MAX>) -> Answer<Response> {
    let order = api.recalls.run(move |_| Ok(WaitingOrder::parse(body.bytes()?, "dry run")?)).await?;
    let tried = order.clone();
    let (run, mut rest) = api
        .recalls
        .read(move |it| {
            Ok(it
                .replica()
                .plant_or("this node is a tablet, which judges no orders: ask a plant")?
                .begin_dry_run(&tried, wall_ms())?)
        })
        .await?;
    if !run.repeated {
        api.recalls.run(move |it| Ok(it.require_able(order)?)).await?;
    }
    let (mut looks, mut reached) = (JoinSet::new(), Vec::new());
    while rest.is_some() || !looks.is_empty() {
        // Looks take the locks of folded lanes, so they cannot give way to ticks. They leave those half of the cores instead.
        if let Some(next) = rest.take_if(|_| looks.len() < (api.tables.threads / 2).max(1)) {
            let (share, later) = api.recalls.read(move |it| Ok(it.replica().as_plant().share_dry_run(&next)?)).await?;
            let api = api.clone();
            rest = later;
            looks.spawn(async move {
                api.tables.pool.read(move |it| Ok(it.replica().as_plant().continue_dry_run(&share)?)).await
            });
        } else if let Some(look) = looks.join_next().await {
            reached.push(look.unwrap_or_else(cut_short)?);
        }
    }
    api.recalls.run(|_| Ok(Json(run.with(reached)).into_response())).await
}
