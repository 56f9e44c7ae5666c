//! Reading a request's query and body, strictly and within limits.

use super::crowding::Crowding;
use super::problem::{Answer, Problem};
use super::{Api, limits};
use crate::tokens::Pass;
use axum::body::{Body, HttpBody};
use axum::extract::{FromRequest, FromRequestParts, Request};
use axum::http::Uri;
use axum::http::request::Parts;
use bytes::Bytes;
use http_body_util::BodyExt;
use serde::de::{Deserialize, DeserializeOwned, Deserializer, SeqAccess, Visitor};
use std::collections::BTreeSet;
use std::sync::Arc;
use tokio::sync::OwnedSemaphorePermit;
use tokio::time::Instant;
use twinlaw_history::entry::Fields;
use twinlaw_runtime::{Authority, Code};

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

/// A query that may also have `field=NAME=TEXT`, once for each name.
pub(crate) struct FieldsQuery<T>(pub T, pub Fields);

impl<T: DeserializeOwned> FromRequestParts<Api> for FieldsQuery<T> {
    type Rejection = Problem;

    async fn from_request_parts(parts: &mut Parts, _: &Api) -> Answer<Self> {
        let pairs = parts.uri.query().unwrap_or_default().split('&');
        let (fields, others): (Vec<_>, Vec<_>) = pairs.partition(|pair| pair.starts_with("field="));
        let uri = |pairs: Vec<&str>| {
            Uri::try_from(format!("/?{}", pairs.join("&"))).expect("pieces of a query make a query that is no longer")
        };
        let Query::<Vec<(String, String)>>(fields) = Query::of(&uri(fields))?;
        let fields = Fields::parse_sought(&Vec::from_iter(fields.into_iter().map(|(_, typed)| typed)));
        let fields = fields.map_err(|cause| Problem::bad_input(format!("the query: {cause}")))?;
        Ok(FieldsQuery(Query::of(&uri(others))?.0, fields))
    }
}

/// A whole body of at most `LIMIT` bytes. It counts toward the bytes in flight until it is dropped.
pub(crate) struct Upload<const LIMIT: usize> {
    bytes: Vec<u8>,
    pass: Pass,
    _charge: OwnedSemaphorePermit,
}

impl<const LIMIT: usize> Upload<LIMIT> {
    /// Refused if the call's token has been removed while the body came, or waited for a thread.
    pub fn bytes(&self) -> Answer<&[u8]> {
        self.pass.check()?;
        Ok(&self.bytes)
    }

    /// An empty body stands for an empty object.
    pub fn json<T: DeserializeOwned>(&self) -> Answer<T> {
        let text = Some(self.bytes()?).filter(|text| !text.is_empty()).unwrap_or(b"{}");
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
        Upload::receive(Arriving::from_request(request, api).await?, api).await
    }
}

/// The bytes, with no further check of the token.
impl<const LIMIT: usize> AsRef<[u8]> for Upload<LIMIT> {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

impl<const LIMIT: usize> Upload<LIMIT> {
    pub async fn receive(mut body: Arriving, api: &Api) -> Answer<Self> {
        let too_large = || Problem::new(Code::TooLarge, format!("the body is past the limit of {LIMIT} bytes"));
        let busy = || Problem::new(Code::Busy, "too many large bodies are being received");
        let charge = |bytes: usize| api.body_bytes.clone().try_acquire_many_owned(bytes as u32).map_err(|_| busy());
        let size = body.body.size_hint();
        if size.lower() > LIMIT as u64 {
            return Err(too_large());
        }
        let most = size.exact().map_or(LIMIT, |declared| declared as usize);
        let (mut bytes, mut charged) = (Vec::new(), charge(0)?);
        while let Some(chunk) = body.next_chunk().await? {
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
        Ok(Upload { bytes, pass: body.pass, _charge: charged })
    }
}

/// A body that is read as it comes.
pub(crate) struct Arriving {
    body: Body,
    pass: Pass,
    is_checked_later: bool,
    crowding: Arc<Crowding>,
    began: Instant,
    size_bytes: u64,
}

impl FromRequest<Api> for Arriving {
    type Rejection = Problem;

    async fn from_request(request: Request, api: &Api) -> Answer<Self> {
        let (mut head, body) = request.into_parts();
        let pass = head.extensions.remove().expect("only a call with a token has its body read");
        Ok(Arriving::new(api, pass, body))
    }
}

impl Arriving {
    pub fn new(api: &Api, pass: Pass, body: Body) -> Arriving {
        let (crowding, began) = (api.crowding.clone(), Instant::now());
        Arriving { body, pass, is_checked_later: false, crowding, began, size_bytes: 0 }
    }

    /// Whether the body has said that it has no more than this many bytes.
    pub fn declares_at_most(&self, size_bytes: usize) -> bool {
        self.body.size_hint().upper().is_some_and(|declared| declared <= size_bytes as u64)
    }

    /// Spares the looks at the token's file, for a small body whose token is checked before it has any effect.
    pub fn checked_later(self, is_checked_later: bool) -> Arriving {
        Arriving { is_checked_later, ..self }
    }

    /// The next bytes; none at the end.
    pub async fn next_chunk(&mut self) -> Answer<Option<Bytes>> {
        if self.is_checked_later && self.body.is_end_stream() {
            return Ok(None);
        }
        let stalled = |detail| Problem::new(Code::Stalled, detail);
        let frame = tokio::select! {
            biased;
            frame = tokio::time::timeout(limits::STALL_TIME, self.body.frame()) => frame,
            () = self.crowding.too_slow(self.began, self.size_bytes) => {
                return Err(stalled("the body came too slowly while other clients waited"));
            }
        };
        let frame = frame.map_err(|_| stalled("the rest of the body did not come"))?.transpose();
        let frame = frame.map_err(|cause| Problem::bad_input(format!("the body is incomplete: {cause}")))?;
        let chunk = frame.map(|frame| frame.into_data().unwrap_or_default());
        self.size_bytes += chunk.as_ref().map_or(0, Bytes::len) as u64;
        if !self.is_checked_later {
            self.pass.check()?;
        }
        Ok(chunk)
    }
}

/// A JSON list of names. Each takes far more memory than its JSON does, so those after the first `MAX + 1` are not kept.
/// The caller refuses a set of that size.
#[derive(Default)]
pub(crate) struct Names<const MAX: usize>(pub BTreeSet<String>);

impl<'de, const MAX: usize> Deserialize<'de> for Names<MAX> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_seq(Self::default())
    }
}

impl<'de, const MAX: usize> Visitor<'de> for Names<MAX> {
    type Value = Self;

    fn expecting(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("a list of names")
    }

    fn visit_seq<A: SeqAccess<'de>>(mut self, mut names: A) -> Result<Self, A::Error> {
        while let Some(name) = names.next_element()? {
            if self.0.len() <= MAX {
                self.0.insert(name);
            }
        }
        Ok(self)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_enough_names_are_kept_to_show_that_there_are_too_many() {
        let kept = |json| serde_json::from_str::<Names<2>>(json).unwrap().0.len();
        assert_eq!([r#"["a","a","a","b"]"#, r#"["a","b","c","d","e"]"#].map(kept), [2, 3]);
    }
}
