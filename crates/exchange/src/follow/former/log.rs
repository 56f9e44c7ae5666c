//! Reading from a tablet's log the seals that its fetched runs are under. All of this runs in jobs.
//!
//! What has been read is kept in a file. That only saves time: without the file, the log is read again from its start.

use super::{Lacking, Noted, Seals, Summary, note};
use crate::follow::{digest, parts};
use crate::{Host, WorkList};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use twinlaw_history::cbor::Codec;
use twinlaw_history::entry::Law;
use twinlaw_history::{Item, Nonce, Pack, Role, Seal, Tip, WriterId, cbor_struct};
use twinlaw_store::{Cursor, Error, LogPosition, Snapshot, read_file, replace_file};

const FILE: &str = "fetched-seals";
/// A step of reading ends once it has found this many seals, so that a plant can thin them out before more come. Past this
/// many, the seals of followed lanes are named too.
const STEP_SEALS: usize = 16_384;
/// Reading this much of the log takes a few milliseconds, so less is not worth a job or a write of its own.
pub(super) const FEW_BYTES: u64 = 256 << 10;

struct Saved {
    cursor: String,
    listed: u64,
    followed: Vec<((WriterId, Tip), Noted)>,
    former: Vec<((WriterId, Tip), Noted)>,
    round: u64,
    told: Vec<(u64, u64)>,
}
cbor_struct!(Saved { cursor, listed, followed, former, round, told });

/// A [`Summary`], and how far it has come in the log.
#[derive(Default)]
pub(super) struct Fetched {
    pub summary: Summary,
    read: LogPosition,
    /// A digest of the list whose lanes the summary takes to be followed, and that list if it is from this start.
    listed: (u64, Option<Arc<WorkList>>),
    saved: LogPosition,
    pub has_changed: bool,
}

/// The seals that one step has found.
#[derive(Default)]
struct Found {
    seals: Seals,
    /// One life of a plant writes one branch, so its highest seal stands for the others.
    highest: BTreeMap<(WriterId, Nonce), Tip>,
}

impl Found {
    fn add(&mut self, seal: &Seal, life: Option<Nonce>, from: LogPosition) {
        let (mut tip, mut earlier) = (seal.tip(), seal.previous_tip());
        if let Some(life) = life {
            let highest = self.highest.entry((seal.writer, life)).or_insert(tip);
            (tip, earlier) = (tip.max(*highest), Some(*highest));
            *highest = tip;
        }
        let earlier = earlier.and_then(|earlier| self.seals.remove(&(seal.writer, earlier)));
        note(&mut self.seals, (seal.writer, tip), earlier.unwrap_or(Noted { from: from.0, round: 0 }));
    }
}

impl Fetched {
    pub fn load(host: &dyn Host) -> Fetched {
        let log = host.store().snapshot();
        let saved = read_file(&*host.disk(), FILE).ok().flatten().and_then(|bytes| Saved::from_cbor(&bytes).ok());
        let restore = |Saved { cursor, listed, followed, former, round, told }| {
            let read = cursor.parse::<Cursor>().ok().filter(|it| log.continues(it).unwrap_or(false))?.position();
            let summary =
                Summary { followed: Seals::from_iter(followed), former: Seals::from_iter(former), round, told };
            Some(Fetched { summary, read, listed: (listed, None), saved: read, has_changed: false })
        };
        saved.and_then(restore).unwrap_or_default()
    }

    pub fn save_if_due(&mut self, host: &dyn Host) {
        if !self.has_changed && self.read.0 < self.saved.0 + FEW_BYTES {
            return;
        }
        let Summary { followed, former, round, told } = &self.summary;
        let saved = Saved {
            cursor: host.store().snapshot().cursor_at(self.read).to_string(),
            listed: self.listed.0,
            followed: Vec::from_iter(followed.clone()),
            former: Vec::from_iter(former.clone()),
            round: *round,
            told: told.clone(),
        };
        (self.saved, self.has_changed) = (self.read, false);
        if let Err(error) = replace_file(&*host.disk(), FILE, &saved.to_cbor()) {
            tracing::warn!(%error, "could not save which seals this tablet has fetched");
        }
    }

