//! Sharing a busy plant's tablets over its site.
//!
//! A plant at which many syncs are waiting answers a tablet's hello with the address of a site mate that has fewer. The
//! tablet makes its whole sync there, and comes back if that fails. A referral costs the tablet a second handshake, so a
//! plant that keeps up makes none.
//!
//! But a list takes several times as long at a plant whose cores are nearly full, even with no other sync waiting. So during a
//! shift change plants also tell their mates how full they are, and a full one refers tablets to a much emptier one.

use crate::LinkId;
use std::collections::{BTreeMap, VecDeque};
use twinlaw_history::cbor::{Codec, Malformed, Reader, Writer};
use twinlaw_history::{WriterId, cbor_struct};

/// A busy plant has less time for tablets, so each of its syncs counts this many times.
const BUSY_WEIGHT: u64 = 12;
/// And it serves one at a time: it refers a sync that makes this many.
const BUSY_QUEUE: u64 = 2;
/// For this long, a tablet that was referred may not show in its new plant's report.
const UNDER_WAY_MS: u64 = 250;
/// After a referral has failed, the tablet takes no other from that plant for this long.
const DISTRUST_MS: u64 = 3_600_000;
/// It is a shift change while this many shifts, each of so many patches, have come within this time.
const SHIFTS_MIN: usize = 5;
const SHIFT_PATCHES_MIN: u64 = 1_000;
const SHIFT_CHANGE_MS: u64 = 5_000;
/// A plant whose cores are less full than this serves a list sooner than a tablet could get to a mate. So does any plant, if
/// the tablet's link took longer than this to open, or the round trip to the mate is longer than that.
const FULL_PERCENT: u64 = 40;
const NEAR_DIAL_MS: u64 = 80;
const NEAR_MATE_MS: u64 = 20;
/// A mate is much emptier if it has at most this much for each 100 here. A tablet that is on its way there adds a little.
const EMPTIER_PERCENT: u64 = 80;
const TABLET_PERCENT: u64 = 5;
/// A busy plant prepares no lanes, and so refers to any mate that is no fuller than this.
const SPARING_PERCENT: u64 = 80;
/// A smaller change is not reported.
const REPORTED_STEP_PERCENT: u64 = 2;

#[derive(Debug, Default, Clone, Copy, PartialEq, Eq)]
pub(crate) struct Load {
    /// The syncs that wait for the plant.
    queue: u64,
    /// How full its cores are. None outside a shift change, and while it is behind.
    percent: Option<u64>,
}
cbor_struct!(Load { queue, percent });

/// Whether a tablet would follow a referral.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Willing {
    No,
    /// Only one that spares it a queue, since its links are slow to open.
    Barely,
    Yes,
}

/// In one byte, since every hello has it.
impl Codec for Willing {
    fn encode(&self, w: &mut Writer<'_>) {
        w.put(&(*self != Willing::Barely).then_some(*self == Willing::Yes));
    }

    fn decode(r: &mut Reader<'_>) -> Result<Self, Malformed> {
        Ok(Option::<bool>::decode(r)?.map_or(Willing::Barely, |yes| if yes { Willing::Yes } else { Willing::No }))
    }
}

impl Willing {
    pub fn after(dial_ms: u64) -> Willing {
        if dial_ms <= NEAR_DIAL_MS { Willing::Yes } else { Willing::Barely }
    }
}

/// A mate that a tablet could be sent to.
pub(crate) struct Candidate {
    pub link: LinkId,
    /// With orders.
    pub is_busy: bool,
    pub round_trip_ms: u64,
}

#[derive(Default)]
struct Mate {
    load: Load,
    referred_ms: VecDeque<u64>,
}

/// A plant's side.
pub(crate) struct Loads {
    /// It refers no tablet while fewer syncs than this wait for it.
    queue_min: u64,
    mates: BTreeMap<LinkId, Mate>,
    reported: Load,
    percent: u64,
    /// When the latest shifts came.
    shifts_ms: VecDeque<u64>,
}

