//! Signs of life inside a message. On a slow link one message can take longer than any peer may be silent.
//! A socket that must show such signs fails when it has shown none for too long.

use super::gulp::Gulp;
use super::limits::SOCKET_SILENT_TIME;
use crate::watched::Watcher;
use parking_lot::Mutex;
use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::{Duration, Instant};
use tokio::io::ReadBuf;
use tokio::net::TcpStream;
use tokio::time::{Sleep, sleep};

/// A message that has been arriving for this long is reported, and again after each such time.
const REPORT_TIME: Duration = Duration::from_millis(250);

/// It reports nothing until its socket is part of a link.
#[derive(Default)]
pub(super) struct Progress {
    reporter: Option<Reporter>,
    gulp: Gulp,
    silence: Option<Silence>,
}

/// Only time in which the socket is being read counts, since a node that is busy leaves it unread.
struct Silence {
    deadline: Pin<Box<Sleep>>,
    has_begun: bool,
}

struct Reporter {
    arrival: Arrival,
    report: Box<dyn Fn() + Send + Sync>,
}

/// When the message that is now arriving began to, or was last reported.
#[derive(Clone, Default)]
pub(super) struct Arrival(Arc<Mutex<Option<Instant>>>);

impl Arrival {
    pub fn end(&self) {
        *self.0.lock() = None;
    }
}

impl Progress {
    /// Call [`Arrival::end`] after each whole message.
    pub fn report_to(&mut self, report: impl Fn() + Send + Sync + 'static) -> Arrival {
        self.reporter.insert(Reporter { arrival: Arrival::default(), report: Box::new(report) }).arrival.clone()
    }

    /// From now on a read fails if it brings nothing for [`SOCKET_SILENT_TIME`].
    pub fn expect_beats(&mut self) {
        self.silence = Some(Silence { deadline: Box::pin(sleep(SOCKET_SILENT_TIME)), has_begun: false });
    }
}

impl Watcher for Progress {
    fn read(
        &mut self,
        socket: &mut TcpStream,
        task: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let read = self.gulp.poll_read(socket, task, buffer);
        let Some(Silence { deadline, has_begun }) = &mut self.silence else { return read };
        let had_begun = std::mem::replace(has_begun, read.is_pending());
        if read.is_ready() {
            return read;
        }
        if !had_begun {
            deadline.as_mut().reset(tokio::time::Instant::now() + SOCKET_SILENT_TIME);
        }
        ready!(deadline.as_mut().poll(task));
        Poll::Ready(Err(io::Error::other(format!(
            "one of the link's two sockets was silent for {SOCKET_SILENT_TIME:?}"
        ))))
    }

    fn on_read(&mut self) {
        let Some(Reporter { arrival, report }) = &self.reporter else { return };
        let (now, mut since) = (Instant::now(), arrival.0.lock());
        if now - *since.get_or_insert(now) >= REPORT_TIME {
            *since = Some(now);
            report();
        }
    }
}
