//! What is left of a lost batch of the journal may show that it was never sealed. Then nor was anything after it.

use super::unsealed::Record;
use crate::Result;
use twinlaw_history::{Item, Pack, Run, WriterId};
use twinlaw_store::{Gap, LogPosition, Snapshot};

/// The end of a key's memo: the head of an id, the id, and a number.
const MEMO_END_BYTES: std::ops::RangeInclusive<usize> = 35..=39;
const ID_HEAD: [u8; 2] = [0x58, 32];

/// Whether what is left of a lost batch shows the start of a run that the store does not have.
pub(super) fn begins_unsealed_run<'a>(
    gap: &Gap,
    writer: WriterId,
    snapshot: &Snapshot,
    shelved: impl Fn(&str) -> &'a [Run],
) -> Result<bool> {
    for (part, start) in gap.beginnings.iter().filter_map(|bytes| Record::start_of_run(bytes)) {
        let stored = snapshot.load(&part, &snapshot.lane(&part, LogPosition::default())?)?;
        if !stored.iter().chain(shelved(&part)).any(|run| run.writer() == writer && run.bytes().starts_with(start)) {
            return Ok(true);
        }
    }
    Ok(false)
}

/// Whether it ends with a patch or a photo that the log does not have. This reads the whole log, which must have lost nothing.
pub(super) fn ends_unsealed(gap: &Gap, writer: WriterId, snapshot: &Snapshot) -> bool {
    let may_end_id = |size| gap.ending.len().checked_sub(size).is_none_or(|at| gap.ending[at..].starts_with(&ID_HEAD));
    let has_it = |pack| -> Result<bool> {
        let pack = Pack::parse(pack, snapshot.fleet())?;
        let is_own = pack.seal().is_none_or(|seal| seal.writer == writer);
        Ok(is_own
            && pack.items()?.iter().any(|item| match item {
                Item::Photo(bytes) => gap.may_end_with(bytes),
                _ => item.run().is_some_and(|run| run.decoded().any(|(_, bytes)| gap.may_end_with(bytes))),
            }))
    };
    !MEMO_END_BYTES.into_iter().any(may_end_id)
        && snapshot.scan().all(|pack| pack.is_ok_and(|(_, pack)| has_it(pack).is_ok_and(|has| !has)))
}
