//! The sending half of a socket, with what it has yet to write. Any thread may go on from where another has left it.

use super::outbox::Batch;
use super::tls::Stream;
use bytes::{Buf, Bytes};
use prometheus_client::metrics::counter::Counter;
use std::io;
use std::task::{Context, Poll, Waker};
use tokio::io::{AsyncWriteExt, WriteHalf};
use tokio::time::Instant;

pub(super) struct Writer {
    half: WriteHalf<Stream>,
    unwritten: Batch,
    failure: Option<io::Error>,
    sent_bytes: Counter,
    /// When it was last given a message.
    pub given_at: Instant,
}

impl Writer {
    pub fn new(half: WriteHalf<Stream>, sent_bytes: Counter) -> Writer {
        Writer {
            half,
            unwritten: Bytes::new().chain(Bytes::new()),
            failure: None,
            sent_bytes,
            given_at: Instant::now(),
        }
    }

    /// Writes all that it has been given.
    pub async fn finish(&mut self) -> io::Result<()> {
        self.failure.take().map_or(Ok(()), Err)?;
        self.half.write_all_buf(&mut self.unwritten).await?;
        self.half.flush().await
    }

    /// Only a writer that has finished may be given more.
    pub fn give(&mut self, batch: Batch) {
        self.sent_bytes.inc_by(batch.remaining() as u64);
        (self.unwritten, self.given_at) = (batch, Instant::now());
    }

    pub fn give_beat(&mut self) {
        self.unwritten = Bytes::from_static(&[0; 4]).chain(Bytes::new());
    }

    /// False if [`Writer::finish`] has more to do, or a failure to report.
    pub fn finish_now(&mut self) -> bool {
        let finished = std::pin::pin!(self.finish()).poll(&mut Context::from_waker(Waker::noop()));
        let Poll::Ready(finished) = finished else { return false };
        self.failure = finished.err();
        self.failure.is_none()
    }

    pub async fn shutdown(mut self) -> io::Result<()> {
        self.half.shutdown().await
    }
}
