//! Adopting runs whose own pack is gone for good: a plant seals them, with their proofs, in a tick of its own, and marks
//! them there as pieces. It does so by itself once nobody is left who could have the pack, or when an operator says so.

mod choose;
mod stock;

use super::{PlantCore, Reply};
use crate::{Plant, TickInput};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use stock::Goods;
use twinlaw_exchange::{Adopted, Class, Deferred, Imported};
use twinlaw_history::{Item, WriterId};
use twinlaw_replica::{Code, Error, Result};
use twinlaw_store::Spool;

/// What to adopt. Runs that the plant holds already are left out.
#[derive(Default)]
pub struct Adoption {
    /// Lanes with proofs: an export, or a tablet's file of causes.
    pub lanes: Option<Spool>,
    /// What the writer with this name has lost is gone for good. The plant adopts what it holds of those packs, and
    /// whatever can be read of that writer's deferred or stranded suffixes, with all that they rest on.
    pub name: Option<String>,
}

/// An operator's call.
struct Call {
    writers: BTreeSet<WriterId>,
    entries: u64,
    reply: Reply<Imported>,
}

impl Call {
    fn answer(self) {
        (self.reply)(Ok(Imported {
            outcome: if self.entries > 0 { "admitted" } else { "known" },
            entries: self.entries,
        }));
    }
}

pub(super) struct Prepared {
    goods: Goods,
    /// None if the exchange chose it.
    call: Option<Call>,
}

#[derive(Default)]
pub(super) struct Adoptions {
    prepared: VecDeque<Prepared>,
    /// The calls whose writers the exchange has been told to give up.
    calls: Vec<Call>,
    error: Option<Error>,
}

impl Adoptions {
    /// The next to commit. Each takes the place of a tick.
    pub fn is_empty(&self) -> bool {
        self.prepared.is_empty()
    }

    pub fn pop_front(&mut self) -> Option<Prepared> {
        self.prepared.pop_front()
    }
}

/// The lanes may have all of a shift that waits here, which is then no piece.
fn prepare(replica: &Plant, lanes: Option<&Spool>, deferred: &Deferred) -> Result<Goods> {
    let mut stock = stock::Stock::new(replica);
    lanes.iter().try_for_each(|lanes| stock.add(lanes).map(drop))?;
    let waiting = stock.lanes.keys().flat_map(|part| deferred.touching(part));
    let waiting: BTreeMap<_, _> =
        waiting.filter_map(|it| Some((it.seals().last().map(|it| (it.writer, it.tip))?, it))).collect();
    let runs = waiting.values().map(|suffix| stock.unlogged_runs(suffix)).collect::<Result<Vec<_>>>()?;
    stock.find_intact(waiting.values().map(|suffix| &**suffix).zip(runs))?;
    stock.into_goods()
}

/// Cold until the goods can be committed. That takes the place of a tick, and so cannot wait for the archive.
fn warm(replica: &Plant, goods: Goods) -> Result<Goods> {
    let runs = goods.items.iter().filter_map(Item::run);
    let named = runs.clone().flat_map(|run| run.summary().named.iter().map(|(part, _)| part.as_str()));
    replica.touch_lanes(&replica.store().snapshot(), BTreeSet::from_iter(runs.map(|run| run.part()).chain(named)))?;
    Ok(goods)
}

impl PlantCore {
    pub fn adopt(&mut self, Adoption { lanes, name }: Adoption, reply: Reply<Imported>) {
        let writers = match self.replica.require_ready().and_then(|()| self.held_writers(name.as_deref())) {
            Ok(writers) => writers,
            Err(error) => return reply(Err(error)),
        };
        let deferred = self.exchange.deferred_by_part();
        self.read(
            Class::Heavy,
            move |replica| prepare(replica, lanes.as_ref(), &deferred).and_then(|goods| warm(replica, goods)),
            |core, goods| match goods {
                Ok(goods) => {
                    let call = Some(Call { writers, entries: 0, reply });
                    core.plant.adoptions.prepared.push_back(Prepared { goods, call });
                }
                Err(error) => reply(Err(error)),
            },
        );
    }

