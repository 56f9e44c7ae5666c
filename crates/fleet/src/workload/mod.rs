//! The shift change as a pure function of a shape and a seed.
//!
//! Every host computes from it both what to send and what the others will have sent. Times are microseconds after
//! the run's start.

mod destruction;
mod file_rows;
mod generations;
pub mod inspection;
mod names;
pub mod orders;
pub mod patches;
mod photos;
mod random;
mod shape;
#[cfg(test)]
mod tests;

use std::collections::BTreeSet;

use fastrand::Rng;

use self::inspection::Drawing;
pub use self::names::{FAMILIES, Node, Part};
pub use self::photos::photo_id;
use self::random::Zipf;
pub use self::shape::Shape;

/// The claimed time at which the first shift begins: 2027-01-04T06:00:00Z.
pub const EPOCH_MS: i64 = 1_799_042_400_000;
/// A prime above any number of parts. Multiplying by it scatters the ranking over the serial numbers.
const SCATTER: u64 = 2_654_435_761;

pub struct Workload {
    pub shape: Shape,
    ranking: Zipf,
    drawings: Vec<Drawing>,
    /// For each family and revision, the JSON of its plan.
    plans: Vec<[String; orders::REVISIONS.len()]>,
}

impl Workload {
    /// The shape must have passed `Shape::check`.
    pub fn new(shape: Shape) -> Workload {
        let drawings: Vec<Drawing> =
            (0..FAMILIES).map(|family| Drawing::new(shape.seed, family, shape.file_rows)).collect();
        let plans = drawings.iter().map(|d| orders::REVISIONS.map(|revision| d.plan(revision).to_string())).collect();
        Workload { ranking: Zipf::new(shape.parts(), shape.zipf), drawings, plans, shape }
    }

    pub fn stream(&self, purpose: &str, index: &[u32]) -> Rng {
        random::stream(self.shape.seed, purpose, index)
    }

    pub fn drawing(&self, part: Part) -> &Drawing {
        &self.drawings[part.family() as usize]
    }

    /// The `characteristics` of a `revise` step, for an index into `orders::REVISIONS`.
    pub fn plan_json(&self, family: u32, revision: usize) -> &str {
        &self.plans[family as usize][revision]
    }

    /// The part at a rank of the one Zipf ranking. Rank 0 is the busiest.
    pub fn ranked(&self, rank: u32) -> Part {
        Part::Serial(((u64::from(rank) + 1) * SCATTER % u64::from(self.shape.parts())) as u32)
    }

    fn popular_part(&self, rng: &mut Rng) -> Part {
        self.ranked(self.ranking.draw(rng))
    }

    /// Any part but the busiest hundredth.
    pub fn ordinary_part(&self, rng: &mut Rng) -> Part {
        self.ranked(rng.u32(self.shape.parts() / 100..self.shape.parts()))
    }

    /// A plant's share of tablets and orders. Plant 0 is the largest.
    fn share(&self, plant: u32) -> f64 {
        let plants = f64::from(self.shape.plants);
        let largest = self.shape.largest_share.max(1.0 / plants);
        if plant == 0 { largest } else { (1.0 - largest) / (plants - 1.0) }
    }

    /// The plant that owns a point of `0..1`, when plants lie side by side with their shares as widths.
    fn plant_at(&self, point: f64) -> u32 {
        let beyond_largest = point - self.share(0);
        if beyond_largest < 0.0 { 0 } else { (1 + (beyond_largest / self.share(1)) as u32).min(self.shape.plants - 1) }
    }

    /// The plant that a tablet connects to. Steps of the golden ratio give each plant its share of any range of tablets.
    pub fn home(&self, tablet: u32) -> u32 {
        self.plant_at((f64::from(tablet) * 0.618_033_988_749_895).fract())
    }

    pub fn shift_start_us(&self, shift: u32) -> i64 {
        i64::from(shift) * i64::from(self.shape.duration_s + self.shape.gap_s) * 1_000_000
    }

    pub fn shift_end_us(&self, shift: u32) -> i64 {
        self.shift_start_us(shift) + i64::from(self.shape.duration_s) * 1_000_000
    }

    /// When the last shift change ends.
    pub fn end_us(&self) -> i64 {
        self.shift_end_us(self.shape.shifts - 1)
    }

    /// When a tablet reconnects, or when a connected one records its last patch.
    pub fn reconnect_due_us(&self, shift: u32, tablet: u32) -> i64 {
        let (start_us, end_us) = (self.shift_start_us(shift), self.shift_end_us(shift));
        let window = match (self.shape.tricklers().contains(&tablet), self.shape.storm) {
            (true, _) => end_us - self.shape.trickle_gap_us()..end_us,
            (false, true) => start_us..start_us + 1_000_000,
            (false, false) => start_us..end_us,
        };
        self.stream("reconnect", &[shift, tablet]).i64(window)
    }

    /// The parts that each plant is watched for during a shift change, with the times from which their delays count.
    pub fn probes(&self, shift: u32) -> Vec<(i64, Part)> {
        let article = |tablet| (self.reconnect_due_us(shift, tablet), Part::FirstArticle { shift, tablet });
        let holds = self.hold_probes(shift).filter(|(plant, order)| !self.shape.is_last(*plant, order.due_us));
        let holds = holds.map(|(_, order)| (order.due_us, order.steps[0].part));
        let mut probes: Vec<_> = (0..self.shape.tricklers().end).map(article).chain(holds).collect();
        probes.sort_unstable();
        probes
    }

    /// Every part that the run writes to.
    pub fn touched_parts(&self) -> BTreeSet<Part> {
        let shape = &self.shape;
        let mut parts: BTreeSet<Part> = shape.survivors().map(Part::End).collect();
        parts.extend(self.last_orders().flat_map(|order| order.lanes()));
        parts.extend(shape.tricklers().filter(|_| shape.trickled_values() > 1).map(Part::Bench));
        for shift in 0..shape.shifts {
            parts.extend(self.probes(shift).into_iter().map(|(_, part)| part));
            parts.extend((0..shape.tablets).flat_map(|tablet| self.visits(shift, tablet)).map(|visit| visit.part));
            parts.extend((0..shape.plants).flat_map(|plant| self.orders(shift, plant)).flat_map(|order| order.lanes()));
        }
        parts
    }
}
