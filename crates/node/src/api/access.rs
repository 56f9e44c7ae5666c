//! The check of the token that stands before every call.

use super::Api;
use super::download::Download;
use super::end_mark::EndMark;
use super::problem::{Answer, Problem};
use crate::tokens::{Access, Caller};
use axum::body::Body;
use axum::extract::{Request, State};
use axum::http::{HeaderMap, header};
use axum::middleware::Next;
use axum::response::Response;
use twinlaw_runtime::{Authority, Code, WaitingOrder};

/// Reads that are posted only because what they name does not fit in a URL.
const POSTED_READS: [&str; 14] = [
    "/v1/dry-run",
    "/v1/export",
    "/v1/graph",
    "/v1/held-photos",
    "/v1/known",
    "/v1/needs",
    "/v1/originals",
    "/v1/reading",
    "/v1/table",
    "/v1/to-sign",
    "/v1/trail",
    "/v1/uses",
    "/v1/values",
    "/v1/work",
];
/// It changes nothing, but only a token that may write can have the whole history in one file.
const SEND: &str = "/v1/send";
/// Each of its orders is checked against the steps that the token may give.
pub(crate) const ORDER_STREAM: &str = "/v1/order-stream";
const METRICS: &str = "/metrics";
/// Reads that say how the node is doing, and show none of the history.
const OBSERVING: [&str; 4] = [METRICS, "/openapi.json", "/v1/progress", "/v1/status"];

/// Lets a request through with its [`Caller`] and [`Pass`](crate::tokens::Pass). Any method but GET and HEAD counts as a write.
pub(crate) async fn check(State(api): State<Api>, mut request: Request, next: Next) -> Answer<Response> {
    let pass = api.tokens.pass(token(request.headers())?).await?;
    let caller = pass.caller.clone();
    let is_read = request.method().is_safe() || POSTED_READS.contains(&request.uri().path());
    if !is_read {
        require(&caller, if request.uri().path() == ORDER_STREAM { Access::SomeSteps } else { Access::ReadWrite })?;
    } else if request.uri().path() != METRICS {
        require(&caller, Access::ReadOnly)?;
    }
    let end_mark = EndMark::asked_for(request.headers())?;
    let (is_send, is_observing) = (request.uri().path() == SEND, OBSERVING.contains(&request.uri().path()));
    // No hold comes in while the node is stuck, so what it shows would be ever more out of date.
    if is_read && !is_observing {
        api.runtime.require_running()?;
    }
    request.extensions_mut().insert(caller);
    request.extensions_mut().insert(pass.clone());
    let response = next.run(request).await;
    // A write has happened, so its answer is never refused.
    if !is_read && !is_send {
        return Ok(response);
    }
    // A read may have waited, for history that came after its token went.
    pass.check()?;
    let response = if is_read { api.crowding.charge(response).await? } else { response };
    let response = if let Some(mark) = end_mark { mark.add_to(response) } else { response };
    Ok(response.map(|body| Body::new(Download::new(body, pass))))
}

pub(crate) fn token(headers: &HeaderMap) -> Answer<&[u8]> {
    let credentials = headers.get(header::AUTHORIZATION).map(|value| value.as_bytes());
    match credentials.and_then(|credentials| credentials.split_at_checked("Bearer ".len())) {
        Some((scheme, token)) if scheme.eq_ignore_ascii_case(b"Bearer ") => Ok(token.trim_ascii()),
        _ => Err(Problem::new(Code::Unauthorized, "send `Authorization: Bearer` with the node's API token")),
    }
}

pub(crate) fn require(caller: &Caller, access: Access) -> Answer<()> {
    let Caller { name, may, .. } = caller;
    match access {
        _ if caller.access >= access => Ok(()),
        _ if caller.access == Access::MetricsOnly => {
            Err(Problem::new(Code::Forbidden, format!("the token {name:?} may only read {METRICS}")))
        }
        Access::Owner => Err(Problem::new(Code::Forbidden, format!("this needs the owner's token, not {name:?}"))),
        _ if may.is_empty() => Err(Problem::new(Code::Forbidden, format!("the token {name:?} is read-only"))),
        _ => Err(Problem::new(Code::Forbidden, format!("the token {name:?} may only order: {}", may.join(", ")))),
    }
}

/// Refuses the whole order if one step is of a kind that its token may not give.
pub(crate) fn require_steps(caller: &Caller, order: &WaitingOrder) -> Answer<()> {
    let Caller { name, access, may } = caller;
    let is_barred = |kind: &str| *access < Access::ReadWrite && !may.iter().any(|allowed| allowed == kind);
    let Some((index, kind)) = order.kinds().enumerate().find(|(_, kind)| is_barred(kind)) else { return Ok(()) };
    let detail =
        format!("steps[{index}] is of the kind {kind}, and the token {name:?} may only order: {}", may.join(", "));
    Err(Problem::new(Code::Forbidden, detail))
}
