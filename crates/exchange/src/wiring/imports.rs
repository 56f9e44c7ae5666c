//! Tells the intake how urgent each source is, and runs its jobs.

use crate::fetch::Haste;
use crate::intake::{Batch, Import, Origin, Source, Terms, Work};
use crate::transfer::Purpose;
use crate::{Class, Exchange, Host, Imported, Patience, Reply};
use twinlaw_archive::{Cold, noting};
use twinlaw_history::{Role, Witness};
use twinlaw_store::Spool;

impl Exchange {
    /// Admits a suffix that came as a file, in one commit. If it lacks a cause, each of its shifts and ticks is admitted
    /// whole or held durably.
    pub fn import(&mut self, suffix: Spool, reply: Reply<Imported>) {
        self.intake.push_file(suffix, reply);
    }

    /// Notes the lags in a tablet's file, which are against a clock that showed `shown_ms` when the file was written.
    pub fn note_lags(&mut self, shown_ms: i64, lags: Vec<crate::Lag>, reply: Reply<()>) {
        self.telling.lags.on_file(&mut self.node, shown_ms, lags, reply);
    }

    /// How long other plants' ticks wait here because this plant is too busy to import them.
    pub fn import_lag_ms(&self) -> u64 {
        self.intake.inbox().lag_ms(self.node.now_ms())
    }

    /// The suffixes that this node has admitted from tablets since the last call, to be sealed by a plant's next tick.
    pub fn take_witnesses(&mut self) -> Vec<Witness> {
        self.witnesses.take(self.node.now_ms())
    }

    pub fn has_witnesses(&self) -> bool {
        !self.witnesses.is_empty()
    }

    /// Whether they are worth a tick by themselves.
    pub fn has_due_witnesses(&self) -> bool {
        self.witnesses.are_due(&self.node, !self.owed.is_empty())
    }

    /// The witnesses from [`Exchange::take_witnesses`] have been sealed, or could not be.
    pub fn witnesses_sealed(&mut self) {
        self.witnesses.on_sealed(&mut self.node);
    }

    pub(super) fn start_imports(&mut self) {
        self.held.retry_waiting(&mut self.node);
        self.intake.empty_inbox(&self.node, self.is_lagging(), self.spread.gather_ms(&self.node));
        let Exchange { node, intake, downloads, fetch, held, telling, .. } = self;
        let download = |source| match source {
            Source::Transfer(id) => Some((id, downloads.get(id).expect("a transfer outlives its queue"))),
            _ => None,
        };
        let terms = |source| {
            let Some((transfer, (link, purpose))) = download(source) else {
                let (origin, shelve) = (Origin::default(), !matches!(source, Source::Pushed(_)));
                return Terms { origin, shelve, class: Class::Bulk, is_stream: false, is_shift: false };
            };
            let (shelve, single, is_stream) = match *purpose {
                Purpose::Chain { shelve, .. } => (shelve, true, false),
                Purpose::Stream { shelve, .. } => (shelve, false, true),
                Purpose::Chase => (false, true, true),
                _ => (false, false, false),
            };
            let class = match fetch.wants.pull(transfer).map(|pull| pull.haste) {
                Some(Haste::Handed) => Class::Saving,
                Some(Haste::Cause) => Class::Blocking,
                Some(Haste::Awaited | Haste::Duty) => Class::Hurried,
                // Until a stream ends, the plant may be missing holds.
                None if is_stream && node.mesh.contains(&link) => Class::Blocking,
                None if is_stream => Class::Hurried,
                _ => Class::Bulk,
            };
            let (tablet, handed) =
                (node.tablet_at(link), node.link(link).map_or(shelve, |it| it.peer.role() == Role::Tablet));
            let shelve = shelve && tablet.is_none_or(|tablet| held.can_shelve_for(tablet));
            let is_shift = node.role == Role::Plant
                && class != Class::Blocking
                && matches!(purpose, Purpose::Chain { writer, .. } if !node.is_plant(*writer));
            let origin = Origin { link: Some(link), tablet, handed, single, ..Origin::default() };
            Terms { origin, shelve, class, is_stream, is_shift }
        };
        let is_from_tablet = |source| download(source).is_some_and(|(_, (link, _))| node.tablet_at(link).is_some());
        let is_held_back = |source| matches!(source, Source::Transfer(id) if telling.lags.holds_back(id));
        for (class, work) in intake.take_work(node, is_from_tablet, is_held_back, terms) {
            match work {
                Work::Import(import) => self.run_import(class, import),
                Work::Verify(early, batch) => {
                    let then = |exchange: &mut Self, ()| {
                        batch.into_iter().for_each(|it| exchange.intake.on_verified(it, exchange.node.now_ms()))
                    };
                    self.job(class, |host| early.run(host), then);
                }
            }
        }
    }

    fn run_import(&mut self, class: Class, mut import: Import) {
        let whole = self.node.is_whole();
        let run = move |host: &dyn Host| (noting(|| import.run(host, whole).into_iter()), import);
        self.job(class, run, move |exchange, ((mut fates, missed), Import { batches, sharing })| {
            let is_awaited = batches.iter().any(Batch::is_cold);
            for batch in batches {
                for (origin, fate) in batch.origins.iter().zip(&mut fates) {
                    exchange.on_fate(fate, *origin, Some(batch.source));
                }
                if batch.is_cold() {
                    exchange.await_archive(batch, missed.clone())
                } else {
                    exchange.on_imported(&batch)
                }
            }
            exchange.node.cold.extend(missed.filter(|_| !is_awaited).map(|cold| (cold, Patience::Long, None)));
            exchange.intake.on_job_ended(sharing);
            // The work list has changed its kind meanwhile, and the shelf was read again without these.
            if whole != exchange.node.is_whole() {
                exchange.held.reload(&mut exchange.node);
            }
        });
    }

    /// With nothing `cold`, the floor rose during the import.
    fn await_archive(&mut self, batch: Batch, cold: Option<Cold>) {
        let Some(cold) = cold else { return self.intake.put_back(batch, None) };
        self.intake.on_cold(&batch);
        let patience = if matches!(batch.source, Source::File(_)) { Patience::Long } else { Patience::Short };
        self.fetch_cold(cold, patience, |exchange, pins| exchange.intake.put_back(batch, pins.ok()));
    }

    fn on_imported(&mut self, batch: &Batch) {
        self.intake.on_imported(batch, self.node.now_ms());
        match batch.source {
            Source::Transfer(transfer) => self.advance_download(transfer),
            Source::Shelf => self.held.load_next_shelved(&mut self.node),
            Source::Pushed(_) | Source::File(_) => {}
        }
    }
}
