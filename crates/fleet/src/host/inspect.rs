//! Reading back trails and readings, and tallying them for the report to compare.

use std::borrow::Cow;
use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use futures_util::{StreamExt, TryStreamExt, stream};
use serde::Deserialize;
use twinlaw_history::PhotoId;

use super::api::{Api, Reading};
use super::{Share, photos, tablets};
use crate::records::{PartSet, PatchFields, Record, Tally};
use crate::workload::inspection::Length;
use crate::workload::orders::KEY_PREFIX;
use crate::workload::{Node, Part};

/// Parts being read back from one plant at once. A dropped part costs round trips to an archive, and a plant overlaps
/// dozens of those.
const READS_IN_FLIGHT_MAX: usize = 64;
const PROGRESS_PERIOD: Duration = Duration::from_secs(15);

/// The fields of a trail's line that are checked. Text is borrowed where it has no escapes.
#[derive(Deserialize)]
struct Line<'a> {
    id: &'a str,
    writer: &'a str,
    kind: &'a str,
    at: Option<jiff::Timestamp>,
    by: Option<&'a str>,
    characteristic: Option<&'a str>,
    value: Option<&'a str>,
    unit: Option<&'a str>,
    gauge: Option<&'a str>,
    text: Option<Cow<'a, str>>,
    attachment: Option<Attachment>,
    key: Option<&'a str>,
    order: Option<&'a str>,
    verdict: Option<&'a str>,
    #[serde(borrow, default)]
    steps: Vec<StepLine<'a>>,
}

#[derive(Deserialize)]
struct Attachment {
    photo: PhotoId,
}

#[derive(Deserialize)]
struct StepLine<'a> {
    part: &'a str,
    assembly: Option<&'a str>,
}

/// What one trail holds of this run's writes. The earlier history is passed over.
#[derive(Default)]
struct Trail {
    lines: u64,
    writers: BTreeMap<Node, Tally>,
    /// A destroyed site's last orders, by key. They are not among the `writers`' tallies.
    last_orders: BTreeMap<String, Tally>,
    has_failure: bool,
    photos: Vec<PhotoId>,
}

impl Trail {
    fn parse(share: &Share, part: Part, bytes: &[u8]) -> Result<Trail> {
        let (name, mut trail) = (part.to_string(), Trail::default());
        let mut keys = HashMap::new();
        for line in std::str::from_utf8(bytes)?.lines() {
            let line: Line<'_> =
                serde_json::from_str(line).with_context(|| format!("in the trail of {part}: {line}"))?;
            trail.lines += 1;
            match (share.writers.get(line.writer).copied(), line.kind) {
                (Some(node @ Node::Tablet(_)), _) => {
                    let Line { id, kind, by, characteristic, value, unit, gauge, .. } = line;
                    let photo = line.attachment.map(|attachment| attachment.photo);
                    trail.photos.extend(photo);
                    let photo = photo.map(|id| id.to_string());
                    let optional = [by, characteristic, value, unit, gauge, line.text.as_deref(), photo.as_deref()];
                    let at_ms = line.at.map_or(0, jiff::Timestamp::as_millisecond);
                    let fields = PatchFields { part: &name, id, kind, at_ms, optional };
                    *trail.writers.entry(node).or_default() += Tally::patch(&fields);
                    let limits = characteristic.and_then(|name| share.workload.drawing(part).characteristic(name));
                    trail.has_failure |= limits.zip(value.and_then(Length::parse)).is_some_and(|(c, v)| !c.admits(v));
                }
                // An install that settles a contest is also written in the losing lane, which its sender cannot know.
                (Some(_), "submission") if line.steps.iter().any(|s| s.part == name || s.assembly == Some(&name)) => {
                    keys.extend(line.order.zip(line.key.filter(|key| key.starts_with(KEY_PREFIX))));
                }
                (Some(node), "receipt") if !matches!(part, Part::End(_)) => {
                    if let Some((order, key)) = line.order.and_then(|order| keys.get_key_value(order)) {
                        let verdict = line.verdict.unwrap_or_default();
                        let sum = match share.last_orders.0.contains(*key) {
                            true => trail.last_orders.entry((*key).into()).or_default(),
                            false => trail.writers.entry(node).or_default(),
                        };
                        *sum += Tally::order(&name, key, order, verdict);
                    }
                }
                _ => {}
            }
        }
        Ok(trail)
    }
}

