//! The values of a revoked tablet's load that a trusted tablet has loaded too. A void of one copy would strike all.

use crate::Result;
use std::collections::{BTreeMap, BTreeSet};
use twinlaw_history::cbor::Writer;
use twinlaw_history::entry::{Body, Entry, Patch, Time};
use twinlaw_history::{Decree, EffectId, EntryId, Run};
use twinlaw_laws::{Zone, is_of_a_load, place_in_call};
use twinlaw_store::Snapshot;

/// Each measurement's id, by what makes it a copy and all that it says but its author and source. One whose time
/// names no zone comes once more, with its local time.
fn measurements(run: &Run) -> impl Iterator<Item = (Vec<u8>, EntryId)> {
    let is_call_mark = |id: &&EffectId| id.0.starts_with(&run.header().nonce);
    let shared = run.header().seen.iter().find(is_call_mark).filter(|mark| mark.0[24..28] == [0, 0, 0, 1]);
    let offset_ms = Zone::of(&run.header().seen).offset_ms();
    let each = (place_in_call(run).unwrap_or(0)..).zip(run.entries()).filter_map(move |(place, (at, entry))| {
        let Entry::Patch(patch @ Patch { body: Body::Measure(_), .. }) = entry else { return None };
        let mut said = if patch.row_mark == 0 { [&shared?.0[..24], &place.to_be_bytes()].concat() } else { Vec::new() };
        let patch = Patch { by: None, source: None, ..patch };
        patch.encode(&mut Writer::new(&mut said));
        let local = offset_ms.map(|offset_ms| {
            let (at, mut said) = (Time::saturating_from_unix_ms(patch.at.unix_ms() + offset_ms), vec![0]);
            Patch { at, row_mark: 0, ..patch }.encode(&mut Writer::new(&mut said));
            said
        });
        Some([said].into_iter().chain(local).map(move |said| (said, at.id)))
    });
    each.flatten()
}

/// Copies pool what they saw, so the revoked run must claim to have seen nothing that the trusted one did not. The marks of
/// its call, its key, its birth and its zone claim nothing.
fn saw_no_more(run: &Run, trusted: &Run) -> bool {
    let is_own = |id: &EffectId| {
        [&run.header().nonce[..], &[250; 15], &[248; 25], &[245; 25]].iter().any(|it| id.0.starts_with(it))
    };
    let calls = run.header().seen.iter().filter(|id| id.0.starts_with(&run.header().nonce)).count();
    calls == 1 && run.header().seen.iter().all(|id| is_own(id) || trusted.header().seen.binary_search(id).is_ok())
}

/// The log may not have all the `decrees` yet.
pub(super) fn restated(snapshot: &Snapshot, decrees: &[Decree], run: &Run) -> Result<BTreeSet<EntryId>> {
    if !is_of_a_load(run) {
        return Ok(BTreeSet::new());
    }
    let is_revoked = |writer| snapshot.is_revoked(writer) || decrees.iter().any(|it| it.revoked() == Some(writer));
    let own = BTreeMap::from_iter(measurements(run));
    let lane = snapshot.load(run.part(), &snapshot.lane(run.part(), Default::default())?)?;
    let trusted = lane.iter().filter(|it| is_of_a_load(it) && !is_revoked(it.writer()) && saw_no_more(run, it));
    Ok(trusted.flat_map(measurements).filter_map(|(said, _)| own.get(&said).copied()).collect())
}
