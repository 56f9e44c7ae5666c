//! Patches that follow a gap in the journal of release 0.1.0 or 0.2.0-dev, which kept no prints.
//!
//! Nothing shows which ids they were saved under, or whether they were sealed. Under new ids they could count twice, or
//! escape a withdrawal. So they are attached to a flag, which stops a release until a person has recorded them again.

use bytes::Bytes;
use serde_json::{Map, Value};
use std::sync::Arc;
use twinlaw_history::entry::{Attachment, Body, Entry, Flag, Patch, Time};
use twinlaw_history::{Domain, Lane, PhotoId, Run, RunBuilder};
use twinlaw_replica::{Error, Result};

const CODE: &str = "lost-patches";
const TEXT: &str = "Damage to this tablet's journal hid the ids of the attached patches, so they do not count. Record \
    again those that the trail does not show, with each correction's new target, and dispose of this flag.";
/// One attachment ends with the line that passes this. No line has as much.
const ATTACHMENT_BYTES: usize = 16 << 20;
/// What a trail's line says beyond the patch as it is recorded.
const NOT_INPUT: [&str; 10] =
    ["adds", "further_count", "height", "id", "number", "parents", "schema", "seen", "tie", "writer"];

/// Adds flags for these runs of one part, and returns their attachments.
pub(super) fn flag(runs: Vec<Run>, flags: &mut RunBuilder) -> Result<Vec<(PhotoId, Bytes)>> {
    let mut files = Vec::<(Time, Vec<u8>)>::new();
    for run in runs {
        let times = Vec::from_iter(run.decoded().filter_map(|(entry, _)| match entry {
            Entry::Patch(patch) => Some(patch.at),
            _ => None,
        }));
        for (at, line) in times.into_iter().zip(lines(run)?) {
            match files.last_mut().filter(|(_, file)| file.len() < ATTACHMENT_BYTES) {
                Some((_, file)) => file.extend(line),
                None => files.push((at, line)),
            }
        }
    }
    let attach = |(at, file): (Time, Vec<u8>)| {
        let (photo, length_bytes) = (PhotoId(Domain::Photo.hash(&file)), file.len() as u64);
        let attachment = Attachment { name: "patches.jsonl", media_type: "application/jsonl", photo, length_bytes };
        let flag = Flag { code: CODE, text: TEXT, attachment: Some(attachment), ..Flag::default() };
        flags.push(&Entry::Patch(Patch::new(at, Body::Flag(flag))));
        (photo, file.into())
    };
    Ok(files.into_iter().map(attach).collect())
}

/// Each patch as `twinlaw record` takes it. An attachment is named by its id, as in a trail.
fn lines(run: Run) -> Result<Vec<Vec<u8>>> {
    let mut lane = Lane::default();
    lane.add(Arc::new(run));
    let as_input = |line: Vec<u8>| {
        let patch = serde_json::from_slice::<Map<_, _>>(&line);
        let mut patch = patch.map_err(|cause| Error::unreadable("a patch in the journal", cause))?;
        patch.retain(|name, _| !NOT_INPUT.contains(&name.as_str()));
        Ok(format!("{}\n", Value::Object(patch)).into_bytes())
    };
    twinlaw_laws::trail_lines(&lane).map(as_input).collect()
}
