//! The feed of parts that changed.

use super::archived::Place;
use super::retelling::Retelling;
use super::{Reader, no_such_part};
use crate::recall::awaited::Awaiting;
use crate::yielding::yielding;
use crate::{At, Code, Component, Error, Replica, Result};
use serde::Serialize;
use std::collections::BTreeSet;
use twinlaw_laws::{Laws, RECALLS, Status};
use twinlaw_store::Cursor;

/// The most parts that a caller can ask for at once. A page ends only between packs, so it may have more.
const PAGE_PARTS_MAX: usize = 10_000;
/// For a cursor that is further behind the log than this, the page is made at low priority. Two tablets' shifts fit.
const PROMPT_BYTES_MAX: u64 = 1 << 20;
/// Stands between a cursor and the earlier one that it goes back to.
const OWED: &str = "~~";
/// Stands between the number of the laws and the rest of a cursor. The cursors of laws 1 and 2 have neither.
const UNDER_LAWS: char = '.';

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
    /// At a tablet, what is held of it may be of any age.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub stale: bool,
    #[serde(skip)]
    has_components: bool,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize)]
pub struct ChangesPage {
    pub changes: Vec<PartStatus>,
    /// Where the next page starts.
    pub cursor: String,
    /// Whether the next page is already there.
    pub more: bool,
    /// Parts that may have changed, and that this tablet does not show. What was heard of them may be of any age.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub withheld: Vec<String>,
}

