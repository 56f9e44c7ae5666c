mod maintenance;

use crate::admit::{CommitLock, Epoch, Pipeline};
use crate::disk::{Temporaries, Temporary};
use crate::floor::{self, Floor};
use crate::index::Keys;
use crate::log::{Appender, Ending, Layout, Log, Scan};
use crate::snapshot::Shared;
use crate::successor::{Stump, finish_succession};
use crate::upkeep::{self, Checkpoint, Maintainer, Salvage, Writers};
use crate::*;
use maintenance::Cuts;
use parking_lot::{Mutex, RwLock};
use std::sync::Arc;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicU64};
use twinlaw_archive::Blocks;

pub(crate) const LOG_NAME: &str = "log";
/// When maintenance is this many checkpoints behind, writers do it themselves: that bounds the index's memory.
const MAX_CHECKPOINTS_BEHIND: u64 = 4;

/// One node's history. Any number of threads may share it.
pub struct Store {
    pub(crate) disk: Arc<dyn Disk>,
    options: Options,
    pub(crate) temporaries: Arc<Temporaries>,
    manifest: Arc<Manifest>,
    shelf: Shelf,
    photos: Arc<PhotoFiles>,
    recovery: Recovery,
    /// The losses that were on record, and not heeded, once it had been opened.
    unheeded_losses: u64,
    /// Locks are taken in this order.
    pub(crate) raising: Mutex<()>,
    pub(crate) long_step: Mutex<()>,
    pub(crate) maintainer: Mutex<Maintainer>,
    pub(crate) committer: CommitLock,
    pub(crate) pipeline: Pipeline,
    latest: RwLock<Snapshot>,
    /// How many times in a row a damaged record has kept the index from being rebuilt.
    stalls: AtomicU64,
    /// Only a cut can undo some damage, and history or a photo waits for that.
    has_given_up: AtomicBool,
    cuts: Mutex<Cuts>,
    pub(crate) is_to_leap: AtomicBool,
    /// The manifest may name a [`Successor`], and the store has not gone on in it.
    pub(crate) is_between_logs: AtomicBool,
}

/// What a replay of the whole log starts from.
fn first_state(log: &Log, floor: Option<&Floor>) -> state::State {
    floor.map(Floor::state).or_else(|| Some(Stump::of(log)?.state(log.floor()))).unwrap_or_default()
}

impl Store {
    /// Opens the store in a folder, or makes one there, and recovers from any crash.
    pub fn open(disk: Arc<dyn Disk>, options: Options) -> Result<Store> {
        match Store::recover(disk.clone(), options.clone()) {
            // Indexing the tail may need a damaged pack from before the checkpoint. Reading the whole log salvages the rest.
            Err(Error::IndexDamaged | Error::Damaged(_)) => {
                disk.note_mended("index.*");
                Checkpoint::remove(&*disk).and_then(|()| Store::recover(disk, options))
            }
            store => store,
        }
    }

