//! Errors as `application/problem+json` (RFC 9457).

use axum::Json;
use axum::http::{HeaderValue, StatusCode, header};
use axum::response::{IntoResponse, Response};
use twinlaw_runtime::{Code, Error};

pub(crate) type Answer<T> = Result<T, Problem>;

#[derive(Debug)]
pub(crate) struct Problem(pub Error);

impl Problem {
    pub fn new(code: Code, detail: impl Into<String>) -> Problem {
        Problem(Error::new(code, detail))
    }

    pub fn bad_input(detail: impl Into<String>) -> Problem {
        Problem::new(Code::BadInput, detail)
    }

    pub fn stopping() -> Problem {
        Problem::new(Code::Stopping, "the node is stopping")
    }

    pub fn status(&self) -> StatusCode {
        StatusCode::from_u16(self.0.status()).expect("each code has a real status")
    }

    pub fn retry_after_s(&self) -> Option<u64> {
        self.0.retry_after_ms().map(|wait_ms| wait_ms.div_ceil(1000).max(1))
    }

    pub fn body(&self) -> serde_json::Value {
        serde_json::json!({
            "title": self.status().canonical_reason(),
            "status": self.0.status(),
            "code": self.0.code(),
            "detail": self.0.detail(),
        })
    }
}

impl<E: Into<Error>> From<E> for Problem {
    fn from(error: E) -> Self {
        Problem(error.into())
    }
}

impl IntoResponse for Problem {
    fn into_response(self) -> Response {
        let (status, body, retry_after_s, Problem(error)) = (self.status(), self.body(), self.retry_after_s(), self);
        if matches!(error.kind(), Code::Storage | Code::Damaged | Code::DiskFull) {
            tracing::error!(code = error.code(), detail = error.detail(), "a request failed");
        }
        let mut response = (status, [(header::CONTENT_TYPE, "application/problem+json")], Json(body)).into_response();
        if let Some(wait_s) = retry_after_s {
            response.headers_mut().insert(header::RETRY_AFTER, wait_s.into());
        }
        if status == StatusCode::UNAUTHORIZED {
            response.headers_mut().insert(header::WWW_AUTHENTICATE, HeaderValue::from_static("Bearer"));
        }
        response
    }
}
