//! Readings, trails, graphs, photos, the frontier and the feed of changes.

use super::tables::time;
use super::{at, dating, page_limit, typed};
use crate::api::input::{JsonUpload, NoQuery, Query};
use crate::api::problem::{Answer, Problem};
use crate::api::{Api, limits, trail, waiting, work};
use axum::extract::State;
use axum::http::HeaderMap;
use axum::response::{IntoResponse, Response};
use axum::routing::{MethodRouter, get, post};
use axum::{Json, Router};
use std::sync::Arc;
use std::time::{Duration, Instant};
use twinlaw_history::PhotoId;
use twinlaw_runtime::{
    At, ChangesPage, Code, Error, FindingMarks, FrontierFile, KnownAt, Laws, Replica, Runtime, wall_ms,
};

pub(super) fn routes() -> Router<Api> {
    Router::new()
        .route("/v1/reading", by_query_or_body(View::Reading))
        .route("/v1/trail", by_query_or_body(View::Trail))
        .route("/v1/graph", by_query_or_body(View::Graph))
        .route("/v1/values", by_query_or_body(View::Values))
        .route("/v1/needs", by_query_or_body(View::Needs))
        .route("/v1/originals", by_query_or_body(View::Originals))
        .route("/v1/frontier", get(frontier))
        .route("/v1/changes", get(changes))
        .route("/v1/photo", get(photo))
        .route("/v1/held-photos", post(held_photos))
}

#[derive(Clone, Copy, PartialEq)]
enum View {
    Reading,
    Trail,
    Graph,
    Values,
    Needs,
    Originals,
}

#[derive(serde::Deserialize)]
#[serde(deny_unknown_fields)]
struct Read {
    part: String,
    basis: Option<String>,
    frontier: Option<FrontierFile>,
    known_at: Option<String>,
    #[serde(default)]
    deep: bool,
    #[serde(default)]
    as_held: bool,
    laws: Option<u64>,
    #[serde(default)]
    wait_ms: u64,
    after: Option<String>,
    skip: Option<usize>,
    limit: Option<usize>,
}

/// A frontier, or a basis with thousands of heads, does not fit in a URL.
fn by_query_or_body(view: View) -> MethodRouter<Api> {
    let by_body = move |State(api): State<Api>, _: NoQuery, headers: HeaderMap, body: JsonUpload| async move {
        let asked = api.reads.run(move |_| body.json()).await?;
        read(api, view, finding_marks(&headers), asked).await
    };
    get(move |State(api), headers: HeaderMap, Query(asked)| read(api, view, finding_marks(&headers), asked))
        .post(by_body)
}

/// A header asks for all of the marks, since a node of an earlier release would refuse a new field.
fn finding_marks(headers: &HeaderMap) -> FindingMarks {
    match headers.get("twinlaw-findings").is_some_and(|asked| asked == "all") {
        true => FindingMarks::All,
        false => FindingMarks::HeldOrContested,
    }
}

async fn read(api: Api, view: View, marks: FindingMarks, mut asked: Read) -> Answer<Response> {
    let Read { deep, skip, limit, .. } = asked;
    let misplaced = [
        (deep && view != View::Reading, "only a reading can be deep"),
        (asked.laws.is_some() && view != View::Reading, "laws goes only with a reading"),
        (asked.after.is_some() && view != View::Trail, "after goes only with a trail"),
        (skip.is_some() && view != View::Graph, "skip goes only with a graph"),
        (limit.is_some() && !matches!(view, View::Trail | View::Graph), "limit goes only with a trail or a graph"),
        (
            asked.as_held && (deep || asked.basis.is_some() || asked.frontier.is_some()),
            "as_held does not go with deep, a basis or a frontier",
        ),
        (
            asked.known_at.is_some()
                && (asked.as_held || asked.wait_ms > 0 || asked.basis.is_some() || asked.frontier.is_some()),
            "known_at does not go with as_held, wait_ms, a basis or a frontier",
        ),
        (limit == Some(0), "limit is at least 1"),
    ];
    if let Some((_, detail)) = misplaced.into_iter().find(|(wrong, _)| *wrong) {
        return Err(Problem::bad_input(detail));
    }
    let Some(known_at) = time("known_at", asked.known_at.take())? else {
        return show(api, view, marks, asked, None).await;
    };
    let part = asked.part.clone();
    let known =
        api.exports.read(move |runtime: &Runtime| Ok(runtime.replica().known_at(&part, known_at, wall_ms())?)).await?;
    let (headers, basis) = (dating(Some(&known)), Some(known.basis.to_string()));
    Ok((headers, show(api, view, marks, Read { basis, ..asked }, Some(known.into())).await?).into_response())
}

