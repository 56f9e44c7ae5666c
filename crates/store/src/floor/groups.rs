//! Admitting a long row of packs, which is in a causal order, to a store that is made for the purpose.

use crate::{Error, Outcome, Result, Source, Store};
use bytes::Bytes;
use std::collections::BTreeSet;
use std::ops::ControlFlow;
use twinlaw_archive::Archive;
use twinlaw_history::{FleetId, Pack, Tip, WriterId};

pub(super) const GROUP_BYTES: u64 = 1 << 20;

pub(super) fn seal_of(pack: &Pack) -> Option<(WriterId, Tip)> {
    pack.seal().map(|seal| seal.writer).zip(pack.tip())
}

/// Gives `add` whole shifts and ticks, about `group_bytes` at a time, until it has had enough. If it fails with
/// [`Error::Missing`] it gets them again with more, since a receipt may name an entry that stands later in the suffix that
/// it came in.
pub(super) fn in_groups(
    packs: impl Iterator<Item = Result<Bytes>>,
    (fleet, group_bytes): (FleetId, u64),
    mut add: impl FnMut(&[Pack]) -> Result<ControlFlow<()>>,
) -> Result<()> {
    let (mut group, mut open, mut size_bytes, mut due_bytes) = (Vec::new(), BTreeSet::new(), 0, group_bytes);
    for bytes in packs {
        let pack = Pack::parse(bytes?, fleet)?;
        if let Some(seal) = pack.seal() {
            seal.previous_tip().into_iter().for_each(|previous| _ = open.remove(&(seal.writer, previous)));
            open.extend(seal_of(&pack).filter(|_| seal.more));
        }
        size_bytes += pack.bytes().len() as u64;
        group.push(pack);
        if open.is_empty() && size_bytes >= due_bytes {
            match add(&group) {
                Err(Error::Missing(_)) => due_bytes = 2 * size_bytes,
                Ok(ControlFlow::Continue(())) => (group, size_bytes, due_bytes) = (Vec::new(), 0, group_bytes),
                ended => return ended.map(drop),
            }
        }
    }
    if !open.is_empty() {
        return Err(twinlaw_archive::Error::NotAnEra("they end inside a shift or a tick").into());
    }
    add(&group).map(drop)
}

/// It waits for the archive.
pub(super) fn admit(store: &Store, archive: &Archive, group: &[Pack], source: Source) -> Result<()> {
    archive.require_wanted()?;
    let suffix = store.verify_packs(group, source)?;
    match store.warm(archive, || store.admit(&suffix))?.0 {
        Outcome::Ready | Outcome::Known => Ok(()),
        Outcome::Deferred(missing) => Err(Error::Missing(missing)),
        Outcome::Refused(refusal) => Err(refusal.into()),
    }
}
