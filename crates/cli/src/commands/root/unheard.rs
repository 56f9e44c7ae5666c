//! Revocations that are sealed in a fleet's folder and have not reached the plant. Any later decree carries them along.

use super::holdings::Holdings;
use crate::output;
use anyhow::{Result, ensure};
use std::collections::BTreeSet;
use twinlaw_history::{Decree, Formats, Item, Pack, Trusted, WriterId};
use twinlaw_runtime::folder::FleetFolder;
use twinlaw_runtime::unused_revocation;

/// Names each other writer that this decree would shut out. It is refused if one of them has worked on.
pub(super) fn check(fleet: &FleetFolder, holdings: &Holdings<'_>, decree: &Decree) -> Result<()> {
    let (enrolled, may_refuse) = (fleet.all_enrolled()?, !hides_root_seals(fleet, holdings)?);
    let carried = unheard(&fleet.chain_through(decree)?, holdings)?;
    if carried.iter().any(|it| it != decree && Formats::allowed_by([it]).is_finalised())
        && !fleet.was_born_finalised()?
    {
        output::warn(Some("this also hands on the decree that finalises the fleet, which may not be in force yet"));
    }
    for (writer, trusted) in carried.iter().filter_map(Decree::revocation).filter(|it| Some(it.0) != decree.revoked()) {
        let name = enrolled.iter().find(|it| it.id() == writer).map_or(writer.to_string(), |it| it.name().into());
        ensure!(!(may_refuse && has_worked_on(holdings, writer, &trusted)?), unused_revocation(&name));
        output::warn(Some(format!("this also hands on the revocation of {name}, which may not be in force yet")));
    }
    Ok(())
}

/// A frontier names only a root's last seal. If the folder lacks that one, any of its own may come before it.
fn hides_root_seals(fleet: &FleetFolder, holdings: &Holdings<'_>) -> Result<bool> {
    let Holdings::Frontier(frontier) = holdings else { return Ok(false) };
    let chain = fleet.chain()?;
    let seals = BTreeSet::from_iter(chain.iter().filter_map(Pack::seal).map(|it| (it.writer, it.tip())));
    let mut tips = seals.iter().flat_map(|(root, _)| frontier.chains.get(root).map(|tips| (*root, tips)));
    Ok(tips.any(|(root, tips)| tips.iter().any(|tip| !seals.contains(&(root, *tip)))))
}

/// Whether the plant holds a seal of this writer that is not known to be trusted, on any branch.
fn has_worked_on(holdings: &Holdings<'_>, writer: WriterId, trusted: &Trusted) -> Result<bool> {
    for seal in holdings.of(writer, None).unwrap_or_default().seals() {
        if !holdings.shows_trusted(writer, seal, trusted)? {
            return Ok(true);
        }
    }
    Ok(false)
}

fn unheard(chain: &[Pack], holdings: &Holdings<'_>) -> Result<Vec<Decree>> {
    let (mut unheard, mut heard_roots) = (Vec::new(), BTreeSet::new());
    for pack in chain.iter().rev() {
        let Some(seal) = pack.seal().filter(|seal| !heard_roots.contains(&seal.writer)) else { continue };
        // With no frontier, or at a plant of an earlier release, nothing shows that it is held.
        if holdings.of(seal.writer, Some(seal.tip().id)).is_ok_and(|held| !held.tips.is_empty()) {
            heard_roots.insert(seal.writer);
            continue;
        }
        for item in pack.items()? {
            if let Item::Decree(decree) = item {
                unheard.push(decree);
            }
        }
    }
    // The first must be dealt with first, since each carries those before it.
    unheard.reverse();
    Ok(unheard)
}
