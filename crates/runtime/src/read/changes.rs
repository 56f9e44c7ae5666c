//! The feed of parts that changed.

use super::{Reader, no_such_part};
use crate::driver::pool::lower_priority;
use crate::{Code, Component, Error, Replica, Result};
use serde::Serialize;
use std::collections::BTreeSet;
use twinlaw_laws::Status;
use twinlaw_store::Cursor;

/// The most parts that a caller can ask for at once. A page ends only between packs, so it may have more.
const PAGE_PARTS_MAX: usize = 10_000;
/// For a cursor that is further behind the log than this, the page is made at low priority. Two tablets' shifts fit.
const PROMPT_BYTES_MAX: u64 = 1 << 20;
/// Against an import's thread, this gets a tenth of a core that both want.
const NICENESS: i32 = 15;

#[derive(Debug, Clone, PartialEq, Eq, Serialize)]
pub struct PartStatus {
    pub part: String,
    pub basis: String,
    pub status: Status,
    /// The assemblies that this change may bear on. Their own lanes have not changed.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub installed_in: Vec<String>,
    /// Only for a released part, and only in the feed.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub unreleased_component: Option<Component>,
    /// It is a released assembly, or an installed part that is not released.
    #[serde(skip)]
    may_spoil_a_release: bool,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize)]
pub struct ChangesPage {
    pub changes: Vec<PartStatus>,
    /// Where the next page starts.
    pub cursor: String,
    /// Whether the next page is already there.
    pub more: bool,
}

/// Does `work` on a thread that gives way to imports and orders. A thread cannot get its priority back, so it is a new one.
fn yielding<T: Send>(work: impl FnOnce() -> T + Send) -> T {
    let work = || {
        lower_priority(NICENESS);
        work()
    };
    std::thread::scope(|scope| scope.spawn(work).join()).unwrap_or_else(|panic| std::panic::resume_unwind(panic))
}

impl Reader<'_> {
    fn status(&self, part: &str) -> Result<Option<PartStatus>> {
        self.state(part, None, |state, heads| PartStatus {
            part: part.to_owned(),
            basis: heads.to_string(),
            status: state.status(),
            installed_in: state.installed_in().map(str::to_owned).collect(),
            unreleased_component: None,
            may_spoil_a_release: match state.status() {
                Status::Released => state.components().next().is_some(),
                _ => state.installed_in().next().is_some(),
            },
        })
    }

    fn statuses(mut self, parts: &[String]) -> Result<Vec<PartStatus>> {
        self.passing = true;
        parts.iter().filter_map(|part| self.status(part).transpose()).collect()
    }

    /// What follows the store's cursor in a tablet's: this life's name, since the journal's writes count from its start.
    fn life(&self) -> String {
        hex::encode(self.replica.nonce)
    }

    /// The store's cursor, and the journal's last write that the caller has seen.
    fn parse_cursor(&self, text: &str) -> Option<(Cursor, u64)> {
        let Some((stored, journal)) = text.split_once('~') else { return Some((text.parse().ok()?, 0)) };
        let (life, write) = journal.split_once('~')?;
        Some((stored.parse().ok()?, if life == self.life() { write.parse().ok()? } else { 0 }))
    }
}

impl Replica {
    pub fn part_status(&self, part: &str) -> Result<PartStatus> {
        self.require_ready()?;
        self.reader().status(part)?.ok_or_else(|| no_such_part(part))
    }

    /// About `limit` of the parts that changed after a cursor, each as it stands now. With no cursor the feed starts
    /// at the beginning, and with `now` at the end.
    pub fn changes(&self, after: Option<&str>, limit: usize) -> Result<ChangesPage> {
        self.require_ready()?;
        let reader = self.reader();
        let end = reader.snapshot.cursor();
        let (after, mut write) = match after {
            None => (Cursor::default(), 0),
            Some("now") => (end, reader.writes()),
            Some(text) => reader.parse_cursor(text).ok_or_else(|| {
                Error::new(Code::BadInput, "this is not a cursor: copy it whole from a page of changes")
            })?,
        };
        // A tablet's reader holds the journal's lock, which must not wait for spare time.
        let yields = self.tablet.is_none() && after.position().0.saturating_add(PROMPT_BYTES_MAX) < end.position().0;
        let snapshot = &reader.snapshot;
        let skim = || snapshot.changes(&after, limit.clamp(1, PAGE_PARTS_MAX));
        let stored = if yields { yielding(skim) } else { skim() }?.ok_or_else(|| {
            let detail =
                "this cursor is from another node, or from before this one was restored: start again with none";
            Error::new(Code::StaleCursor, detail)
        })?;
        let (mut parts, more) = (stored.parts, stored.next != end);
        if !more {
            parts.extend(reader.unsealed_parts(write).map(str::to_owned));
            write = reader.writes();
        }
        parts.sort_unstable();
        parts.dedup();
        let cursor = match reader.journal() {
            Some(_) => format!("{}~{}~{write}", stored.next, reader.life()),
            None => stored.next.to_string(),
        };
        // Ticks wait for the locks of folded lanes, so those are not taken at low priority.
        let (prompt, cold): (Vec<_>, Vec<_>) = parts.into_iter().partition(|part| !yields || self.is_folded(part));
        let mut changes = reader.statuses(&prompt)?;
        if !cold.is_empty() {
            changes.extend(yielding(|| self.reader().statuses(&cold))?);
        }
        self.add_spoiled_assemblies(&mut changes)?;
        changes.sort_by(|a, b| a.part.cmp(&b.part));
        Ok(ChangesPage { changes, cursor, more })
    }

    /// An assembly's lane does not change when a component goes bad, so the feed has to look above each such change.
    fn add_spoiled_assemblies(&self, changes: &mut Vec<PartStatus>) -> Result<()> {
        let asked: BTreeSet<_> = changes.iter().filter(|it| it.may_spoil_a_release).map(|it| it.part.clone()).collect();
        if asked.is_empty() {
            return Ok(());
        }
        let mut worst = self.unreleased_components(&asked)?;
        let listed: BTreeSet<_> = changes.iter().map(|it| &it.part).collect();
        let above: Vec<_> = worst.keys().filter(|part| !listed.contains(part)).cloned().collect();
        changes.extend(self.reader().statuses(&above)?);
        for change in changes.iter_mut().filter(|it| it.status == Status::Released) {
            change.unreleased_component = worst.remove(&change.part);
        }
        Ok(())
    }
}
