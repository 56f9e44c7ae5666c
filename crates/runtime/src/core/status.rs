//! What a node says of itself.

use super::Core;
use crate::{ArchiveStatus, BudgetStatus, InRole, Replica, Reply, Result, Tablet};
use serde::Serialize;
use std::collections::BTreeSet;
use twinlaw_exchange::{self as exchange, Class};
use twinlaw_history::{FleetId, Hash, Role, Tip, WriterId};
use twinlaw_ordered::{Plant, PlantCore};
use twinlaw_replica::replica::describe_loss;
use twinlaw_replica::replica::room::days_left;
use twinlaw_store::{Loss, Snapshot};

#[derive(Debug, Clone, Serialize)]
pub struct Status {
    pub name: String,
    pub role: Role,
    /// The build's.
    pub version: &'static str,
    pub fleet: FleetId,
    pub writer: WriterId,
    pub ready: bool,
    /// Why a plant is not ready.
    pub waiting_for: Option<String>,
    pub start_alone: bool,
    /// The fleet has switched on a schema that this build cannot read.
    pub releases_stopped: bool,
    /// It holds the decree after which a fleet writes what releases before 0.3.0 cannot read.
    pub finalised: bool,
    /// The plants that have not been heard lately, while they are so many that releases wait. Otherwise it is empty.
    pub out_of_touch_with: Vec<String>,
    /// Whether this is a plant that counts, and the plants that do.
    pub counts: bool,
    pub counted_plants: BTreeSet<String>,
    /// The plants that this one must still hear before it counts.
    pub joining_awaits: BTreeSet<String>,
    /// Any other reason why this plant does not count or others still do, and what ends that.
    pub counting_problem: Option<String>,
    pub entries: u64,
    pub history_hash: Hash,
    pub log_bytes: u64,
    pub index_bytes: u64,
    /// The room that is left for the store, if its disk can tell.
    pub disk_free_bytes: Option<u64>,
    /// How long that room lasts if a plant's log grows as it has since the plant became ready, and none is dropped.
    pub disk_days_left: Option<f64>,
    /// Why the disk keeps this node from saving history, if it does.
    pub disk_problem: Option<String>,
    /// None unless this is a plant with an archive.
    pub archive: Option<ArchiveStatus>,
    /// At a plant with no archive, why those of the other plants may have history that it lacks.
    pub unasked_archives: Option<String>,
    /// None at a plant.
    pub budget: Option<BudgetStatus>,
    /// A tablet's entries and photos that no plant is known to have saved.
    pub unsent: u64,
    pub keepers: Vec<String>,
    /// The name of a ready plant's site, as it was given or found.
    pub site: Option<String>,
    /// Orders that have no answer yet.
    pub orders_waiting: usize,
    pub forks: Vec<Fork>,
    /// Photos that entries cite and that a plant has yet to fetch, up to 10,000. One that keeps photos apart leaves out
    /// those that another plant in reach holds.
    pub photos_missing: usize,
    /// Photos that a plant keeps in files of their own until the archives have them.
    pub photos_unarchived: usize,
    /// Parts of the log that are damaged and not mended yet.
    pub damage: Vec<String>,
    pub recovery: Recovery,
    #[serde(flatten)]
    pub exchange: exchange::Status,
}

/// What has been found wrong on the disk, and dealt with. Losses stay across restarts, and the counts are this start's.
#[derive(Debug, Clone, Default, Serialize)]
pub struct Recovery {
    /// Bytes at the end of the log that were never acknowledged, and were dropped.
    pub torn_bytes: u64,
    /// Where the log was damaged. What was there must come from peers.
    pub cut_at: Option<u64>,
    pub repaired_bits: u64,
    /// What a tablet could not read of its journal, or had to change in it.
    pub journal: Vec<String>,
    /// What the log, the shelf and the notes have lost.
    pub losses: Vec<String>,
}

impl Recovery {
    pub fn of(replica: &Replica) -> Result<Recovery> {
        let others = Vec::from_iter(replica.losses()?.into_iter().filter(|loss| loss.place() != "journal"));
        Ok(Recovery {
            torn_bytes: replica.store().recovery().torn_bytes,
            cut_at: others.iter().find(|loss| loss.place() == "log").map(Loss::position),
            repaired_bits: replica.store().repaired_bits(),
            journal: Tablet::of(replica).map_or(Ok(Vec::new()), Tablet::journal_losses)?,
            losses: others.iter().map(describe_loss).chain(replica.want_of_room()).collect(),
        })
    }
}