    fn recover(disk: Arc<dyn Disk>, options: Options) -> Result<Store> {
        let manifest = Arc::new(Manifest::read(disk.clone())?);
        floor::finish_leap(&*disk, &manifest)?;
        finish_succession(&disk, &manifest)?;
        let layout =
            Layout { manifest: manifest.clone(), file_bytes: options.file_bytes, has_heads: options.has_heads };
        // A plant with no readable record is left to its operator. A tablet has a journal to deliver.
        let (log, _) = Log::open_past_losses(&disk, LOG_NAME, Some(layout.clone()), options.is_tablet)?;
        if floor::take_back_overrun(&log, &manifest, options.is_tablet)? {
            return Store::recover(disk, options);
        }
        let temporaries = Arc::new(Temporaries::open(disk.clone())?);
        match manifest.save().and_then(|()| Stump::keep_copy(&log)) {
            // A full disk must not keep the node from starting. The first change to the manifest tries again.
            Ok(()) | Err(Error::Full(_)) => {}
            Err(error) => return Err(error),
        }
        let shelf = Shelf::open(disk.clone(), temporaries.clone(), layout, &options)?;
        let blocks = Blocks::new(options.fleet, options.name_cache_bytes, options.archive_cache_bytes);
        let blocks = Arc::new(
            blocks.with_stash(floor::Stash::new(&disk, options.archive_disk_bytes), options.archive_disk_bytes),
        );
        let floor = Floor::load(&log, &blocks)?;
        let (salt, (mut state, writers), lost_up_to) = match Checkpoint::read(&*disk)? {
            Some((checkpoint, _)) if checkpoint.fleet != options.fleet => {
                return Err(Error::other_fleet(checkpoint.fleet));
            }
            Some((checkpoint, writers))
                if checkpoint.is_of_this_version() && log.has_files_up_to(checkpoint.end())? =>
            {
                let writers = Writers::read(&*disk, writers)?;
                (checkpoint.salt, (checkpoint.into_state(&*disk, &writers)?, writers), 0)
            }
            unusable => {
                Checkpoint::remove(&*disk)?;
                let state = first_state(&log, floor.as_deref());
                (
                    options.seed,
                    (state, Writers::default()),
                    unusable.map_or(0, |(checkpoint, _)| checkpoint.end().position),
                )
            }
        };
        state.index.floor = floor.as_ref().map_or(0, |floor| floor.position().0);
        let photos = Arc::new(PhotoFiles::open(disk.clone(), temporaries.clone())?);
        let shared = Shared::new(&log, &options, Keys { salt }, blocks, photos.clone());
        let mut maintainer =
            Maintainer::new(disk.clone(), temporaries.clone(), options.checkpoint_bytes, (state.clone(), writers))?;
        let (start, mut scan) = (state.commit.position, Scan::new(&log, state.commit));
        let mut held = Snapshot::new(shared, state, floor.clone());
        let damage = match upkeep::replay(&mut held, &mut scan, &mut maintainer, &options)? {
            Ending::Damage(range) => Some(range),
            // The checkpoint or a later file shows that more was once committed, though no mark is left to say so.
            Ending::Tail => (held.position().0 < lost_up_to.max(log.start())).then(|| held.position().0..u64::MAX),
        };
        // A plant gets it all again from the others.
        damage.iter().filter(|_| options.is_tablet).for_each(|damage| log.keep_unread(damage.start..u64::MAX));
        let torn_bytes = if damage.is_none() { log.keep_tail(scan.end)? } else { 0 };
        let shelve = |range| Salvage::shelve(&held.shared.packs, range, &shelf, &options, (&*disk, &temporaries));
        if let Some(floor) = floor.filter(|floor| !floor.is_settled_by(held.position())) {
            // What was derived may be wrong, so the whole log goes by way of the shelf.
            let (end, cut_at) = (log.floor(), Some(floor.position()));
            let salvage = shelve(end.position..end.position)?;
            floor::begin_again(&floor, &mut Appender::recover(log.clone(), &Scan::new(&log, end))?, &log)?;
            let mut store = Store::recover(disk, options)?;
            store.recovery.cut_at = cut_at;
            return salvage.readmit(&store).map(|()| store);
        }
        let salvage = || damage.map(shelve).transpose();
        let salvage = upkeep::after_earlier_losses((&disk, &temporaries), (&manifest, &shelf, &options), salvage)?;
        let cut_at = salvage.is_some().then(|| held.position());
        let has_left_runs = salvage.as_ref().is_some_and(|salvage| salvage.has_left_runs);
        let recovery = Recovery { replayed_bytes: held.position().0 - start, torn_bytes, cut_at, has_left_runs };
        // The decree may have come under the earlier release, or with the floor.
        match held.is_finalised().then(|| manifest.mark_finalised()) {
            // The next commit tries again.
            None | Some(Ok(()) | Err(Error::Full(_))) => {}
            Some(Err(error)) => return Err(error),
        }
        let pipeline = Pipeline::new(Appender::recover(log.clone(), &scan)?);
        let committer = CommitLock::new(&log, &options);
        held.epoch = Epoch::new(held.position().0);
        let (maintainer, latest) = (Mutex::new(maintainer), RwLock::new(held));
        let store = Store {
            unheeded_losses: manifest.unheeded()?.len() as u64,
            manifest,
            disk,
            options,
            temporaries,
            shelf,
            photos,
            recovery,
            maintainer,
            committer,
            pipeline,
            latest,
            stalls: 0.into(),
            has_given_up: false.into(),
            cuts: Mutex::default(),
            is_to_leap: false.into(),
            is_between_logs: false.into(),
            raising: Mutex::default(),
            long_step: Mutex::default(),
        };
        if let Some(position) = cut_at {
            tracing::error!(position = position.0, "the log was damaged, and what is lost must come from peers");
        }
        salvage.map_or(Ok(()), |salvage| salvage.readmit(&store))?;
        Ok(store)
    }

    pub fn options(&self) -> &Options {
        &self.options
    }

    pub fn recovery(&self) -> Recovery {
        self.recovery
    }

    /// It is 0 if the log and the shelf have lost nothing since [`Store::heed_losses`] in an earlier life, and it grows
    /// with each further loss.
    pub fn losses_found(&self) -> u64 {
        self.unheeded_losses + self.shelf.log().losses.load(SeqCst)
    }

    /// Says that the node has durably withdrawn all that it claimed before there were `found` losses.
    pub fn heed_losses(&self, found: u64) -> Result<()> {
        // A loss is counted before it is on record, so none of these is a later one.
        let losses = self.manifest.unheeded()?;
        if losses.is_empty() || self.losses_found() != found { Ok(()) } else { self.manifest.heed(&losses) }
    }

    /// Whether the disk may still have a batch that was refused, which the next start would take for committed.
    pub fn has_refused_batch(&self) -> bool {
        [&self.latest.read().shared.packs.log, self.shelf.log()].iter().any(|log| log.has_refused_batch.load(Relaxed))
    }

    /// Tries again to take any such batch off the disk. Never call it while holding a [`Writer`].
    pub fn undo_refused(&self) -> Result<()> {
        let undone = self.with_appender(Appender::undo_refused);
        self.shelf.undo_refused().and(undone)
    }

