//! Idempotency keys: what a tablet remembers of a call, so that its repeat gets the same ids.

use crate::{Code, Error, Result};
use twinlaw_history::entry::key_id;
use twinlaw_history::entry::limits::MAX_NAME_BYTES;
use twinlaw_history::{Domain, EntryId, Hash, KeyId, Lane, Nonce, Position, cbor_struct};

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
}

/// It costs about 40 bytes for each run that the call wrote to, and nothing for each patch: a repeat brings the same
/// body, which says which line went to which part, and the runs give the ids again.
#[derive(Debug)]
pub(super) struct Memo {
    pub content: Hash,
    /// By part, and within a part in the order of writing.
    pub spans: Vec<Span>,
}
cbor_struct!(Memo { content, spans });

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
