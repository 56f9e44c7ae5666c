//! In a *roll call* a plant asks every other plant for its build and its contacts. Finalising a fleet rests on that.
//!
//! An old plant is not asked, since its link shows what it is. Each answer has its giver's time, so wrong clocks do not matter.

use super::{Contact, Contacts, VERSION};
use crate::message::Message;
use crate::{LinkId, Node, Reply};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use twinlaw_history::{FleetId, Role, WriterId, cbor_struct};

/// How long the plants are given to answer.
pub(super) const WAIT_MS: u64 = 5_000;
const PAGE_CONTACTS: usize = 2_048;

/// One page of a plant's answer.
#[derive(Debug, Clone)]
pub(crate) struct Presence {
    pub(super) version: String,
    pub(super) now_ms: i64,
    pub(super) since_ms: i64,
    pub(super) contacts: Vec<(WriterId, Contact)>,
    pub(super) is_last: bool,
}
cbor_struct!(Presence { version, now_ms, since_ms, contacts, is_last });

/// Which formats a node's program reads.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Build {
    /// Those of a finalised fleet.
    New,
    Old,
    /// A plant has not answered, or a tablet has called no plant that has.
    Unknown,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct RollCall {
    pub fleet: FleetId,
    pub now_ms: i64,
    pub finalised: bool,
    /// This plant, and each other that is neither revoked nor retired, by name.
    pub plants: Vec<PlantBuild>,
    /// Those that are not revoked, the longest silent first.
    pub tablets: Vec<TabletContact>,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct PlantBuild {
    pub name: String,
    pub writer: WriterId,
    pub build: Build,
    pub version: Option<String>,
    /// For how long it has kept its tablets' contacts, since its last rollback, wipe or restore.
    pub watched_ms: Option<u64>,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct TabletContact {
    pub name: String,
    pub writer: WriterId,
    /// As of its last call.
    pub build: Build,
    pub version: Option<String>,
    /// How long ago that was, and at which plant.
    pub silent_ms: Option<u64>,
    pub plant: Option<String>,
    pub refusal: Option<TabletRefusal>,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct TabletRefusal {
    pub ago_ms: u64,
    pub plant: String,
    pub reason: String,
}

impl TabletContact {
    /// A tablet that no plant has heard from.
    pub fn unheard(name: &str, writer: WriterId) -> TabletContact {
        let (version, silent_ms, plant, refusal) = Default::default();
        TabletContact { name: name.to_owned(), writer, build: Build::Unknown, version, silent_ms, plant, refusal }
    }
}

/// What one roll call has so far.
struct Gathering {
    until_ms: u64,
    asked: BTreeSet<LinkId>,
    plants: BTreeMap<WriterId, PlantBuild>,
    tablets: BTreeMap<WriterId, TabletContact>,
    reply: Reply<RollCall>,
}

impl Gathering {
    /// Asks on each link that has opened since the last call, since a plant that has just started may not be linked yet.
    fn ask(&mut self, node: &mut Node, number: u64) {
        for id in node.mesh().to_vec() {
            let Some(link) = node.link(id).filter(|_| self.asked.insert(id)) else { continue };
            match self.plants.get_mut(&link.peer.id()) {
                Some(plant) if link.ends.is_old => plant.build = Build::Old,
                Some(_) => node.send(id, &Message::RollCall(number)),
                None => {}
            }
        }
    }

    fn add(&mut self, plant: WriterId, Presence { version, now_ms, since_ms, contacts, is_last }: Presence) {
        let Some(plant) = self.plants.get_mut(&plant) else { return };
        // A time that has yet to come counts as now, which is the safe side for finalising.
        let ago_ms = |at_ms: i64| u64::try_from(now_ms.saturating_sub(at_ms)).unwrap_or(0);
        // A plant stays old if any of its clones is.
        if is_last && plant.build != Build::Old {
            (plant.build, plant.version, plant.watched_ms) = (Build::New, Some(version), Some(ago_ms(since_ms)));
        }
        for (writer, Contact { name, at_ms, is_old, version, refusal }) in contacts {
            let tablet = self.tablets.entry(writer).or_insert_with(|| TabletContact::unheard(&name, writer));
            if tablet.silent_ms.is_none_or(|silent_ms| ago_ms(at_ms) < silent_ms) {
                (tablet.silent_ms, tablet.plant) = (Some(ago_ms(at_ms)), Some(plant.name.clone()));
                (tablet.build, tablet.version) = (if is_old { Build::Old } else { Build::New }, version);
            }
            let refusal = refusal.map(|(at_ms, reason)| TabletRefusal {
                ago_ms: ago_ms(at_ms),
                plant: plant.name.clone(),
                reason,
            });
            tablet.refusal = tablet.refusal.take().into_iter().chain(refusal).min_by_key(|it| it.ago_ms);
        }
    }

    fn end(mut self, node: &Node) {
        let log = node.snapshot();
        for tablet in log.enrolments().filter(|it| it.role() == Role::Tablet) {
            self.tablets.entry(tablet.id()).or_insert_with(|| TabletContact::unheard(tablet.name(), tablet.id()));
        }
        log.revoked().for_each(|writer| _ = self.tablets.remove(&writer));
        let (mut plants, mut tablets) =
            (Vec::from_iter(self.plants.into_values()), Vec::from_iter(self.tablets.into_values()));
        plants.sort_by(|a, b| a.name.cmp(&b.name));
        let silence = |tablet: &TabletContact| tablet.silent_ms.unwrap_or(u64::MAX);
        tablets.sort_by(|a, b| silence(b).cmp(&silence(a)).then(a.name.cmp(&b.name)));
        let (fleet, now_ms, finalised) = (log.fleet(), node.wall_ms(), log.is_finalised());
        (self.reply)(Ok(RollCall { fleet, now_ms, finalised, plants, tablets }));
    }
}

#[derive(Default)]
pub(crate) struct RollCalls {
    begun: u64,
    open: BTreeMap<u64, Gathering>,
}

impl RollCalls {
    /// `own` is this plant's answer, and `others` are the plants that are neither revoked nor retired.
    pub fn begin(
        &mut self,
        node: &mut Node,
        own: Vec<Presence>,
        others: &BTreeMap<WriterId, String>,
        reply: Reply<RollCall>,
    ) {
        let me = (node.me(), node.host().identity().enrolment().name().to_owned());
        let unheard = |(writer, name)| {
            (writer, PlantBuild { name, writer, build: Build::Unknown, version: None, watched_ms: None })
        };
        let plants = BTreeMap::from_iter(others.clone().into_iter().chain([me]).map(unheard));
        self.begun += 1;
        let mut gathering = Gathering {
            until_ms: node.now_ms() + WAIT_MS,
            asked: BTreeSet::new(),
            plants,
            tablets: BTreeMap::new(),
            reply,
        };
        own.into_iter().for_each(|page| gathering.add(node.me(), page));
        self.open.insert(self.begun, gathering);
        self.sweep(node);
    }

    pub fn on_presence(&mut self, node: &mut Node, id: LinkId, number: u64, presence: Presence) {
        let (Some(gathering), Some(link)) = (self.open.get_mut(&number), node.link(id)) else { return };
        gathering.add(link.peer.id(), presence);
        self.sweep(node);
    }

    /// Ends each roll call that has no more to wait for.
    pub fn sweep(&mut self, node: &mut Node) {
        self.open.iter_mut().for_each(|(number, gathering)| gathering.ask(node, *number));
        let has_all = |it: &Gathering| it.plants.values().all(|plant| plant.build != Build::Unknown);
        let over = self.open.extract_if(.., |_, it| node.now_ms() >= it.until_ms || has_all(it));
        over.for_each(|(_, gathering)| gathering.end(node));
    }
}

impl Contacts {
    /// This plant's answer to a roll call.
    pub fn presence(&mut self, node: &Node) -> Vec<Presence> {
        self.note_links(node);
        let all = Vec::from_iter(self.contacts.clone());
        let page = |contacts: &[_], is_last| Presence {
            version: VERSION.to_owned(),
            now_ms: node.wall_ms(),
            since_ms: self.since_ms,
            contacts: contacts.to_vec(),
            is_last,
        };
        all.chunks(PAGE_CONTACTS).map(|contacts| page(contacts, false)).chain([page(&[], true)]).collect()
    }
}
