//! Signs of life inside a message. On a slow link one message can take longer than any peer may be silent.

use super::gulp::Gulp;
use crate::watched::Watcher;
use parking_lot::Mutex;
use std::io;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::{Duration, Instant};
use tokio::io::ReadBuf;
use tokio::net::TcpStream;

/// A message that has been arriving for this long is reported, and again after each such time.
const REPORT_TIME: Duration = Duration::from_millis(250);

/// It reports nothing until its socket is part of a link.
#[derive(Default)]
pub(super) struct Progress(Option<Reporter>, Gulp);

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
        self.0.insert(Reporter { arrival: Arrival::default(), report: Box::new(report) }).arrival.clone()
    }
}

impl Watcher for Progress {
    fn read(
        &mut self,
        socket: &mut TcpStream,
        task: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        self.1.poll_read(socket, task, buffer)
    }

    fn on_read(&mut self) {
        let Some(Reporter { arrival, report }) = &self.0 else { return };
        let (now, mut since) = (Instant::now(), arrival.0.lock());
        if now - *since.get_or_insert(now) >= REPORT_TIME {
            *since = Some(now);
            report();
        }
    }
}
