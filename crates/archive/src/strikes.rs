//! The few lanes in which plants may come to owe a step unasked, for struck values or missing stamps.
//!
//! Only a fold shows whether a lane is owed such a step. A term of format 3 shows with no page read that most lanes cannot be.

use crate::names::Name;
use crate::rows::topic;
use crate::terms::{self, TermKind};
use crate::{Eras, Format, Result, gather};
use std::collections::BTreeSet;
use twinlaw_history::cbor::{Codec, Reader};
use twinlaw_history::entry::{Action, Body, Entry, Labels};

/// The references of the holds that plants write unasked begin with this.
const PLANTS_HOLD_PREFIX: &str = "twinlaw/";

/// Whether a run's checked entries have a correction, a void, a revision that needs stamps, or one of the plants' own holds.
pub fn may_strike(entries: &[u8]) -> bool {
    let is_striking = |action: &Action| match action {
        Action::Void { .. } | Action::Revise { needs: Some(_), .. } => true,
        Action::Hold { reference, .. } => reference.starts_with(PLANTS_HOLD_PREFIX),
        _ => false,
    };
    let (mut rest, mut last) = (entries, Labels::default());
    while !rest.is_empty() {
        if let Some(labels) = Labels::take(&mut rest, &last) {
            last = labels;
            continue;
        }
        let mut r = Reader::new(rest);
        match Entry::decode(&mut r).expect("history holds checked entries") {
            Entry::Patch(patch) if matches!(patch.body, Body::Correct(_)) => return true,
            Entry::Submission(order) => return order.steps.iter().any(|step| is_striking(&step.action)),
            _ => rest = r.rest(),
        }
    }
    false
}

pub(crate) fn prefix() -> Vec<u8> {
    terms::prefix(TermKind::Strike.term(""))
}

impl Eras {
    /// The last era before format 3, or 0.
    pub(crate) fn last_old_era(&self) -> Result<u32> {
        if self.manifest().format() < Format::Third {
            return Ok(self.manifest().era());
        }
        let read = |_: &[u8], era: &[u8]| Ok(u32::from_cbor(era)?);
        let rows = self.spans().iter().map(|it| self.table(&it.directory).first((&[topic::LAST_OLD_ERA], &[]), read));
        Ok(gather(rows)?.into_iter().flatten().next().unwrap_or(0))
    }

    /// Each part with an archived run that [may strike](may_strike). None if there are more than `limit`, or if some eras are of
    /// a format that does not list them.
    pub fn parts_with_strikes(&self, limit: usize) -> Result<Option<BTreeSet<String>>> {
        if self.last_old_era()? > 0 {
            return Ok(None);
        }
        Ok(Some(self.parts(&[TermKind::Strike.term("")], "", 0, limit + 1)?).filter(|parts| parts.len() <= limit))
    }

    /// For each part, false if none of its archived runs [may strike](may_strike). It reads no lane's rows or pages.
    pub fn may_have_strikes(&self, parts: &[String]) -> Result<Vec<bool>> {
        let (last_unlisted, prefix) = (self.last_old_era()?, prefix());
        gather(parts.iter().map(|part| {
            if !self.may_have(part)? {
                return Ok(false);
            }
            let (name, key) = (Name::of(part), [&prefix[..], part.as_bytes()].concat());
            let in_spans = gather(self.spans().iter().map(|span| -> Result<bool> {
                let is_listed = || self.table(&span.directory).first((&key, &[]), |rest, _| Ok(rest.is_empty()));
                Ok(self.name_set(span).first((&name.key, &[]), |_, row| name.is_in(row))? == Some(true)
                    && (span.first_era <= last_unlisted || is_listed()? == Some(true)))
            }))?;
            Ok(in_spans.contains(&true))
        }))
    }
}
