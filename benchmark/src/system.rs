//! The other systems, each in the configurations in which it imports fastest.

use std::collections::BTreeMap;
use std::path::Path;
use std::time::Duration;

use anyhow::{Result, ensure};

use crate::crdt::Log;
use crate::loro_doc::LoroDocument;
use crate::sqlite::Sqlite;
use crate::workload::{Patch, Shift};
use crate::yrs_doc::YrsDocument;

pub trait System: Sync {
    /// What a tablet would send. This is not timed.
    fn encode(&self, tablet: u32, shift: &Shift) -> Result<Vec<u8>>;

    /// Takes in each encoded shift and makes it durable in the empty folder `store`. Returns the time that this took.
    fn import(&self, shifts: &[Vec<u8>], store: &Path) -> Result<Duration>;

    /// Opens the store again, and reads each part's patches in any order.
    fn read(&self, store: &Path) -> Result<BTreeMap<String, Vec<Patch>>>;
}

pub const SYSTEMS: [(&str, &dyn System); 5] = [
    ("Loro, a snapshot for each part", &Log::<LoroDocument<true>>::FOR_EACH_PART),
    ("Loro, updates for each part", &Log::<LoroDocument<false>>::FOR_EACH_PART),
    ("Yrs, a document for each part", &Log::<YrsDocument>::FOR_EACH_PART),
    ("Yrs, one document", &Log::<YrsDocument>::FOR_ALL_PARTS),
    ("SQLite, a clustered table", &Sqlite),
];

/// Fails unless the store has every patch of the workload, and nothing else.
pub fn check(system: &dyn System, store: &Path, shifts: &[Shift]) -> Result<()> {
    let mut stored = system.read(store)?;
    for part in shifts.iter().flatten() {
        let mut patches = stored.remove(&part.name).unwrap_or_default();
        patches.sort_unstable();
        ensure!(patches == part.patches, "{} does not read as it was measured", part.name);
    }
    ensure!(stored.is_empty(), "the store has {} parts that nobody measured", stored.len());
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::workload::Part;

    fn shifts() -> Vec<Shift> {
        let patch =
            |characteristic| Patch { characteristic, value: -127_010, gauge: 3, inspector: 999, at_ms: 1 << 41 };
        let part = |serial| Part { name: format!("PN-1/SN-{serial}"), patches: (1..=5).map(patch).collect() };
        vec![vec![part(1), part(2)], vec![part(3)]]
    }

    #[test]
    fn the_check_passes_only_if_the_store_has_exactly_the_workload() {
        let changes: [fn(&mut Vec<Shift>); 4] = [
            |shifts| shifts[0][1].patches[2].value += 1,
            |shifts| shifts[1][0].patches.truncate(4),
            |shifts| shifts[1][0].name.push('0'),
            |shifts| shifts.truncate(1),
        ];
        for (name, system) in SYSTEMS {
            let store = tempfile::tempdir().unwrap();
            let encoded: Vec<_> = (0..).zip(&shifts()).map(|(n, shift)| system.encode(n, shift).unwrap()).collect();
            system.import(&encoded, store.path()).unwrap();
            check(system, store.path(), &shifts()).unwrap();
            for change in changes {
                let mut other = shifts();
                change(&mut other);
                assert!(check(system, store.path(), &other).is_err(), "{name}");
            }
        }
    }
}
