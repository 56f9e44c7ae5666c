//! Reading a request's query and body, strictly and within limits.

use super::problem::{Answer, Problem};
use super::{Api, limits};
use axum::body::{Body, HttpBody};
use axum::extract::{FromRequest, FromRequestParts, Request};
use axum::http::Uri;
use axum::http::request::Parts;
use bytes::Bytes;
use http_body_util::BodyExt;
use serde::de::DeserializeOwned;
use tokio::sync::OwnedSemaphorePermit;
use twinlaw_runtime::Code;

/// A query whose type denies unknown fields.
pub(crate) struct Query<T>(pub T);

#[derive(serde::Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct NoFields {}

/// For a call that takes no query, so that a misplaced field is refused and not ignored.
pub(crate) type NoQuery = Query<NoFields>;

impl<T: DeserializeOwned> FromRequestParts<Api> for Query<T> {
    type Rejection = Problem;

    async fn from_request_parts(parts: &mut Parts, _: &Api) -> Answer<Self> {
        Query::of(&parts.uri)
    }
}

impl<T: DeserializeOwned> Query<T> {
    pub fn of(uri: &Uri) -> Answer<Self> {
        // The decoder below would replace bad bytes, and so name some other part.
        let decoded = percent_encoding::percent_decode_str(uri.query().unwrap_or_default()).decode_utf8();
        decoded.map_err(|_| Problem::bad_input("the query is not UTF-8"))?;
        match axum::extract::Query::try_from_uri(uri) {
            Ok(query) => Ok(Query(query.0)),
            Err(rejection) => Err(Problem::bad_input(match std::error::Error::source(&rejection) {
                Some(cause) => format!("the query: {cause}"),
                None => rejection.body_text(),
            })),
        }
    }
}

/// A whole body of at most `LIMIT` bytes. It counts toward the bytes in flight until it is dropped.
pub(crate) struct Upload<const LIMIT: usize> {
    bytes: Vec<u8>,
    _charge: OwnedSemaphorePermit,
}

impl<const LIMIT: usize> Upload<LIMIT> {
    pub fn bytes(&self) -> &[u8] {
        &self.bytes
    }

    /// An empty body stands for an empty object.
    pub fn json<T: DeserializeOwned>(&self) -> Answer<T> {
        let text = if self.bytes.is_empty() { b"{}" } else { self.bytes() };
        if !text.trim_ascii_start().starts_with(b"{") {
            return Err(Problem::bad_input("the body is not a JSON object"));
        }
        serde_json::from_slice(text).map_err(|cause| Problem::bad_input(format!("the body: {cause}")))
    }
}

pub(crate) type JsonUpload = Upload<{ limits::JSON_BYTES }>;

impl<const LIMIT: usize> FromRequest<Api> for Upload<LIMIT> {
    type Rejection = Problem;

    async fn from_request(request: Request, api: &Api) -> Answer<Self> {
        let too_large = || Problem::new(Code::TooLarge, format!("the body is past the limit of {LIMIT} bytes"));
        let busy = || Problem::new(Code::Busy, "too many large bodies are being received");
        let charge = |bytes: usize| api.body_bytes.clone().try_acquire_many_owned(bytes as u32).map_err(|_| busy());
        let mut body = request.into_body();
        if body.size_hint().lower() > LIMIT as u64 {
            return Err(too_large());
        }
        let most = body.size_hint().exact().map_or(LIMIT, |declared| declared as usize);
        let (mut bytes, mut charged) = (Vec::new(), charge(0)?);
        while let Some(chunk) = next_chunk(&mut body).await? {
            let len = bytes.len() + chunk.len();
            if len > LIMIT {
                return Err(too_large());
            }
            if len > limits::FREE_BODY_BYTES {
                charged.merge(charge(chunk.len())?);
            }
            // A buffer that doubled would leave a copy of each earlier size with the allocator, which nothing counts.
            // Room that is not yet written takes addresses and no memory.
            if len > limits::GROWING_BODY_BYTES {
                bytes.try_reserve_exact(most.saturating_sub(bytes.len())).map_err(|_| busy())?;
            }
            bytes.extend_from_slice(&chunk);
        }
        Ok(Upload { bytes, _charge: charged })
    }
}

/// The next bytes of a body; none at its end.
pub(crate) async fn next_chunk(body: &mut Body) -> Answer<Option<Bytes>> {
    let frame = tokio::time::timeout(limits::STALL_TIME, body.frame()).await;
    let frame = frame.map_err(|_| Problem::new(Code::Stalled, "the rest of the body did not come"))?.transpose();
    let frame = frame.map_err(|cause| Problem::bad_input(format!("the body is incomplete: {cause}")))?;
    Ok(frame.map(|frame| frame.into_data().unwrap_or_default()))
}
