//! Loading a file as it is on disk, for callers that do not convert it themselves.

use super::{Load, Loaded};
use crate::Tablet;
use twinlaw_exchange::WorkList;
use twinlaw_files::{Beside, Options};
use twinlaw_history::entry::{Body, Entry, Patch};
use twinlaw_replica::read::extended;
use twinlaw_replica::{Error, Result};

/// CSV, QIF, DFQ or JSON Lines.
pub struct RawFile<'a> {
    /// Without its folder. Its extension gives its format, and each patch has it in its `source`.
    pub name: &'a str,
    pub bytes: &'a [u8],
    pub options: &'a Options,
    pub beside: Beside<'a>,
}

impl Tablet {
    /// Converts a file and [loads](Tablet::load) it. The reader's warnings come after the tablet's.
    pub fn load_file(&self, file: &RawFile<'_>, load: &Load, now_ms: i64) -> Result<Loaded> {
        let patches = twinlaw_files::patches(file.name, file.bytes, file.options, file.beside);
        let patches = patches.map_err(|mut error| {
            let refusal = match error.skimmed.take() {
                Some(skimmed) => self.refuse(&error.into(), &skimmed, load.mode, now_ms),
                None => error.into(),
            };
            match twinlaw_files::options_for_patches(file.name, file.bytes, file.options, file.beside) {
                Some(needed) => Error::new(refusal.kind(), format!("{}\n{needed}", refusal.detail())),
                None => refusal,
            }
        })?;
        patches
            .check_serials(|part| self.knows_or_follows(part))
            .map_err(|it| self.refuse(&it, &patches.skimmed(), load.mode, now_ms))?;
        let load = load.clone().of_file(&patches.outline, file.bytes, file.options);
        let mut loaded = self.load(&patches.outline, &patches.json_lines, &load, now_ms)?;
        loaded.recorded.warnings.extend(patches.warnings);
        Ok(loaded)
    }

    pub(super) fn knows_or_follows(&self, part: &str) -> Result<bool> {
        if matches!(&*self.work_list(), WorkList::Parts(parts) if parts.contains(part)) || self.has_let_go_of(part)? {
            return Ok(true);
        }
        let reader = self.reader();
        self.with_passing_lane(part, &reader.snapshot, |cached| {
            let lane = extended(cached.all.lane(), reader.unsealed(part))?;
            let mut entries = lane.runs().iter().flat_map(|held| held.run.decoded());
            Ok(entries.any(|(entry, _)| !matches!(entry, Entry::Patch(Patch { body: Body::Note { .. }, .. }))))
        })
    }
}
