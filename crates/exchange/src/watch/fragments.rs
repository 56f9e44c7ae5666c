//! Going on with a long statement after its link has broken.
//!
//! The tablet cuts the statement's questions into fragments, and names their hashes first. The peer keeps the fragments that
//! it gets, so the same statement on a later link costs only those that never came.

use super::message::Question;
use crate::LinkId;
use bytes::Bytes;
use std::collections::BTreeMap;
use twinlaw_history::cbor::Codec;
use twinlaw_history::{WriterId, cbor_enum};
use xxhash_rust::xxh3::xxh3_64;

const FRAGMENT_BYTES: usize = 16 << 10;
/// A statement of up to this size is not worth the round trip.
const SHORT_BYTES_MAX: usize = 32 << 10;
/// Past this, the fragments of the tablet that was heard longest ago are dropped. It also bounds unfinished questions.
const KEPT_BYTES_MAX: usize = 128 << 20;
const KEPT_MS: u64 = 3_600_000;
/// What a fragment counts besides its bytes.
const OVERHEAD_BYTES: usize = 128;

#[derive(Debug, Clone)]
pub(crate) enum Fragment {
    New(Bytes),
    /// The receiver has said that it has the one with this hash.
    Kept(u64),
}
cbor_enum!(Fragment, "a fragment" { 0 => New(bytes), 1 => Kept(hash) });

/// A tablet's side: the fragments of one statement. The flag marks a question's last.
pub(crate) struct Long(Vec<(Bytes, bool)>);

impl Long {
    /// None if the statement is short.
    pub fn of(questions: &[Question]) -> Option<Long> {
        let encoded = Vec::from_iter(questions.iter().map(|question| Bytes::from(question.to_cbor())));
        let cut = |mut rest: Bytes| {
            std::iter::from_fn(move || {
                let fragment = rest.split_to(rest.len().min(FRAGMENT_BYTES));
                (!fragment.is_empty()).then_some((fragment, rest.is_empty()))
            })
        };
        let is_long = encoded.iter().map(Bytes::len).sum::<usize>() > SHORT_BYTES_MAX;
        is_long.then(|| Long(encoded.into_iter().flat_map(cut).collect()))
    }

    pub fn hashes(&self) -> Question {
        Question::Hashes(self.0.iter().map(|(bytes, _)| xxh3_64(bytes)).collect())
    }

    /// What to send to a peer that has `kept` these.
    pub fn questions(self, kept: Vec<bool>) -> impl Iterator<Item = Question> {
        self.0.into_iter().zip(kept.into_iter().chain(std::iter::repeat(false))).map(|((bytes, is_last), is_kept)| {
            Question::Fragment(if is_kept { Fragment::Kept(xxh3_64(&bytes)) } else { Fragment::New(bytes) }, is_last)
        })
    }
}

#[derive(Default)]
struct OfTablet {
    fragments: BTreeMap<u64, Bytes>,
    size_bytes: usize,
    used_ms: u64,
}

/// The side of the node that serves the list.
#[derive(Default)]
pub(super) struct Fragments {
    tablets: BTreeMap<WriterId, OfTablet>,
    /// The start of the question that is arriving on each link.
    unfinished: BTreeMap<LinkId, Vec<u8>>,
}

impl Fragments {
    pub fn kept(&mut self, tablet: WriterId, hashes: &[u64], now_ms: u64) -> Vec<bool> {
        let known = self.tablets.entry(tablet).or_default();
        known.used_ms = now_ms;
        hashes.iter().map(|hash| known.fragments.contains_key(hash)).collect()
    }

    /// Returns a question that is now whole.
    pub fn add(
        &mut self,
        (link, tablet): (LinkId, WriterId),
        fragment: Fragment,
        is_last: bool,
        now_ms: u64,
    ) -> Result<Option<Question>, &'static str> {
        const NO_ROOM: &str = "too many work lists are being stated here; try again later";
        let (known, mut question) =
            (self.tablets.entry(tablet).or_default(), self.unfinished.remove(&link).unwrap_or_default());
        known.used_ms = now_ms;
        match fragment {
            Fragment::Kept(hash) => question.extend_from_slice(known.fragments.get(&hash).ok_or(NO_ROOM)?),
            Fragment::New(bytes) => {
                question.extend_from_slice(&bytes);
                known.fragments.entry(xxh3_64(&bytes)).or_insert_with(|| {
                    known.size_bytes += bytes.len() + OVERHEAD_BYTES;
                    bytes
                });
                self.trim();
            }
        }
        if question.len() > crate::MESSAGE_BYTES_MAX {
            return Err("the fragments of a question are longer than a message");
        }
        if is_last {
            return Question::from_cbor(&question).map(Some).map_err(|_| "some fragments make no question");
        }
        self.unfinished.insert(link, question);
        (self.unfinished.values().map(Vec::len).sum::<usize>() <= KEPT_BYTES_MAX).then_some(None).ok_or(NO_ROOM)
    }

    fn trim(&mut self) {
        while self.tablets.values().map(|known| known.size_bytes).sum::<usize>() > KEPT_BYTES_MAX {
            let oldest = self.tablets.iter().min_by_key(|(_, known)| known.used_ms).map(|(tablet, _)| *tablet);
            oldest.and_then(|oldest| self.tablets.remove(&oldest));
        }
    }

    pub fn expire(&mut self, now_ms: u64) {
        self.tablets.retain(|_, known| now_ms < known.used_ms + KEPT_MS);
    }

    pub fn forget_link(&mut self, link: LinkId) {
        self.unfinished.remove(&link);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_fragment_that_was_never_kept_or_a_question_without_end_is_an_error() {
        let (mut fragments, from) = (Fragments::default(), (LinkId(0), WriterId::default()));
        assert!(fragments.add(from, Fragment::Kept(7), false, 0).is_err());
        assert!(fragments.add(from, Fragment::New(Bytes::from_static(b"junk")), true, 0).is_err());
        let fragment = Fragment::New(vec![0; crate::MESSAGE_BYTES_MAX / 2].into());
        assert_eq!([(); 3].map(|()| fragments.add(from, fragment.clone(), false, 0).is_ok()), [true, true, false]);
    }
}
