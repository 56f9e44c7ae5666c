//! Choosing what a tablet's next log has. A lane stays or goes whole, so each that stays is closed under its causes.

use super::claims::Doubts;
use super::names::{Growing, Loads};
use foldhash::HashSet;
use std::collections::BTreeSet;
use twinlaw_history::{Item, Pack, Role, Run, WriterId};
use twinlaw_store::{Error, LogPosition, Result, Snapshot};

/// The first schema whose runs say whether they are of a load.
const STATING_SCHEMA: u64 = 4;

pub(super) struct Choice {
    pub me: WriterId,
    pub lanes: HashSet<String>,
    /// Those of them that stay whatever plants assure.
    in_use: HashSet<String>,
    /// The tablet's own packs stay as they are from here on. No shift has packs on both sides.
    pub own_from: LogPosition,
    /// The size of the last shift with its photos, if that stays only because the chain must end in a pack that is held.
    pub spare_shift_bytes: u64,
    /// The other writers whose sealed packs all stay as they are.
    chains: BTreeSet<WriterId>,
    pub doubts: Doubts,
}

/// What a choice comes to.
#[derive(Default)]
pub(super) struct Tally {
    /// The packs of which something stays.
    pub packs: Vec<LogPosition>,
    pub freed_bytes: u64,
    /// About how much stays for want of an assurance.
    pub doubted_bytes: u64,
    /// How much of that will stay all the same.
    pub doubted_in_use_bytes: u64,
    pub kept_bytes: u64,
}

fn loads_of(run: &Run) -> Loads {
    match run.schema() < STATING_SCHEMA {
        true => Loads::Unmarked,
        false if crate::tablet::load::is_of_a_file(run) => Loads::Marked,
        false => Loads::None,
    }
}

impl Choice {
    /// Besides these `lanes`, it keeps each that has something in doubt, or a run of its own at or after `recent`.
    pub fn new(
        log: &Snapshot,
        me: WriterId,
        lanes: HashSet<String>,
        doubts: Doubts,
        recent: LogPosition,
    ) -> Result<Choice> {
        let roots = log.enrolments().filter(|it| it.role() == Role::Root).map(|root| root.id());
        let (in_use, own_from) = (lanes.clone(), log.floor_position());
        let mut choice = Choice { me, lanes, in_use, own_from, spare_shift_bytes: 0, chains: roots.collect(), doubts };
        choice.keep_chains(log)?;
        for pack in log.scan() {
            let (at, pack) = pack.and_then(|(at, bytes)| Ok((at, Pack::parse(bytes, log.fleet())?)))?;
            let (is_kept, is_recent) = (choice.keeps_whole(&pack, at), at >= recent);
            if is_kept || is_recent || (pack.seal().is_none() && choice.doubts.has_any_writer(at)) {
                pack.skim(|writer, part, _| {
                    if (is_kept || (is_recent && writer == me) || choice.doubts.has_writer(writer, at))
                        && !choice.lanes.contains(part)
                    {
                        choice.lanes.insert(part.to_owned());
                    }
                })?;
            }
        }
        Ok(choice)
    }

    /// The tablet keeps its own chain from the first shift that is in doubt or has a photo that is, or else from the last.
    fn keep_chains(&mut self, log: &Snapshot) -> Result<()> {
        let (mut open, mut is_needed, mut follows_own) = (BTreeSet::new(), false, false);
        for pack in log.scan() {
            let (at, pack) = pack.and_then(|(at, bytes)| Ok((at, Pack::parse(bytes, log.fleet())?)))?;
            let Some(seal) = pack.seal() else {
                follows_own = follows_own && matches!(pack.first_item()?, Some(Item::Photo(_)));
                is_needed |= follows_own && (self.doubts.has_photo_in(at) || self.doubts.is_unread(at));
                self.spare_shift_bytes += u64::from(follows_own) * pack.bytes().len() as u64;
                continue;
            };
            follows_own = seal.writer == self.me;
            if follows_own {
                if !is_needed && open.is_empty() {
                    (self.own_from, self.spare_shift_bytes) = (at, 0);
                }
                self.spare_shift_bytes += pack.bytes().len() as u64;
                seal.previous_tip().inspect(|previous| _ = open.remove(previous));
                open.extend(seal.more.then(|| seal.tip()));
                is_needed |= self.doubts.has_writer(self.me, at);
            } else if self.doubts.has_writer(seal.writer, at) {
                self.chains.insert(seal.writer);
            }
        }
        self.spare_shift_bytes *= u64::from(!is_needed && open.is_empty());
        Ok(())
    }

