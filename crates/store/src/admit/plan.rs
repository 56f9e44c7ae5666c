//! Working out, from a snapshot alone, what admitting a suffix would add.

use super::Outcome;
use super::causes::{self, Causes};
use super::lanes::{Novelty, Survey};
use super::seals::Seals;
use crate::index::{Row, Topic};
use crate::log::{Header, Kind};
use crate::snapshot::ARCHIVED_PHOTO;
use crate::suffix::{Mention, PackFacts};
use crate::{Holding, Missing, Result, Snapshot, Verified};
use std::ops::Range;

pub(crate) struct Plan {
    pub suffix: Verified,
    /// The packs to log, by their index in the suffix.
    pub packs: Vec<usize>,
    /// The most that they take in the log.
    pub size_bytes: u64,
    /// All rows but those of seals, sorted, with places in `packs` for positions.
    pub(super) rows: Vec<Row>,
    /// Those that have packs to log, in that order.
    pub(super) members: Vec<Member>,
    /// Its count of new entries took runs below the floor.
    pub(super) has_old_twins: bool,
}

pub(super) struct Member {
    pub index: usize,
    /// In the plan's `packs`.
    pub places: Range<usize>,
    pub new_entries: u64,
}

impl Plan {
    /// Checks the causes of each of the suffix's members, and plans the admission of those that are `Ready`, if any are.
    pub fn checked(held: &Snapshot, suffix: &Verified, holding: Holding) -> Result<(Vec<Outcome>, Option<Plan>)> {
        let facts = suffix.facts();
        assert_eq!(facts.keys.salt, held.keys().salt, "a suffix is admitted by the store that verified it");
        // A suffix with an unsealed pack is never joined to others.
        if let Some(refused) = (holding == Holding::Whole).then(|| causes::unsealed_run(facts)).flatten() {
            return Ok((vec![refused], None));
        }
        let seals = Seals::check(held, facts)?;
        if !seals.wanted.contains(&true) {
            return Ok((
                seals.gaps.into_iter().map(|gap| gap.map_or(Outcome::Known, Outcome::Deferred)).collect(),
                None,
            ));
        }
        let survey = Survey::take(held, suffix, &seals.wanted)?;
        let (outcomes, order) = Causes::new(held, suffix, &seals, &survey, holding)?.judge()?;
        if order.is_empty() {
            return Ok((outcomes, None));
        }
        let mut wanted = seals.wanted;
        wanted
            .iter_mut()
            .zip(&facts.packs)
            .for_each(|(wanted, pack)| *wanted &= outcomes[pack.member] == Outcome::Ready);
        let novelty = survey.novelty(held, suffix, &wanted, &order)?;
        for (index, pack) in facts.packs.iter().enumerate().filter(|(_, pack)| pack.seal.is_none()) {
            wanted[index] = novelty.packs[index] || carries_news(held, pack)?;
        }
        Ok(match wanted.contains(&true) {
            true => (outcomes, Some(Plan::new(suffix, &wanted, &order, &novelty))),
            false => (vec![Outcome::Known], None),
        })
    }

    /// For packs that are being read back from the log, whose causes were checked when they went in.
    pub fn replayed(held: &Snapshot, suffix: &Verified) -> Result<Plan> {
        let wanted = vec![true; suffix.facts().packs.len()];
        let novelty = Survey::take(held, suffix, &wanted)?.novelty(held, suffix, &wanted, &[0])?;
        Ok(Plan::new(suffix, &wanted, &[0], &novelty))
    }

    pub fn new_entries(&self) -> u64 {
        self.members.iter().map(|member| member.new_entries).sum()
    }

    /// `order` has the members to log.
    fn new(suffix: &Verified, wanted: &[bool], order: &[usize], novelty: &Novelty) -> Plan {
        let (facts, all) = (suffix.facts(), Vec::from_iter(suffix.facts().members()));
        let (mut packs, mut places, mut size_bytes) = (Vec::with_capacity(wanted.len()), vec![0; wanted.len()], 0);
        let mut members = Vec::with_capacity(order.len());
        for &index in order {
            let start = packs.len();
            for pack in all[index].clone().filter(|pack| wanted[*pack]) {
                places[pack] = packs.len() as u64;
                packs.push(pack);
                size_bytes += Header { kind: Kind::Data, payload_bytes: facts.packs[pack].len }.record_bytes();
            }
            members.push(Member {
                index,
                places: start..packs.len(),
                new_entries: novelty.entries[all[index].clone()].iter().sum(),
            });
        }
        let mut rows = Vec::with_capacity(
            facts.packs.iter().fold(facts.runs.len(), |sum, it| sum + it.orders.len() + it.mentions.len()),
        );
        rows.extend(facts.runs.iter().filter(|run| wanted[run.pack()]).map(|run| run.row.at(places[run.pack()])));
        let run_rows = rows.len();
        for (place, &pack) in (0..).zip(&packs) {
            rows.extend(facts.packs[pack].mentions.iter().filter_map(|(item, mention)| {
                let (topic, id, number) = match mention {
                    Mention::Plan(plan) => (Topic::Plan, &plan.0, 0),
                    Mention::Photo(photo) | Mention::ArchivedPhoto(photo) => (Topic::Photo, &photo.0, 0),
                    Mention::Adoption(writer) => (Topic::Adoption, &writer.0, 0),
                    Mention::Witness(writer, number) => (Topic::Witness, &writer.0, number.0),
                    _ => return None,
                };
                let count = if matches!(mention, Mention::ArchivedPhoto(_)) { ARCHIVED_PHOTO } else { 0 };
                Some(Row::new(facts.keys.key(topic, id), number, *item, place, count, facts.keys.print(id)))
            }));
            rows.extend(facts.packs[pack].orders.iter().map(|(item, key)| Row::new(*key, 0, *item, place, 0, 0)));
        }
        if rows.len() > run_rows || !order.is_sorted() {
            // The second sort then only merges.
            rows[run_rows..].sort_unstable();
            rows.sort();
        }
        Plan { suffix: suffix.clone(), packs, size_bytes, rows, members, has_old_twins: novelty.has_old_twins }
    }
}

/// Whether an unsealed pack has something besides runs that is not held.
fn carries_news(held: &Snapshot, pack: &PackFacts) -> Result<bool> {
    for (_, mention) in &pack.mentions {
        let is_held = match mention {
            Mention::Plan(plan) => held.holds(&Missing::Plan(*plan)).known()?,
            Mention::Photo(photo) => held.photo_files().has(*photo) || held.accounts_for_photo(*photo)?,
            Mention::Enrolment(enrolment) => held.enrolment(enrolment.id()).is_some(),
            _ => true,
        };
        if !is_held {
            return Ok(true);
        }
    }
    Ok(false)
}
