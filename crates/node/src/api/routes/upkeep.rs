//! What an operator does now and then.

use crate::api::input::{JsonUpload, NoQuery, Query};
use crate::api::problem::{Answer, Problem};
use crate::api::{Api, access, work};
use crate::tokens::{Access, Caller};
use axum::extract::State;
use axum::routing::{get, post};
use axum::{Extension, Json, Router};
use std::path::PathBuf;
use twinlaw_history::{Decree, SealId, Trusted, WriterId};
use twinlaw_runtime::Founded;
use twinlaw_runtime::folder::Manifest;
use twinlaw_runtime::{Code, Runtime, Verification, WorkList};

pub(super) fn routes() -> Router<Api> {
    Router::new()
        .route("/v1/verify", post(verify))
        .route("/v1/backup", post(backup))
        .route("/v1/chain", get(chain))
        .route("/v1/census", get(census))
        .route("/v1/found", post(found))
        .route("/v1/retire", post(retire))
}

async fn verify(State(api): State<Api>, _: NoQuery) -> Answer<Json<Verification>> {
    let verify = |runtime: &Runtime, report: &dyn Fn(&str, u64, u64)| {
        // The node's own fetches end even if the archive hangs.
        let fetch = |cold| {
            let (reply, fetched) = work::reply();
            runtime.fetch(cold, reply);
            tokio::runtime::Handle::current().block_on(fetched).map_err(|Problem(error)| error)
        };
        Ok(Json(runtime.replica().verify_with(&fetch, &mut |step| report(step.stage, step.done, step.total))?))
    };
    api.long_jobs.run(verify).await
}

#[derive(serde::Deserialize)]
#[serde(deny_unknown_fields)]
struct Backup {
    path: PathBuf,
}

/// Only the owner may, since a backup holds the node's key and goes wherever the node can write.
async fn backup(
    State(api): State<Api>,
    _: NoQuery,
    Extension(caller): Extension<Caller>,
    body: JsonUpload,
) -> Answer<Json<Manifest>> {
    access::require(&caller, Access::Owner)?;
    let Backup { path } = body.json()?;
    if !path.is_absolute() {
        return Err(Problem::bad_input("the path of a backup is absolute"));
    }
    let folder = api.folder.clone();
    api.long_jobs.run(move |runtime, report| Ok(Json(folder.back_up(runtime.replica(), &path, report)?))).await
}

#[derive(serde::Deserialize)]
#[serde(deny_unknown_fields)]
struct Found {
    #[serde(default)]
    force: bool,
}

/// Only the owner may, since it says which plants a release must have heard.
async fn found(
    State(api): State<Api>,
    _: NoQuery,
    Extension(caller): Extension<Caller>,
    body: JsonUpload,
) -> Answer<Json<Founded>> {
    access::require(&caller, Access::Owner)?;
    let (Found { force }, (reply, answer)) = (body.json()?, work::reply());
    api.runtime.found(force, reply);
    Ok(Json(answer.await?))
}

#[derive(serde::Deserialize)]
#[serde(deny_unknown_fields)]
struct Retire {
    names: Vec<String>,
    #[serde(default)]
    force: bool,
}

/// Only the owner may, since it changes which plants a release must have heard.
async fn retire(
    State(api): State<Api>,
    _: NoQuery,
    Extension(caller): Extension<Caller>,
    body: JsonUpload,
) -> Answer<Json<serde_json::Value>> {
    access::require(&caller, Access::Owner)?;
    let (Retire { names, force }, (reply, answer)) = (body.json()?, work::reply());
    api.runtime.retire(names, force, reply);
    Ok(Json(serde_json::json!({ "plants": answer.await? })))
}

#[derive(serde::Deserialize)]
#[serde(deny_unknown_fields)]
struct CensusOf {
    writer: Option<WriterId>,
}

async fn census(State(api): State<Api>, Query(query): Query<CensusOf>) -> Answer<Json<serde_json::Value>> {
    let (reply, answer) = work::reply();
    api.runtime.census(query.writer, reply);
    Ok(Json(serde_json::json!({ "unheard": answer.await? })))
}

#[derive(serde::Deserialize)]
#[serde(deny_unknown_fields)]
struct ChainOf {
    writer: WriterId,
    seal: Option<SealId>,
    before: Option<SealId>,
    witnessed_before: Option<String>,
    #[serde(default)]
    allow_stale: bool,
}

#[derive(serde::Serialize)]
struct Chain {
    #[serde(flatten)]
    held: Trusted,
    revocations: Vec<Trusted>,
}

/// A revocation rests on the answer, so only a node that would hold the chain gives one.
async fn chain(State(api): State<Api>, Query(query): Query<ChainOf>) -> Answer<Json<Chain>> {
    let ChainOf { writer, seal, before, witnessed_before, allow_stale } = query;
    let witnessed_before = super::tables::time("witnessed_before", witnessed_before)?;
    let find = move |runtime: &Runtime| {
        let replica = runtime.replica();
        if *replica.work_list() != WorkList::All {
            return Err(Problem::new(Code::WrongRole, "this tablet does not hold the whole history: ask a plant"));
        }
        if !allow_stale {
            replica.require_ready()?;
        }
        let held = match (seal, before, witnessed_before) {
            (None, None, None) => replica.all_held_of(writer)?,
            (None, None, Some(time)) => Trusted::through(replica.witnessed_before(writer, time.unix_ms())?),
            (Some(seal), _, None) => replica.held_seal(writer, seal, before)?,
            (Some(_), _, Some(_)) => return Err(Problem::bad_input("give `seal` or `witnessed_before`, and not both")),
            (None, Some(_), _) => return Err(Problem::bad_input("`before` goes with `seal`")),
        };
        let snapshot = replica.store().snapshot();
        let revocations = snapshot.decrees().iter().filter_map(Decree::revocation).filter(|it| it.0 == writer);
        Ok(Json(Chain { held, revocations: revocations.map(|it| it.1).collect() }))
    };
    api.reads.read(find).await
}
