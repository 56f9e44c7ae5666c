//! Yrs, with version 2 of its encoding. Its garbage collection is off, so that it keeps all history.

use std::collections::BTreeMap;

use anyhow::{Result, bail};
use yrs::updates::decoder::Decode;
use yrs::{Any, ClientID, Doc, Map, Options, Out, ReadTxn, StateVector, Transact, Update};

use crate::crdt::Document;
use crate::workload::Patch;

pub struct YrsDocument(Doc);

impl Document for YrsDocument {
    fn new(writer: u32) -> Result<Self> {
        let options = Options::with_client_id(ClientID::new(writer.into()));
        Ok(YrsDocument(Doc::with_options(Options { skip_gc: true, ..options })))
    }

    fn record(&self, map: &str, patches: &[Patch]) -> Result<()> {
        let map = self.0.get_or_insert_map(map);
        for patch in patches {
            map.insert(&mut self.0.transact_mut(), patch.key(), Any::Buffer(patch.pack().into()));
        }
        Ok(())
    }

    fn export(&self) -> Result<Vec<u8>> {
        Ok(self.0.transact().encode_diff_v2(&StateVector::default()))
    }

    fn import(&self, update: &[u8]) -> Result<()> {
        Ok(self.0.transact_mut().apply_update(Update::decode_v2(update)?)?)
    }

    fn maps(&self) -> Result<BTreeMap<String, Vec<Patch>>> {
        let names: Vec<_> = self.0.transact().root_refs().map(|(name, _)| name.to_owned()).collect();
        let patch = |(key, value): (&str, Out)| match value {
            Out::Any(Any::Buffer(packed)) => Patch::from_entry(key, &packed),
            other => bail!("{key} is {other}"),
        };
        let map = |name: String| {
            let map = self.0.get_or_insert_map(name.as_str());
            let patches = map.iter(&self.0.transact()).map(patch).collect::<Result<_>>()?;
            Ok((name, patches))
        };
        names.into_iter().map(map).collect()
    }
}
