//! What an order demands of its receipt's copies.

use crate::WaitingOrder;

/// On how many plants and at how many sites a receipt is, or could be.
#[derive(Debug, Clone, Copy)]
pub struct Copies {
    pub plants: u32,
    pub sites: u32,
    /// The fleet has more than one site, in reach or not.
    pub has_several_sites: bool,
}

impl Copies {
    /// How these fall short of what the order demands. Whoever asks for a second copy means one that outlives the first, so
    /// that also asks for a second site, if the fleet has one.
    pub(crate) fn lack_for(self, order: &WaitingOrder) -> Option<String> {
        let (Copies { plants, sites, .. }, min_copies) = (self, order.min_copies().unwrap_or(1));
        match order.min_sites() {
            _ if plants < min_copies => Some(format!("{plants} of the {min_copies} plants asked for")),
            Some(min_sites) if sites < min_sites => Some(format!("{sites} of the {min_sites} sites asked for")),
            None if min_copies > 1 && self.has_several_sites && sites < 2 => {
                Some("one site, and `min_copies` asks for two unless `min_sites` is 1".to_owned())
            }
            _ => None,
        }
    }
}