async fn show(api: Api, view: View, marks: FindingMarks, asked: Read, known: Option<Arc<KnownAt>>) -> Answer<Response> {
    let Read { deep, skip, limit, .. } = asked;
    let json = |bytes: Vec<u8>| typed("application/json", bytes).into_response();
    match view {
        View::Reading => {
            let laws = asked.laws.map(Laws::from_number).transpose();
            let laws = laws.map_err(|unknown| Problem::bad_input(unknown.to_string()))?;
            let read = move |replica: &Replica, laws, part: &str, at: &At| match (deep, &known) {
                (true, Some(known)) => replica.deep_reading_as_known(laws, marks, part, known),
                (true, None) => replica.deep_reading_by(laws, marks, part, at),
                (false, _) => replica.reading_by(laws, part, at),
            };
            let read = move |replica: &Replica, part: &str, at: &At| {
                let laws = laws.map_or_else(|| replica.laws_at(at), Ok)?;
                let is_stale = *at == At::Latest && replica.is_stale(part);
                Ok((is_stale, *at == At::Latest && replica.awaits_a_recall(part, deep), read(replica, laws, part, at)?))
            };
            let (is_stale, is_recalled, reading) = fetch_once_held(&api, asked, read).await?;
            let flag = |is_set: bool, name: &'static str| is_set.then_some([(name, "true")]);
            Ok((flag(is_stale, "twinlaw-stale"), flag(is_recalled, "twinlaw-recalled"), json(reading)).into_response())
        }
        View::Values => fetch_once_held(&api, asked, Replica::counting_values).await.map(json),
        View::Needs => {
            let needs = |replica: &Replica, part: &str, at: &At| replica.needs(part, at, wall_ms());
            Ok(Json(serde_json::json!({ "needs": fetch_once_held(&api, asked, needs).await? })).into_response())
        }
        View::Originals => {
            let originals = |replica: &Replica, part: &str, at: &At| {
                Ok(serde_json::json!({ "originals": replica.originals(part, at)? }).to_string().into_bytes())
            };
            fetch_once_held(&api, asked, originals).await.map(json)
        }
        View::Graph => {
            let (skip, limit) = (skip.unwrap_or(0), limit.unwrap_or(limits::GRAPH_PAGE_DEFAULT));
            if limit > limits::GRAPH_PAGE {
                return Err(Problem::bad_input(format!("limit is from 1 to {}", limits::GRAPH_PAGE)));
            }
            let graph =
                move |replica: &Replica, part: &str, at: &At| replica.graph(part, at, skip..skip.saturating_add(limit));
            fetch_once_held(&api, asked, graph).await.map(json)
        }
        View::Trail => {
            let after = asked.after.as_deref().map(trail::position).transpose()?;
            let begin = move |replica: &Replica, part: &str, at: &At| {
                Ok(trail::Begun::new(replica.trail_after(part, at, after)?, limit.unwrap_or(usize::MAX)))
            };
            let begun = fetch_once_held(&api, asked, begin).await?;
            Ok(typed("application/jsonl", begun.into_response(api)).into_response())
        }
    }
}

/// Before a wait that has ended in vain begins again, so that a lane which stays cold keeps no thread busy.
const REWAIT_PAUSE: Duration = Duration::from_millis(20);

/// Calls `fetch` on a reading thread, after waiting as long as was asked for what it needs.
async fn fetch_once_held<T: Send + 'static>(
    api: &Api,
    Read { part, basis, frontier, as_held, wait_ms, .. }: Read,
    fetch: impl Fn(&Replica, &str, &At) -> Result<T, Error> + Clone + Send + Sync + 'static,
) -> Answer<T> {
    let deadline = waiting::deadline(wait_ms)?;
    if frontier.is_some() && wait_ms > 0 {
        return Err(Problem::bad_input("a frontier does not go with wait_ms"));
    }
    let at = at(basis, frontier)?;
    let asked = Arc::new((part, at));
    let attempt = || {
        let (asked, fetch) = (asked.clone(), fetch.clone());
        api.reads.read(move |runtime| {
            let (replica, (part, at)) = (runtime.replica(), &*asked);
            let held = as_held.then(|| replica.basis_held(part).map(At::Basis)).transpose()?;
            Ok(fetch(replica, part, held.as_ref().unwrap_or(at))?)
        })
    };
    let is_unheld = |Problem(error): &Problem| matches!(error.kind(), Code::NoSuchPart | Code::BasisNotHeld);
    let (mut outcome, mut pause) = (attempt().await, None);
    while outcome.as_ref().is_err_and(is_unheld) && Instant::now() < deadline {
        if let Some(pause) = pause.replace(REWAIT_PAUSE) {
            tokio::time::sleep(pause).await;
        }
        let (part, asked) = (&*asked.0, asked.clone());
        // An error ends the wait too. The next attempt reports it, or fetches what was cold.
        let mut looked = Default::default();
        let arrived = move |replica: &Replica| {
            let (part, at) = &*asked;
            let is_held = || if let At::Basis(basis) = at { replica.holds(part, basis) } else { Ok(true) };
            replica.has_gained(part, &mut looked).and_then(|gained| Ok(gained && is_held()?)).unwrap_or(true)
        };
        api.waiting.until(deadline, Some(part), arrived).await?;
        outcome = attempt().await;
    }
    outcome
}

