//! SQLite, with a transaction for each shift. It has no format for sending rows, so they arrive packed.

use std::collections::BTreeMap;
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::Result;
use rusqlite::Connection;

use crate::frames;
use crate::system::System;
use crate::workload::{Patch, Shift};

/// A characteristic's number, and a packed patch.
const ROW_BYTES: usize = 14;

/// A table that is clustered by part needs no index beside it, and imports faster than one with an index.
const SETUP: &str = "
    PRAGMA journal_mode = WAL;
    PRAGMA synchronous = FULL;
    PRAGMA cache_size = -16384;
    CREATE TABLE patch (
        part TEXT, writer INT, number INT, characteristic INT, value INT, gauge INT, inspector INT, at_ms INT,
        PRIMARY KEY (part, writer, number)
    ) WITHOUT ROWID";

pub struct Sqlite;

impl System for Sqlite {
    fn encode(&self, _tablet: u32, shift: &Shift) -> Result<Vec<u8>> {
        let mut encoded = Vec::new();
        for part in shift {
            let row = |patch: &Patch| [patch.characteristic].into_iter().chain(patch.pack());
            frames::push(&mut encoded, &part.name, &part.patches.iter().flat_map(row).collect::<Vec<_>>());
        }
        Ok(encoded)
    }

    fn import(&self, shifts: &[Vec<u8>], store: &Path) -> Result<Duration> {
        let mut database = Connection::open(store.join("database"))?;
        database.execute_batch(SETUP)?;
        let began = Instant::now();
        for (writer, shift) in (0..).zip(shifts) {
            let transaction = database.transaction()?;
            for (part, rows) in frames::split(shift) {
                insert(&transaction, part, writer, rows.as_chunks().0)?;
            }
            transaction.commit()?;
        }
        Ok(began.elapsed())
    }

    fn read(&self, store: &Path) -> Result<BTreeMap<String, Vec<Patch>>> {
        let database = Connection::open(store.join("database"))?;
        let mut query = database.prepare("SELECT part, characteristic, value, gauge, inspector, at_ms FROM patch")?;
        let (mut rows, mut parts) = (query.query([])?, BTreeMap::<_, Vec<_>>::new());
        while let Some(row) = rows.next()? {
            let (part, characteristic, value, gauge, inspector, at_ms) = row.try_into()?;
            parts.entry(part).or_default().push(Patch { characteristic, value, gauge, inspector, at_ms });
        }
        Ok(parts)
    }
}

/// One prepared statement inserts all of a part's rows, which is much faster than a statement for each.
fn insert(database: &Connection, part: &str, writer: i64, rows: &[[u8; ROW_BYTES]]) -> Result<()> {
    let values = ",(?1,?2,?,?,?,?,?,?)".repeat(rows.len());
    let mut statement = database.prepare_cached(&format!("INSERT INTO patch VALUES {}", &values[1..]))?;
    statement.raw_bind_parameter(1, part)?;
    statement.raw_bind_parameter(2, writer)?;
    let fields = (0..).zip(rows).flat_map(|(number, &[characteristic, ref packed @ ..])| {
        let Patch { value, gauge, inspector, at_ms, .. } = Patch::unpack(characteristic, *packed);
        [number, characteristic.into(), value.into(), gauge.into(), inspector.into(), at_ms]
    });
    for (index, field) in (3..).zip(fields) {
        statement.raw_bind_parameter(index, field)?;
    }
    statement.raw_execute()?;
    Ok(())
}
