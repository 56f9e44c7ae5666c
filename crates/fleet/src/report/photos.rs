//! How long photos took to reach two sites, and whether all were read back.

use std::collections::{BTreeMap, BTreeSet};

use super::check::pick;
use super::unanswered::stops_us;
use crate::plan::Plan;
use crate::records::{Histogram, Record};
use crate::workload::{Node, Workload};

/// It is empty if the plants' program cannot say which photos it holds.
#[derive(Default)]
pub struct PhotoTimes {
    /// From a tablet's reconnect until its photo was at two sites. In a fleet with one site, two plants count as two.
    /// So do two archives, since a plant lets go of a photo once they have it, which may be before anybody asks.
    pub at_two_sites: Histogram,
    /// The photos that never were. Each counts as lasting until the first plant's host stopped.
    pub never: u64,
}

pub fn are_untimed(records: &[Record]) -> bool {
    records.iter().any(|record| matches!(record, Record::PhotosUntimed { .. }))
}

impl PhotoTimes {
    pub fn new(plan: &Plan, workload: &Workload, records: &[Record]) -> PhotoTimes {
        let mut times = PhotoTimes::default();
        if are_untimed(records) {
            return times;
        }
        let place = |plant: u32| if plan.has_several_sites() { plan.site(plant) } else { plant.to_string() };
        let places = Vec::from_iter((0..plan.shape.plants).map(place));
        let mut first_us = vec![BTreeMap::<&str, i64>::new(); workload.photo_count() as usize];
        for record in records {
            let Record::PhotosHeld { plant, at_us, photos } = record else { continue };
            for photo in photos {
                let Some((firsts, place)) = first_us.get_mut(*photo as usize).zip(places.get(*plant as usize)) else {
                    continue;
                };
                firsts.entry(place).and_modify(|us| *us = *at_us.min(us)).or_insert(*at_us);
            }
        }
        let mut archived_us = vec![None::<i64>; first_us.len()];
        for record in records.iter().filter(|_| plan.archives.count() >= 2) {
            let Record::PhotosArchived { at_us, photos } = record else { continue };
            for photo in photos {
                let Some(first_us) = archived_us.get_mut(*photo as usize) else { continue };
                *first_us = Some(first_us.map_or(*at_us, |us| us.min(*at_us)));
            }
        }
        let stops_us = stops_us(plan, records).into_iter().filter(|(node, _)| matches!(node, Node::Plant(_)));
        let (needed, stop_us) = (places.len().min(2), stops_us.map(|(_, stop_us)| stop_us).min());
        for (photo, (firsts, archived_us)) in (0..).zip(first_us.into_iter().zip(archived_us)) {
            let mut firsts = Vec::from_iter(firsts.into_values());
            firsts.sort_unstable();
            let reached_us = firsts.get(needed - 1).copied().into_iter().chain(archived_us).min();
            let due_us = workload.photo_due_us(photo);
            times.never += u64::from(reached_us.is_none());
            if let Some(at_us) = reached_us.or(stop_us.filter(|stop_us| *stop_us > due_us)) {
                times.at_two_sites.add(at_us - due_us);
            }
        }
        times
    }
}

/// Each photo reached two sites, and each plant read back the photos of its slices.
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
