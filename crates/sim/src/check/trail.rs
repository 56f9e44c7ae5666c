//! A trail, as a client reads it.

use serde::Deserialize;
use twinlaw_history::EntryId;

#[derive(Deserialize)]
pub(super) struct Line {
    pub id: EntryId,
    pub height: u64,
    pub parents: Vec<EntryId>,
    /// Of a `count`.
    pub delta: Option<i64>,
    /// Of a patch: its call, and its place in that.
    pub source: Option<String>,
    pub kind: Option<String>,
}

pub(super) fn parse(trail: &[u8]) -> Vec<Line> {
    serde_json::Deserializer::from_slice(trail).into_iter().map(|line| line.expect("a trail is JSON Lines")).collect()
}
