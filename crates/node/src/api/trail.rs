//! Sends a trail in pieces. A slow client then holds one piece of it, and no thread.

use super::Api;
use super::crowding::Holds;
use super::limits::TRAIL_PIECE_BYTES;
use super::problem::{Answer, Problem};
use axum::Extension;
use axum::body::Body;
use axum::http::header;
use axum::response::{IntoResponse, Response};
use futures_util::{StreamExt, future, stream};
use twinlaw_history::{EntryId, Height, Position};
use twinlaw_runtime::{Error, Trail};

/// Reads `HEIGHT:ID`, or `HEIGHT` alone as the last position that has that height.
pub(super) fn position(text: &str) -> Answer<Position> {
    let (height, id) = match text.split_once(':') {
        Some((height, id)) => (height, id.parse().ok()),
        None => (text, Some(EntryId([u8::MAX; 32]))),
    };
    let position = height.parse().ok().zip(id).map(|(height, id)| Position { height: Height(height), id });
    position.ok_or_else(|| Problem::bad_input("after is a height, or a height, a colon and an id"))
}

/// A trail's first piece. If there are more, it has the size of the whole, and of its longest line.
pub(super) struct Begun {
    first: Piece,
    size_bytes: u64,
    longest_bytes: usize,
}

struct Piece {
    bytes: Vec<u8>,
    /// The lines that follow, and how many of them are wanted.
    rest: Option<(Trail, usize)>,
}

impl Piece {
    /// It blocks.
    fn of(mut lines: Trail, mut limit: usize) -> Piece {
        let mut bytes = Vec::new();
        while bytes.len() < TRAIL_PIECE_BYTES {
            let Some(line) = lines.by_ref().take(limit).next() else { return Piece { bytes, rest: None } };
            bytes.extend_from_slice(&line);
            limit -= 1;
        }
        Piece { bytes, rest: Some((lines, limit)) }
    }
}

impl Begun {
    /// It blocks.
    pub fn new(lines: Trail, limit: usize) -> Begun {
        let first = Piece::of(lines, limit);
        let sizes = first.rest.iter().flat_map(|(lines, _)| lines.line_sizes().take(limit));
        let (size_bytes, longest_bytes) = sizes.fold((0, 0), |(sum, most), size| (sum + size as u64, size.max(most)));
        Begun { first, size_bytes, longest_bytes }
    }

    /// It declares its length, so a cut trail never looks whole. Chunks would not do: HTTP/1.0, which proxies speak,
    /// has none.
    pub fn into_response(self, api: Api) -> Response {
        let Begun { first, size_bytes, longest_bytes } = self;
        if first.rest.is_none() {
            return first.bytes.into_response();
        }
        let later = stream::try_unfold(first.rest, move |rest| {
            let api = api.clone();
            async move {
                let Some((lines, limit)) = rest else { return Ok::<_, Error>(None) };
                let piece = api.reads.run(move |runtime| Ok(runtime.read(|| Piece::of(lines, limit))));
                let piece = piece.await.map_err(|Problem(error)| error)?;
                Ok(Some((piece.bytes, piece.rest)))
            }
        });
        let body = Body::from_stream(stream::once(future::ok(first.bytes)).chain(later));
        // The piece that is being sent, and the next. One line can be tens of megabytes.
        let holds = Extension(Holds(2 * (TRAIL_PIECE_BYTES + longest_bytes)));
        ([(header::CONTENT_LENGTH, size_bytes)], holds, body).into_response()
    }
}
