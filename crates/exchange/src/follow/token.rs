//! Keeping a tablet's tokens across its restarts.
//!
//! They are saved as a memo in the log, after the runs that they stand for. So no crash, backup or restore can leave
//! one ahead of the data. One that is behind only makes the peer send more, or ask for the whole list.

use super::{PEERS_MAX, parts};
use crate::watch::message::Token;
use crate::{Deferral, Host, WorkList};
use std::collections::BTreeSet;
use twinlaw_history::cbor::Codec;
use twinlaw_history::{Domain, Hash, WriterId, cbor_struct};
use twinlaw_store::{LogPosition, Snapshot, TOKENS_MEMO};

/// A start reads the log after each token, so a token with more than this after it is given up.
const BEHIND_BYTES_MAX: u64 = 4 << 20;

#[derive(Debug, Clone, Copy)]
pub(super) struct Saved {
    pub peer: WriterId,
    pub token: Token,
    /// The end of the tablet's own log when the token came.
    pub position: u64,
    /// Its list was [closed](super::Follower::closed_list).
    pub is_closed: bool,
}
cbor_struct!(Saved { peer, token, position, is_closed });

fn digest(parts: &BTreeSet<String>) -> Hash {
    Hash(Domain::Key.hash(&Vec::from_iter(parts.iter().cloned()).to_cbor()))
}

/// Whether the saved tokens, of any release, are for just these parts. Release 0.1.0 followed no lane of recalls.
pub fn was_last_list(snapshot: &Snapshot, parts: &BTreeSet<String>) -> bool {
    let Ok(Some(memo)) = snapshot.memo(TOKENS_MEMO) else { return false };
    let with_recalls = parts | &BTreeSet::from([twinlaw_laws::RECALLS.to_owned()]);
    let after_head = memo.get(1..).unwrap_or_default();
    [parts, &with_recalls].into_iter().any(|list| after_head.starts_with(&digest(list).to_cbor()))
}

/// A digest of the list, and the tokens that were saved for that very list, newest first.
fn read(snapshot: &Snapshot, list: &WorkList) -> (Hash, Vec<Saved>) {
    let digest = digest(parts(list));
    let memo = snapshot.memo(TOKENS_MEMO).ok().flatten().and_then(|bytes| <(Hash, Vec<Saved>)>::from_cbor(&bytes).ok());
    (digest, memo.filter(|(listed, _)| *listed == digest).map(|(_, tokens)| tokens).unwrap_or_default())
}

/// Of two calls at once, one's token may be lost.
pub(super) fn save(host: &dyn Host, list: &WorkList, saved: Saved) -> Result<(), Deferral> {
    let (digest, earlier) = read(&host.store().snapshot(), list);
    let tokens = [saved].into_iter().chain(earlier.into_iter().filter(|earlier| earlier.peer != saved.peer));
    host.set_memo(TOKENS_MEMO, &(digest, Vec::from_iter(tokens.take(PEERS_MAX))).to_cbor())
}

/// After this, no start takes the list to be closed.
pub(super) fn forget_closed(host: &dyn Host, list: &WorkList) -> Result<(), Deferral> {
    let (digest, mut tokens) = read(&host.store().snapshot(), list);
    if tokens.extract_if(.., |saved| saved.is_closed).count() == 0 {
        return Ok(());
    }
    host.set_memo(TOKENS_MEMO, &(digest, tokens).to_cbor())
}

/// Each token, with the parts that have got entries since it came.
pub(super) fn load(host: &dyn Host, list: &WorkList) -> Vec<(Saved, Vec<String>)> {
    // A damaged log may have lost some of what a token stands for.
    if !host.store().damage().is_empty() {
        return Vec::new();
    }
    let snapshot = host.store().snapshot();
    let recent = |saved: &Saved| snapshot.position().0.saturating_sub(saved.position) <= BEHIND_BYTES_MAX;
    let moved = |saved: Saved| snapshot.parts_between(LogPosition(saved.position)..snapshot.position());
    read(&snapshot, list).1.into_iter().filter(recent).filter_map(|saved| Some((saved, moved(saved).ok()?))).collect()
}

/// The memo for the successor of a log, which has all of the lanes on this list, and may lack those of any earlier one.
pub fn moved_tokens(old: &Snapshot, list: &WorkList, moved: impl Fn(LogPosition) -> LogPosition) -> Vec<u8> {
    let (digest, mut tokens) = read(old, list);
    tokens.iter_mut().for_each(|saved| saved.position = moved(LogPosition(saved.position)).0);
    (digest, tokens).to_cbor()
}
