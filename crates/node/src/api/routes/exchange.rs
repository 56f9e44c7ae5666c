//! Moving history: with a peer, or as a file.

use super::typed;
use crate::api::input::{Arriving, JsonUpload, NoQuery, Query, Upload};
use crate::api::problem::{Answer, Problem};
use crate::api::{Api, access, limits, work};
use crate::tokens::{Access, Caller};
use axum::body::Body;
use axum::extract::State;
use axum::response::IntoResponse;
use axum::routing::post;
use axum::{Extension, Json, Router};
use std::io::Cursor;
use std::sync::Arc;
use tokio_util::io::ReaderStream;
use twinlaw_runtime::folder::suffix_file::{Clocks, FirstLine};
use twinlaw_runtime::folder::{FolderError, suffix_file};
use twinlaw_runtime::{Adoption, Code, Contents, FrontierFile, Imported, Runtime, SyncCall, SyncWith, Synced};
use twinlaw_store::Spool;
use twinlaw_store::limits::OUTGOING_MEMORY_BYTES;

/// A suffix goes to and from the disk in pieces of this size.
const PIECE_BYTES: usize = 256 << 10;

pub(super) fn routes() -> Router<Api> {
    Router::new()
        .route("/v1/sync", post(sync))
        .route("/v1/send", post(send))
        .route("/v1/receive", post(receive))
        .route("/v1/adopt", post(adopt))
}

#[derive(serde::Deserialize)]
#[serde(deny_unknown_fields)]
struct Peers {
    peer: Option<String>,
    first: Option<String>,
}

async fn sync(State(api): State<Api>, _: NoQuery, body: Upload<{ limits::FREE_BODY_BYTES }>) -> Answer<Json<Synced>> {
    let address = |text: String| crate::address(&text).map_err(Problem::bad_input);
    let peer = match body.json()? {
        Peers { peer: None, first: None } => SyncWith::Any,
        Peers { peer: None, first: Some(first) } => SyncWith::First(address(first)?),
        Peers { peer: Some(peer), first: None } => SyncWith::Only(address(peer)?),
        Peers { .. } => return Err(Problem::bad_input("`first` does not go with `peer`")),
    };
    let (reply, synced) = work::reply();
    // The server drops this handler when its client hangs up.
    let (call, _caller) = SyncCall::while_awaited(peer);
    api.runtime.sync(call, reply);
    synced.await.map(Json)
}

#[derive(serde::Deserialize)]
#[serde(deny_unknown_fields)]
struct Wanted {
    after: Option<FrontierFile>,
    #[serde(default)]
    causes: bool,
}

/// The suffix is written whole before it is sent, so that a failure is an error and not an answer cut short.
async fn send(State(api): State<Api>, _: NoQuery, body: JsonUpload) -> Answer<impl IntoResponse> {
    let folder = api.folder.clone();
    let write = move |runtime: &Runtime, report: &dyn Fn(&str, u64, u64)| {
        let contents = match body.json()? {
            Wanted { after: None, causes: false } => Contents::Everything,
            Wanted { after: None, causes: true } => Contents::Causes { after: None },
            Wanted { after: Some(theirs), causes: false } if theirs.fleet == runtime.replica().identity().fleet() => {
                Contents::Beyond(theirs)
            }
            Wanted { causes: false, .. } => return Err(Problem::bad_input("this frontier is of another fleet")),
            Wanted { .. } => return Err(Problem::bad_input("`causes` does not go with `after`")),
        };
        report("writing", 0, 0);
        let on_disk = || {
            let file = tempfile::tempfile_in(folder.path()).map_err(FolderError::at(folder.path()))?;
            let size_bytes = suffix_file::write(runtime.replica(), &contents, &file)?;
            let pieces = ReaderStream::with_capacity(tokio::fs::File::from_std(file), PIECE_BYTES);
            twinlaw_runtime::Result::<_>::Ok((Body::from_stream(pieces), size_bytes))
        };
        match on_disk() {
            // A tablet whose disk is full must still be able to hand over its patches.
            Err(error) if error.kind() == Code::DiskFull => {
                let mut bytes = vec![0; OUTGOING_MEMORY_BYTES as usize];
                let written = suffix_file::write(runtime.replica(), &contents, Cursor::new(&mut bytes[..]));
                let size_bytes = written.map_err(|_| error)?;
                bytes.truncate(size_bytes as usize);
                Ok((bytes.into(), size_bytes))
            }
            written => Ok(written?),
        }
    };
    let (body, size_bytes) = api.long_jobs.run(write).await?;
    Ok(([("content-length", size_bytes)], typed("application/octet-stream", body)))
}