fn weighed(queue: u64, is_busy: bool) -> u64 {
    queue.saturating_add(1).saturating_mul(if is_busy { BUSY_WEIGHT } else { 1 })
}

impl Loads {
    pub fn new(queue_min: u64) -> Loads {
        Loads { queue_min, mates: BTreeMap::new(), reported: Load::default(), percent: 0, shifts_ms: VecDeque::new() }
    }

    pub fn percent(&self) -> u64 {
        self.percent
    }

    pub fn set_percent(&mut self, percent: u64) {
        self.percent = percent;
    }

    pub fn is_full(&self) -> bool {
        self.percent >= FULL_PERCENT
    }

    /// So many of one tablet's have been admitted at once.
    pub fn on_patches(&mut self, patches: u64, now_ms: u64) {
        if patches >= SHIFT_PATCHES_MIN {
            self.shifts_ms.push_front(now_ms);
            self.shifts_ms.truncate(SHIFTS_MIN);
        }
    }

    fn percent_in_shift_change(&self, now_ms: u64) -> Option<u64> {
        self.shifts_ms.get(SHIFTS_MIN - 1).filter(|at_ms| now_ms < *at_ms + SHIFT_CHANGE_MS).map(|_| self.percent)
    }

    pub fn on_report(&mut self, link: LinkId, load: Load) {
        self.mates.entry(link).or_default().load = load;
    }

    pub fn forget_link(&mut self, link: LinkId) {
        self.mates.remove(&link);
    }

    /// What to tell the mates, if it has changed. A short queue counts as none, so a quiet site says nothing.
    pub fn report(&mut self, queue: u64, is_current: bool, now_ms: u64) -> Option<Load> {
        let queue = if queue < self.queue_min / 2 { 0 } else { queue };
        let steady =
            |now: u64| self.reported.percent.filter(|it| it.abs_diff(now) < REPORTED_STEP_PERCENT).unwrap_or(now);
        let load = Load { queue, percent: self.percent_in_shift_change(now_ms).filter(|_| is_current).map(steady) };
        (std::mem::replace(&mut self.reported, load) != load).then_some(load)
    }

    /// The mate to send the next tablet to, if any would serve it sooner.
    pub fn choose(
        &mut self,
        queue: u64,
        is_busy: bool,
        mates: impl Iterator<Item = Candidate>,
        tablet: Willing,
        now_ms: u64,
    ) -> Option<LinkId> {
        let own_percent =
            self.percent_in_shift_change(now_ms).filter(|percent| *percent >= FULL_PERCENT && tablet == Willing::Yes);
        let (mut emptiest, short_queue) = (None::<(u64, LinkId)>, self.queue_min / 2);
        let weigh = |Candidate { link, is_busy, round_trip_ms }| {
            let mate = self.mates.entry(link).or_default();
            while mate.referred_ms.pop_front_if(|at_ms| now_ms >= *at_ms + UNDER_WAY_MS).is_some() {}
            let (Load { queue, percent }, coming) = (mate.load, mate.referred_ms.len() as u64);
            let percent = percent.filter(|_| queue == 0 && !is_busy && round_trip_ms <= NEAR_MATE_MS);
            let percent = percent.map(|it| (it.saturating_add(coming * TABLET_PERCENT), link));
            emptiest = emptiest.into_iter().chain(percent).min();
            (weighed(queue.saturating_add(coming), is_busy), link)
        };
        let (theirs, link) = mates.map(weigh).min()?;
        let queue_min = if is_busy { self.queue_min.min(BUSY_QUEUE) } else { self.queue_min };
        let is_better = queue >= queue_min && theirs.saturating_add(short_queue) < weighed(queue, is_busy);
        let most_percent = |own| if is_busy { SPARING_PERCENT } else { own * EMPTIER_PERCENT / 100 };
        let emptier = emptiest.zip(own_percent).filter(|((theirs, _), own)| *theirs <= most_percent(*own));
        let link = is_better.then_some(link).or(emptier.map(|((_, link), _)| link))?;
        self.mates.entry(link).or_default().referred_ms.push_back(now_ms);
        Some(link)
    }
}

