//! Loro. It imports a snapshot without decoding its values or its history, which is its fastest way.

use std::collections::BTreeMap;

use anyhow::{Context, Result, ensure};
use loro::{ExportMode, LoroDoc, LoroValue};

use crate::crdt::Document;
use crate::workload::Patch;

pub struct LoroDocument<const AS_SNAPSHOT: bool>(LoroDoc);

impl<const AS_SNAPSHOT: bool> Document for LoroDocument<AS_SNAPSHOT> {
    fn new(writer: u32) -> Result<Self> {
        let document = LoroDoc::new();
        document.set_peer_id(writer.into())?;
        Ok(LoroDocument(document))
    }

    fn record(&self, map: &str, patches: &[Patch]) -> Result<()> {
        for patch in patches {
            self.0.get_map(map).insert(&patch.key(), patch.pack().to_vec())?;
            self.0.commit();
        }
        Ok(())
    }

    fn export(&self) -> Result<Vec<u8>> {
        Ok(self.0.export(if AS_SNAPSHOT { ExportMode::Snapshot } else { ExportMode::all_updates() })?)
    }

    fn import(&self, update: &[u8]) -> Result<()> {
        ensure!(self.0.import(update)?.pending.is_none(), "an update lacks its causes");
        Ok(())
    }

    fn maps(&self) -> Result<BTreeMap<String, Vec<Patch>>> {
        let patch =
            |(key, value): (&String, &LoroValue)| Patch::from_entry(key, value.as_binary().context("no bytes")?);
        let map = |(name, map): (&String, &LoroValue)| {
            Ok((name.clone(), map.as_map().context("no map")?.iter().map(patch).collect::<Result<_>>()?))
        };
        self.0.get_deep_value().as_map().context("no root")?.iter().map(map).collect()
    }
}
