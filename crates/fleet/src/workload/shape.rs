//! The knobs of a workload. Defaults keep the reference shift's proportions at a size that suits one machine.

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};

use crate::days::{sized, working};

/// The characteristics in every inspection plan, and so the measurements that a tablet takes on a part.
pub const CHARACTERISTICS: u32 = 125;
/// The reference shift has this many new patches for each part of the earlier history.
const PATCHES_FOR_EACH_PART: u64 = 150;
const PARTS_MAX: u64 = 100_000_000;
const EARLIER_MAX: u32 = 50_000;
const PLANTS_MAX: u32 = 1_000;

/// What a shift change looks like. Together with the seed it fixes every request of a run.
#[derive(clap::Args, Clone, Debug, PartialEq, Serialize, Deserialize)]
#[command(next_help_heading = "Shape")]
#[serde(deny_unknown_fields)]
pub struct Shape {
    /// Fixes keys, history, patches and orders
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    /// Start from the reference size: 40 plants, 3,000 reconnecting and 3,000 idle tablets, 4,000 orders a second, 600 s
    #[arg(long)]
    pub reference: bool,
    /// The working day, with two plants that lose 35% of their time, one that restarts, and a site on 50 Mbit/s
    // A flag that sets the default of another must come before it.
    #[arg(long, conflicts_with = "destroy_s")]
    pub rough_day: bool,
    /// Start from the working day: file rows, photos, connected tablets and archives. Without --reference it has 6 plants
    #[arg(long, default_value_if("rough_day", "true", "true"))]
    pub working_day: bool,
    /// Start from those 6 plants and their load, without what the working day adds
    #[arg(long, conflicts_with_all = ["reference", "working_day", "rough_day"])]
    pub plain_twin: bool,
    /// Leave the fleet as it is during an upgrade, so that it writes only what the last release reads
    #[arg(long)]
    pub unfinalised: bool,
    /// Plants in the fleet
    #[arg(long, default_value = "4", default_value_if("reference", "true", "40"))]
    #[arg(default_value_if("rough_day", "true", "9"), default_value_ifs(sized(Some("40"), "6")))]
    pub plants: u32,
    /// Tablets that record a shift offline and reconnect
    #[arg(long, default_value = "20", default_value_ifs(sized(Some("3000"), "300")))]
    pub tablets: u32,
    /// Further tablets that run but stay offline
    #[arg(long, default_value = "0", default_value_if("working_day", "true", "0"))]
    #[arg(default_value_if("reference", "true", "3000"))]
    pub idle_tablets: u32,
    /// Further tablets that stay connected and each record one value at a time
    #[arg(long, default_value = "0", default_value_ifs(working(Some("0"), "3000", "300")))]
    pub trickle_tablets: u32,
    /// Time between two values of each of those
    #[arg(long, default_value = "1", default_value_ifs(working(Some("1"), "5", "1")))]
    pub trickle_gap_s: u32,
    /// Measurements in one tablet's shift
    #[arg(long, default_value_t = 50_000)]
    pub patches: u32,
    /// Parts that a tablet measures [default: patches / 125]
    #[arg(long)]
    pub tablet_parts: Option<u32>,
    /// How many of those are drawn from the Zipf ranking and stay on its work list [default: a twentieth]
    #[arg(long)]
    pub shared_parts: Option<u32>,
    /// Put every patch on another part; each part then has one earlier patch and no earlier order by default
    #[arg(long, conflicts_with = "tablet_parts")]
    pub one_patch_a_part: bool,
    /// Parts on a tablet's work list, where that is more than it measures
    #[arg(long, default_value_t = 0)]
    pub worklist_parts: u32,
    /// Tablets that also follow and measure one shared assembly
    #[arg(long, default_value_t = 0)]
    pub assembly_tablets: u32,
    /// Exponent of the ranking that shared parts and the orders' parts are drawn from
    #[arg(long, default_value_t = 0.8)]
    pub zipf: f64,
    /// Share of measurements that are out of tolerance
    #[arg(long, default_value_t = 0.01)]
    pub failure_rate: f64,
    /// Give measurements what inspection files do: uneven times, many digits, long names, limits, fields and a source
    #[arg(long, default_value_if("working_day", "true", "true"))]
    pub file_rows: bool,
    /// Notes in one tablet's shift
    #[arg(long, default_value = "0", default_value_if("working_day", "true", "5"))]
    pub notes: u32,
    /// Length of each note
    #[arg(long, default_value_t = 2_000)]
    pub note_bytes: u32,
    /// How many of the notes carry a photo
    #[arg(long, default_value = "0", default_value_if("working_day", "true", "5"))]
    pub photos: u32,
    /// Size of each photo
    #[arg(long, default_value = "200000", default_value_if("working_day", "true", "1000000"))]
    pub photo_bytes: u32,
    /// Orders a second, over all plants
    #[arg(long, default_value = "500", default_value_ifs(sized(Some("4000"), "4000")))]
    pub order_rate: u32,
    /// Further holds a second, each on a new part, that every plant is watched for
    #[arg(long, default_value_t = 10)]
    pub hold_probe_rate: u32,
    /// How long orders arrive and tablets reconnect
    #[arg(long, default_value = "10", default_value_ifs(sized(Some("600"), "60")))]
    pub duration_s: u32,
    /// Multiply the rates of orders and of reconnects: the same tablets reconnect in that much less time
    #[arg(long, value_name = "FACTOR")]
    #[serde(skip)]
    pub rate_factor: Option<f64>,
    /// All tablets reconnect in the first second
    #[arg(long)]
    pub storm: bool,
    /// The largest plant's share of tablets and orders, where that is above an equal share
    #[arg(long, default_value_t = 0.2)]
    pub largest_share: f64,
    /// Shift changes in a row
    #[arg(long, default_value_t = 1)]
    pub shifts: u32,
    /// Time between shift changes, in which tablets record their next shift
    #[arg(long, default_value = "15", default_value_if("reference", "true", "120"))]
    pub gap_s: u32,
    /// Give each shift change parts of its own, so that earlier ones retire
    #[arg(long)]
    pub new_parts: bool,
    /// With --new-parts, the share of the orders and of the listed parts for which a retired part comes back
    #[arg(long, default_value_t = 0.01)]
    pub returning_share: f64,
    /// Destroy every plant at the largest plant's site, at this second of the run
    #[arg(long, value_name = "SECOND")]
    pub destroy_s: Option<u32>,
    /// The plants at that site, which the plan fills in.
    #[arg(skip)]
    pub doomed_plants: Vec<u32>,
    /// Parts with earlier history [default: tablets * patches / 150, at least 1,000]
    #[arg(long, default_value_ifs(sized(None, "200000")))]
    pub parts: Option<u32>,
    /// Earlier patches on each of those parts
    #[arg(long, default_value = "95", default_value_if("one_patch_a_part", "true", "1"))]
    #[arg(default_value_ifs(sized(Some("95"), "5")))]
    pub earlier_patches: u32,
    /// Earlier orders on each of those parts
    #[arg(long, default_value = "5", default_value_if("one_patch_a_part", "true", "0"))]
    #[arg(default_value_ifs(sized(Some("5"), "1")))]
    pub earlier_orders: u32,
}