async fn frontier(State(api): State<Api>, _: NoQuery) -> Answer<Response> {
    api.reads.read(|runtime| Ok(Json(runtime.replica().frontier()?).into_response())).await
}

#[derive(serde::Deserialize)]
#[serde(deny_unknown_fields)]
struct Changes {
    after: Option<String>,
    limit: Option<usize>,
    #[serde(default)]
    wait_ms: u64,
}

async fn changes(State(api): State<Api>, Query(asked): Query<Changes>) -> Answer<Json<ChangesPage>> {
    let (deadline, limit) = (waiting::deadline(asked.wait_ms)?, page_limit(asked.limit)?);
    let mut after = asked.after;
    loop {
        let is_flood = after.as_deref() != Some("now") && api.pace.turn(api.runtime.replica(), deadline).await;
        let limit = if is_flood { 1 } else { limit };
        // Taken first, so that an entry that comes while the page is made ends the wait.
        let shown = |replica: &twinlaw_runtime::Replica| (replica.entries(), replica.turn());
        let (before, page) = (api.reads)
            .read(move |runtime| Ok((shown(runtime.replica()), runtime.replica().changes(after.as_deref(), limit)?)))
            .await?;
        if !page.changes.is_empty() && !page.more {
            api.pace.gather();
        }
        if !page.changes.is_empty() || !page.withheld.is_empty() || Instant::now() >= deadline {
            return Ok(Json(page));
        }
        if !page.more {
            api.waiting.until(deadline, None, move |replica| shown(replica) != before).await?;
        }
        after = Some(page.cursor);
    }
}

#[derive(serde::Deserialize)]
#[serde(deny_unknown_fields)]
struct Photo {
    id: PhotoId,
}

/// The type that a patch claims for its attachment is the user's text, so it never becomes a header.
async fn photo(State(api): State<Api>, Query(Photo { id }): Query<Photo>) -> Answer<impl IntoResponse> {
    let attempt = || api.reads.read(move |runtime| Ok(runtime.replica().photo(id)?));
    if let Some(bytes) = api.reads.read(move |runtime| Ok(runtime.replica().stored_photo(id)?)).await? {
        return Ok(typed("application/octet-stream", bytes));
    }
    let find = || {
        let (reply, found) = work::reply();
        api.runtime.find_photo(id, reply);
        found
    };
    let attempt_or_find = || async {
        match attempt().await {
            // The photo may have been archived since the last search. Only a search that begins now can show it lost.
            Err(why) if why.0.kind() == Code::ArchiveStalled => find().await.and_then(|found| found.ok_or(why)),
            outcome => outcome,
        }
    };
    let outcome = match find().await {
        Ok(Some(bytes)) => Ok(bytes),
        Ok(None) => attempt_or_find().await,
        // An era may have the photo, and its block may be cached.
        Err(why) => attempt().await.map_err(|_| why),
    };
    let bytes = match outcome {
        // A tablet gets other writers' photos only on demand.
        Err(Problem(error)) if error.kind() == Code::NoSuchPhoto => {
            // A plant that is catching up may have yet to get back one that it had.
            let readiness = api.runtime.replica().require_ready();
            let (reply, fetched) = work::reply();
            api.runtime.fetch_photo(id, reply);
            let unfetched = |Problem(why)| {
                let code = if why.kind() == Code::Unreachable { Code::NoSuchPhoto } else { why.kind() };
                Problem::new(code, format!("{error}, and was not fetched: {why}"))
            };
            let outcome = match fetched.await {
                Ok(_) => attempt_or_find().await,
                Err(why) => Err(unfetched(why)),
            };
            outcome.map_err(|why| readiness.map_or_else(Problem, |()| why))
        }
        outcome => outcome,
    };
    Ok(typed("application/octet-stream", bytes?))
}

#[derive(serde::Deserialize)]
#[serde(deny_unknown_fields)]
struct Photos {
    ids: Vec<PhotoId>,
}

async fn held_photos(State(api): State<Api>, _: NoQuery, body: JsonUpload) -> Answer<Json<serde_json::Value>> {
    let Photos { ids } = api.reads.run(move |_| body.json()).await?;
    if ids.len() > limits::PHOTO_IDS {
        return Err(Problem::new(Code::TooLarge, format!("ask for at most {} photos", limits::PHOTO_IDS)));
    }
    api.reads.run(move |runtime| Ok(Json(serde_json::json!(runtime.replica().held_photos(ids)?)))).await
}
