//! What a tablet and a peer say about a work list. A link carries one request at a time, so none has a number.

use super::fragments::Fragment;
use crate::held::Lanes;
use crate::{Kept, Problem};
use bytes::Bytes;
use twinlaw_history::cbor::{Codec, Malformed, Reader, Writer};
use twinlaw_history::{Position, cbor_enum, cbor_struct, compact, limits};

/// The most lanes in one page of a statement, and the most bytes before compression.
pub(crate) const PAGE_LANES_MAX: usize = 4_096;
const PAGE_BYTES_MAX: usize = crate::MESSAGE_BYTES_MAX;

impl Codec for Kept {
    fn encode(&self, w: &mut Writer<'_>) {
        w.put(&self.0);
    }

    fn decode(r: &mut Reader<'_>) -> Result<Self, Malformed> {
        Bytes::decode(r).map(Kept)
    }
}

/// From the tablet.
#[derive(Debug, Clone)]
pub(crate) enum Question {
    /// The next lanes of the statement for a coming `Ask` or `Restated`.
    State(Page),
    Ask(Ask),
    /// The statement has given locators for the lanes that [differ](Response::Differ).
    Restated,
    /// All before the oldest unanswered [`Response::Pause`] has come, and there is room for more.
    More,
    /// Asks for an early [`Response::End`].
    Cancel,
    /// The rest of a long statement waits for [`Response::More`].
    Pause,
    /// Answers [`Response::Behind`], as [`Ask::doubted`] would for those lanes.
    Doubted(Option<Lanes>),
    /// The hashes of the [fragments](super::fragments) of a long statement, which waits for [`Response::Kept`].
    Hashes(Vec<u64>),
    /// The next bytes of a question. The flag marks its last.
    Fragment(Fragment, bool),
}
cbor_enum!(Question, "a question about lanes" {
    0 => State(page), 1 => Ask(ask), 2 => Restated, 3 => More, 4 => Cancel, 5 => Pause, 6 => Doubted(runs),
    7 => Hashes(hashes), 8 => Fragment(fragment, last),
});

/// From the node that serves it.
#[derive(Debug, Clone)]
pub(crate) enum Response {
    /// For each group whose [sum](Ask::sums) differs, its number and the sender's fingerprints of its lanes.
    /// They come in pages, and the flag marks the last.
    Differ(Vec<(u32, Bytes)>, bool),
    /// The next bytes of a chunk. The flag marks its last.
    Piece(Bytes, bool),
    Pause,
    End(Ending),
    /// A lane of the receiver's work list has moved.
    Changed,
    /// From a tablet, before its chunks: the ends of runs whose packs may have more for the receiver's list than the
    /// answer does. The receiver takes the answer only if it has all those runs already.
    Doubted(Lanes),
    /// All before a [`Question::Pause`] has come.
    More,
    /// From a plant, to a tablet whose list [has grown](Ask::has_grown): lanes in which it may lack something that the
    /// tablet has, each with some of the tablet's positions that it does hold.
    Behind(Lanes),
    /// True for each of those [hashes](Question::Hashes) whose fragment the sender has.
    Kept(Vec<bool>),
    /// From a plant, before it refuses a list that has grown: no part but these could show half of a tick or shift.
    Halved(Vec<String>),
    /// From a plant, before it gives up on a list: the parts whose old history it cannot fetch. None if it cannot name them.
    Unfetched(Option<Vec<String>>),
}
cbor_enum!(Response, "a response about lanes" {
    0 => Differ(groups, last), 1 => Piece(bytes, last), 2 => Pause, 3 => End(ending), 4 => Changed, 5 => Doubted(runs),
    6 => More, 7 => Behind(lanes), 8 => Kept(flags), 9 => Halved(parts), 10 => Unfetched(parts),
});

/// Asks for what is missing from a work list. The statement before it is the whole list, or its changes since `since`.
#[derive(Debug, Clone, Default)]
pub(crate) struct Ask {
    pub since: Option<Token>,
    /// The position in the tablet's saved token, which it will show again after a restart.
    pub saved: Option<u64>,
    /// How far answers came that broke off, the newest last.
    pub kept: Vec<Kept>,
    /// For the lanes that are [`Change::Summed`], the salt of their fingerprints and each group's sum of those.
    pub salt: u64,
    pub sums: Vec<u64>,
    /// Some sums are of the peer's own fingerprints, which came over a link that broke. So the tablet has lanes to
    /// [state again](Question::Restated) even if none of the sums differs.
    pub restates: bool,
    /// To a tablet, from one whose list is not closed: the ends of its runs whose packs may have more for that list.
    /// None if they are too many to name.
    pub doubted: Option<Lanes>,
    /// To a plant: there may be such runs, so it must ask about the lanes in which it is [behind](Response::Behind).
    pub has_grown: bool,
}
cbor_struct!(Ask { since, saved, kept, salt, sums, restates, doubted, has_grown });