impl Shape {
    /// This shape with its `rate_factor` worked in. The duration is rounded down, so the load is never lighter.
    pub fn scaled(mut self) -> Result<Shape> {
        if let Some(factor) = self.rate_factor.take() {
            ensure!((0.01..=1_000.0).contains(&factor), "--rate-factor must be from 0.01 to 1000");
            self.order_rate = (f64::from(self.order_rate) * factor).ceil() as u32;
            self.duration_s = (f64::from(self.duration_s) / factor) as u32;
            ensure!(self.duration_s > 0, "--rate-factor must not exceed --duration-s");
        }
        Ok(self)
    }

    pub fn check(&self) -> Result<()> {
        ensure!((1..=PLANTS_MAX).contains(&self.plants), "--plants must be from 1 to {PLANTS_MAX}");
        ensure!(self.patches > 0 && self.duration_s > 0, "--patches and --duration-s must be at least 1");
        ensure!(self.shifts > 0, "--shifts must be at least 1");
        ensure!((1..=self.duration_s).contains(&self.trickle_gap_s), "--trickle-gap-s must be from 1 to --duration-s");
        ensure!((1..=self.patches).contains(&self.tablet_parts()), "--tablet-parts must be from 1 to --patches");
        ensure!(self.shared_parts() < self.tablet_parts(), "--shared-parts must be fewer than a tablet's parts");
        ensure!((0.0..=2.0).contains(&self.zipf), "--zipf must be from 0 to 2");
        ensure!((0.0..=1.0).contains(&self.failure_rate), "--failure-rate must be from 0 to 1");
        ensure!((0.0..=1.0).contains(&self.largest_share), "--largest-share must be from 0 to 1");
        ensure!(self.photos <= self.notes, "each photo needs a note: --photos must not exceed --notes");
        let photos = self.photos.checked_mul(self.tablets).and_then(|photos| photos.checked_mul(self.shifts));
        ensure!(photos.is_some(), "--photos times --tablets times --shifts must stay below 2^32");
        let earlier = self.earlier_patches.max(self.earlier_orders);
        ensure!(earlier <= EARLIER_MAX, "--earlier-patches and --earlier-orders must be at most {EARLIER_MAX}");
        ensure!(u64::from(self.parts()) <= PARTS_MAX, "--parts must be at most {PARTS_MAX}");
        let fits = !self.new_parts || self.parts().checked_mul(self.shifts.saturating_add(1)).is_some();
        ensure!(fits, "with --new-parts, --parts times --shifts must stay below 2^32");
        ensure!((0.0..=1.0).contains(&self.returning_share), "--returning-share must be from 0 to 1");
        let is_inside = |second| self.shifts == 1 && (1..self.duration_s).contains(&second);
        ensure!(self.destroy_s.is_none_or(is_inside), "--destroy-s must be inside a run of one shift change");
        let needed = 2 * u64::from(self.tablet_parts().max(self.worklist_parts));
        ensure!(u64::from(self.parts()) >= needed, "--parts must be at least {needed}, twice a tablet's work list");
        Ok(())
    }