/// A sync that has been referred.
pub(crate) struct Detour {
    /// The plant that referred it, and where it was reached.
    pub home: (WriterId, String),
    pub mate: WriterId,
    /// When to give up on the mate, unless it has answered.
    pub deadline_ms: u64,
}

/// A tablet's side.
#[derive(Default)]
pub(crate) struct Detours {
    /// By the link to the mate.
    open: BTreeMap<LinkId, Detour>,
    /// The plants whose referrals have failed, and when.
    failed_ms: BTreeMap<WriterId, u64>,
}

impl Detours {
    /// A sync is referred once at most.
    pub fn may_be_referred(&self, link: LinkId, plant: WriterId, now_ms: u64) -> bool {
        !self.open.contains_key(&link) && self.failed_ms.get(&plant).is_none_or(|at_ms| now_ms >= at_ms + DISTRUST_MS)
    }

    pub fn begin(&mut self, link: LinkId, detour: Detour) {
        self.open.insert(link, detour);
    }

    /// Whether this is the link of a referral, and someone other than the mate has answered.
    pub fn is_wrong_peer(&self, link: LinkId, peer: WriterId) -> bool {
        self.open.get(&link).is_some_and(|detour| detour.mate != peer)
    }

    pub fn overdue(&self, now_ms: u64) -> Vec<LinkId> {
        self.open.iter().filter(|(_, detour)| now_ms >= detour.deadline_ms).map(|(link, _)| *link).collect()
    }

    pub fn is_idle(&self) -> bool {
        self.open.is_empty()
    }

    /// The address to go back to, if this is the link of a referral that `has_failed`.
    pub fn end(&mut self, link: LinkId, has_failed: bool, now_ms: u64) -> Option<String> {
        let (plant, address) = self.open.remove(&link).filter(|_| has_failed)?.home;
        self.failed_ms.retain(|_, at_ms| now_ms < *at_ms + DISTRUST_MS);
        self.failed_ms.insert(plant, now_ms);
        Some(address)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn mate(link: u64) -> Candidate {
        Candidate { link: LinkId(link), is_busy: false, round_trip_ms: 0 }
    }

    /// Where 600 tablets go that come in one second, when none is served meanwhile. The plant itself is first.
    fn shared_out(is_busy: bool, mut queues: [u64; 4]) -> [u64; 4] {
        let mut loads = Loads::new(8);
        for tablet in 0..600 {
            if tablet % 30 == 0 {
                (1..4).for_each(|mate| {
                    loads.on_report(LinkId(mate), Load { queue: queues[mate as usize], percent: None })
                });
            }
            let chosen = loads.choose(queues[0], is_busy, (1..4).map(mate), Willing::Yes, tablet * 1_000 / 600);
            queues[chosen.map_or(0, |link| link.0 as usize)] += 1;
        }
        queues
    }

    #[test]
    fn a_flood_is_shared_by_how_much_each_plant_has_to_do() {
        let [own, first, second, swamped] = shared_out(false, [0, 0, 60, 900]);
        assert!(first.abs_diff(second) < 30 && own.abs_diff(first) < 80 && swamped == 900, "{own} {first} {second}");
        let [own, first, ..] = shared_out(true, [0; 4]);
        assert!(own * 2 < first, "{own} {first}");
    }

    #[test]
    fn a_plant_that_keeps_up_refers_nobody_and_says_nothing() {
        let mut loads = Loads::new(8);
        assert_eq!(loads.choose(7, false, [mate(1)].into_iter(), Willing::Yes, 0), None);
        let busy = [1, 2].map(|queue| loads.choose(queue, true, [mate(1)].into_iter(), Willing::Yes, 0));
        assert_eq!(busy, [None, Some(LinkId(1))]);
        assert_eq!(
            [1, 3, 20, 20, 2, 0].map(|queue| Some(loads.report(queue, true, 0)?.queue)),
            [None, None, Some(20), None, Some(0), None]
        );
    }
}
