//! An answer that breaks off when its token is removed. A client can take hours over a large one.

use crate::tokens::Pass;
use axum::body::{Body, HttpBody};
use bytes::Bytes;
use hyper::body::{Frame, SizeHint};
use parking_lot::Mutex;
use std::pin::Pin;
use std::sync::{Arc, Weak};
use std::task::{Context, Poll, ready};
use std::time::Duration;
use twinlaw_runtime::Authority;

/// The token is checked before each piece of this size.
const PIECE_BYTES: usize = 128 << 10;
/// And this often while the client reads nothing, since an answer may hold one of few places.
const LOOK_EVERY: Duration = Duration::from_secs(1);

pub(super) struct Download {
    body: Arc<Mutex<Body>>,
    /// What is left of the body's last frame.
    rest: Bytes,
    pass: Pass,
}

impl Download {
    pub fn new(body: Body, pass: Pass) -> Download {
        let is_small = body.size_hint().upper().is_some_and(|size| size <= PIECE_BYTES as u64);
        let body = Arc::new(Mutex::new(body));
        if !is_small {
            tokio::spawn(drop_once_removed(Arc::downgrade(&body), pass.clone()));
        }
        Download { body, rest: Bytes::new(), pass }
    }
}

async fn drop_once_removed(body: Weak<Mutex<Body>>, pass: Pass) {
    loop {
        tokio::time::sleep(LOOK_EVERY).await;
        let Some(body) = body.upgrade() else { return };
        if let Err(error) = pass.check() {
            *body.lock() = Body::from_stream(futures_util::stream::iter([Err::<Bytes, _>(error)]));
            return;
        }
    }
}

impl HttpBody for Download {
    type Data = Bytes;
    type Error = axum::Error;

    fn poll_frame(mut self: Pin<&mut Self>, task: &mut Context<'_>) -> Poll<Option<Result<Frame<Bytes>, Self::Error>>> {
        if self.rest.is_empty() {
            let Some(frame) = ready!(Pin::new(&mut *self.body.lock()).poll_frame(task)?) else {
                return Poll::Ready(None);
            };
            self.rest = frame.into_data().unwrap_or_default();
        }
        self.pass.check().map_err(axum::Error::new)?;
        let size = self.rest.len().min(PIECE_BYTES);
        Poll::Ready(Some(Ok(Frame::data(self.rest.split_to(size)))))
    }

    fn is_end_stream(&self) -> bool {
        self.rest.is_empty() && self.body.lock().is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        let size = self.body.lock().size_hint().exact();
        size.map_or_else(SizeHint::new, |size| SizeHint::with_exact(size + self.rest.len() as u64))
    }
}
