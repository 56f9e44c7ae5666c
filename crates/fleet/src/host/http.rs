//! HTTP/1.1 to one node on loopback.
//!
//! The load generator shares its plant's cores. A general client hands each request to a task that owns the connection,
//! and each answer back. Here the caller holds the connection, so a request is one write and nearly always one read.

use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use httparse::Status::Complete;
use parking_lot::Mutex;
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpStream;
use tokio::sync::{Semaphore, SemaphorePermit};

/// Connections kept open between requests. A slow plant answers hundreds of orders at once, and should not then have to
/// accept as many connections again.
const IDLE_CONNECTIONS_MAX: usize = 1_024;
const HEAD_END: &[u8] = b"\r\n\r\n";
const HEADERS_MAX: usize = 32;
const LINE_BYTES_MAX: u64 = 8 << 10;
const RESERVED_BYTES_MAX: u64 = 1 << 20;

type Connection = BufReader<TcpStream>;

pub struct Client {
    /// None while the node is down, when its port may be anyone's.
    address: Mutex<Option<String>>,
    idle: Mutex<Vec<Connection>>,
    room: Semaphore,
}

pub struct Response {
    pub status: u16,
    pub body: Vec<u8>,
    pub retry_after: Option<Duration>,
}

impl Client {
    pub fn new(address: String, in_flight_max: usize) -> Client {
        Client { address: Mutex::new(Some(address)), idle: Mutex::default(), room: Semaphore::new(in_flight_max) }
    }

    pub fn address(&self) -> Option<String> {
        self.address.lock().clone()
    }

    pub fn move_to(&self, address: Option<String>) {
        *self.address.lock() = address;
        self.idle.lock().clear();
    }

    /// Waits until one more request may be in flight.
    pub async fn room(&self) -> SemaphorePermit<'_> {
        self.room.acquire().await.expect("the room is never closed")
    }

    /// Each line of `headers` ends in CRLF. A call that fails, or is dropped, closes its connection.
    pub async fn send(
        &self,
        _room: SemaphorePermit<'_>,
        method: &str,
        path: &str,
        headers: &str,
        body: &[u8],
    ) -> Result<Response> {
        let host = self.address().context("the node is down")?;
        let idle = self.idle.lock().pop();
        let mut connection = match idle {
            Some(connection) => connection,
            None => {
                let stream = TcpStream::connect(&host).await?;
                stream.set_nodelay(true)?;
                BufReader::new(stream)
            }
        };
        let length = body.len().to_string();
        let head =
            [method, " ", path, " HTTP/1.1\r\nhost: ", &host, "\r\ncontent-length: ", &length, "\r\n", headers, "\r\n"];
        let mut request = Vec::with_capacity(head.iter().map(|it| it.len()).sum::<usize>() + body.len());
        head.iter().map(|it| it.as_bytes()).chain([body]).for_each(|piece| request.extend_from_slice(piece));
        connection.write_all(&request).await?;
        let (response, stays_open) = read_response(&mut connection).await?;
        let mut idle = self.idle.lock();
        if stays_open && idle.len() < IDLE_CONNECTIONS_MAX {
            idle.push(connection);
        }
        Ok(response)
    }
}

/// Also says whether the connection can take another request. An answer that is cut short is an error.
async fn read_response(from: &mut (impl AsyncBufReadExt + Unpin)) -> Result<(Response, bool)> {
    // A head nearly always comes whole.
    let arrived = from.fill_buf().await?;
    let mut head =
        memchr::memmem::find(arrived, HEAD_END).map_or(Vec::new(), |at| arrived[..at + HEAD_END.len()].to_vec());
    from.consume(head.len());
    for _ in 0..HEADERS_MAX {
        if head.ends_with(HEAD_END) {
            break;
        }
        read_line(from, &mut head).await?;
    }
    let mut headers = [httparse::EMPTY_HEADER; HEADERS_MAX];
    let mut parsed = httparse::Response::new(&mut headers);
    ensure!(parsed.parse(&head)?.is_complete(), "the answer has too many headers");
    let header = |name: &str| parsed.headers.iter().find(|h| h.name.eq_ignore_ascii_case(name)).map(|h| h.value);
    let mut body = Vec::new();
    match (header("content-length"), header("transfer-encoding")) {
        (Some(length), None) => read_exactly(from, std::str::from_utf8(length)?.parse()?, &mut body).await?,
        (None, Some(b"chunked")) => while read_chunk(from, &mut body).await? {},
        _ => bail!("the answer has neither a length nor chunks"),
    }
    let stays_open = header("connection") != Some(b"close");
    let seconds = header("retry-after").and_then(|value| std::str::from_utf8(value).ok()?.parse().ok());
    let retry_after = seconds.map(Duration::from_secs);
    Ok((Response { status: parsed.code.context("the answer has no status")?, body, retry_after }, stays_open))
}

/// Says whether more follow.
async fn read_chunk(from: &mut (impl AsyncBufReadExt + Unpin), body: &mut Vec<u8>) -> Result<bool> {
    let mut line = Vec::new();
    read_line(from, &mut line).await?;
    let Ok(Complete((_, size_bytes))) = httparse::parse_chunk_size(&line) else { bail!("a chunk has no size") };
    read_exactly(from, size_bytes, body).await?;
    ensure!(from.read_u16().await?.to_be_bytes() == *b"\r\n", "a chunk is longer than its size");
    Ok(size_bytes > 0)
}

async fn read_line(from: &mut (impl AsyncBufReadExt + Unpin), into: &mut Vec<u8>) -> Result<()> {
    let read_bytes = from.take(LINE_BYTES_MAX).read_until(b'\n', into).await?;
    ensure!(read_bytes > 0 && into.ends_with(b"\n"), "the connection closed, or a line is too long");
    Ok(())
}

async fn read_exactly(from: &mut (impl AsyncBufReadExt + Unpin), size_bytes: u64, into: &mut Vec<u8>) -> Result<()> {
    into.reserve(size_bytes.min(RESERVED_BYTES_MAX) as usize);
    let read_bytes = from.take(size_bytes).read_to_end(into).await?;
    ensure!(read_bytes as u64 == size_bytes, "the connection closed inside the answer");
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn an_answer_is_read_whole_and_no_further_or_is_an_error() {
        let sized = "HTTP/1.1 404 Not Found\r\nContent-Length: 5\r\nconnection: close\r\n\r\nab\r\nc";
        let chunked = "HTTP/1.1 200 OK\r\ntransfer-encoding: chunked\r\n\r\n2\r\nab\r\n3\r\n\r\nc\r\n0\r\n\r\n";
        for (answer, status) in [(sized, 404), (chunked, 200)] {
            let followed = format!("{answer}next");
            let mut bytes = followed.as_bytes();
            let (response, stays_open) = read_response(&mut bytes).await.unwrap();
            assert_eq!((response.status, &response.body[..], stays_open), (status, &b"ab\r\nc"[..], status == 200));
            assert_eq!(bytes, b"next");
            for cut in 0..answer.len() {
                assert!(read_response(&mut &answer.as_bytes()[..cut]).await.is_err(), "{cut}");
            }
        }
    }
}
