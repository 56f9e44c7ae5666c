//! Idempotency keys: what a tablet remembers of a call, so that its repeat gets the same ids.

use super::unsealed::Unsealed;
use twinlaw_history::cbor::{Codec, Malformed, Reader, Writer};
use twinlaw_history::entry::key_id;
use twinlaw_history::entry::limits::MAX_NAME_BYTES;
use twinlaw_history::{Domain, EntryId, Hash, KeyId, Lane, Nonce, Position, cbor_struct};
use twinlaw_laws::Verdict;
use twinlaw_replica::{Code, Error, Result};
use twinlaw_store::Snapshot;

/// A call with at most this many patches is *short*. Its memo has its ids and verdicts, and so can answer without its lanes.
/// An id takes ten times the room of its patch, so a tablet that kept those of long calls could never free any.
pub(super) const SHORT_CALL_PATCHES: usize = 4;
/// A memo stores the place of a verdict in this list.
const VERDICTS: [Option<Verdict>; 8] = {
    use Verdict::*;
    [None, Some(Fail), Some(Void), Some(Mismatched), Some(Early), Some(Pass), Some(Unjudged), Some(Reference)]
};

#[derive(Debug, Clone, Copy)]
pub(super) struct Key {
    pub id: KeyId,
    /// The hash of the call's body as it was sent.
    pub content: Hash,
}

impl Key {
    pub fn new(key: &str, body: &[u8]) -> Result<Key> {
        if !(1..=MAX_NAME_BYTES).contains(&key.len()) {
            let detail = format!("an idempotency key has 1 to {MAX_NAME_BYTES} bytes, not {}", key.len());
            return Err(Error::new(if key.is_empty() { Code::BadInput } else { Code::TooLarge }, detail));
        }
        Ok(Key { id: key_id(key), content: Hash(Domain::Key.hash(body)) })
    }

    /// The nonce of the runs of a call with this key. A restore takes the key's memo, but those runs come back from a
    /// plant, and show that the call was saved.
    ///
    /// Such runs hold no other call's patches. A run costs ten times as much as a patch, so a large batch is cheapest in one call.
    pub fn mark(&self) -> Nonce {
        *self.id.0.first_chunk().expect("8 of 32 bytes")
    }

    /// None if the key is new. It fails if the key was used for other content.
    pub fn memo(&self, unsealed: &Unsealed, snapshot: &Snapshot) -> Result<Option<Memo>> {
        match Memo::find(self.id, unsealed, snapshot)? {
            Some(memo) if memo.content != self.content => Err(key_reused()),
            memo => Ok(memo),
        }
    }
}

pub(super) fn key_reused() -> Error {
    Error::new(Code::KeyReused, "this idempotency key was already used for other patches")
}

/// It costs about 40 bytes for each run that the call wrote to, and nothing for each patch: a repeat brings the same
/// body, which says which line went to which part, and the runs give the ids again.
#[derive(Debug, Default)]
pub(super) struct Memo {
    pub content: Hash,
    /// By part, and within a part in the order of writing.
    pub spans: Vec<Span>,
    /// In the order of the lines, if the call was short. Each span then has one entry.
    pub verdicts: Vec<Option<Verdict>>,
}

impl Codec for Memo {
    fn encode(&self, w: &mut Writer<'_>) {
        w.array(if self.verdicts.is_empty() { 2 } else { 3 }).put(&self.content).put(&self.spans);
        if !self.verdicts.is_empty() {
            let place = |verdict| VERDICTS.iter().position(|it| it == verdict).expect("each is listed") as u64;
            w.put(&Vec::from_iter(self.verdicts.iter().map(place)));
        }
    }

    fn decode(r: &mut Reader<'_>) -> Result<Memo, Malformed> {
        let (length, (content, spans)) = (r.array()?, (Codec::decode(r)?, Codec::decode(r)?));
        let places = if length == 3 { Vec::<u64>::decode(r)? } else { Vec::new() };
        let verdicts = Option::from_iter(places.into_iter().map(|place| VERDICTS.get(place as usize).copied()));
        Ok(Memo { content, spans, verdicts: verdicts.ok_or_else(|| r.expected("a verdict"))? })
    }
}

impl Memo {
    pub fn find(id: KeyId, unsealed: &Unsealed, snapshot: &Snapshot) -> Result<Option<Memo>> {
        let bytes = match unsealed.keys.get(&id) {
            None => snapshot.memo(&id.0)?,
            unsealed => unsealed.cloned(),
        };
        let memo = bytes.map(|bytes| Memo::from_cbor(&bytes)).transpose();
        memo.map_err(|cause| Error::unreadable("the memo of a key or a loaded file", cause))
    }
}

/// Consecutive entries of one run.
#[derive(Debug)]
pub(super) struct Span {
    pub last: Position,
    pub count: u32,
}
cbor_struct!(Span { last, count });

impl Span {
    pub fn ids(&self, lane: &Lane) -> Option<Vec<EntryId>> {
        let within = lane.find(self.last)?;
        let through = lane.runs()[within.run].run.entries().take(within.count as usize);
        Some(through.skip(within.count.checked_sub(self.count)? as usize).map(|(position, _)| position.id).collect())
    }
}