    pub fn keeps_whole(&self, pack: &Pack, at: LogPosition) -> bool {
        pack.seal()
            .is_some_and(|seal| self.chains.contains(&seal.writer) || (seal.writer == self.me && at >= self.own_from))
    }

    /// Reads the whole log, and gives `names` each part that goes.
    pub fn tally(&self, log: &Snapshot, names: &mut Growing<'_>) -> Result<Tally> {
        let mut tally = Tally::default();
        for pack in log.scan() {
            let (at, pack) = pack.and_then(|(at, bytes)| Ok((at, Pack::parse(bytes, log.fleet())?)))?;
            let (mut runs, mut kept, mut doubted, mut in_use, mut drops_own) = (0, 0, 0, 0, false);
            pack.skim(|writer, part, _| {
                let is_doubted = self.doubts.has_writer(writer, at);
                (runs, doubted) = (runs + 1, doubted + u64::from(is_doubted));
                in_use += u64::from(is_doubted && self.in_use.contains(part));
                if self.lanes.contains(part) {
                    kept += 1;
                } else {
                    drops_own |= writer == self.me;
                    names.add(part, Loads::None);
                }
            })?;
            if drops_own {
                pack.visit(|_, item| {
                    let own = item.run().filter(|run| run.writer() == self.me && !self.lanes.contains(run.part()));
                    own.inspect(|run| names.add(run.part(), loads_of(run)));
                    Ok::<_, Error>(())
                })?;
            }
            names.sort_in_if_many()?;
            if self.doubts.is_unread(at) || self.doubts.has_photo_in(at) {
                runs = runs.max(1);
                (kept, doubted) = (runs, runs);
            } else if runs == 0 {
                // Enrolments and plans are copied apart from their packs.
                if pack.seal().is_none() && !matches!(pack.first_item()?, Some(Item::Photo(_))) {
                    tally.kept_bytes += pack.bytes().len() as u64;
                    continue;
                }
                (runs, kept) = (1, self.keeps_whole(&pack, at).into());
            }
            let share = |count: u64| pack.bytes().len() as u64 * count / runs;
            tally.packs.extend((kept > 0).then_some(at));
            tally.kept_bytes += share(kept);
            tally.doubted_bytes += share(doubted);
            tally.doubted_in_use_bytes += share(in_use);
            tally.freed_bytes += share(runs - kept);
        }
        self.count_cited_photos(log, tally)
    }

    /// A photo stays with any lane that cites it.
    fn count_cited_photos(&self, log: &Snapshot, mut tally: Tally) -> Result<Tally> {
        let mut cited = BTreeSet::new();
        for at in &tally.packs {
            Pack::parse(log.pack_at(*at)?, log.fleet())?.visit(|_, item| {
                let kept = item.run().filter(|run| self.lanes.contains(run.part()));
                cited.extend(kept.into_iter().flat_map(|run| run.summary().photos.iter().copied()));
                Ok::<_, Error>(())
            })?;
        }
        for (photo, size_bytes) in cited.into_iter().filter(|(photo, _)| !self.doubts.photos.contains(photo)) {
            let size_bytes = if log.holds_photo(photo).known()? { tally.freed_bytes.min(size_bytes) } else { 0 };
            (tally.kept_bytes, tally.freed_bytes) = (tally.kept_bytes + size_bytes, tally.freed_bytes - size_bytes);
        }
        Ok(tally)
    }
}
