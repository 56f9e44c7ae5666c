//! Taking all that waits on a socket with one call. The TLS library asks for 4 KiB at a time, so a shift would take a
//! hundred. The buffer is there only while bytes flow, since a plant has thousands of idle links.

use std::io;
use std::pin::Pin;
use std::task::{Context, Poll, ready};
use tokio::io::{AsyncRead, AsyncReadExt, ReadBuf};

const GULP_BYTES: usize = 128 << 10;

#[derive(Default)]
pub(super) struct Gulp {
    bytes: Vec<u8>,
    taken: usize,
    /// The last read from the socket filled all the room that it had.
    expects_more: bool,
}

impl Gulp {
    pub fn poll_read(
        &mut self,
        socket: &mut (impl AsyncRead + Unpin),
        task: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        if self.taken == self.bytes.len() {
            let Gulp { mut bytes, expects_more, .. } = std::mem::take(self);
            if !expects_more {
                ready!(Pin::new(socket).poll_read(task, buffer))?;
                self.expects_more = buffer.remaining() == 0;
                return Poll::Ready(Ok(()));
            }
            bytes.clear();
            bytes.reserve(GULP_BYTES);
            ready!(std::pin::pin!(socket.read_buf(&mut bytes)).poll(task))?;
            *self = Gulp { expects_more: bytes.len() == bytes.capacity(), bytes, taken: 0 };
        }
        let len = buffer.remaining().min(self.bytes.len() - self.taken);
        buffer.put_slice(&self.bytes[self.taken..self.taken + len]);
        self.taken += len;
        Poll::Ready(Ok(()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::future::poll_fn;
    use tokio::io::AsyncWriteExt;

    #[tokio::test]
    async fn bytes_come_whole_and_in_few_reads_and_an_idle_socket_keeps_no_buffer() {
        let ((mut theirs, mut ours), mut gulp) = (tokio::io::duplex(1 << 20), Gulp::default());
        for len in [1, 4096, 4097, GULP_BYTES + 4096, 500_000] {
            let (sent, mut got, mut reads) = (Vec::from_iter((0..len).map(|at| (at % 251) as u8)), Vec::new(), 0);
            theirs.write_all(&sent).await.unwrap();
            let mut read = |task: &mut Context<'_>| {
                let mut room = [0; 4096];
                let mut buffer = ReadBuf::new(&mut room);
                reads += usize::from(gulp.taken == gulp.bytes.len());
                let is_ready = gulp.poll_read(&mut ours, task, &mut buffer).is_ready();
                got.extend_from_slice(buffer.filled());
                Poll::Ready(is_ready)
            };
            while poll_fn(&mut read).await {}
            assert!(got == sent && reads <= 3 + len / GULP_BYTES, "{reads} reads of {len} bytes");
            assert_eq!(gulp.bytes.capacity(), 0);
        }
    }
}