    /// Whether the run is reported by tenths.
    pub fn is_long(&self) -> bool {
        self.shifts >= 10
    }

    pub fn tablet_parts(&self) -> u32 {
        let usual = if self.one_patch_a_part { self.patches } else { self.patches.div_ceil(CHARACTERISTICS) };
        self.tablet_parts.unwrap_or(usual)
    }

    pub fn shared_parts(&self) -> u32 {
        self.shared_parts.unwrap_or(if self.one_patch_a_part { 0 } else { self.tablet_parts() / 20 })
    }

    pub fn parts(&self) -> u32 {
        let patches = u64::from(self.tablets) * u64::from(self.patches);
        let usual = if self.one_patch_a_part { patches } else { patches / PATCHES_FOR_EACH_PART };
        let least = 2 * u64::from(self.tablet_parts().max(self.worklist_parts).max(500));
        self.parts.unwrap_or(u32::try_from(usual.max(least)).unwrap_or(u32::MAX))
    }

    /// An order is two entries: its submission and its receipt.
    pub fn earlier_entries(&self) -> u64 {
        u64::from(self.parts()) * u64::from(self.earlier_patches + 2 * self.earlier_orders)
    }

    /// Tablets are numbered: first those that reconnect, then those that trickle, then the idle ones.
    pub fn all_tablets(&self) -> u32 {
        self.tablets + self.trickle_tablets + self.idle_tablets
    }

    pub fn tricklers(&self) -> std::ops::Range<u32> {
        self.tablets..self.tablets + self.trickle_tablets
    }

    /// What one connected tablet records in one shift change.
    pub fn trickled_values(&self) -> u32 {
        self.duration_s / self.trickle_gap_s
    }

    pub fn trickle_gap_us(&self) -> i64 {
        i64::from(self.trickle_gap_s) * 1_000_000
    }

    /// The patches that tablets record in one shift change.
    pub fn shift_patches(&self) -> u64 {
        u64::from(self.tablets) * u64::from(self.patches + self.notes)
            + u64::from(self.assembly_tablets.min(self.tablets)) * u64::from(CHARACTERISTICS)
            + u64::from(self.trickle_tablets) * u64::from(self.trickled_values())
    }

    /// The shape that these command-line flags give.
    pub fn from_flags(flags: &str) -> Result<Shape> {
        #[derive(clap::Parser)]
        #[command(no_binary_name = true)]
        struct Flags {
            #[command(flatten)]
            shape: Shape,
        }
        let shape = <Flags as clap::Parser>::try_parse_from(flags.split_whitespace())?.shape.scaled()?;
        shape.check()?;
        Ok(shape)
    }
}