/// A chain with more than one tip: its writer was restored or cloned.
#[derive(Debug, Clone, Serialize)]
pub struct Fork {
    pub name: String,
    pub writer: WriterId,
    pub tips: Vec<Tip>,
}

fn name(snapshot: &Snapshot, writer: WriterId) -> String {
    snapshot.enrolment(writer).map_or_else(|| writer.to_string(), |enrolment| enrolment.name().to_owned())
}

impl Core {
    /// Fails while this is a plant whose disk has stopped answering.
    pub fn require_commits_to_end(&mut self) -> Result<()> {
        let stall = self.exchange().unfit().filter(|unfit| *unfit == exchange::Unfit::Stalled);
        stall.map_or(Ok(()), |cause| Err(crate::Error::new(crate::Code::Storage, cause.to_string())))
    }

    pub fn status(&mut self, reply: Reply<Status>) {
        let plant = self.plant().map(PlantCore::status).unwrap_or_default();
        let (replica, budget) = (self.replica().clone(), self.tablet().map(|tablet| tablet.budget_status()));
        let stall = self.require_commits_to_end().err().map(|error| error.to_string());
        let exchange = self.exchange();
        let (snapshot, enrolment) = (replica.store().snapshot(), replica.identity().enrolment());
        let is_plant = enrolment.role() == Role::Plant;
        let mut status = Status {
            name: enrolment.name().to_owned(),
            role: enrolment.role(),
            version: env!("CARGO_PKG_VERSION"),
            fleet: enrolment.fleet(),
            writer: enrolment.id(),
            ready: replica.is_ready(),
            waiting_for: replica.waiting_for(),
            start_alone: plant.start_alone,
            releases_stopped: replica.releases_stopped(),
            finalised: replica.store().snapshot().is_finalised(),
            out_of_touch_with: plant.out_of_touch_with,
            counts: exchange.counts(),
            counted_plants: plant.counted_plants,
            counting_problem: exchange.counting_trouble(),
            joining_awaits: exchange.awaited_to_count(),
            entries: 0,
            history_hash: Hash::default(),
            log_bytes: snapshot.log_bytes(),
            index_bytes: snapshot.index_bytes(),
            disk_free_bytes: None,
            disk_days_left: None,
            disk_problem: None,
            archive: plant.archive,
            unasked_archives: plant.unasked_archives,
            budget,
            unsent: 0,
            keepers: plant.keepers,
            site: plant.site,
            orders_waiting: plant.orders_waiting,
            forks: Vec::new(),
            photos_missing: exchange.photos_missing(if is_plant { 10_000 } else { 0 }),
            photos_unarchived: replica.store().photos().count(),
            damage: replica.store().damage().iter().map(ToString::to_string).collect(),
            recovery: Recovery::default(),
            exchange: exchange.status(),
        };
        let (now_ms, started_ms) = exchange.wall_times_ms();
        let grown = plant.grown;
        let complete = move |replica: &Replica| {
            (status.entries, status.history_hash) = replica.entries_and_hash()?;
            status.disk_problem = stall.or_else(|| replica.disk_problem());
            status.recovery = Recovery::of(replica)?;
            if let Some(budget) = &mut status.budget {
                budget.used_bytes = replica.used_bytes()?;
                budget.over.take_if(|_| budget.used_bytes <= budget.budget_bytes);
            }
            // A round of the archive may take long, and its figure is from its start.
            if let Some((archive, plant)) = status.archive.as_mut().zip(Plant::of(replica)) {
                archive.store_bytes = plant.kept_bytes()?;
            }
            status.disk_free_bytes = replica.store().disk_free_bytes();
            status.disk_days_left =
                status.disk_free_bytes.zip(grown).and_then(|(free, (bytes, ms))| days_left(free, bytes, ms));
            if let Some(tablet) = Tablet::of(replica) {
                status.unsent = tablet.unsent(&status.exchange.delivered)?;
                let since_ms = (status.unsent > 0).then(|| tablet.unsent_since_ms(status.unsent).unwrap_or(started_ms));
                let plants = status.exchange.peers.iter_mut().filter(|peer| peer.role != Some(Role::Tablet));
                plants.for_each(|peer| peer.set_behind(since_ms, Some(status.unsent), now_ms));
            }
            status.forks =
                snapshot.forks().map(|(writer, tips)| Fork { name: name(&snapshot, writer), writer, tips }).collect();
            Ok(status)
        };
        // A tablet's history hash may have to load lanes. A plant's is at hand, and must come also under load.
        self.lone_job(if is_plant { Class::Urgent } else { Class::Heavy }, complete, reply);
    }
}