impl Reader<'_> {
    fn status(&self, part: &str) -> Result<Option<PartStatus>> {
        let stale = self.following.as_ref().is_some_and(|following| following.is_stale(part));
        self.state(part, None, |state, heads| PartStatus {
            stale,
            part: part.to_owned(),
            basis: heads.to_string(),
            status: state.status(),
            installed_in: state.installed_in().map(str::to_owned).collect(),
            unreleased_component: None,
            has_components: state.components().next().is_some(),
        })
    }

    fn statuses(mut self, parts: &[String]) -> Result<Vec<PartStatus>> {
        self.passing = true;
        twinlaw_archive::gather(parts.iter().filter_map(|part| self.status(part).transpose()))
    }

    /// A cursor names the life that gave it, and a tablet's writes count from the start of that life. A later life must be able
    /// to tell whether it still has the journal's patches. So while there are any, a cursor also has the number of all entries.
    fn cursor(&self, stored: Place, write: u64, retelling: &Retelling) -> String {
        let turn = self.replica.offline().zip(self.following.as_ref()).map(|(tablet, now)| tablet.turn_of(now));
        let turn = turn.map(|turn| format!("{turn:x}{retelling}{UNDER_LAWS}")).unwrap_or_default();
        let stored = format!("{}{UNDER_LAWS}{turn}{stored}", Laws::OF_STATUSES.number());
        let cursor = format!("{stored}~{}~{write}", self.replica.life());
        let Some(tablet) = self.replica.offline() else {
            self.replica.enter_feed_life();
            return cursor;
        };
        if self.unsealed_parts(0).next().is_none() {
            return cursor;
        }
        tablet.remember_life(self);
        format!("{cursor}~{}", self.snapshot.entries() + self.unsealed_entries())
    }

    /// Where the feed goes on from what is shown now. That leaves out any withheld part, so after a wait it starts again.
    pub(crate) fn cursor_at_end(&self) -> Result<String> {
        let withheld = self.withheld()?;
        let end = self.cursor(Place::end(&self.snapshot), self.writes(), &Retelling::None);
        Ok(if withheld.is_waiting() { format!("{end}{OWED}{}", Cursor::default()) } else { end })
    }

    /// The parts that may have come to be withheld since a cursor, with nothing in the log to show for it. Also what
    /// later pages then owe. `turned` is None if the parts that have turned are not known.
    fn out_of_sight(
        &self,
        cursor: Option<&str>,
        turned: Option<Vec<String>>,
        limit: usize,
    ) -> Result<(BTreeSet<String>, Retelling)> {
        let (Some(cursor), Some(following)) = (cursor, &self.following) else {
            return Ok((BTreeSet::new(), Retelling::None));
        };
        let owed = turn_in(cursor).map(|(_, owed)| owed);
        // An earlier release's cursor has no turn, and its feed named nothing that was let go of.
        let has_let_go = self.has_let_go_since(owed.as_ref().and(place_in_log(cursor)).unwrap_or_default());
        let mut owed = owed.unwrap_or(Retelling::None).now(turned.is_none(), has_let_go);
        let mut parts = BTreeSet::from_iter(self.retell_gone(&mut owed, limit)?.ok_or_else(stale_cursor)?);
        parts.extend(turned.into_iter().flatten());
        // One that has left the list and joined it again has not turned.
        parts.extend(following.listed().filter(|_| has_let_go).into_iter().flatten().cloned());
        Ok((parts, owed))
    }

    /// The store's cursor, and the journal's last write that the caller has seen.
    fn parse_cursor(&self, text: &str) -> Result<(Place, u64)> {
        let (stored, write) = self.parse_place(text)?;
        if self.may_have_lost(&stored.stored, text.split('~').nth(1))? {
            return Err(stale_cursor());
        }
        if text.starts_with(&format!("{}{UNDER_LAWS}", Laws::OF_STATUSES.number())) {
            return Ok((stored, write));
        }
        // Other laws can change any part's status with no new entry.
        if stored.is_stale(&self.snapshot)? { Err(stale_cursor()) } else { Ok(Default::default()) }
    }

    /// Whether a plant may lack some of what the cursor's holder has been shown.
    fn may_have_lost(&self, cursor: &Cursor, life: Option<&str>) -> Result<bool> {
        let is_noted = || life.is_some_and(|life| self.replica.has_all_shown(life, cursor));
        Ok(!self.replica.is_tablet()
            && *cursor != Cursor::default()
            && !is_noted()
            && !self.snapshot.continues(cursor)?)
    }

    fn parse_place(&self, text: &str) -> Result<(Place, u64)> {
        let bad = || Error::new(Code::BadInput, "this is not a cursor: copy it whole from a page of changes");
        let fields = Vec::from_iter(text.split('~'));
        let stored = place_in(text).ok_or_else(bad)?;
        match fields[1..] {
            [life, write] | [life, write, _] if life == self.replica.life() => {
                Ok((stored, write.parse().map_err(|_| bad())?))
            }
            [] | [_, _] => Ok((stored, 0)),
            [life, _, entries] => {
                let entries = entries.parse().map_err(|_| bad())?;
                let has_kept = self.replica.offline().is_some_and(|tablet| tablet.has_kept(self, life, entries));
                has_kept.then_some((stored, 0)).ok_or_else(stale_cursor)
            }
            _ => Err(bad()),
        }
    }
}

fn place_in(cursor: &str) -> Option<Place> {
    Place::parse(cursor.split('~').next()?.rsplit(UNDER_LAWS).next()?)
}

/// A tablet's cursor has its [turn](Replica::turn) between the laws and the place.
fn turn_in(cursor: &str) -> Option<(u64, Retelling)> {
    let [_, turn, _] = Vec::from_iter(cursor.split('~').next()?.split(UNDER_LAWS))[..] else { return None };
    Retelling::parse(turn)
}

/// The store's share of a cursor.
pub(crate) fn place_in_log(cursor: &str) -> Option<Cursor> {
    place_in(cursor).map(|place| place.stored)
}

fn stale_cursor() -> Error {
    let detail = "this cursor is from another node, or from before this one was restored: start again with none";
    Error::new(Code::StaleCursor, detail)
}

impl Replica {
    pub fn part_status(&self, part: &str) -> Result<PartStatus> {
        self.reader_for(part, &At::Latest)?.status(part)?.ok_or_else(|| no_such_part(part))
    }

