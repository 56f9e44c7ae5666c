//! A wiped or restored tablet flags failures that it had recorded before, since it cannot see them. Once it has its loads back, it
//! withdraws each such flag that a refusal would no longer write.

use super::super::gists::{Failures, Occasion, minute_of};
use super::super::held::{self, Held, Standing, Unmarked};
use super::super::memory::Memory;
use super::{FORGOT, Kind, READ_AS, StandIn, flagged_value, on_record};
use crate::Tablet;
use crate::tablet::record::Call;
use crate::tablet::stage::Stage;
use foldhash::HashMap;
use std::collections::{BTreeMap, BTreeSet};
use twinlaw_history::entry::{Body, Entry, Patch, Time};
use twinlaw_history::{EntryId, Item, Lane, Pack, Run, WriterId};
use twinlaw_replica::Result;
use twinlaw_replica::read::extended;

const REGAINED: &str = "the tablet has its earlier loads back, and this result is recorded there";

fn has_a_forgetful_flag(run: &Run) -> bool {
    let is_one = |entry| matches!(entry, Entry::Patch(Patch { body: Body::Flag(it), .. }) if it.text.contains(FORGOT));
    run.decoded().any(|(entry, _)| is_one(entry))
}

/// A flag has its time as the file wrote it, or else only to the minute.
fn occasion(flag: &StandIn<'_>) -> Occasion {
    match flag.source.time.map(|time| time.rsplit_once(READ_AS).unwrap_or((time, ""))) {
        None => Occasion::Undated,
        Some(("", minute)) => Occasion::Minute(minute.into()),
        Some((text, _)) => Occasion::Written(text.trim_end_matches(", ").into()),
    }
}

/// Those of one refusal's `flags` that the `regained` rows account for.
fn accounted_for(
    flags: &[(StandIn<'_>, EntryId)],
    regained: &[&Held<'_>],
    state: &twinlaw_laws::State,
) -> Vec<EntryId> {
    let left_by = |counts_undated_verdicts: bool| {
        let recorded = |kind| {
            let patches = regained.iter().flat_map(|it| it.row.patches()).map(|it| &it.1);
            let gists = patches.flat_map(|patch| {
                [on_record(patch, kind, state), flagged_value(patch)].into_iter().flatten().map(move |it| (it, patch))
            });
            Failures::new(gists.map(|(gist, patch)| {
                let mut occasions = super::occasions(patch);
                occasions.retain(|it| *it != Occasion::Undated || counts_undated_verdicts || gist.value.is_some());
                occasions.push(Occasion::Minute(minute_of(patch.at.unix_ms())));
                (gist, occasions)
            }))
        };
        let [failures, values] = [Kind::Failure, Kind::Unjudged].map(recorded);
        let is_recorded = |flag: &StandIn<'_>| {
            let recorded = if flag.kind == Kind::Failure { &failures } else { &values };
            recorded.have(flag.number, flag.description, occasion(flag))
        };
        Vec::from_iter(flags.iter().filter(|it| is_recorded(&it.0)).map(|it| it.1))
    };
    // A file with anything new is of another inspection, whose undated fail is a failure of its own.
    Some(left_by(true)).filter(|all| all.len() == flags.len()).unwrap_or_else(|| left_by(false))
}

/// A row that a flag builds on has been set against the refused file already. So only the others count.
fn needless_flags(lane: &Lane, held: &[Held<'_>], state: &twinlaw_laws::State, me: WriterId) -> Vec<EntryId> {
    let places = HashMap::from_iter(lane.runs().iter().enumerate().map(|(at, it)| (it.run.last().id, at)));
    let place = |it: &Held<'_>| places[&it.run().last().id];
    let mut refusals = BTreeMap::<_, (usize, Vec<_>)>::new();
    for row in held.iter().filter(|it| it.standing == Standing::Stands && it.run().writer() == me) {
        if let Some(flag) = StandIn::of(row).filter(|it| it.is_forgetful) {
            let (last, flags) = refusals.entry((row.at(), flag.source.file)).or_default();
            *last = place(row).max(*last);
            flags.push((flag, row.row.head.0.0));
        }
    }
    let needless = refusals.values().flat_map(|(last, flags)| {
        let known = lane.covered(lane.runs()[*last].parents.iter().copied());
        let regained = Vec::from_iter(held.iter().filter(|it| known[place(it)] == 0 && StandIn::of(it).is_none()));
        accounted_for(flags, &regained, state)
    });
    needless.collect()
}

impl Tablet {
    /// Call this once all earlier loads are back, before that is noted. Returns whether it has withdrawn any.
    pub fn withdraw_flags_of_regained_loads(&self, now_ms: i64) -> Result<bool> {
        let (tablet, me) = (self.state(), self.identity.id());
        let mut parts = self.parts_flagged_while_forgetful(me);
        let journal = tablet.journal.lock();
        let mut stage = Stage::new(self, &journal.unsealed);
        let snapshot = stage.snapshot().clone();
        let memory = Memory { unsealed: &journal.unsealed, snapshot: &snapshot };
        parts.extend(journal.unsealed.lanes.keys().map(|part| part.to_string()));
        let mut by_part = Vec::new();
        for part in &parts {
            let unsealed = journal.unsealed.lanes.get(part.as_str());
            let needless = self.with_passing_lane(part, &snapshot, |cached| {
                cached.all.state(self, unsealed)?;
                let (lane, state) = (extended(cached.all.lane(), unsealed)?, cached.all.current());
                Ok(needless_flags(
                    &lane,
                    &held::rows(&lane, state, me, Unmarked::OfEarlierReleases, &memory)?,
                    state,
                    me,
                ))
            });
            // A part that cannot be read keeps its flags, and must not keep the tablet from loading files.
            let needless =
                needless.inspect_err(|error| tracing::warn!(%error, part, "cannot check a refused file's flags"));
            by_part.extend(needless.map(|flags| (part.clone(), flags)));
        }
        let withdrawals = super::super::withdrawals(&by_part, REGAINED, None)?;
        let has_any = !withdrawals.is_empty();
        if has_any {
            let saved = stage.add(Call::of_drafts(withdrawals, None, Time::saturating_from_unix_ms(now_ms)))?.ids.len();
            let staged = stage.finish();
            self.commit_staged(tablet, journal, staged)?;
            tablet.ages.lock().on_saved(saved as u64, now_ms);
        }
        Ok(has_any)
    }

    /// By this tablet's own packs. It passes over any that cannot be read.
    fn parts_flagged_while_forgetful(&self, me: WriterId) -> BTreeSet<String> {
        let (log, mut parts) = (self.store().snapshot(), BTreeSet::new());
        for logged in log.missing_past_errors(&[(me, Vec::new())]).flatten() {
            let Ok(pack) = Pack::parse(logged.bytes, log.fleet()) else { continue };
            let items = pack.items().unwrap_or_default();
            let flagging = items.iter().filter_map(Item::run).filter(|run| has_a_forgetful_flag(run));
            parts.extend(flagging.map(|run| run.part().to_owned()));
        }
        parts
    }
}