    fn set_list(&mut self, list: &Arc<WorkList>) {
        let (before, earlier) = &self.listed;
        if earlier.as_ref().is_some_and(|earlier| Arc::ptr_eq(earlier, list)) {
            return;
        }
        let listed = digest(0, parts(list));
        if listed != *before && !earlier.as_ref().is_some_and(|earlier| parts(earlier).is_subset(parts(list))) {
            self.summary.on_lanes_dropped();
        }
        self.listed = (listed, Some(list.clone()));
    }

    /// Reads on in the log, as far as `until`. True if there is more to read.
    pub fn step(&mut self, host: &dyn Host, list: &Arc<WorkList>, until: LogPosition) -> Result<bool, Error> {
        if self.read > LogPosition(0) && host.store().snapshot().has_dropped(self.read) {
            // Rounds go on counting, since a check that is under way has one.
            *self =
                Fetched { summary: Summary { round: self.summary.round, ..Summary::default() }, ..Fetched::default() };
        }
        self.set_list(list);
        let (log, mut followed, mut former) = (host.store().snapshot(), Found::default(), Found::default());
        let mut next = until.max(self.read);
        for pack in log.packs_between(self.read..next) {
            let (position, bytes) = pack?;
            if followed.seals.len() + former.seals.len() >= STEP_SEALS {
                next = position;
                break;
            }
            let pack = Pack::parse(bytes, log.fleet())?;
            // It has others' packs from when it followed everything. Its own and the roots' are offered on every link.
            if let Some(seal) = pack.seal() {
                let is_root = log.enrolment(seal.writer).is_some_and(|it| it.role() == Role::Root);
                if !is_root && seal.writer != host.identity().id() {
                    former.add(seal, None, position);
                }
                continue;
            }
            if let Some(seal) = pack.head().seal_of_slice() {
                let mut is_all_followed = true;
                pack.skim(|_, part, _| is_all_followed = is_all_followed && list.follows(part))?;
                if is_all_followed { &mut followed } else { &mut former }.add(seal, None, position);
                continue;
            }
            pack.revisit(|_, item| {
                // A run with no proof is a cause of one that has.
                if let Item::Foreign { run, proof: Some(proof) } = item {
                    let found = if list.follows(run.part()) { &mut followed } else { &mut former };
                    let life = (run.law() != Law::Merge).then_some(run.header().nonce);
                    found.add(&proof.seal, life, position);
                }
                Ok::<_, Error>(())
            })?;
        }
        self.read = next;
        self.summary.add_former(former.seals);
        followed.seals.into_iter().for_each(|(seal, noted)| note(&mut self.summary.followed, seal, noted));
        if self.summary.followed.len() > STEP_SEALS {
            self.summary.on_lanes_dropped();
        }
        Ok(next < until)
    }
}

/// The parts that may have runs under a lacking seal. Those on the list count too, since the seal is not named again, and
/// a lane can leave the list before it is next stated.
pub(super) fn lacking_parts(log: &Snapshot, lacking: &Lacking) -> Result<BTreeSet<String>, Error> {
    let (mut found, first) = (BTreeSet::new(), lacking.values().min().map_or(log.position(), |it| LogPosition(*it)));
    for pack in log.packs_between(first..log.position()) {
        let (position, bytes) = pack?;
        let pack = Pack::parse(bytes, log.fleet())?;
        let sealer = pack.seal().map(|seal| seal.writer);
        let is_lacking = |writer| lacking.get(&writer).is_some_and(|from| *from <= position.0);
        pack.skim(|writer, part, _| {
            if is_lacking(sealer.unwrap_or(writer)) && !found.contains(part) {
                found.insert(part.to_owned());
            }
        })?;
    }
    Ok(found)
}
