//! The list of `status --tablets`: each tablet's last contact, build, delivery and refusal.

use super::builds::{ask_for_roll_call, build_name};
use super::{Format, number};
use crate::client::Client;
use crate::output::{duration, items, table, words};
use anyhow::{Result, ensure};
use serde_json::{Value, json};
use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use twinlaw_history::{Decree, Role, WriterId};
use twinlaw_runtime::TabletContact;
use twinlaw_runtime::folder::FleetFolder;

/// Prints the node's writers. At a ready plant they come with `tablets`, which has the contacts of every plant in reach.
pub(super) fn list(node: &Client, fleet: Option<&Path>, format: Format) -> Result<()> {
    let (status, mut known) = (node.get("/v1/status")?.json()?, format.checked(node.get("/v1/writers"))?.json()?);
    let has_contacts = status["role"] == "plant" && status["ready"] == true && status.get("finalised").is_some();
    let roll_call = has_contacts.then(|| ask_for_roll_call(node)).transpose()?;
    let mut tablets = roll_call.map(|it| it.tablets).unwrap_or_default();
    let mut listed = BTreeSet::from_iter(tablets.iter().map(|tablet| tablet.writer));
    for writer in items(&known["writers"]).iter().filter(|writer| writer["role"] == "tablet") {
        let id = serde_json::from_value(writer["writer"].clone())?;
        let is_unlisted = listed.insert(id) && writer["revoked"] == false;
        tablets.extend(is_unlisted.then(|| TabletContact::unheard(&words(&writer["name"]), id)));
    }
    if let Some(fleet) = fleet.map(FleetFolder::open).transpose()? {
        ensure!(status["fleet"] == fleet.id().to_string(), "the node belongs to another fleet than that folder");
        tablets.extend(enrolled_besides(&fleet, listed)?);
    }
    let deliveries = deliveries(&known);
    let delivery = |tablet: &TabletContact| deliveries.get(&tablet.writer.to_string());
    let silence = |tablet: &TabletContact| tablet.silent_ms.or(delivery(tablet).map(|it| it.0)).unwrap_or(u64::MAX);
    tablets.sort_by_cached_key(|tablet| (std::cmp::Reverse(silence(tablet)), tablet.name.clone()));
    known["tablets"] = json!(tablets);
    format.print(&known, |_| match tablets.is_empty() {
        true => vec!["this node knows of no tablet".into()],
        false => table(tablets.iter().map(|tablet| describe(tablet, delivery(tablet)))),
    })
}

/// The tablets in a fleet's folder that are neither `listed` nor revoked.
pub(super) fn enrolled_besides(fleet: &FleetFolder, mut listed: BTreeSet<WriterId>) -> Result<Vec<TabletContact>> {
    listed.extend(fleet.decrees()?.iter().filter_map(Decree::revoked));
    let unlisted =
        fleet.all_enrolled()?.into_iter().filter(|it| it.role() == Role::Tablet && !listed.contains(&it.id()));
    Ok(unlisted.map(|it| TabletContact::unheard(it.name(), it.id())).collect())
}

/// By writer, how long ago it last delivered history, and to which plant.
fn deliveries(known: &Value) -> BTreeMap<String, (u64, String)> {
    let delivery = |writer: &Value| {
        let ago_ms = number(&known["now_ms"]).saturating_sub(number(&writer["witness"]["at_ms"]));
        (words(&writer["writer"]), (ago_ms, words(&writer["witness"]["by"])))
    };
    items(&known["writers"]).iter().filter(|writer| writer["witness"].is_object()).map(delivery).collect()
}

fn describe(tablet: &TabletContact, delivery: Option<&(u64, String)>) -> [String; 5] {
    let contact = tablet.silent_ms.zip(tablet.plant.as_ref());
    let refusal =
        tablet.refusal.as_ref().map(|it| format!("refused {} ago at {}: {}", duration(it.ago_ms), it.plant, it.reason));
    [
        tablet.name.clone(),
        contact.map_or("no call known".into(), |(ago_ms, plant)| format!("called {plant} {} ago", duration(ago_ms))),
        format!("build {}", build_name(tablet.build, tablet.version.as_deref())),
        delivery.map_or("no delivery known".into(), |(ago_ms, plant)| {
            format!("delivered to {plant} {} ago", duration(*ago_ms))
        }),
        refusal.unwrap_or_default(),
    ]
}