    /// About `limit` of the parts that changed after a cursor, each as it stands now. With no cursor the feed starts
    /// at the beginning, and with `now` at the end.
    ///
    /// While parts are withheld, any change may bear on one that no page can name. So a cursor that has passed a change then
    /// also says where, and the feed goes back there when the wait is over.
    pub fn changes(&self, after: Option<&str>, limit: usize) -> Result<ChangesPage> {
        self.require_current()?;
        let reader = self.reader();
        let withheld = reader.withheld()?;
        let latest = after;
        let (after, mut owed) = match after.and_then(|text| text.split_once(OWED)) {
            None => (after, None),
            Some((after, owed)) if withheld.is_waiting() => (Some(after), Some(owed)),
            Some((after, owed)) => {
                reader.parse_cursor(after)?;
                (Some(owed), None)
            }
        };
        if after == Some("now") {
            return Ok(ChangesPage {
                changes: Vec::new(),
                cursor: reader.cursor_at_end()?,
                more: false,
                withheld: Vec::new(),
            });
        }
        // A feed that goes back has also heard how parts stood since.
        let since = |cursor: Option<&str>| match (cursor?, self.offline().zip(reader.following.as_ref())) {
            (cursor, Some((tablet, now))) => tablet.turned(turn_in(cursor).map(|it| it.0), now),
            (_, None) => Some(Vec::new()),
        };
        let (unheard, limit) = (since(latest), limit.clamp(1, PAGE_PARTS_MAX));
        let turned = since(after).zip(unheard.clone()).map(|(first, then)| [first, then].concat());
        let (mut unshown, retelling) = reader.out_of_sight(latest, unheard, limit)?;
        let mut page = self.page_of_changes(reader, after, (turned, retelling), limit)?;
        let start = Cursor::default().to_string();
        // The wait may also have begun while the page was made.
        if !page.changes.is_empty() && (withheld.is_waiting() || self.reader().withheld()?.is_waiting()) {
            owed = owed.or(after).or(Some(&start));
        }
        unshown.extend(page.changes.iter().filter(|_| self.is_tablet()).map(|it| it.part.clone()));
        for part in unshown {
            page.withheld.extend(withheld.has(&part)?.then_some(part));
        }
        page.changes.retain(|it| page.withheld.binary_search(&it.part).is_err());
        page.cursor.extend(owed.into_iter().flat_map(|owed| [OWED, owed]));
        Ok(page)
    }

    /// It starts again if the parts that have `turned` are not known.
    fn page_of_changes(
        &self,
        reader: Reader<'_>,
        after: Option<&str>,
        (turned, retelling): (Option<Vec<String>>, Retelling),
        limit: usize,
    ) -> Result<ChangesPage> {
        let end = reader.snapshot.cursor();
        let from = after.map(|text| reader.parse_cursor(text)).transpose()?;
        let (after, mut write) = from.filter(|_| turned.is_some()).unwrap_or_default();
        // A tablet's reader holds the journal's lock, which must not wait for spare time.
        let yields = !self.is_tablet() && after.stored.position().0.saturating_add(PROMPT_BYTES_MAX) < end.position().0;
        let snapshot = &reader.snapshot;
        let skim = || after.changes(snapshot, limit);
        let (mut parts, next) = if yields { yielding(skim) } else { skim() }?.ok_or_else(stale_cursor)?;
        let is_at_end = next.is_end(snapshot);
        let retelling = retelling.after(is_at_end);
        let more = !is_at_end || !matches!(retelling, Retelling::None);
        if is_at_end {
            parts.extend(reader.unsealed_parts(write).map(str::to_owned));
            write = reader.writes();
        }
        parts.extend(turned.into_iter().flatten());
        parts.sort_unstable();
        parts.dedup();
        let cursor = reader.cursor(next, write, &retelling);
        // Ticks wait for the locks of folded lanes, so those are not taken at low priority.
        let (prompt, cold): (Vec<_>, Vec<_>) = parts.into_iter().partition(|part| !yields || self.is_folded(part));
        let mut changes = reader.statuses(&prompt)?;
        if !cold.is_empty() {
            changes.extend(yielding(|| self.reader().statuses(&cold))?);
        }
        let mut awaiting = self.awaiting();
        self.mark_recalled(&mut changes, &mut awaiting)?;
        self.add_spoiled_assemblies(&mut changes, &mut awaiting)?;
        changes.sort_by(|a, b| a.part.cmp(&b.part));
        Ok(ChangesPage { changes, cursor, more, withheld: Vec::new() })
    }

