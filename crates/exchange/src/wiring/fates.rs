//! What became of a suffix, and who must hear of it.

use crate::intake::{Fate, Imported, Origin, Source};
use crate::{Exchange, Problem};
use std::collections::BTreeSet;
use twinlaw_history::{Hash, Role};
use twinlaw_store::Verified;

impl Exchange {
    /// `source` is none for a suffix that was tried again after waiting.
    pub(super) fn on_fate(&mut self, fate: Fate, origin: Origin, source: Option<Source>) {
        if source == Some(Source::Shelf) {
            self.held.on_shelved_read(fate.failure());
        }
        match (fate, source) {
            (Fate::Cold, _) => {}
            (Fate::Halved(halves), Some(Source::File(file))) => self.intake.push_halves(file, *halves, origin),
            (fate, Some(Source::File(file))) => {
                let result = self.act_on_fate(fate, origin, source);
                self.intake.answer_file(file, result);
            }
            (fate, _) => _ = self.act_on_fate(fate, origin, source),
        }
    }

    /// The worst of the parcels' answers stands for the whole: a failure, and then a missing cause.
    fn act_on_cut(
        &mut self,
        id: Hash,
        fates: Vec<Fate>,
        origin: Origin,
        source: Option<Source>,
    ) -> Result<Imported, Problem> {
        let is_safe =
            |fate: &Fate| !matches!(fate, Fate::Deferred { shelved: false, .. } | Fate::Failed(Problem::Deferred(_)));
        let (is_safe, mut problem) = (fates.iter().all(is_safe), fates.iter().find_map(Fate::failure).cloned());
        let mut entries = 0;
        for fate in fates {
            match self.act_on_fate(fate, origin, source) {
                Ok(imported) => entries += imported.entries,
                Err(next) => _ = problem.get_or_insert(next),
            }
        }
        // An earlier release shelved files uncut.
        if is_safe {
            self.held.unshelve(&self.node, id);
        }
        if let Some(problem) = problem.as_mut().filter(|_| entries > 0) {
            *problem.reason_mut() +=
                &format!(". Other shifts or ticks, with {entries} entries, lacked nothing and are admitted");
        }
        problem.map_or(Ok(Imported { outcome: "admitted", entries }), Err)
    }

    fn act_on_fate(&mut self, fate: Fate, origin: Origin, source: Option<Source>) -> Result<Imported, Problem> {
        match fate {
            Fate::Admitted(suffix, entries) => {
                self.on_held(&suffix, origin, entries);
                self.on_admitted(&suffix, origin);
                if let Some(Source::Transfer(transfer)) = source
                    && let Some(writer) = self.photos.writer_of(transfer)
                {
                    self.carrier.on_photo_fetched(&self.node, writer, &suffix);
                    self.seeking.on_photos_came(writer);
                }
                if matches!(source, Some(Source::File(_))) && suffix.has_uncited_photos() {
                    self.carrier.on_stray_photos(&self.node);
                }
                Ok(Imported { outcome: "admitted", entries })
            }
            Fate::Known(suffix) => {
                self.on_held(&suffix, origin, 0);
                Ok(Imported { outcome: "known", entries: 0 })
            }
            Fate::Carried(parcels) => {
                for (parcel, is_read) in &parcels {
                    self.held.on_carried(&self.node, parcel);
                    let writers: BTreeSet<_> = parcel.seals().iter().map(|seal| seal.writer).collect();
                    writers.into_iter().for_each(|writer| self.settle_owed(writer));
                    self.follower.follow_carried(&mut self.node, parcel, *is_read, origin.link);
                    self.carrier.on_carried(origin.link.is_some());
                    self.on_shelved_photos(parcel, source);
                    self.witnesses.note(&mut self.node, parcel, origin);
                }
                Ok(Imported { outcome: "carried", entries: parcels.iter().map(|(parcel, _)| parcel.entries()).sum() })
            }
            Fate::Deferred { suffix, missing, shelved } => {
                self.on_shelved_photos(&suffix, source);
                let problem = Problem::missing(&missing);
                let key = suffix.seals().last().map(|seal| (seal.writer, seal.tip)).filter(|_| shelved);
                let has_room = self.held.defer(&self.node, suffix, missing, origin, shelved);
                key.filter(|_| has_room).into_iter().for_each(|(writer, _)| self.settle_owed(writer));
                // A stranded shift is in each of its plant's files for ever, and they must not all fail.
                if matches!(source, Some(Source::File(_))) && key.is_some_and(|key| self.held.is_given_up(key)) {
                    return Ok(Imported { outcome: "known", entries: 0 });
                }
                if !has_room && let Some(Source::Transfer(transfer)) = source {
                    self.downloads.note_problem(transfer, problem.clone());
                    self.cancel(transfer, problem.clone());
                }
                Err(problem)
            }
            Fate::Cut(id, fates) => self.act_on_cut(id, fates, origin, source),
            Fate::Cold => unreachable!("it stays in its queue"),
            Fate::Halved(_) => unreachable!("only a file is halved"),
            Fate::Failed(problem) => {
                self.on_failed(&problem, origin, source);
                Err(problem)
            }
        }
    }

    /// A plant that has answered for these packs may lack the photos that have now come with them.
    fn on_shelved_photos(&mut self, suffix: &Verified, source: Option<Source>) {
        if let Some(seal) = suffix.seals().first().filter(|_| source.is_some_and(|it| it != Source::Shelf))
            && suffix.photo_indexes().next().is_some()
        {
            self.carrier.on_photos_came(seal.writer, seal.tip.number);
            self.seeking.on_photos_came(seal.writer);
        }
    }

    /// The suffix is in the log, now or from before.
    fn on_held(&mut self, suffix: &Verified, origin: Origin, new_entries: u64) {
        self.held.unshelve(&self.node, suffix.id());
        let Some(id) = origin.link else { return };
        let Some(link) = self.node.links.get_mut(&id) else { return };
        link.opening.entries += new_entries;
        let mesh = link.mesh;
        let Some(seal) = suffix.seals().last() else { return };
        // This plant's own ticks may have come from the sender's shelf.
        if mesh && seal.writer != self.node.me {
            self.on_held_by_plant(id, seal.writer, seal.tip);
        }
        if origin.keep {
            self.spread.answer_kept(&mut self.node, id, (seal.writer, seal.tip), origin.is_passing);
        }
    }

    fn on_admitted(&mut self, suffix: &Verified, origin: Origin) {
        self.witnesses.note(&mut self.node, suffix, origin);
        self.photos.on_cited(&mut self.node, suffix, origin);
        if self.node.role == Role::Tablet {
            // The carrier must hear of the commit first.
            self.take_commits();
            self.carrier.on_admitted(&self.node, suffix, !origin.handed, origin.link);
            origin.link.inspect(|link| self.carrier.offer_back(&mut self.node, suffix, *link));
        } else if origin.handed {
            self.on_handed(suffix, origin);
        }
    }

    fn on_failed(&mut self, problem: &Problem, origin: Origin, source: Option<Source>) {
        if let Problem::Refused(reason) = problem {
            self.note_refusal(origin.link, false, reason);
        } else {
            tracing::debug!(%problem, "a suffix was not admitted");
        }
        if let Some(Source::Transfer(transfer)) = source {
            self.downloads.note_problem(transfer, problem.clone());
            // What follows a refused suffix may not descend from it. After trouble of this node's own, it would.
            if !matches!(problem, Problem::Refused(_)) {
                self.cancel(transfer, problem.clone());
            }
        }
    }
}
