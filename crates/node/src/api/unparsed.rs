//! The answer to a request whose head cannot be parsed.
//!
//! Hyper answers such a one itself, with a bare status. That is all that it ever writes between two answers of the
//! routes, so those bytes are dropped and a problem is sent in their place.

use super::problem::Problem;
use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU8, Ordering::Relaxed};
use std::task::{Context, Poll, ready};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use twinlaw_runtime::Code;

/// Where a connection is: all answers are sent, one is being made, hyper has all of it, or its own has been dropped.
const BETWEEN: u8 = 0;
const ANSWERING: u8 = 1;
const ANSWERED: u8 = 2;
const MUTED: u8 = 3;

#[derive(Clone, Default)]
pub(super) struct Turn(Arc<AtomicU8>);

/// It must live as long as the answer's body.
pub(super) struct Answering(Turn);

impl Turn {
    pub fn begin(&self) -> Answering {
        self.0.store(ANSWERING, Relaxed);
        Answering(self.clone())
    }

    fn pass(&self, from: u8, to: u8) -> bool {
        self.0.compare_exchange(from, to, Relaxed, Relaxed).is_ok()
    }

    fn is_muted(&self) -> bool {
        self.0.load(Relaxed) == MUTED
    }

    /// What to send once hyper has given up with this error, if anything.
    pub fn refusal(&self, error: &hyper::Error) -> Option<String> {
        let problem = match error.is_parse_too_large() {
            true => Problem::new(Code::TooLarge, "the URL or the headers are too long: post a long basis as JSON"),
            false => Problem::bad_input(format!("this is not an HTTP/1 request: {error}")),
        };
        let (status, body) = (problem.status(), problem.body().to_string());
        let headers = "content-type: application/problem+json\r\nconnection: close";
        self.is_muted()
            .then(|| format!("HTTP/1.1 {status}\r\n{headers}\r\ncontent-length: {}\r\n\r\n{body}", body.len()))
    }
}

impl Drop for Answering {
    fn drop(&mut self) {
        self.0.pass(ANSWERING, ANSWERED);
    }
}

pub(super) struct Muting<S>(pub S, pub Turn);

impl<S: AsyncRead + Unpin> AsyncRead for Muting<S> {
    fn poll_read(mut self: Pin<&mut Self>, task: &mut Context<'_>, buffer: &mut ReadBuf<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0).poll_read(task, buffer)
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for Muting<S> {
    fn poll_write(self: Pin<&mut Self>, task: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(task, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        task: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        if self.1.pass(BETWEEN, MUTED) || self.1.is_muted() {
            return Poll::Ready(Ok(slices.iter().map(|slice| slice.len()).sum()));
        }
        Pin::new(&mut self.0).poll_write_vectored(task, slices)
    }

    fn is_write_vectored(&self) -> bool {
        self.0.is_write_vectored()
    }

    /// Hyper flushes only once it has written all that it has.
    fn poll_flush(mut self: Pin<&mut Self>, task: &mut Context<'_>) -> Poll<io::Result<()>> {
        ready!(Pin::new(&mut self.0).poll_flush(task))?;
        self.1.pass(ANSWERED, BETWEEN);
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, task: &mut Context<'_>) -> Poll<io::Result<()>> {
        if self.1.is_muted() { Poll::Ready(Ok(())) } else { Pin::new(&mut self.0).poll_shutdown(task) }
    }
}