    /// An offline tablet can hold a recall for long before the parts' lanes change.
    fn mark_recalled(&self, changes: &mut Vec<PartStatus>, awaiting: &mut Awaiting<'_>) -> Result<()> {
        // What is held of a stale part may not say where it is installed, so its assemblies are sought from above.
        let is_news = |it: &PartStatus| it.part == RECALLS || (it.stale && awaiting.at_a_tablet(&it.part));
        if self.is_tablet() && changes.iter().any(is_news) {
            let mut others = self.held_parts_after("", usize::MAX)?;
            let has_new_recalls = changes.iter().any(|it| it.part == RECALLS);
            let spared = if has_new_recalls { self.near_an_ended_recall(&others)? } else { BTreeSet::new() };
            let may_be_in_any = spared.iter().any(|part| self.is_stale(part));
            let is_assembly = |part: &String| {
                let statuses = self.reader().statuses(std::slice::from_ref(part));
                statuses.is_ok_and(|all| all.iter().any(|it| it.has_components))
            };
            changes.iter().for_each(|it| _ = others.remove(&it.part));
            let list = self.work_list();
            let turned = others.iter().filter(|part| list.follows(part)).filter(|part| {
                spared.contains(*part) || (may_be_in_any && is_assembly(part)) || awaiting.at_a_tablet(part)
            });
            let turned = Vec::from_iter(turned.cloned());
            changes.extend(self.reader().statuses(&turned)?);
        }
        changes.iter_mut().for_each(|it| it.stale = it.stale || awaiting.at_a_tablet(&it.part));
        Ok(())
    }

    /// An assembly's lane does not change when a component goes bad, so the feed has to look above each such change.
    /// At a tablet an assembly is also stale while a component awaits a recall, and any change below it may begin or end that.
    fn add_spoiled_assemblies(&self, changes: &mut Vec<PartStatus>, awaiting: &mut Awaiting<'_>) -> Result<()> {
        let is_released_assembly = |it: &PartStatus| it.status == Status::Released && it.has_components;
        let is_installed = |it: &PartStatus| !it.installed_in.is_empty();
        let may_turn = self.is_tablet() && changes.iter().any(is_installed) && self.holds_a_recall()?;
        let may_be_bad = |it: &&PartStatus| may_turn || it.status != Status::Released || it.has_components || it.stale;
        let list = self.work_list();
        let may_have_turned = |it: &PartStatus| may_turn && list.follows(&it.part);
        let mut waiting: Vec<_> = changes.iter().filter(may_be_bad).flat_map(|it| it.installed_in.clone()).collect();
        let mut met: BTreeSet<_> = changes.iter().filter(|_| !waiting.is_empty()).map(|it| it.part.clone()).collect();
        let mut above = Vec::new();
        while !waiting.is_empty() {
            waiting.retain(|part| met.insert(part.clone()));
            let level = self.reader().statuses(&waiting)?;
            waiting = level.iter().flat_map(|it| it.installed_in.clone()).collect();
            above.extend(level.into_iter().filter(|it| is_released_assembly(it) || may_have_turned(it)));
        }
        let released = changes.iter().chain(&above).filter(|it| is_released_assembly(it));
        let released: BTreeSet<_> = released.map(|it| it.part.clone()).collect();
        let mut worst = if released.is_empty() { Default::default() } else { self.worst_components(released)? };
        above.iter_mut().for_each(|it| it.stale = it.stale || awaiting.at_a_tablet(&it.part));
        changes.extend(above.into_iter().filter(|it| it.stale || may_have_turned(it) || worst.contains_key(&it.part)));
        for change in changes.iter_mut().filter(|it| is_released_assembly(it)) {
            change.unreleased_component = worst.remove(&change.part);
        }
        Ok(())
    }
}
