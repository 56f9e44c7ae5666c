//! A node's log. Whoever reads standard error may stop, so only a thread of the log's own ever writes there.

use std::collections::VecDeque;
use std::io::{self, Write};
use std::sync::{Arc, Condvar, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

/// Lines that wait to be written. Further ones are dropped, and counted.
const QUEUED_BYTES_MAX: usize = 4 << 20;
/// For the last lines, when the process ends.
const FINISHING_TIME: Duration = Duration::from_secs(3);

#[derive(Default)]
struct Queue {
    lines: VecDeque<Vec<u8>>,
    /// Of those, and of the one that is being written.
    size_bytes: usize,
    dropped: u64,
}

#[derive(Default)]
pub struct Log {
    queue: Mutex<Queue>,
    changed: Condvar,
}

impl Log {
    pub fn start(out: impl Write + Send + 'static) -> io::Result<Arc<Log>> {
        let log = Arc::<Log>::default();
        let drained = log.clone();
        std::thread::Builder::new().name("log".into()).spawn(move || drained.drain(out))?;
        Ok(log)
    }

    fn queue(&self) -> MutexGuard<'_, Queue> {
        self.queue.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn drain(&self, mut out: impl Write) {
        loop {
            let waited = self.changed.wait_while(self.queue(), |queue| queue.lines.is_empty());
            let line = waited.unwrap_or_else(PoisonError::into_inner).lines.pop_front().unwrap_or_default();
            // There is nowhere to report a failure.
            let _ = out.write_all(&line);
            let mut queue = self.queue();
            queue.size_bytes -= line.len();
            let dropped = if queue.lines.is_empty() { std::mem::take(&mut queue.dropped) } else { 0 };
            drop(queue);
            if dropped > 0 {
                tracing::warn!(dropped, "lines of this log were dropped, since nothing read them");
            }
            self.changed.notify_all();
        }
    }

    /// Waits a little for all lines to be written, and says whether they were.
    pub fn finish(&self) -> bool {
        let waited = self.changed.wait_timeout_while(self.queue(), FINISHING_TIME, |queue| queue.size_bytes > 0);
        waited.is_ok_and(|(queue, _)| queue.size_bytes == 0)
    }
}

/// Each write is one whole line.
impl Write for &Log {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        let mut queue = self.queue();
        if queue.size_bytes < QUEUED_BYTES_MAX {
            queue.size_bytes += line.len();
            queue.lines.push_back(line.to_vec());
            self.changed.notify_all();
        } else {
            queue.dropped += 1;
        }
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::io::Read;

    #[test]
    fn lines_that_nobody_reads_hold_nobody_up_and_are_bounded() {
        let (mut reader, writer) = io::pipe().unwrap();
        let (log, line) = (Log::start(writer).unwrap(), vec![b'x'; QUEUED_BYTES_MAX / 2]);
        (0..5).for_each(|_| (&*log).write_all(&line).unwrap());
        assert_eq!(log.queue().dropped, 3);
        reader.read_exact(&mut vec![0; QUEUED_BYTES_MAX]).unwrap();
        assert!(log.finish());
    }
}
