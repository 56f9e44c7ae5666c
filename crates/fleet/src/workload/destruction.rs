//! A site that is destroyed during the run, with its plants and their clients. Its tablets live on.

use super::orders::Order;
use super::{Shape, Workload};

/// An order that fell due this shortly before its site's end is checked by itself, since it may have no answer.
/// Every earlier one must have an answer, and must survive.
const LAST_US: i64 = 30_000_000;

impl Shape {
    pub fn is_doomed(&self, plant: u32) -> bool {
        self.doomed_plants.contains(&plant)
    }

    /// The plants that are there at the end.
    pub fn survivors(&self) -> impl Iterator<Item = u32> {
        (0..self.plants).filter(|plant| !self.is_doomed(*plant))
    }

    /// When a plant is destroyed, if it is.
    pub fn doom_us(&self, plant: u32) -> Option<i64> {
        self.destroy_s.filter(|_| self.is_doomed(plant)).map(|second| i64::from(second) * 1_000_000)
    }

    pub(super) fn exists_at(&self, plant: u32, at_us: i64) -> bool {
        self.doom_us(plant).is_none_or(|doom_us| at_us < doom_us)
    }

    /// Whether an order that is due then is among its plant's last.
    pub fn is_last(&self, plant: u32, due_us: i64) -> bool {
        !self.exists_at(plant, due_us + LAST_US)
    }
}

impl Workload {
    /// The last orders of the destroyed plants, hold probes included.
    pub fn last_orders(&self) -> impl Iterator<Item = Order> {
        let doomed = self.shape.doomed_plants.iter();
        let orders = doomed.flat_map(|&plant| self.orders(0, plant).map(move |order| (plant, order)));
        let all = orders.chain(self.hold_probes(0));
        all.filter(|(plant, order)| self.shape.is_last(*plant, order.due_us)).map(|(_, order)| order)
    }

    /// The plant with which a tablet is compared at the end.
    pub fn final_home(&self, tablet: u32) -> u32 {
        let (shape, home) = (&self.shape, self.home(tablet));
        let other = || shape.survivors().nth(tablet as usize % shape.survivors().count()).expect("it is in range");
        if shape.is_doomed(home) { other() } else { home }
    }
}
