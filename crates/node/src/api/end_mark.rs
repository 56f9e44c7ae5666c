//! Lets a client check the end of an answer that declares no length.
//!
//! A proxy can pass on a cut answer with sound chunks, or with a length of its own. So the client names a mark in a header.
//! The node repeats that header, and sends the mark after the last byte of a whole answer.

use super::problem::{Answer, Problem};
use axum::body::{Body, HttpBody};
use axum::http::{HeaderMap, HeaderValue, header};
use axum::response::Response;
use bytes::Bytes;
use futures_util::{TryStreamExt, stream};

const HEADER: &str = "twinlaw-end";
const MARK_BYTES_MAX: usize = 64;

pub(super) struct EndMark(HeaderValue);

impl EndMark {
    pub fn asked_for(headers: &HeaderMap) -> Answer<Option<EndMark>> {
        match headers.get(HEADER) {
            Some(mark) if !(1..=MARK_BYTES_MAX).contains(&mark.len()) => {
                Err(Problem::bad_input(format!("the header Twinlaw-End has 1 to {MARK_BYTES_MAX} bytes")))
            }
            mark => Ok(mark.cloned().map(EndMark)),
        }
    }

    pub fn add_to(self, mut response: Response) -> Response {
        if response.headers().contains_key(header::CONTENT_LENGTH) || response.body().size_hint().exact().is_some() {
            return response;
        }
        let mark = Bytes::copy_from_slice(self.0.as_bytes());
        response.headers_mut().insert(HEADER, self.0);
        // The first error ends this stream, so the mark never follows one.
        let marked = |body: Body| {
            stream::try_unfold((body.into_data_stream(), Some(mark)), |(mut pieces, mut mark)| async move {
                let next = if mark.is_some() { pieces.try_next().await?.or_else(|| mark.take()) } else { None };
                Ok::<_, axum::Error>(next.map(|piece| (piece, (pieces, mark))))
            })
        };
        response.map(|body| Body::from_stream(marked(body)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use futures_util::StreamExt;

    #[tokio::test]
    async fn only_a_whole_answer_of_no_declared_length_ends_in_the_mark() {
        let sent = async |body: Body| {
            let response = EndMark(HeaderValue::from_static("END")).add_to(Response::new(body));
            let is_announced = response.headers().contains_key(HEADER);
            let pieces: Vec<_> = response.into_body().into_data_stream().collect().await;
            (is_announced, pieces.into_iter().flatten().flatten().map(char::from).collect::<String>())
        };
        let of = |last: Result<&'static str, std::fmt::Error>| Body::from_stream(stream::iter([Ok("a"), last]));
        assert_eq!(sent(of(Ok("b"))).await, (true, "abEND".into()));
        assert_eq!(sent(of(Err(std::fmt::Error))).await, (true, "a".into()));
        assert_eq!(sent(Body::from("ab")).await, (false, "ab".into()));
    }
}
