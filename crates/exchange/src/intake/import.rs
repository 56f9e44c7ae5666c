//! The work of one job: verifying a batch of suffixes, and committing or holding each.

use super::arrival::Arrival;
use super::{cut, is_compound};
use crate::{Admit, Deferral, Delay, Host, Problem};
use std::sync::Arc;
use twinlaw_history::{Hash, Item, Pack, PackBuilder, Role};
use twinlaw_store::{self as store, Missing, Verified};

const LANES: &str = "it has runs without their packs, which could show half of an order or a shift. A file from \
                     `send --causes` or `export` is for `twinlaw adopt` at a plant";

/// What became of a suffix.
pub(crate) enum Fate {
    Admitted(Arc<Verified>, u64),
    Known(Arc<Verified>),
    Deferred {
        suffix: Arc<Verified>,
        missing: Missing,
        shelved: bool,
    },
    /// On a work-list tablet's shelf. True for each whose entries are all in the log.
    Carried(Vec<(Arc<Verified>, bool)>),
    /// The suffix with this id lacks a cause, and has several shifts or ticks. Each has a fate of its own.
    Cut(Hash, Vec<Fate>),
    /// A file that is past the limits of one suffix.
    Halved(Box<[store::Spool; 2]>),
    Failed(Problem),
    /// It, or one that came with it, needs old history. It stays in its queue while that is fetched.
    Cold,
}

impl Fate {
    /// The fates of its parcels, or itself if it was not cut.
    fn parcels(&mut self) -> &mut [Fate] {
        match self {
            Fate::Cut(_, fates) => fates,
            whole => std::slice::from_mut(whole),
        }
    }

    /// Why it, or one of its parcels, is neither admitted nor held. Trouble that may pass goes before a refusal.
    pub fn failure(&self) -> Option<&Problem> {
        match self {
            Fate::Failed(problem) => Some(problem),
            Fate::Cut(_, fates) => {
                fates.iter().filter_map(Fate::failure).min_by_key(|it| matches!(it, Problem::Refused(_)))
            }
            _ => None,
        }
    }
}

/// A new writer's enrolment is admitted ahead of its deferred first pack, so that its later packs can be verified and
/// held too.
fn hold(host: &dyn Host, suffixes: &[&Verified], shelve: bool) -> Result<(), store::Error> {
    let (store, fleet, mut enrolments) = (host.store(), host.identity().fleet(), PackBuilder::default());
    let is_new = |seal: &store::SealFacts| seal.previous.is_none() && store.snapshot().enrolment(seal.writer).is_none();
    for pack in suffixes.iter().filter(|it| it.seals().iter().any(is_new)).flat_map(|it| it.spool().packs()) {
        Pack::parse(pack?, fleet)?.own_enrolment()?.into_iter().for_each(|it| enrolments.push(&Item::Enrolment(it)));
    }
    if !enrolments.is_empty() {
        let enrolments = store.verify_packs([&enrolments.unsealed(fleet)?], store::Source::Peer)?;
        host.admit(&[Arc::new(enrolments)]).map_err(std::io::Error::other)?;
    }
    suffixes.iter().try_for_each(|suffix| crate::photo::admit_attached(host, suffix))?;
    if shelve { store.shelf().put(suffixes) } else { Ok(()) }
}

/// Commits `suffixes`. One that lacks a cause is held, or cut if it is compound. With `shelve`, what is held is durable.
pub(crate) fn admit(host: &dyn Host, suffixes: Vec<Arc<Verified>>, shelve: bool) -> Vec<Fate> {
    hold_all(host, commit(host, suffixes, shelve), shelve)
}

/// Tries to commit suffixes that are held already. Nothing is saved again for one that goes on waiting.
pub(crate) fn retry(host: &dyn Host, suffixes: Vec<Arc<Verified>>) -> Vec<Fate> {
    commit(host, suffixes, false)
}

fn hold_all(host: &dyn Host, mut fates: Vec<Fate>, shelve: bool) -> Vec<Fate> {
    for fate in &mut fates {
        if let Fate::Deferred { suffix, .. } = fate
            && is_compound(suffix)
        {
            *fate = match cut(host, suffix) {
                Ok(parcels) => Fate::Cut(suffix.id(), commit(host, parcels, shelve)),
                Err(error) => Fate::Failed(Problem::of_store(&error)),
            };
        }
    }
    // They share one write to the shelf. If that fails, each is tried alone, so that a large one cannot fail the others.
    let deferred = Vec::from_iter(fates.iter_mut().flat_map(|fate| deferred_in(fate.parcels())));
    if deferred.len() < 2 || hold(host, &deferred, shelve).is_err() {
        fates.iter_mut().for_each(|fate| hold_deferred(host, fate.parcels(), shelve));
    }
    fates
}

fn deferred_in(fates: &[Fate]) -> impl Iterator<Item = &Verified> {
    fates.iter().filter_map(|it| if let Fate::Deferred { suffix, .. } = it { Some(&**suffix) } else { None })
}

type Outcomes = Result<Vec<Admit>, Deferral>;

/// None if one of them is cold, which keeps them all out.
fn admit_if_warm(host: &dyn Host, suffixes: &[Arc<Verified>]) -> Option<Outcomes> {
    let outcomes = if suffixes.is_empty() { Ok(Vec::new()) } else { host.admit(suffixes) };
    Some(outcomes).filter(|it| !matches!(it, Err(Deferral { delay: Delay::Archive, .. })))
}

