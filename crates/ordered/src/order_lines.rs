//! Cutting JSON Lines into orders, however their bytes arrive.

use crate::ORDER_BYTES_MAX;
use bytes::Bytes;
use twinlaw_replica::{Code, Error, Result};

/// It holds the last piece that it was given, and at most one order besides.
#[derive(Default)]
pub struct OrderLines {
    rest: Bytes,
    /// What earlier pieces had of the present line, unless that is too long.
    begun: Vec<u8>,
    is_too_long: bool,
    has_ended: bool,
    /// How many lines have been passed, blank ones too.
    count: u64,
}

impl OrderLines {
    /// Gives it the next piece, or tells it that there is none. It must have used up the last.
    pub fn feed(&mut self, piece: Option<Bytes>) {
        assert!(self.is_used_up(), "a piece is cut up before the next comes");
        (self.has_ended, self.rest) = (piece.is_none(), piece.unwrap_or_default());
    }

    pub fn is_used_up(&self) -> bool {
        self.rest.is_empty() && !(self.has_ended && (self.is_too_long || !self.begun.is_empty()))
    }

    /// The number of the first line that it has not given.
    pub fn next_number(&self) -> u64 {
        self.count + 1
    }

    /// The next line that is not blank, with its number from 1. None once the piece is used up.
    pub fn take(&mut self) -> Option<(u64, Result<Bytes>)> {
        while !self.is_used_up() {
            let end = memchr::memchr(b'\n', &self.rest);
            let mut line = self.rest.split_to(end.map_or(self.rest.len(), |end| end + 1));
            line.truncate(end.unwrap_or(line.len()));
            let is_whole = end.is_some() || self.has_ended;
            self.is_too_long |= self.begun.len() + line.len() > ORDER_BYTES_MAX;
            if self.is_too_long {
                self.begun = Vec::new();
            } else if !is_whole || !self.begun.is_empty() {
                self.begun.extend_from_slice(&line);
                line = if is_whole { std::mem::take(&mut self.begun).into() } else { Bytes::new() };
            }
            if !is_whole {
                break;
            }
            self.count += 1;
            if std::mem::take(&mut self.is_too_long) {
                let detail = format!("an order has at most {ORDER_BYTES_MAX} bytes, and this line has more");
                return Some((self.count, Err(Error::new(Code::TooLarge, detail))));
            }
            if !line.trim_ascii().is_empty() {
                return Some((self.count, Ok(line)));
            }
        }
        None
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn cut(text: &[u8], piece_bytes: usize) -> Vec<(u64, Option<usize>)> {
        let (mut lines, mut found) = (OrderLines::default(), Vec::new());
        for piece in text.chunks(piece_bytes).map(|piece| Some(Bytes::copy_from_slice(piece))).chain([None]) {
            lines.feed(piece);
            found.extend(std::iter::from_fn(|| lines.take()).map(|(number, it)| (number, it.ok().map(|it| it.len()))));
            assert!(lines.begun.len() <= ORDER_BYTES_MAX);
        }
        found
    }

    #[test]
    fn lines_keep_their_numbers_however_they_are_cut_and_the_last_needs_no_end() {
        for piece_bytes in 1..20 {
            assert_eq!(cut(b"a\n\n \r\nbcd\r\nef", piece_bytes), [(1, Some(1)), (4, Some(4)), (5, Some(2))]);
        }
    }

    #[test]
    fn a_line_that_is_too_long_is_passed_over_with_an_error_of_its_own() {
        let line = |size_bytes| "x".repeat(size_bytes);
        let text = [ORDER_BYTES_MAX, ORDER_BYTES_MAX + 1, 2, 2 * ORDER_BYTES_MAX].map(line).join("\n");
        for piece_bytes in [100_000, text.len()] {
            assert_eq!(
                cut(text.as_bytes(), piece_bytes),
                [(1, Some(ORDER_BYTES_MAX)), (2, None), (3, Some(2)), (4, None)]
            );
        }
    }
}
