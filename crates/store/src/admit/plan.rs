//! Working out, from a snapshot alone, what admitting a suffix would add.

use super::Outcome;
use super::causes::{self, Causes};
use super::lanes::Survey;
use crate::index::{Row, Topic};
use crate::log::{Header, Kind};
use crate::suffix::{Mention, PackFacts};
use crate::{Holding, Missing, Result, Snapshot, Verified};

pub(crate) struct Plan {
    pub suffix: Verified,
    /// The packs to log, by their index in the suffix.
    pub packs: Vec<usize>,
    /// The most that they take in the log.
    pub size_bytes: u64,
    /// All rows but those of seals, sorted, with places in `packs` for positions.
    pub(super) rows: Vec<Row>,
    pub new_entries: u64,
}

impl Plan {
    /// Checks the suffix's causes, and plans its admission unless some outcome other than `Ready` stands in the way.
    pub fn checked(held: &Snapshot, suffix: &Verified, holding: Holding) -> Result<Result<Plan, Outcome>> {
        let facts = suffix.facts();
        assert_eq!(facts.keys.salt, held.keys().salt, "a suffix is admitted by the store that verified it");
        if let Some(refused) = (holding == Holding::Whole).then(|| causes::unsealed_run(facts)).flatten() {
            return Ok(Err(refused));
        }
        let mut wanted = match causes::wanted_packs(held, facts)? {
            Ok(wanted) if wanted.contains(&true) => wanted,
            Ok(_) => return Ok(Err(Outcome::Known)),
            Err(missing) => return Ok(Err(Outcome::Deferred(missing))),
        };
        let survey = Survey::take(held, facts, &wanted)?;
        if let Some(outcome) = (Causes { held, suffix, wanted: &wanted }).obstacle(&survey, holding)? {
            return Ok(Err(outcome));
        }
        let novelty = survey.novelty(held, suffix, &wanted)?;
        for (index, pack) in facts.packs.iter().enumerate().filter(|(_, pack)| pack.seal.is_none()) {
            wanted[index] = novelty.packs[index] || carries_news(held, pack)?;
        }
        Ok(if wanted.contains(&true) { Ok(Plan::new(suffix, &wanted, novelty.entries)) } else { Err(Outcome::Known) })
    }

    /// For packs that are being read back from the log, whose causes were checked when they went in.
    pub fn replayed(held: &Snapshot, suffix: &Verified) -> Result<Plan> {
        let wanted = vec![true; suffix.facts().packs.len()];
        let novelty = Survey::take(held, suffix.facts(), &wanted)?.novelty(held, suffix, &wanted)?;
        Ok(Plan::new(suffix, &wanted, novelty.entries))
    }

    fn new(suffix: &Verified, wanted: &[bool], new_entries: u64) -> Plan {
        let facts = suffix.facts();
        let (mut packs, mut places, mut size_bytes) = (Vec::new(), Vec::with_capacity(wanted.len()), 0);
        for (index, pack) in facts.packs.iter().enumerate() {
            places.push(packs.len() as u64);
            if wanted[index] {
                packs.push(index);
                size_bytes += Header { kind: Kind::Data, payload_bytes: pack.len }.record_bytes();
            }
        }
        let mut rows = Vec::with_capacity(facts.runs.len());
        rows.extend(facts.runs.iter().filter(|run| wanted[run.pack()]).map(|run| run.row.at(places[run.pack()])));
        let run_rows = rows.len();
        for (place, &pack) in (0..).zip(&packs) {
            rows.extend(facts.packs[pack].mentions.iter().filter_map(|(item, mention)| {
                let (topic, id, number) = match mention {
                    Mention::Plan(plan) => (Topic::Plan, &plan.0, 0),
                    Mention::Photo(photo) => (Topic::Photo, &photo.0, 0),
                    Mention::Order(key) => (Topic::Order, &key.0, 0),
                    Mention::Adoption(writer) => (Topic::Adoption, &writer.0, 0),
                    Mention::Witness(writer, number) => (Topic::Witness, &writer.0, number.0),
                    _ => return None,
                };
                let print = if matches!(topic, Topic::Order) { 0 } else { facts.keys.print(id) };
                Some(Row::new(facts.keys.key(topic, id), number, *item, place, 0, print))
            }));
        }
        if rows.len() > run_rows {
            rows.sort();
        }
        Plan { suffix: suffix.clone(), packs, size_bytes, rows, new_entries }
    }
}

/// Whether an unsealed pack has something besides runs that is not held.
fn carries_news(held: &Snapshot, pack: &PackFacts) -> Result<bool> {
    for (_, mention) in &pack.mentions {
        let is_held = match mention {
            Mention::Plan(plan) => held.holds(&Missing::Plan(*plan))?,
            Mention::Photo(photo) => held.holds_photo(*photo)?,
            Mention::Enrolment(enrolment) => held.enrolment(enrolment.id()).is_some(),
            _ => true,
        };
        if !is_held {
            return Ok(true);
        }
    }
    Ok(false)
}
