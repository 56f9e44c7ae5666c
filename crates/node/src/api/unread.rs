//! A connection ends after a request whose body was not read to its end, so the refusal must say so.

use axum::body::{Body, Bytes};
use axum::http::{HeaderValue, header};
use axum::response::Response;
use hyper::body::{Body as HttpBody, Frame, Incoming, SizeHint};
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::task::{Context, Poll, ready};

/// Whether a request's body has been read.
pub(super) struct Progress(Arc<AtomicBool>);

struct Followed {
    body: Incoming,
    is_read: Arc<AtomicBool>,
}

pub(super) fn follow(body: Incoming) -> (Body, Progress) {
    let is_read = Arc::new(AtomicBool::new(body.is_end_stream()));
    (Body::new(Followed { body, is_read: is_read.clone() }), Progress(is_read))
}

impl Progress {
    /// A node that is too busy closes nothing by choice, since new connections would only add to its work.
    pub fn announce(self, response: &mut Response) {
        let status = response.status();
        if status.is_client_error() && status.as_u16() != 429 && !self.0.load(Relaxed) {
            response.headers_mut().insert(header::CONNECTION, HeaderValue::from_static("close"));
        }
    }
}

impl HttpBody for Followed {
    type Data = Bytes;
    type Error = hyper::Error;

    fn poll_frame(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Option<hyper::Result<Frame<Bytes>>>> {
        let frame = ready!(Pin::new(&mut self.body).poll_frame(context));
        self.is_read.store(frame.is_none() || self.body.is_end_stream(), Relaxed);
        Poll::Ready(frame)
    }

    fn is_end_stream(&self) -> bool {
        self.body.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        self.body.size_hint()
    }
}