/// Defers those that are cold, and admits the others without them.
fn admit_around_cold(host: &dyn Host, suffixes: &[Arc<Verified>]) -> Outcomes {
    if let Some(outcomes) = admit_if_warm(host, suffixes) {
        return outcomes;
    }
    let log = host.store().snapshot();
    let is_cold = |suffix: &Verified| suffixes.len() == 1 || matches!(log.check(suffix), Err(store::Error::Cold(_)));
    let (indexes, warm): (Vec<_>, Vec<_>) = suffixes.iter().cloned().enumerate().filter(|(_, it)| !is_cold(it)).unzip();
    // One that builds on another of them shows that it is cold only once that one is in.
    let (first, second) = warm.split_at(if warm.len() == suffixes.len() { warm.len() / 2 } else { 0 });
    let mut outcomes = vec![Admit::Deferred(Missing::Unfetched); suffixes.len()];
    let admitted = [admit_around_cold(host, first)?, admit_around_cold(host, second)?].concat();
    indexes.into_iter().zip(admitted).for_each(|(index, outcome)| outcomes[index] = outcome);
    Ok(outcomes)
}

/// What this calls deferred has yet to be held.
fn commit(host: &dyn Host, suffixes: Vec<Arc<Verified>>, shelved: bool) -> Vec<Fate> {
    fates_of(admit_around_cold(host, &suffixes), suffixes, shelved)
}

fn fates_of(outcomes: Outcomes, suffixes: Vec<Arc<Verified>>, shelved: bool) -> Vec<Fate> {
    let outcomes = match outcomes {
        Ok(outcomes) => outcomes,
        Err(deferral) => return suffixes.iter().map(|_| Fate::Failed(Problem::Deferred(deferral.clone()))).collect(),
    };
    let fate = |(suffix, outcome): (Arc<Verified>, Admit)| match outcome {
        Admit::Admitted { new_entries, .. } => Fate::Admitted(suffix, new_entries),
        Admit::Known => Fate::Known(suffix),
        Admit::Refused(refusal) => Fate::Failed(Problem::Refused(refusal.to_string())),
        Admit::Deferred(missing) if suffix.seals().is_empty() => Fate::Failed(Problem::missing(&missing)),
        Admit::Deferred(missing) => Fate::Deferred { suffix, missing, shelved },
    };
    suffixes.into_iter().zip(outcomes).map(fate).collect()
}

/// Holds all that are deferred, or fails them all.
fn hold_deferred(host: &dyn Host, fates: &mut [Fate], shelve: bool) {
    let Err(error) = hold(host, &Vec::from_iter(deferred_in(fates)), shelve) else { return };
    for fate in fates {
        if let Fate::Deferred { missing, .. } = fate {
            *fate = Fate::Failed(Problem::deferred(format!(
                "{missing} is missing, and the suffix cannot be held: {error}"
            )));
        }
    }
}

/// The fate of each spool, in order. If they `may_wait`, the last ones may be [cold](Fate::Cold).
pub(super) fn import(
    host: &dyn Host,
    arrivals: Vec<Arc<Arrival>>,
    handed: impl Iterator<Item = bool>,
    whole: bool,
    shelve: bool,
    may_wait: bool,
) -> Vec<Fate> {
    let (mut fates, mut batch) = (Vec::new(), Vec::new());
    let flush = |fates: &mut Vec<Fate>, batch: &mut Vec<_>| {
        let batch = std::mem::take(batch);
        fates.extend(match may_wait.then(|| admit_if_warm(host, &batch)) {
            None => admit(host, batch, shelve),
            Some(Some(outcomes)) => hold_all(host, fates_of(outcomes, batch, shelve), shelve),
            Some(None) => batch.iter().map(|_| Fate::Cold).collect(),
        });
    };
    let is_cold = |fates: &[Fate]| matches!(fates.last(), Some(Fate::Cold));
    if arrivals.len() > 1 {
        Arrival::verify_early(arrivals.iter(), host.store());
    }
    for (arrival, is_handed) in arrivals.into_iter().zip(handed) {
        let mut verified = arrival.verify(host.store());
        if matches!(verified, Err(store::Error::Missing(_))) && !batch.is_empty() {
            // The writer's enrolment may be in this very batch.
            flush(&mut fates, &mut batch);
            verified = arrival.verify(host.store());
        }
        let fate = match verified {
            _ if is_cold(&fates) => Ok(Fate::Cold),
            Ok(suffix) if !whole && suffix.has_unsealed_runs() => Ok(Fate::Failed(Problem::Refused(LANES.to_owned()))),
            Ok(suffix) if whole || suffix.seals().iter().all(|seal| seal.role == Role::Root) => {
                let Some(Err(full)) = is_handed.then(|| host.require_room_for_handed(&suffix)) else {
                    batch.push(suffix);
                    continue;
                };
                Ok(Fate::Failed(Problem::Deferred(full)))
            }
            Ok(suffix) => crate::tablet::carry(host, suffix).map(Fate::Carried),
            Err(error @ store::Error::Limit { .. }) if arrival.is_file => super::file::halve(host, arrival.spool())
                .and_then(|halves| halves.map(|it| Fate::Halved(it.into())).ok_or(error)),
            Err(error) => Err(error),
        };
        flush(&mut fates, &mut batch);
        let fate = if is_cold(&fates) { Ok(Fate::Cold) } else { fate };
        fates.push(fate.unwrap_or_else(|error| Fate::Failed(Problem::of_store(&error))));
    }
    flush(&mut fates, &mut batch);
    fates
}
