//! A socket with an observer beneath any TLS, where each packet shows and not only each whole record.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::task::{Context, Poll};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;

pub(crate) trait Watcher: Unpin {
    fn read(
        &mut self,
        socket: &mut TcpStream,
        task: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        Pin::new(socket).poll_read(task, buffer)
    }

    /// Some bytes have come.
    fn on_read(&mut self) {}

    /// A write has gone through, or `is_blocked`. An error fails it.
    fn on_write(&mut self, _is_blocked: bool, _: &mut Context<'_>) -> io::Result<()> {
        Ok(())
    }
}

pub(crate) struct Watched<W> {
    pub socket: TcpStream,
    pub watcher: W,
}

impl<W: Watcher> AsyncRead for Watched<W> {
    fn poll_read(mut self: Pin<&mut Self>, task: &mut Context<'_>, buffer: &mut ReadBuf<'_>) -> Poll<io::Result<()>> {
        let before = buffer.filled().len();
        let Watched { socket, watcher } = &mut *self;
        let read = watcher.read(socket, task, buffer);
        if buffer.filled().len() > before {
            self.watcher.on_read();
        }
        read
    }
}

impl<W: Watcher> AsyncWrite for Watched<W> {
    fn poll_write(self: Pin<&mut Self>, task: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(task, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        task: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let written = Pin::new(&mut self.socket).poll_write_vectored(task, slices);
        self.watcher.on_write(written.is_pending(), task)?;
        written
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, task: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_flush(task)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, task: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_shutdown(task)
    }
}
