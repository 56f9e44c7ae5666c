//! What plants knew of a part at a time. A node finds that from its own export, so it answers as any verifier would.

use super::ExportRequest;
use crate::{At, Code, Error, Replica, Result};
use bytes::Bytes;
use std::collections::BTreeMap;
use twinlaw_audit::Dossier;
use twinlaw_history::Basis;
use twinlaw_history::entry::Time;

#[derive(Debug, Clone)]
pub struct KnownAt {
    /// It is never empty.
    pub basis: Basis,
    /// That of each component too.
    pub lanes: BTreeMap<String, Basis>,
    /// How many patches and orders of those lanes were learnt later.
    pub later: usize,
    /// How many a plant may or may not have had.
    pub undated: usize,
}

impl KnownAt {
    pub fn of_export(file: Bytes, at: Time) -> Result<KnownAt> {
        let dossier = Dossier::open(file, None)?;
        let part = &dossier.claim().part;
        let known = dossier.known_at(part, at).expect("the statement's part was checked");
        if known.view.is_none() {
            let (at, undated) = (twinlaw_laws::time_text(at), known.undated());
            let detail = format!(
                "nothing here shows that a plant knew of part {part:?} at {at}; {undated} of its entries are undated"
            );
            return Err(Error::new(Code::NoSuchPart, detail));
        }
        let lanes = BTreeMap::from_iter(known.lanes.iter().map(|(part, it)| ((*part).to_owned(), it.basis.clone())));
        Ok(KnownAt { basis: lanes[part].clone(), lanes, later: known.later(), undated: known.undated() })
    }
}

impl Replica {
    /// It needs no void or hold that the part is owed, since those would be dated now.
    pub fn known_at(&self, part: &str, at: Time, now_ms: i64) -> Result<KnownAt> {
        let (part, known_at) = (part.to_owned(), Some(at));
        let request = ExportRequest { part, at: At::Latest, photos: false, as_held: true, known_at, now_ms };
        KnownAt::of_export(self.export(&request)?.into(), at)
    }
}
