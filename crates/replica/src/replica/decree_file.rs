//! A file of decrees has all the earlier ones too. One of those may be a revocation that was written and never used.

use super::Replica;
use crate::{Code, Error, Result};
use twinlaw_history::{Item, Pack, Trusted, WriterId};
use twinlaw_store::Spool;

impl Replica {
    /// Fails if a file with only the root's chain would, on the way to its last decree, revoke a device that has worked
    /// on. Any other file comes from a node, where its decrees are in force already.
    pub fn check_carried_revocations(&self, file: &Spool) -> Result<()> {
        let (held, mut decrees) = (self.store().snapshot(), Vec::new());
        for pack in file.packs() {
            // The import says what is wrong with a file.
            let Some(pack) = pack.ok().and_then(|pack| Pack::parse(pack, held.fleet()).ok()) else { return Ok(()) };
            let (Some(seal), Ok(items)) = (pack.seal(), pack.items()) else { return Ok(()) };
            let Some(Item::Decree(decree)) = items.last() else { return Ok(()) };
            if decrees.is_empty() && seal.previous.is_some() {
                return Ok(());
            }
            decrees.push(decree.clone());
        }
        let named = decrees.pop().and_then(|last| last.revoked());
        let unused = decrees.iter().filter(|decree| !held.decrees().contains(decree));
        for (writer, trusted) in unused.filter_map(|decree| decree.revocation()).filter(|it| Some(it.0) != named) {
            if self.has_worked_on(writer, &trusted)? {
                let name = held.enrolment(writer).map_or(writer.to_string(), |it| it.name().to_owned());
                return Err(Error::new(Code::BadInput, unused_revocation(&name)));
            }
        }
        Ok(())
    }

    fn has_worked_on(&self, writer: WriterId, trusted: &Trusted) -> Result<bool> {
        for seal in self.all_held_of(writer)?.seals() {
            let mut is_trusted = trusted.seals().any(|last| last == seal);
            for last in trusted.seals().filter(|last| seal.number < last.number) {
                // If `last` is not held, only its number is known.
                is_trusted |= !self.held_seal(writer, seal.id, Some(last.id))?.tips.is_empty()
                    || self.held_seal(writer, last.id, None)?.tips.is_empty();
            }
            if !is_trusted {
                return Ok(true);
            }
        }
        Ok(false)
    }
}

/// Why a decree is refused, and the way on.
pub fn unused_revocation(name: &str) -> String {
    format!(
        "the root has sealed a revocation of {name} that the plant has not received. It cannot be withdrawn, and goes \
         with any later decree. The plant holds work of {name} that would then lose its trust for good. To go on, \
         `twinlaw receive` its file or repeat `twinlaw revoke --name {name}`, and start again"
    )
}
