//! How much of each answer may be on its way. The sender asks for each credit, so a small answer needs none.

use super::message::Response;
use crate::LinkId;
use bytes::Bytes;
use std::collections::{BTreeMap, VecDeque};

/// Bytes that may be on their way over one link, and over all. Past the latter, each link has the small window.
pub(crate) const WINDOW_BYTES: usize = 4 << 20;
const TOTAL_BYTES: usize = 128 << 20;
const SMALL_WINDOW_BYTES: usize = 128 << 10;
/// A tablet's other messages can pass between two pieces.
pub(super) const PIECE_BYTES: usize = 32 << 10;

#[derive(Default)]
struct Flow {
    /// Chunks that wait for room. The first may be the rest of one.
    waiting: VecDeque<Bytes>,
    /// The bytes before each unanswered pause, and since the last.
    paused: VecDeque<usize>,
    unpaused_bytes: usize,
    sent_bytes: usize,
}

#[derive(Default)]
pub(super) struct Flows {
    links: BTreeMap<LinkId, Flow>,
    /// Waiting or on their way.
    total_bytes: usize,
}

impl Flows {
    fn window_bytes(&self) -> usize {
        if self.total_bytes < TOTAL_BYTES { WINDOW_BYTES } else { SMALL_WINDOW_BYTES }
    }

    /// Whether all that was made for this link has been sent.
    pub fn is_drained(&self, link: LinkId) -> bool {
        self.links.get(&link).is_none_or(|flow| flow.waiting.is_empty())
    }

    /// Sends as much as the window allows of what waits, and then of `chunks`.
    pub fn send(&mut self, link: LinkId, chunks: Vec<Bytes>, out: &mut Vec<Response>) {
        self.total_bytes += chunks.iter().map(Bytes::len).sum::<usize>();
        let window_bytes = self.window_bytes();
        let flow = self.links.entry(link).or_default();
        flow.waiting.extend(chunks);
        while let Some(mut chunk) = flow.waiting.pop_front_if(|_| flow.sent_bytes < window_bytes) {
            let piece = chunk.split_to(chunk.len().min(PIECE_BYTES));
            flow.sent_bytes += piece.len();
            flow.unpaused_bytes += piece.len();
            out.push(Response::Piece(piece, chunk.is_empty()));
            if !chunk.is_empty() {
                flow.waiting.push_front(chunk);
            }
            if flow.unpaused_bytes >= window_bytes / 4 {
                flow.pause(out);
            }
        }
        if !flow.waiting.is_empty() && flow.unpaused_bytes > 0 {
            flow.pause(out);
        }
    }

    /// Drops what waits. What has been sent still counts until the tablet has it, unless it is very little.
    pub fn end(&mut self, link: LinkId, out: &mut Vec<Response>) {
        let Some(flow) = self.links.get_mut(&link) else { return };
        self.total_bytes -= flow.waiting.drain(..).map(|chunk| chunk.len()).sum::<usize>();
        if flow.unpaused_bytes > PIECE_BYTES {
            flow.pause(out);
        }
        flow.sent_bytes -= flow.unpaused_bytes;
        self.total_bytes -= std::mem::take(&mut flow.unpaused_bytes);
    }

    pub fn on_more(&mut self, link: LinkId) {
        let Some(flow) = self.links.get_mut(&link) else { return };
        let bytes = flow.paused.pop_front().unwrap_or(0);
        flow.sent_bytes -= bytes;
        self.total_bytes -= bytes;
    }

    pub fn forget(&mut self, link: LinkId) {
        let Some(flow) = self.links.remove(&link) else { return };
        self.total_bytes -= flow.sent_bytes + flow.waiting.iter().map(Bytes::len).sum::<usize>();
    }
}

impl Flow {
    fn pause(&mut self, out: &mut Vec<Response>) {
        self.paused.push_back(std::mem::take(&mut self.unpaused_bytes));
        out.push(Response::Pause);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn sent_bytes(out: &[Response]) -> usize {
        out.iter().map(|response| if let Response::Piece(bytes, _) = response { bytes.len() } else { 0 }).sum()
    }

    #[test]
    fn every_answer_arrives_whole_within_its_window_and_nothing_stays_counted() {
        let (mut flows, mut rng) = (Flows::default(), fastrand::Rng::with_seed(1));
        let zeros = Bytes::from(vec![0; 3 * WINDOW_BYTES]);
        let mut answers = Vec::new();
        for link in (0..40).map(LinkId) {
            let (chunk, mut out) = (zeros.slice(..rng.usize(1..zeros.len())), Vec::new());
            flows.send(link, vec![chunk.clone()], &mut out);
            assert!(sent_bytes(&out) <= if link.0 < 35 { WINDOW_BYTES } else { SMALL_WINDOW_BYTES });
            answers.push((link, chunk.len(), out));
        }
        for (link, size_bytes, mut out) in answers {
            let mut answered = 0;
            while !flows.is_drained(link) {
                answered += 1;
                assert!(out.iter().filter(|it| matches!(it, Response::Pause)).count() >= answered, "it waits for ever");
                flows.on_more(link);
                flows.send(link, Vec::new(), &mut out);
            }
            assert_eq!(sent_bytes(&out), size_bytes);
            flows.end(link, &mut out);
            flows.forget(link);
        }
        assert_eq!(flows.total_bytes, 0);
    }
}
