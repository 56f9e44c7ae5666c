//! What an order demands of its receipt's copies.

use crate::WaitingOrder;
use twinlaw_replica::{Code, Error, Result};

/// On how many plants and at how many sites a receipt is, or could be.
#[derive(Debug, Clone, Copy)]
pub struct Copies {
    pub plants: u32,
    pub sites: SiteCount,
}

#[derive(Debug, Clone, Copy)]
pub struct SiteCount {
    /// Sites with different names. Only these are promised, since no round trip tells a slow building from two.
    pub known: u32,
    /// Those, and the sites that only round trips tell apart.
    pub likely: u32,
    /// All copies may be at one site, though the fleet may have another, in reach or not.
    pub may_lack_one: bool,
}

impl Default for SiteCount {
    fn default() -> SiteCount {
        SiteCount { known: 1, likely: 1, may_lack_one: false }
    }
}

impl WaitingOrder {
    /// Refuses an order that a plant in this state would not decide.
    pub(crate) fn require_able(&self, possible: Option<Copies>, releases_stopped: bool) -> Result<()> {
        if let Some(lack) = possible.and_then(|possible| possible.lack_for(self)) {
            let detail = format!("a copy can be made now on only {lack}, so this plant has not decided the order");
            return Err(Error::new(Code::TooFewCopies, detail));
        }
        if releases_stopped && self.releases() {
            let detail = "the fleet has switched on a schema that this plant cannot read: upgrade it to release parts";
            return Err(Error::new(Code::ReleasesStopped, detail));
        }
        Ok(())
    }

    /// Whoever asks for a second copy means one that outlives the first, so that also asks for a second site, if the fleet
    /// has one.
    pub(crate) fn implies_a_second_site(&self) -> bool {
        self.min_sites().is_none() && self.min_copies() > Some(1)
    }
}

impl Copies {
    /// How these fall short of what the order demands.
    pub(crate) fn lack_for(self, order: &WaitingOrder) -> Option<String> {
        let Copies { plants, sites: SiteCount { known, likely, may_lack_one } } = self;
        let (min_copies, min_sites) = (order.min_copies().unwrap_or(1), order.min_sites().unwrap_or(1));
        if plants < min_copies {
            Some(format!("{plants} of the {min_copies} plants asked for"))
        } else if known < min_sites {
            let hint = if likely > known { " (a site counts only if `--site` names it)" } else { "" };
            Some(format!("{known} of the {min_sites} sites asked for{hint}"))
        } else if may_lack_one && order.implies_a_second_site() {
            Some(
                "one site, and `min_copies` asks for two if any plant may be elsewhere, unless `min_sites` is 1"
                    .to_owned(),
            )
        } else {
            None
        }
    }
}