#[derive(Debug, Clone, PartialEq, Eq)]
pub(crate) enum Ending {
    Level(Token),
    /// The token is unknown: state the whole list.
    Forgotten,
    /// What the tablet has kept is from another log than this one: drop it, and ask again.
    Afresh,
    Failed(Problem),
}
cbor_enum!(Ending, "an ending of lanes" { 0 => Level(token), 1 => Forgotten, 2 => Afresh, 3 => Failed(problem) });

/// "I hold all that you had for my list, up to this place in your log." `watch` is random and lives only in the
/// serving node's memory, so a restarted or restored node never honours an old token. It changes with the list,
/// so a restored tablet's token never stands for a list that the tablet does not have.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) struct Token {
    pub watch: u64,
    pub position: u64,
}
cbor_struct!(Token { watch, position });

/// One lane in a tablet's statement, with a locator of what the tablet holds there.
#[derive(Debug, Clone, PartialEq, Eq)]
pub(crate) struct Stated {
    pub part: String,
    pub change: Change,
    pub held: Vec<Position>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Change {
    Added,
    /// Added, with no locator. What the tablet holds there is in [`Ask::sums`].
    Summed,
    /// Already on the list, but the tablet has entries there that did not come from this peer.
    Moved,
    Dropped,
    /// Wanted this once, for a suffix that the tablet carries.
    Once,
}
cbor_enum!(Change, "a kind of change" { 0 => Added, 1 => Moved, 2 => Dropped, 3 => Once, 4 => Summed });

/// Some lanes of a statement. It travels compressed, with each name as what it adds to the start of the one before.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub(crate) struct Page(pub Vec<Stated>);

impl Codec for Page {
    fn encode(&self, w: &mut Writer<'_>) {
        let (mut raw, mut last) = (Vec::new(), &[][..]);
        for Stated { part, change, held } in &self.0 {
            let name = part.as_bytes();
            let shared = std::mem::replace(&mut last, name).iter().zip(name).take_while(|(a, b)| a == b).count();
            Writer::new(&mut raw).uint(shared as u64).bytes(&name[shared..]).put(change).put(held);
        }
        compact::squeeze(&raw, w.array(2));
    }

    fn decode(r: &mut Reader<'_>) -> Result<Self, Malformed> {
        r.array_of(2)?;
        let raw = compact::expand(r, PAGE_BYTES_MAX).map_err(|_| r.expected("a compressed page of lanes"))?;
        let (mut r, mut lanes, mut name) = (Reader::new(&raw), Vec::new(), Vec::new());
        while !r.is_done() {
            name.truncate(u32::decode(&mut r)? as usize);
            name.extend_from_slice(r.bytes()?);
            if name.len() > limits::PART_BYTES || lanes.len() == PAGE_LANES_MAX {
                return Err(r.expected("a shorter name, or fewer lanes"));
            }
            let part = String::from_utf8(name.clone()).map_err(|_| r.expected("UTF-8"))?;
            let (change, mut held) = (Codec::decode(&mut r)?, Vec::decode(&mut r)?);
            held.shrink_to_fit();
            lanes.push(Stated { part, change, held });
        }
        Ok(Page(lanes))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn page(parts: impl IntoIterator<Item = String>) -> Page {
        Page(parts.into_iter().map(|part| Stated { part, change: Change::Summed, held: Vec::new() }).collect())
    }

    #[test]
    fn a_page_reads_back_though_names_part_inside_a_character() {
        let mut stated = page(["", "é", "è", "èa", "b"].map(str::to_owned));
        stated.0[1].held.push(Position { height: twinlaw_history::Height(3), id: Default::default() });
        assert_eq!(Page::from_cbor(&stated.to_cbor()), Ok(stated));
    }

    #[test]
    fn serial_numbers_take_under_a_byte_each_and_a_page_has_limits() {
        let serials = |count| page((0..count).map(|serial| format!("PN-48200/SN-{serial:07}")));
        assert!(serials(PAGE_LANES_MAX).to_cbor().len() < PAGE_LANES_MAX);
        assert!(Page::from_cbor(&serials(PAGE_LANES_MAX + 1).to_cbor()).is_err());
        assert!(Page::from_cbor(&page(["x".repeat(limits::PART_BYTES + 1)]).to_cbor()).is_err());
    }
}
