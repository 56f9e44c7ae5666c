//! Noting which file a load came from, and keeping its bytes.
//!
//! A part gets a note only from a load that changes it, so a repeat adds nothing, and a log that grows leaves its older parts alone.
//! The one exception is a file that is to be kept and whose rows were all recorded before. It is kept once.

use super::memory::name;
use super::{Load, Mode, Transaction};
use crate::tablet::keys::Memo;
use crate::tablet::record::Call;
use crate::tablet::stage::Stage;
use base64::{Engine, engine::general_purpose::STANDARD};
use bytes::Bytes;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use sha2::{Digest, Sha256};
use std::collections::BTreeSet;
use twinlaw_files::{Options, Outline};
use twinlaw_history::entry::limits::MAX_PHOTO_BYTES;
use twinlaw_history::{Hash, Nonce};
use twinlaw_laws::{FileToNote, keeps_original};
use twinlaw_replica::read::extended;
use twinlaw_replica::{Code, Error, Result};

/// A file as it was on disk.
#[derive(Debug, Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct OriginalFile {
    sha256: Hash,
    length: u64,
    /// Those that it was read with, as on a command line.
    options: Vec<String>,
    /// Only if they are to be kept, and can be.
    #[serde(default, skip_serializing_if = "Option::is_none", serialize_with = "encode", deserialize_with = "decode")]
    base64: Option<Bytes>,
}

fn encode<S: Serializer>(bytes: &Option<Bytes>, to: S) -> Result<S::Ok, S::Error> {
    bytes.as_ref().map(|bytes| STANDARD.encode(bytes)).serialize(to)
}

fn decode<'de, D: Deserializer<'de>>(from: D) -> Result<Option<Bytes>, D::Error> {
    let bytes = Option::<String>::deserialize(from)?.map(|text| STANDARD.decode(text).map(Bytes::from));
    bytes.transpose().map_err(serde::de::Error::custom)
}

fn sha256(bytes: &[u8]) -> Hash {
    Hash(Sha256::digest(bytes).into())
}

impl Load {
    /// Names the file that was converted. JSON Lines get no note unless they are to be kept, since their patches are their text.
    pub fn of_file(self, outline: &Outline, bytes: &[u8], options: &Options) -> Load {
        let length = bytes.len() as u64;
        let original = (outline.text.is_some() || self.keep).then(|| OriginalFile {
            sha256: sha256(bytes),
            length,
            options: options.words(),
            base64: (self.keep && length <= MAX_PHOTO_BYTES).then(|| Bytes::copy_from_slice(bytes)),
        });
        Load { original, ..self }
    }

    /// Refuses a file that is to be kept and cannot be.
    pub fn check_keeping(&self, name: &str) -> Result<()> {
        let (code, cause) = match &self.original {
            _ if self.keep && self.are_events => (Code::BadInput, "a script's events are no file to keep".to_owned()),
            Some(it) if self.keep && it.length > MAX_PHOTO_BYTES => {
                let (length, limit_mib) = (it.length, MAX_PHOTO_BYTES >> 20);
                (
                    Code::TooLarge,
                    format!("it has {length} bytes, and at most {limit_mib} MiB can be kept; leave out --keep"),
                )
            }
            Some(OriginalFile { base64: Some(bytes), sha256: stated, .. }) if self.keep && sha256(bytes) == *stated => {
                return Ok(());
            }
            None | Some(OriginalFile { base64: None, .. }) if !self.keep => return Ok(()),
            _ => (
                Code::BadInput,
                "a file that is to be kept, and no other, needs the bytes that have its hash".to_owned(),
            ),
        };
        Err(Error::new(code, format!("{name}: {cause}")))
    }
}

/// What a load saved about its file.
#[derive(Default)]
pub(super) struct Noted {
    pub notes: usize,
    pub is_kept: bool,
}

impl Transaction<'_> {
    /// `changed` are the parts to which the load with this nonce has just written, and `all` are those of its file.
    pub(super) fn note_original<'p>(
        &self,
        stage: &mut Stage<'_>,
        (changed, nonce): (&BTreeSet<String>, Option<Nonce>),
        all: impl Iterator<Item = &'p str>,
    ) -> Result<Noted> {
        let Some(original) = &self.load.original else { return Ok(Noted::default()) };
        let mode = match self.load.mode {
            Mode::Plain => None,
            Mode::OnlyNew => Some("--only-new"),
            Mode::Again => Some("--again"),
            Mode::Replace => Some("--replace"),
        };
        let options = Vec::from_iter(mode.into_iter().chain(original.options.iter().map(String::as_str))).join(" ");
        let (sha256, bytes) = (original.sha256, original.base64.as_deref());
        let file = FileToNote { name: &self.outline.name, sha256, options: &options, bytes };
        // The memo outlasts the lanes that the tablet lets go of.
        let memo = name("kept", &[&sha256.0]);
        let is_remembered = self.load.keep && self.memory.get(memo)?.is_some();
        let (parts, nonce) = match changed.is_empty() {
            false => (changed.iter().map(String::as_str).collect(), nonce),
            true if !self.load.keep => return Ok(Noted::default()),
            true => {
                let all = BTreeSet::from_iter(all);
                let parts = if is_remembered { Vec::new() } else { self.parts_to_keep_on(&all, sha256)? };
                if parts.is_empty() {
                    stage.keep_lost_photos(&mut file.notes(all.first().copied())?)?;
                    return Ok(Noted::default());
                }
                (parts, None)
            }
        };
        let notes = stage.add(Call::of_drafts(file.notes(parts)?, None, self.now).marked(Some(file.mark(nonce))))?;
        if self.load.keep && !is_remembered {
            stage.add_memo(memo, &Memo::default());
        }
        Ok(Noted { notes: notes.ids.len(), is_kept: self.load.keep })
    }

    /// Those that have the file's hash and not its bytes. If no part has even its hash, they are all of its parts.
    fn parts_to_keep_on<'p>(&self, all: &BTreeSet<&'p str>, sha256: Hash) -> Result<Vec<&'p str>> {
        let (mut lacking, mut is_noted) = (Vec::new(), false);
        for &part in all {
            let keeps = self.replica.with_passing_lane(part, self.memory.snapshot, |cached| {
                Ok(keeps_original(&*extended(cached.all.lane(), self.memory.unsealed.lanes.get(part))?, sha256))
            })?;
            lacking.extend((keeps == Some(false)).then_some(part));
            is_noted |= keeps.is_some();
        }
        Ok(if is_noted { lacking } else { all.iter().copied().collect() })
    }
}
