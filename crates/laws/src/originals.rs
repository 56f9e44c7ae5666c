//! The notes that tie a load's patches to the file that they came from. No law reads them.
//!
//! Such a note is the first entry of a run with an *original's mark* in its `seen`. Only a tablet's loader writes that mark, so
//! a note that someone typed is never taken for one. The note has its own run, and so no place in its load's call.

use crate::{BadInput, Draft, is_of_a_load, parse_patches, time_text};
use base64::{Engine, engine::general_purpose::STANDARD};
use serde::Serialize;
use std::collections::BTreeMap;
use twinlaw_history::entry::limits::MAX_NAME_BYTES;
use twinlaw_history::entry::{Body, Entry};
use twinlaw_history::{EffectId, EntryId, Hash, Lane, Nonce, PhotoId, Position, Run, WriterId};

const FILE_SHA256: &str = "file_sha256";
const FILE_NAME: &str = "file_name";

/// The start of the file's hash follows, and then the nonce of the load's runs.
const MARK_PREFIX: [u8; 16] = *b"\xfa\xfa\xfa\xfa\xfa\xfa\xfa\xfa\xfa\xfa\xfa\xfa\xfa\xfa\xfao";
const WITH_OPTIONS: &str = "loaded with ";
const WITH_NO_OPTION: &str = "loaded with no option";
/// Each of a file's parts gets the text, so a longer list of options is cut.
const OPTIONS_BYTES_MAX: usize = 4096;
/// The most ids that one part's originals list in all.
const IDS_MAX: usize = 100_000;

/// A file that is being loaded.
pub struct FileToNote<'a> {
    pub name: &'a str,
    pub sha256: Hash,
    /// As on a command line.
    pub options: &'a str,
    /// Its bytes, if they are to be kept.
    pub bytes: Option<&'a [u8]>,
}

impl FileToNote<'_> {
    /// The mark of the notes' runs. With no `load`, the notes only keep a file whose rows were recorded before.
    pub fn mark(&self, load: Option<Nonce>) -> EffectId {
        let fields = [&MARK_PREFIX[..], &self.sha256.0[..8], &load.unwrap_or_default()];
        EffectId(fields.concat().try_into().expect("these are 32 bytes"))
    }

    /// A note for each part. Only the first carries the bytes, which all of them cite.
    pub fn notes<'p>(&self, parts: impl IntoIterator<Item = &'p str>) -> Result<Vec<Draft>, BadInput> {
        let mut parts = parts.into_iter();
        let Some(first) = parts.next() else { return Ok(Vec::new()) };
        let name = &self.name[..self.name.floor_char_boundary(MAX_NAME_BYTES)];
        let text = match self.options.split_at(self.options.floor_char_boundary(OPTIONS_BYTES_MAX)) {
            ("", _) => WITH_NO_OPTION.to_owned(),
            (all, "") => format!("{WITH_OPTIONS}{all}"),
            (start, _) => format!("{WITH_OPTIONS}{start}..."),
        };
        let attachment = self.bytes.map(|bytes| {
            serde_json::json!({"name": name, "type": "application/octet-stream", "base64": STANDARD.encode(bytes)})
        });
        let fields = serde_json::json!({FILE_NAME: name, FILE_SHA256: self.sha256});
        let note = serde_json::json!({"kind": "note", "part": first, "text": text, "fields": fields, "attachment": attachment});
        let mut notes = parse_patches(note.to_string().as_bytes())?;
        let photo = notes[0].photo.take();
        let others = Vec::from_iter(parts.map(|part| {
            let mut note = notes[0].clone();
            note.part = part.to_owned();
            note
        }));
        notes[0].photo = photo;
        notes.extend(others);
        Ok(notes)
    }
}

pub fn is_an_originals_mark(id: &EffectId) -> bool {
    id.0.starts_with(&MARK_PREFIX)
}

/// One load of a file, as a part's history has it.
#[derive(Debug, Clone, PartialEq, Eq, Serialize)]
pub struct Original {
    pub note: EntryId,
    /// Plain SHA-256 of the file's bytes.
    pub sha256: Hash,
    pub name: String,
    /// As on a command line.
    pub options: String,
    pub writer: WriterId,
    /// When it was loaded, by its tablet's clock.
    pub at: String,
    /// These two are there if any of the part's notes keeps a file with this hash.
    pub photo: Option<PhotoId>,
    pub length: Option<u64>,
    /// How many patches the load saved on this part.
    pub patches: u64,
    /// Of those patches. On a part with very many, the earliest loads' lists are cut short.
    pub ids: Vec<EntryId>,
}

/// The run's note, with no patches yet, and the nonce of its load.
fn note_of(run: &Run) -> Option<(Position, Nonce, Original)> {
    let mark = run.header().seen.iter().find(|id| is_an_originals_mark(id))?;
    let (position, Entry::Patch(patch)) = run.entries().next()? else { return None };
    let Body::Note { text, attachment } = patch.body else { return None };
    let original = Original {
        note: position.id,
        sha256: patch.fields.get(FILE_SHA256)?.parse().ok()?,
        name: patch.fields.get(FILE_NAME).unwrap_or_default().to_owned(),
        options: text.strip_prefix(WITH_OPTIONS).filter(|_| text != WITH_NO_OPTION).unwrap_or_default().to_owned(),
        writer: run.writer(),
        at: time_text(patch.at),
        photo: attachment.map(|it| it.photo),
        length: attachment.map(|it| it.length_bytes),
        patches: 0,
        ids: Vec::new(),
    };
    Some((position, *mark.0.last_chunk()?, original))
}

fn notes(lane: &Lane) -> impl Iterator<Item = (Position, Nonce, Original)> {
    lane.runs().iter().filter(|held| held.held == 0).filter_map(|held| note_of(&held.run))
}

/// Whether the lane has the file's bytes, or None if it has no note of the file.
pub fn keeps_original(lane: &Lane, sha256: Hash) -> Option<bool> {
    notes(lane).filter(|(.., it)| it.sha256 == sha256).map(|(.., it)| it.photo.is_some()).max()
}

/// The lane's loads, by the positions of their notes.
pub fn originals(lane: &Lane) -> Vec<Original> {
    let mut notes = Vec::from_iter(notes(lane));
    notes.sort_by_key(|(position, ..)| *position);
    let kept = notes.iter().rev().filter(|(.., it)| it.photo.is_some());
    let kept = BTreeMap::from_iter(kept.map(|(.., it)| (it.sha256, (it.photo, it.length))));
    let mut loads = BTreeMap::<_, Vec<_>>::new();
    for held in lane.runs().iter().filter(|held| !notes.is_empty() && !held.run.is_order() && is_of_a_load(&held.run)) {
        loads.entry((held.run.writer(), held.run.header().nonce)).or_default().push(held);
    }
    let mut room = IDS_MAX;
    for (_, nonce, original) in notes.iter_mut().rev() {
        if original.photo.is_none() {
            (original.photo, original.length) = kept.get(&original.sha256).copied().unwrap_or_default();
        }
        let runs = loads.get(&(original.writer, *nonce)).map_or(&[][..], Vec::as_slice);
        original.patches = runs.iter().map(|held| u64::from(held.run.count() - held.held)).sum();
        let mut positions = Vec::from_iter(
            runs.iter().flat_map(|held| held.run.entries().skip(held.held as usize)).take(room).map(|it| it.0),
        );
        positions.sort_unstable();
        room -= positions.len();
        original.ids = positions.into_iter().map(|position| position.id).collect();
    }
    notes.into_iter().map(|(.., original)| original).collect()
}
