//! Revocations that are sealed in a fleet's folder and have reached no plant. Any later decree carries them along.

use super::holdings::{Holdings, census, why_stale};
use crate::output;
use anyhow::{Result, ensure};
use std::collections::{BTreeMap, BTreeSet};
use twinlaw_history::{Decree, Item, WriterId};
use twinlaw_runtime::folder::FleetFolder;

/// Refuses a new decree that would put another writer's revocation in force. Where the plant cannot speak for the fleet,
/// or the decree is a repeat, it only names those writers.
pub(super) fn check(fleet: &FleetFolder, holdings: &Holdings<'_>, decree: &Decree) -> Result<()> {
    let mut unheard = unheard_revocations(fleet, holdings, decree)?;
    let mut is_sure = false;
    if let Holdings::Node(node) = holdings
        && !unheard.is_empty()
        && !fleet.decrees()?.contains(decree)
    {
        let status = node.get("/v1/status")?.json()?;
        is_sure = why_stale(&status).is_none();
        for root in BTreeSet::from_iter(unheard.iter().map(|(root, _)| *root)) {
            is_sure = is_sure && census(node, &status, Some(root)).is_ok_and(|unheard| unheard.is_empty());
        }
        unheard = unheard_revocations(fleet, holdings, decree)?;
    }
    let enrolled = fleet.all_enrolled()?;
    let name = |id: WriterId| enrolled.iter().find(|it| it.id() == id).map_or(id.to_string(), |it| it.name().into());
    let names = Vec::from_iter(BTreeSet::from_iter(unheard.iter().map(|(_, writer)| name(*writer)))).join(", ");
    ensure!(
        names.is_empty() || !is_sure,
        "this folder has sealed the revocation of {names}, which no plant has received. It cannot be withdrawn, and \
         goes with any later decree, so what was written since would lose its trust for good. To go on, `twinlaw \
         receive` its file or repeat that `twinlaw revoke` with --data, and then run this again"
    );
    let warning = format!("this also hands on the earlier revocation of {names}, which may not be in force yet");
    output::warn((!names.is_empty()).then_some(warning));
    Ok(())
}

/// Each as its root and the writer that it revokes.
fn unheard_revocations(
    fleet: &FleetFolder,
    holdings: &Holdings<'_>,
    decree: &Decree,
) -> Result<Vec<(WriterId, WriterId)>> {
    let (mut unheard, mut held) = (Vec::new(), BTreeMap::new());
    for pack in fleet.chain()? {
        let Some(seal) = pack.seal() else { continue };
        for item in pack.items()? {
            let Item::Decree(earlier) = item else { continue };
            let Some(writer) = earlier.revoked().filter(|it| Some(*it) != decree.revoked()) else { continue };
            // With no frontier, or at a plant of an earlier release, nothing shows that it is held.
            let chain = held.entry(seal.writer).or_insert_with(|| holdings.of(seal.writer, None).unwrap_or_default());
            let is_held = chain.tips.iter().any(|tip| tip.number >= seal.tip().number);
            unheard.extend((!is_held).then_some((seal.writer, writer)));
        }
    }
    Ok(unheard)
}
