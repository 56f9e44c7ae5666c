//! The work of one job: verifying a batch of suffixes, and committing or holding each.

use super::arrival::Arrival;
use crate::{Admit, Host, Problem};
use std::sync::Arc;
use twinlaw_history::{Item, Pack, PackBuilder, Role};
use twinlaw_store::{self as store, Missing, Verified};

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
    Failed(Problem),
}

/// A new writer's enrolment is admitted ahead of its deferred first pack, so that its later packs can be verified and
/// held too.
fn hold(host: &dyn Host, suffix: &Verified, shelve: bool) -> Result<(), store::Error> {
    let (store, fleet) = (host.store(), host.identity().fleet());
    if suffix.seals().iter().any(|seal| seal.previous.is_none() && store.snapshot().enrolment(seal.writer).is_none()) {
        let mut enrolments = PackBuilder::default();
        for pack in suffix.spool().packs() {
            Pack::parse(pack?, fleet)?
                .own_enrolment()?
                .into_iter()
                .for_each(|it| enrolments.push(&Item::Enrolment(it)));
        }
        let enrolments = store.verify_packs([&enrolments.unsealed(fleet)?], store::Source::Peer)?;
        host.admit(&[Arc::new(enrolments)]).map_err(std::io::Error::other)?;
    }
    crate::photo::admit_attached(host, suffix)?;
    if shelve { store.shelf().put(&[suffix]) } else { Ok(()) }
}

/// Commits `suffixes`. With `shelve`, those that lack a cause are made durable.
pub(crate) fn admit(host: &dyn Host, suffixes: Vec<Arc<Verified>>, shelve: bool) -> Vec<Fate> {
    let outcomes = match if suffixes.is_empty() { Ok(Vec::new()) } else { host.admit(&suffixes) } {
        Ok(outcomes) => outcomes,
        Err(deferral) => return suffixes.iter().map(|_| Fate::Failed(Problem::Deferred(deferral.clone()))).collect(),
    };
    let fate = |(suffix, outcome): (Arc<Verified>, Admit)| match outcome {
        Admit::Admitted { new_entries, .. } => Fate::Admitted(suffix, new_entries),
        Admit::Known => Fate::Known(suffix),
        Admit::Refused(refusal) => Fate::Failed(Problem::Refused(refusal.to_string())),
        Admit::Deferred(missing) if suffix.seals().is_empty() => Fate::Failed(Problem::missing(&missing)),
        Admit::Deferred(missing) => match hold(host, &suffix, shelve) {
            Ok(()) => Fate::Deferred { suffix, missing, shelved: shelve },
            Err(error) => {
                Fate::Failed(Problem::deferred(format!("{missing} is missing, and the suffix cannot be held: {error}")))
            }
        },
    };
    suffixes.into_iter().zip(outcomes).map(fate).collect()
}

/// The fate of each spool, in order.
pub(super) fn import(host: &dyn Host, arrivals: Vec<Arc<Arrival>>, whole: bool, shelve: bool) -> Vec<Fate> {
    let (mut fates, mut batch) = (Vec::new(), Vec::new());
    let flush = |fates: &mut Vec<Fate>, batch: &mut Vec<_>| fates.extend(admit(host, std::mem::take(batch), shelve));
    if arrivals.len() > 1 {
        Arrival::verify_early(arrivals.iter(), host.store());
    }
    for arrival in arrivals {
        let mut verified = arrival.verify(host.store());
        if matches!(verified, Err(store::Error::Missing(_))) && !batch.is_empty() {
            // The writer's enrolment may be in this very batch.
            flush(&mut fates, &mut batch);
            verified = arrival.verify(host.store());
        }
        let fate = match verified {
            Ok(suffix) if whole || suffix.seals().iter().all(|seal| seal.role == Role::Root) => {
                batch.push(suffix);
                continue;
            }
            Ok(suffix) => crate::tablet::carry(host, suffix).map(Fate::Carried),
            Err(error) => Err(error),
        };
        flush(&mut fates, &mut batch);
        fates.push(fate.unwrap_or_else(|error| Fate::Failed(Problem::of_store(&error))));
    }
    flush(&mut fates, &mut batch);
    fates
}