    /// Tells the next start if another program has taken the end off the log or the shelf. A write would notice that by itself.
    pub fn look_for_cuts(&self) -> Result<()> {
        self.shelf.log().look_for_cut().and(self.snapshot().shared.packs.log.look_for_cut())
    }

    /// Whether the log or the shelf was found too short, so that the store must be opened again.
    pub fn is_cut_short(&self) -> bool {
        self.shelf.log().must_be_reopened() || self.snapshot().shared.packs.log.must_be_reopened()
    }

    /// Whether a batch is [only in memory](Writer::begin_in_memory).
    pub fn has_unsaved(&self) -> bool {
        self.latest.read().shared.packs.log.has_unsaved()
    }

    /// Makes such batches durable. Never call it while holding a [`Writer`].
    pub fn save(&self) -> Result<()> {
        self.with_appender(Appender::save)
    }

    pub(crate) fn with_appender<T>(&self, work: impl FnOnce(&mut Appender) -> T) -> T {
        let _between_commits = self.between_commits();
        work(&mut self.pipeline.appender.lock())
    }

    pub fn disk_free_bytes(&self) -> Option<u64> {
        self.disk.free_bytes()
    }

    pub fn manifest(&self) -> &Arc<Manifest> {
        &self.manifest
    }

    pub fn shelf(&self) -> &Shelf {
        &self.shelf
    }

    pub fn photos(&self) -> &PhotoFiles {
        &self.photos
    }

    /// Changes the rules for later admissions.
    pub fn set_holding(&self, holding: Holding) {
        *self.latest.read().shared.holding.lock() = holding;
    }

    pub fn snapshot(&self) -> Snapshot {
        self.latest.read().clone()
    }

    pub fn spool(&self) -> Spool {
        Spool::new(self.temporaries.clone(), self.options.large_suffix_bytes)
    }

    /// A spool for what is to leave this node. If the disk is full, it keeps more than usual in memory.
    pub fn outgoing_spool(&self) -> Spool {
        self.spool().or_in_memory(limits::OUTGOING_MEMORY_BYTES)
    }

    /// Checks everything about a suffix but its causes, holding no lock. Fails with [`Error::Refused`], or with
    /// [`Error::Missing`] if a writer's enrolment is neither held nor earlier in the suffix.
    pub fn verify(&self, spool: impl Into<Arc<Spool>>, source: Source) -> Result<Verified> {
        // A new plant's enrolment is in its first tick, which may not be durable yet.
        let held = if source == Source::Own { self.last_appended() } else { self.snapshot() };
        crate::suffix::verify(&held, spool.into(), source, None)
    }

    /// As [`Store::verify`] for each of these suffixes from peers, and quicker for ticks.
    pub fn verify_all(&self, spools: Vec<Arc<Spool>>) -> Vec<Result<Verified>> {
        crate::suffix::verify_all(&self.snapshot(), spools)
    }

    /// As [`Store::verify`], for packs that are at hand.
    pub fn verify_packs<'a>(
        &self,
        packs: impl IntoIterator<Item = &'a twinlaw_history::Pack>,
        source: Source,
    ) -> Result<Verified> {
        // They are in memory already, and a tablet whose disk is full has room for only one more copy of them.
        let mut spool = Spool::in_memory();
        packs.into_iter().try_for_each(|pack| spool.append_pack(pack.bytes()))?;
        self.verify(spool, source)
    }

    /// Does the costly part of admitting a suffix, holding no lock. [`Writer::add_prepared`] does the rest.
    pub fn prepare(&self, suffix: &Verified) -> Result<Prepared> {
        Prepared::new(self, &self.ahead(), suffix, false)
    }

    /// Takes the commit lock. Readers, verifying and preparing go on meanwhile.
    pub fn writer(&self) -> Writer<'_> {
        let is_behind = || {
            upkeep::unflushed_share(self.latest.read().state(), self.options.checkpoint_bytes) >= MAX_CHECKPOINTS_BEHIND
        };
        if is_behind() {
            // If the disk is failing, the commit will say so.
            while self.needs_maintenance() && self.maintain().is_ok() && is_behind() {}
        }
        self.prompt_writer()
    }

    /// The same for one who adds little and must not wait for maintenance, which someone else then has to do.
    pub fn prompt_writer(&self) -> Writer<'_> {
        Writer::new(self, self.committer.lock())
    }

    /// Admits one suffix in a commit of its own. It is durable if the outcome is `Ready` or `Known`.
    pub fn admit(&self, suffix: &Verified) -> Result<(Outcome, Commit)> {
        let Batch { mut writer, mut outcomes, .. } = self.batch(&[suffix])?;
        let commit = writer.append()?;
        drop(writer);
        self.await_durable(&commit.snapshot.appended()).map(|()| (outcomes.remove(0), commit))
    }

    /// For the leader of a round, or for the holder of the commit lock while no batch is pending. Returns the one before.
    pub(crate) fn publish(&self, snapshot: Snapshot) -> Snapshot {
        std::mem::replace(&mut *self.latest.write(), snapshot)
    }

    pub(crate) fn temporary(&self) -> Result<Temporary> {
        Ok(self.temporaries.create()?)
    }
}
