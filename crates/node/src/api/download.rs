//! An answer that breaks off when its token is removed. A client can take hours over a large one.

use crate::tokens::Pass;
use axum::body::{Body, HttpBody};
use bytes::Bytes;
use hyper::body::{Frame, SizeHint};
use std::pin::Pin;
use std::task::{Context, Poll, ready};
use twinlaw_runtime::Authority;

/// The token is checked before each piece of this size.
const PIECE_BYTES: usize = 128 << 10;

pub(super) struct Download {
    body: Body,
    /// What is left of the body's last frame.
    rest: Bytes,
    pass: Pass,
}

impl Download {
    pub fn new(body: Body, pass: Pass) -> Download {
        Download { body, rest: Bytes::new(), pass }
    }
}

impl HttpBody for Download {
    type Data = Bytes;
    type Error = axum::Error;

    fn poll_frame(mut self: Pin<&mut Self>, task: &mut Context<'_>) -> Poll<Option<Result<Frame<Bytes>, Self::Error>>> {
        if self.rest.is_empty() {
            let Some(frame) = ready!(Pin::new(&mut self.body).poll_frame(task)?) else { return Poll::Ready(None) };
            self.rest = frame.into_data().unwrap_or_default();
        }
        self.pass.check().map_err(axum::Error::new)?;
        let size = self.rest.len().min(PIECE_BYTES);
        Poll::Ready(Some(Ok(Frame::data(self.rest.split_to(size)))))
    }

    fn is_end_stream(&self) -> bool {
        self.rest.is_empty() && self.body.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        let size = self.body.size_hint().exact();
        size.map_or_else(SizeHint::new, |size| SizeHint::with_exact(size + self.rest.len() as u64))
    }
}
