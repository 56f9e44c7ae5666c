//! Writing a suffix to a file, for a site with no link or a device that will not connect.

use super::host::Host;
use crate::{FrontierFile, InRole, Replica, Result, Tablet};
use std::collections::{BTreeMap, BTreeSet};
use std::io::Write;
use std::sync::Arc;
use twinlaw_exchange::{Lag, LaneRequest};
use twinlaw_history::{Item, Pack, Tip};
use twinlaw_store::Spool;

/// What goes in a suffix file.
#[derive(Debug, Clone)]
#[expect(clippy::large_enum_variant, reason = "a file has one, and borrows it")]
pub enum Contents {
    /// All that this node keeps whole: a whole-history node's history and what it has deferred, or a tablet's own packs,
    /// those it carries and the root's.
    Everything,
    /// The same, less what the node that wrote this frontier file had.
    Beyond(FrontierFile),
    /// For adoption: the lanes that this tablet's latest packs, and those it carries, write to.
    Causes { after: Option<Tip> },
}

/// What a tablet's file tells of that tablet's clock, and of the clocks of those whose work it carries.
#[derive(Debug, Clone, Default)]
pub struct Clocks {
    /// When the file was written, by the tablet's clock.
    pub(crate) shown_ms: i64,
    /// Against that clock.
    pub(crate) lags: Vec<Lag>,
}

/// Keeps the clocks of the writers of whom a file brings anything new. An old file would make the others seem slow.
pub fn clocks_of_news(replica: &Replica, mut clocks: Clocks, file: &Spool) -> Clocks {
    if !clocks.lags.is_empty() {
        let held = replica.store().snapshot();
        // The import says what is wrong with a file.
        let packs = file.packs().map_while(|pack| Pack::parse(pack.ok()?, held.fleet()).ok());
        let seals = packs.filter_map(|pack| pack.seal().map(|seal| (seal.writer, seal.tip())));
        let new = BTreeSet::from_iter(seals.filter(|it| !held.holds_seal(it.0, it.1).is_yes()).map(|it| it.0));
        clocks.lags.retain(|lag| new.contains(&lag.tablet));
    }
    clocks
}

/// Returns the suffix's size in bytes. A tablet seals its patches first. Nothing is dropped or let go of meanwhile.
pub fn write_suffix(replica: &Arc<Replica>, contents: &Contents, out: &mut dyn Write) -> Result<u64> {
    if let Some(tablet) = Tablet::of(replica) {
        tablet.seal(Vec::new())?;
    }
    let _same_floor = replica.floor_lock.read();
    let theirs = match contents {
        Contents::Everything => None,
        Contents::Beyond(frontier) => Some(frontier),
        Contents::Causes { after } => return write_causes(replica, *after, out),
    };
    let (snapshot, mut chains) = (replica.store().snapshot(), BTreeMap::new());
    for (frontier, writer) in theirs.iter().flat_map(|it| it.chains.keys().map(move |writer| (it, *writer))) {
        let mut shared = replica.fetching(|| frontier.shared_with(&snapshot, writer))?;
        // A higher seal of this node's own chain is on another life's branch.
        if writer != replica.identity().id() {
            shared.extend(replica.fetching(|| frontier.likely_shared_with(&snapshot, writer))?);
        }
        chains.insert(writer, shared);
    }
    let lacked = theirs.map_or(&[][..], |frontier| &frontier.photos_missing);
    Ok(twinlaw_exchange::write_suffix(Arc::new(Host(replica.clone())), &chains, lacked, out)?)
}

fn write_causes(replica: &Replica, after: Option<Tip>, out: &mut dyn Write) -> Result<u64> {
    let (store, fleet) = (replica.store(), replica.identity().fleet());
    let (snapshot, mut parts) = (store.snapshot(), BTreeSet::new());
    let mut add = |pack| -> Result<()> {
        parts.extend(Pack::parse(pack, fleet)?.items()?.iter().filter_map(Item::run).map(|run| run.part().to_owned()));
        Ok(())
    };
    for pack in snapshot.missing(&[(replica.identity().id(), Vec::from_iter(after))]) {
        add(pack?.bytes)?;
    }
    for shelved in store.shelf().list() {
        if let Some(spool) = store.shelf().load_if_sound(shelved.id)? {
            spool.packs().try_for_each(|pack| add(pack?))?;
        }
    }
    let lanes: Vec<_> = parts.into_iter().map(|part| LaneRequest { part, ..LaneRequest::default() }).collect();
    let spool = replica.excerpt(&snapshot, &lanes)?.spool;
    Ok(twinlaw_exchange::write_spool(spool, out)?)
}
