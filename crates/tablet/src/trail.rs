//! A part's entries, and their photos.

use crate::error::bad;
use crate::reading::{passed, time, typed};
use crate::{Result, Stamp, Tablet, TabletError};
use serde::Deserialize;
use std::collections::HashMap;
use std::time::SystemTime;
use twinlaw_history::{Height, Position};
use twinlaw_runtime::{At, Code, wait};

#[derive(Debug, Clone, Copy, PartialEq, Deserialize, uniffi::Enum)]
#[serde(rename_all = "lowercase")]
pub enum EntryKind {
    Measure,
    Flag,
    Note,
    Tag,
    Untag,
    Count,
    Correct,
    Stamp,
    /// An order, as a plant took it.
    Submission,
    Receipt,
    Join,
}

/// One entry, with the fields that its kind has. Of an order it leaves out the steps, whose effects a reading shows.
#[derive(Debug, Clone, PartialEq, Deserialize, uniffi::Record)]
pub struct Entry {
    pub id: String,
    pub height: u64,
    pub kind: EntryKind,
    /// The id of the node that wrote it.
    pub writer: String,
    #[serde(default, deserialize_with = "time")]
    pub at: Option<SystemTime>,
    pub by: Option<String>,
    pub source: Option<String>,
    pub characteristic: Option<String>,
    pub sample: Option<String>,
    pub value: Option<String>,
    /// The inspector's own verdict, or whether an order was accepted.
    #[serde(default, rename = "verdict", deserialize_with = "passed")]
    pub passed: Option<bool>,
    pub unit: Option<String>,
    pub gauge: Option<String>,
    pub lower: Option<String>,
    pub upper: Option<String>,
    pub target: Option<String>,
    pub code: Option<String>,
    pub text: Option<String>,
    #[serde(rename = "ref")]
    pub reference: Option<String>,
    pub severity: Option<String>,
    pub tag: Option<String>,
    pub counter: Option<String>,
    pub delta: Option<i64>,
    pub attachment: Option<Photo>,
    #[serde(default)]
    pub fields: HashMap<String, String>,
    #[uniffi(default)]
    pub stamp: Option<Stamp>,
}

#[derive(Debug, Clone, PartialEq, Deserialize, uniffi::Record)]
pub struct Photo {
    #[serde(rename = "photo")]
    pub id: String,
    pub name: String,
    #[serde(rename = "type")]
    pub media_type: String,
    #[serde(rename = "length")]
    pub size_bytes: u64,
}

#[uniffi::export]
impl Tablet {
    /// Up to `limit` of a part's entries, the oldest first. Give the last one as `after` to get the next.
    #[uniffi::method(default(after = None, limit = 1000))]
    pub fn trail(&self, part: &str, after: Option<Entry>, limit: u32) -> Result<Vec<Entry>, TabletError> {
        let position = |entry: Entry| entry.id.parse().map(|id| Position { height: Height(entry.height), id });
        let after = after.map(position).transpose().map_err(bad("the entry's id"))?;
        let lines = self.host.read(|open| {
            Ok(Vec::from_iter(open.runtime.replica().trail_after(part, &At::Latest, after)?.take(limit as usize)))
        })?;
        lines.iter().map(|line| typed(line)).collect()
    }

    /// An attachment's bytes. One that another node recorded is fetched from a linked peer.
    pub fn photo(&self, id: &str) -> Result<Vec<u8>, TabletError> {
        let id = id.parse().map_err(bad("the photo's id"))?;
        self.host.read(|open| {
            let photo = || open.runtime.replica().photo(id).map(Vec::from);
            match photo() {
                Err(lack) if lack.kind() == Code::NoSuchPhoto => {
                    match wait(|reply| open.runtime.fetch_photo(id, reply)) {
                        Err(error) if error.kind() != Code::Unreachable => Err(error),
                        _ => photo(),
                    }
                }
                held => held,
            }
        })
    }
}