    fn held_writers(&self, name: Option<&str>) -> Result<BTreeSet<WriterId>> {
        let Some(name) = name else { return Ok(BTreeSet::new()) };
        let none = || Error::new(Code::BadInput, format!("this plant holds no deferred suffix of {name:?}"));
        Some(self.exchange.held_writers(name)).filter(|writers| !writers.is_empty()).ok_or_else(none)
    }

    pub(super) fn adopt_orphans(&mut self) {
        self.answer_adoption_calls();
        let Some(orphans) = self.exchange.take_orphans() else { return };
        let work = move |replica: &Plant| choose::choose(replica, &orphans)?.map(|it| warm(replica, it)).transpose();
        self.read(Class::Heavy, work, |core, goods| match goods {
            Ok(None) => core.exchange.orphans_done(Adopted::Later),
            Ok(Some(goods)) if goods.items.is_empty() => core.exchange.orphans_done(Adopted::Nothing),
            Ok(Some(goods)) => core.plant.adoptions.prepared.push_back(Prepared { goods, call: None }),
            Err(error) => core.on_adoption_failed(error),
        });
    }

    fn on_adoption_failed(&mut self, error: Error) {
        tracing::warn!(%error, "orphans cannot be adopted");
        let failed = if error.kind() == Code::TooLarge { Adopted::TooLarge } else { Adopted::Failed };
        self.exchange.orphans_done(failed(error.detail().to_owned()));
        self.plant.adoptions.error = Some(error);
    }

    fn answer_adoption_calls(&mut self) {
        let (adoptions, is_done) = (&mut self.plant.adoptions, self.exchange.take_given_up());
        let unreadable = || Error::new(Code::Damaged, "a deferred suffix cannot be read: see the log");
        let error = adoptions.error.take();
        for call in adoptions.calls.extract_if(.., |_| is_done.is_some()) {
            match is_done {
                Some(true) => call.answer(),
                _ => (call.reply)(Err(error.clone().unwrap_or_else(unreadable))),
            }
        }
    }

    pub(super) fn commit_adoption(&mut self, Prepared { goods: Goods { mut items, intact }, call }: Prepared) {
        let now_ms = self.now.wall_ms;
        let commit = move |replica: &Plant| {
            // Some may have come since they were chosen, as in another plant's adoption.
            let log = replica.store().snapshot();
            let is_new = |it: &Item| it.run().map_or(Ok(true), |run| Ok(log.find(run.part(), run.last())?.is_none()));
            let looked = twinlaw_archive::gather::<_, Error>(items.iter().map(is_new)).map(Vec::into_iter);
            let looked = looked.map(|mut is_new| items.retain(|_| is_new.next() == Some(true)));
            let runs = || items.iter().filter_map(Item::run);
            let pieces = || runs().filter(|run| !intact.contains(&run.last().id));
            let entries = runs().map(|run| u64::from(run.count())).sum();
            let adopted = Adopted::Entries {
                count: pieces().map(|run| u64::from(run.count())).sum(),
                parts: pieces().map(|run| run.part().to_owned()).collect(),
            };
            let mut holds = Vec::new();
            let held = looked.and_then(|()| replica.hold_half_moves(&items, now_ms, &mut holds));
            let output = held.and_then(|()| replica.mark_pieces(&items, &intact, now_ms)).and_then(|marks| {
                let extras = items.into_iter().chain(marks).filter(|_| entries > 0).collect();
                replica.tick(TickInput { extras, now_ms, ..TickInput::default() })
            });
            (holds, output, entries, adopted)
        };
        self.job(Class::Commit, commit, move |core, (holds, output, entries, adopted)| {
            core.plant.is_adopting = false;
            holds.into_iter().for_each(|tick| core.end_tick(&Ok(tick), None));
            core.end_tick(&output, None);
            match (call, output) {
                (Some(call), Err(error)) => (call.reply)(Err(error)),
                (Some(call), Ok(_)) if call.writers.is_empty() => Call { entries, ..call }.answer(),
                (Some(call), Ok(_)) => {
                    core.answer_adoption_calls();
                    core.exchange.give_up(call.writers.clone());
                    core.plant.adoptions.calls.push(Call { entries, ..call });
                }
                (None, Err(error)) => core.on_adoption_failed(error),
                (None, Ok(_)) => {
                    core.plant.adoptions.calls.iter_mut().for_each(|call| call.entries += entries);
                    core.exchange.orphans_done(adopted);
                }
            }
        });
    }
}