/// Checks the first reading that a plant gave of a part that it was watched for. A first article vouches for its
/// whole shift, so the shift's first part, which was recorded hours before it, must be there too.
pub async fn check_probe(share: &Share, api: &Api, part: Part, bytes: &[u8]) -> Result<()> {
    let reading: Reading = api.parse(bytes)?;
    match part {
        Part::HoldProbe { .. } if reading.status != "held" => {
            share.wrong(format!("{} first shows {part} as {}, not as held", api.node, reading.status));
        }
        Part::FirstArticle { shift, tablet } if tablet < share.plan.shape.tablets => {
            let ((first, first_entries), last_entries) = share.workload.ends_of_shift(shift, tablet);
            // This runs on the plant's cores for every shift, so lines are only counted. They are compared at the end.
            let writer = share.writer_ids.get(&Node::Tablet(tablet));
            let field = format!(r#""writer":"{}""#, writer.context("a tablet has no key")?);
            let trail = api.trail(first).await?.unwrap_or_default();
            let found = memchr::memmem::find_iter(&trail, &field).count() as u64;
            if reading.entries < u64::from(last_entries) || found < u64::from(first_entries) {
                share.wrong(format!("{} showed only a part of {}'s shift {shift}", api.node, Node::Tablet(tablet)));
            }
        }
        _ => {}
    }
    Ok(())
}

/// Reads back each of this host's plants, on its slices of the parts. The fleet must be quiet.
pub async fn inspect_plants(share: &Arc<Share>) -> Result<()> {
    if !share.holds_plants() {
        return Ok(());
    }
    let touched: Arc<[Part]> = share.blocking(|share| Ok(share.workload.touched_parts().into_iter().collect())).await?;
    let inspect = |share, plant| {
        let touched = touched.clone();
        async move { inspect_plant(&share, plant, &touched).await }
    };
    share.each(share.survivors(), inspect).await
}

/// Syncs each of this host's tablets that recorded a shift, and reads its work list. The fleet must be quiet.
pub async fn inspect_tablets(share: &Arc<Share>) -> Result<()> {
    let tablets = share.host.tablets.iter().copied().filter(|&tablet| tablet < share.plan.shape.tablets);
    share.each(tablets, async |share, tablet| inspect_tablet(&share, tablet).await).await
}

async fn inspect_plant(share: &Arc<Share>, plant: u32, touched: &[Part]) -> Result<()> {
    let (api, count, slices) = (share.api(Node::Plant(plant)), share.plan.slice_count(), share.plan.slices(plant));
    let tablets = (0..share.plan.shape.tablets).filter(|&tablet| share.workload.final_home(tablet) == plant);
    let lists = stream::iter(Vec::from_iter(tablets)).map(|tablet| read_worklist(share, &api, tablet));
    lists.buffer_unordered(READS_IN_FLIGHT_MAX).try_collect::<()>().await?;
    let mut readings: BTreeMap<u32, Tally> = slices.iter().map(|&slice| (slice, Tally::default())).collect();
    let (mut writers, mut last_orders) = (BTreeMap::<Node, Tally>::new(), BTreeMap::<String, Tally>::new());
    let parts: Vec<Part> = touched.iter().copied().filter(|part| slices.contains(&part.slice(count))).collect();
    let (total, mut done, mut said_at) = (parts.len(), 0, Instant::now());
    let mut parts =
        stream::iter(parts).map(|part| inspect_part(share, &api, part)).buffer_unordered(READS_IN_FLIGHT_MAX);
    let mut photos = 0;
    while let Some((part, reading, trail)) = parts.try_next().await? {
        done += 1;
        if said_at.elapsed() > PROGRESS_PERIOD {
            share.say(format_args!("{} has read back {done} of its {total} parts", api.node));
            said_at = Instant::now();
        }
        photos += trail.photos.len() as u64;
        *readings.entry(part.slice(count)).or_default() += reading;
        trail.writers.into_iter().for_each(|(writer, tally)| *writers.entry(writer).or_default() += tally);
        trail.last_orders.into_iter().for_each(|(key, tally)| *last_orders.entry(key).or_default() += tally);
    }
    for (slice, readings) in readings {
        share.journal.add(Record::Read { node: api.node, parts: PartSet::Slice(slice), readings });
    }
    share.journal.add(Record::PhotosRead { plant, count: photos });
    share.journal.add(Record::Found { plant, slices, writers, last_orders });
    Ok(())
}

async fn inspect_part(share: &Arc<Share>, api: &Api, part: Part) -> Result<(Part, Tally, Trail)> {
    let (Some(bytes), Some(trail)) = (api.reading(part, "").await?, api.trail(part).await?) else {
        // Only orders write to an assembly. If one of those was answered, the tallies miss it.
        let may_be_given_up = share.plan.checking.give_up_s.is_some() && matches!(part, Part::Assembly(_));
        if !may_be_given_up && !share.last_orders.1.contains(&part) {
            share.wrong(format!("{} does not know {part}", api.node));
        }
        return Ok((part, Tally::default(), Trail::default()));
    };
    let reader = api.clone();
    let check = move |share: &Share| {
        let (reading, trail) = (reader.parse::<Reading>(&bytes)?, Trail::parse(share, part, &trail)?);
        if reading.entries != trail.lines {
            let (node, entries, lines) = (reader.node, reading.entries, trail.lines);
            share.wrong(format!("at {node}, {part} has {entries} entries in its reading and {lines} in its trail"));
        }
        // No order of the run disposes of a measurement, so a failing one stays an open finding.
        if trail.has_failure && !reading.revisions.is_empty() && matches!(&*reading.status, "released" | "in-work") {
            share.wrong(format!("{} reads {part} as {}, though a measurement fails", reader.node, reading.status));
        }
        Ok((part, Tally::reading(&bytes), trail))
    };
    let (part, reading, trail) = share.blocking(check).await?;
    for id in &trail.photos {
        photos::read_back(api, *id).await?.into_iter().for_each(|what| share.wrong(what));
    }
    Ok((part, reading, trail))
}

async fn inspect_tablet(share: &Share, tablet: u32) -> Result<()> {
    let _turn = share.cores.acquire().await?;
    let api = share.api(Node::Tablet(tablet));
    share.expect_call(api.node);
    api.sync(&tablets::final_address(share, tablet)).await?;
    read_worklist(share, &api, tablet).await
}

/// Reads a tablet's last work list, or an even sample of it, on that tablet or on its plant.
async fn read_worklist(share: &Share, api: &Api, tablet: u32) -> Result<()> {
    let worklist = share.workload.worklist(share.plan.shape.shifts, tablet);
    let step = share.plan.tablet_sample_parts().map_or(1, |most| worklist.len().div_ceil(most as usize).max(1));
    let mut readings = Tally::default();
    // From the end, where the shared parts are.
    for part in worklist.into_iter().rev().step_by(step) {
        readings += Tally::reading(&api.reading(part, "").await?.unwrap_or_default());
    }
    share.journal.add(Record::Read { node: api.node, parts: PartSet::WorklistOf(tablet), readings });
    Ok(())
}
