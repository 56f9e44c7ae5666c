//! How long photos took to reach two sites, and whether all were read back.

use std::collections::{BTreeMap, BTreeSet};

use super::check::pick;
use super::unanswered::stops_us;
use crate::plan::Plan;
use crate::records::{Histogram, Record};
use crate::workload::{Node, Workload};

/// Times from a tablet's reconnect. They are empty if the plants' program cannot say which photos it holds.
///
/// A site has a photo once one of its plants holds it, or once the photo is archived and the plan names that site as an
/// archive's. In a fleet with one site, each plant counts as a site. A photo that never got as far as a time asks counts
/// as lasting until the first plant's host stopped.
#[derive(Default)]
pub struct PhotoTimes {
    at_two_sites: Histogram,
    /// Until the photo was at two sites or in two archives, whichever came first.
    pub safe: Histogram,
    /// The photos that two archives had, and that two sites never showed. A plant lets go of an archived photo, which
    /// may be before anybody asks.
    pub only_archived: u64,
    /// The photos that were neither at two sites nor in two archives.
    pub never: u64,
}

pub fn are_untimed(records: &[Record]) -> bool {
    records.iter().any(|record| matches!(record, Record::PhotosUntimed { .. }))
}

/// When one photo was first seen at each site, and in the archives.
#[derive(Clone, Default)]
struct Sightings<'a> {
    at_sites_us: BTreeMap<&'a str, i64>,
    archived_us: Option<i64>,
}

impl<'a> Sightings<'a> {
    fn see(&mut self, site: &'a str, at_us: i64) {
        self.at_sites_us.entry(site).and_modify(|us| *us = at_us.min(*us)).or_insert(at_us);
    }
}

impl PhotoTimes {
    pub fn new(plan: &Plan, workload: &Workload, records: &[Record]) -> PhotoTimes {
        let mut times = PhotoTimes::default();
        if are_untimed(records) {
            return times;
        }
        let site = |plant: u32| if plan.has_several_sites() { plan.site(plant) } else { plant.to_string() };
        let sites = Vec::from_iter((0..plan.shape.plants).map(site));
        let archive_sites = if plan.has_several_sites() { &plan.archives.sites[..] } else { &[] };
        let mut all = vec![Sightings::default(); workload.photo_count() as usize];
        for record in records {
            let (plant, at_us, photos) = match record {
                Record::PhotosHeld { plant, at_us, photos } => (Some(*plant as usize), *at_us, photos),
                Record::PhotosArchived { at_us, photos } => (None, *at_us, photos),
                _ => continue,
            };
            for photo in photos {
                let Some(seen) = all.get_mut(*photo as usize) else { continue };
                if let Some(plant) = plant {
                    sites.get(plant).into_iter().for_each(|site| seen.see(site, at_us));
                } else {
                    archive_sites.iter().for_each(|site| seen.see(site, at_us));
                    seen.archived_us = Some(seen.archived_us.map_or(at_us, |us| us.min(at_us)));
                }
            }
        }
        let stops_us = stops_us(plan, records).into_iter().filter(|(node, _)| matches!(node, Node::Plant(_)));
        let (needed, stop_us) = (sites.len().min(2), stops_us.map(|(_, stop_us)| stop_us).min());
        for (photo, seen) in (0..).zip(all) {
            let mut firsts_us = Vec::from_iter(seen.at_sites_us.into_values());
            firsts_us.sort_unstable();
            let at_two_sites_us = firsts_us.get(needed - 1).copied();
            let archived_us = seen.archived_us.filter(|_| plan.archives.count() >= 2);
            let safe_us = at_two_sites_us.into_iter().chain(archived_us).min();
            times.never += u64::from(safe_us.is_none());
            times.only_archived += u64::from(safe_us.is_some() && at_two_sites_us.is_none());
            let due_us = workload.photo_due_us(photo);
            for (histogram, at_us) in [(&mut times.at_two_sites, at_two_sites_us), (&mut times.safe, safe_us)] {
                if let Some(at_us) = at_us.or(stop_us.filter(|stop_us| *stop_us > due_us)) {
                    histogram.add(at_us - due_us);
                }
            }
        }
        times
    }

    /// `None` if over 1% of the photos were only seen archived, since nothing then shows the 99th percentile.
    pub fn at_two_sites_p99_s(&self) -> Option<f64> {
        self.at_two_sites.percentile_s(99).filter(|_| self.only_archived * 100 <= self.safe.count())
    }
}

/// Each photo reached two sites or two archives, and each plant read back the photos of its slices.
pub fn check(plan: &Plan, workload: &Workload, records: &[Record]) -> Vec<String> {
    let never = PhotoTimes::new(plan, workload, records).never;
    let mut wrong = Vec::from_iter((never > 0).then(|| format!("{never} photos were never found at two sites")));
    let read: BTreeMap<u32, u64> = pick(records, |record| match record {
        Record::PhotosRead { plant, count } => Some((*plant, *count)),
        _ => None,
    });
    let (shape, mut by_slice) = (&plan.shape, BTreeMap::<u32, u64>::new());
    for (shift, tablet) in (0..shape.shifts).flat_map(|it| (0..shape.tablets).map(move |tablet| (it, tablet))) {
        for visit in if shape.photos > 0 { workload.visits(shift, tablet) } else { Vec::new() } {
            *by_slice.entry(visit.part.slice(plan.slice_count())).or_default() += u64::from(visit.photos);
        }
    }
    for plant in shape.survivors() {
        let slices: BTreeSet<u32> = plan.slices(plant);
        let planned: u64 = slices.iter().filter_map(|slice| by_slice.get(slice)).sum();
        let found = read.get(&plant).copied().unwrap_or(0);
        wrong.extend((found != planned).then(|| format!("plant {plant} read back {found} of its {planned} photos")));
    }
    wrong
}