async fn receive(State(api): State<Api>, _: NoQuery, body: Arriving) -> Answer<Json<Imported>> {
    let (suffix, clocks) = spooled(&api, body).await?.ok_or_else(not_a_suffix)?;
    let suffix = Arc::new(suffix);
    let check = move |runtime: &Runtime| {
        runtime.replica().check_carried_revocations(&suffix)?;
        Ok((suffix.clone(), twinlaw_runtime::clocks_of_news(runtime.replica(), clocks.clone(), &suffix)))
    };
    let (suffix, clocks) = api.writes.read(check).await?;
    let suffix = Arc::into_inner(suffix).expect("the check has ended");
    let (reply, noted) = work::reply();
    api.runtime.note_clocks(clocks, reply);
    noted.await?;
    let (reply, imported) = work::reply();
    api.runtime.import(suffix, reply);
    let imported = imported.await?;
    let (reply, handed_on) = work::reply();
    api.runtime.hand_on_own_revocation(reply);
    handed_on.await.map(|()| Json(imported))
}

#[derive(serde::Deserialize)]
#[serde(deny_unknown_fields)]
struct Orphans {
    name: Option<String>,
}

async fn adopt(
    State(api): State<Api>,
    Query(Orphans { name }): Query<Orphans>,
    Extension(caller): Extension<Caller>,
    body: Arriving,
) -> Answer<Json<Imported>> {
    access::require(&caller, Access::Owner)?;
    let lanes = spooled(&api, body).await?.map(|(lanes, _)| lanes);
    if lanes.is_none() && name.is_none() {
        return Err(Problem::bad_input("send lanes to adopt, or the name of a writer whose suffixes are deferred"));
    }
    let (reply, imported) = work::reply();
    api.runtime.adopt(Adoption { lanes, name }, reply);
    imported.await.map(Json)
}

/// Stages a suffix file as it comes, so that it may be larger than memory. None for an empty body.
async fn spooled(api: &Api, mut body: Arriving) -> Answer<Option<(Spool, Clocks)>> {
    let mut piece = next_piece(&mut body).await?;
    if piece.is_empty() {
        return Ok(None);
    }
    let FirstLine { size_bytes, suffix_bytes: declared, clocks } = FirstLine::of(&piece).ok_or_else(not_a_suffix)?;
    piece.drain(..size_bytes);
    let mut spool = api.runtime.replica().store().spool();
    while !piece.is_empty() && spool.len() <= declared {
        spool = api.writes.run(move |_| Ok(spool.append(&piece).map(|()| spool)?)).await?;
        piece = next_piece(&mut body).await?;
    }
    if spool.len() != declared {
        let how = if spool.len() < declared { "was cut short of" } else { "goes on past" };
        return Err(Problem::bad_input(format!("the file {how} the {declared} bytes that it declares")));
    }
    Ok(Some((spool, clocks)))
}

/// Empty at the body's end.
async fn next_piece(body: &mut Arriving) -> Answer<Vec<u8>> {
    let mut piece = Vec::new();
    while piece.len() < PIECE_BYTES {
        let Some(chunk) = body.next_chunk().await? else { break };
        piece.extend_from_slice(&chunk);
    }
    Ok(piece)
}

fn not_a_suffix() -> Problem {
    Problem::bad_input("this is not a file that `twinlaw send` wrote")
}
