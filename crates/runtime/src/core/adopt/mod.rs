//! Adopting runs whose own pack is gone for good: a plant seals them, with their proofs, in a tick of its own. It does
//! so by itself for the causes of its deferred suffixes, and for anything else when an operator asks.

mod choose;
mod stock;

use super::{Core, Reply};
use crate::{Code, Error, Replica, Result, TickInput};
use std::sync::Arc;
use twinlaw_exchange::{Adopted, Class, Imported};
use twinlaw_history::Item;
use twinlaw_store::{Spool, Verified};

/// What to adopt. Runs that the plant holds already are left out.
#[derive(Default)]
pub struct Adoption {
    /// Lanes with proofs: an export, or a tablet's file of causes.
    pub lanes: Option<Spool>,
    /// Also the deferred suffixes of the writer with this name, whose chain has a gap that nothing can fill.
    pub name: Option<String>,
}

pub(super) struct Prepared {
    items: Vec<Item>,
    /// None if nobody asked for it.
    reply: Option<Reply<Imported>>,
}

fn prepare(replica: &Replica, lanes: Option<Spool>, deferred: &[Arc<Verified>]) -> Result<Vec<Item>> {
    let mut stock = stock::Stock::new(replica);
    lanes.iter().try_for_each(|lanes| stock.add(lanes).map(drop))?;
    deferred.iter().try_for_each(|suffix| stock.add_shelved(suffix).map(drop))?;
    stock.into_items()
}

impl Core {
    pub fn adopt(&mut self, adoption: Adoption, reply: Reply<Imported>) {
        let deferred = self.check_ready_plant("adoptions").and_then(|()| self.deferred_of(adoption.name.as_deref()));
        let deferred = match deferred {
            Ok(deferred) => deferred,
            Err(error) => return reply(Err(error)),
        };
        let work = move |replica: &Replica| prepare(replica, adoption.lanes, &deferred);
        self.job(Class::Heavy, work, |core, items| match items {
            Ok(items) => core.plant.adoptions.push_back(Prepared { items, reply: Some(reply) }),
            Err(error) => reply(Err(error)),
        });
    }

    pub(super) fn adopt_orphans(&mut self) {
        let Some(orphans) = self.exchange.take_orphans() else { return };
        let work = move |replica: &Replica| choose::choose(replica, &orphans);
        self.job(Class::Heavy, work, |core, items| match items {
            Ok(items) if !items.is_empty() => core.plant.adoptions.push_back(Prepared { items, reply: None }),
            Ok(_) => core.exchange.orphans_done(Adopted::Nothing),
            Err(error) => {
                tracing::warn!(%error, "orphans cannot be adopted");
                core.exchange.orphans_done(Adopted::Failed);
            }
        });
    }

    fn deferred_of(&mut self, name: Option<&str>) -> Result<Vec<Arc<Verified>>> {
        let Some(name) = name else { return Ok(Vec::new()) };
        let snapshot = self.replica.store().snapshot();
        let mut found = Vec::new();
        for suffix in self.exchange.deferred().iter() {
            let Some(seal) = suffix.seals().last() else { continue };
            let writer = snapshot.enrolment(seal.writer).or_else(|| suffix.enrolment(seal.writer)).map(|it| it.name());
            if writer == Some(name) || seal.writer.to_string() == name {
                found.push(suffix.clone());
            }
        }
        if found.is_empty() {
            return Err(Error::new(Code::BadInput, format!("this plant holds no deferred suffix of {name:?}")));
        }
        Ok(found)
    }

    pub(super) fn commit_adoption(&mut self, Prepared { items, reply }: Prepared) {
        let entries = items.iter().filter_map(Item::run).map(|run| u64::from(run.count())).sum();
        let parts = items.iter().filter_map(Item::run).map(|run| run.part().to_owned()).collect();
        let input = TickInput { extras: items, now_ms: self.now.wall_ms, ..TickInput::default() };
        self.job(
            Class::Bulk,
            |replica| replica.tick(input),
            move |core, output| {
                core.end_tick(&output, None);
                let outcome = if entries > 0 { "admitted" } else { "known" };
                match reply {
                    Some(reply) => reply(output.map(|_| Imported { outcome, entries })),
                    None => core
                        .exchange
                        .orphans_done(output.map_or(Adopted::Failed, |_| Adopted::Entries { count: entries, parts })),
                }
            },
        );
    }
}
