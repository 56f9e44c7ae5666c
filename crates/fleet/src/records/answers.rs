//! Orders' answers, one by one and summed up.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::{Histogram, Tally};

/// An order counts toward goodput if it has its receipt this long after it was due.
pub const IN_TIME_US: i64 = 1_000_000;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Answered {
    pub plant: u32,
    /// The plant that took it while its own was being upgraded.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub stand_in: Option<u32>,
    pub key: String,
    pub kind: String,
    pub due_us: i64,
    pub delay_us: i64,
    /// The part of that delay before the generator got round to the order.
    pub late_us: i64,
    pub accepted: bool,
    pub copies: u32,
    pub sites: u32,
    pub waited: bool,
    pub waited_for_touch: bool,
    /// It had a 503 before its receipt.
    pub refused: bool,
    /// The slice and tally of each lane.
    pub lanes: Vec<(u32, Tally)>,
}

/// Each order is in one of `prompt`, `releases`, `waited` and `waited_for_touch`.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Answers {
    /// A refused order is always among these or the releases, with the time until its last try was answered.
    pub prompt: Histogram,
    /// Orders that release, which take a round trip to a majority.
    pub releases: Histogram,
    /// Orders that the plant says had to wait for patches that were still spreading.
    pub waited: Histogram,
    /// Releases that waited until their plant had heard from enough others.
    pub waited_for_touch: Histogram,
    pub sent_late: Histogram,
    pub two_copies: u64,
    pub two_sites: u64,
    pub in_time: u64,
    pub refused: u64,
    pub refused_holds: u64,
    /// For each kind, how many were accepted and how many rejected.
    pub kinds: BTreeMap<String, [u64; 2]>,
}

impl Answers {
    pub fn add(&mut self, order: Answered) {
        let delays = match order {
            Answered { refused: false, waited_for_touch: true, .. } => &mut self.waited_for_touch,
            Answered { refused: false, waited: true, .. } => &mut self.waited,
            _ if order.kind == "release" => &mut self.releases,
            _ => &mut self.prompt,
        };
        delays.add(order.delay_us);
        self.sent_late.add(order.late_us);
        self.two_copies += u64::from(order.copies >= 2);
        self.two_sites += u64::from(order.sites >= 2);
        self.in_time += u64::from(order.delay_us <= IN_TIME_US);
        self.refused += u64::from(order.refused);
        self.refused_holds += u64::from(order.refused && order.kind == "hold");
        self.kinds.entry(order.kind).or_default()[usize::from(!order.accepted)] += 1;
    }

    pub fn count(&self) -> u64 {
        self.kinds.values().flatten().sum()
    }

    pub fn count_of(&self, kind: &str) -> u64 {
        self.kinds.get(kind).into_iter().flatten().sum()
    }

    pub fn merge(&mut self, other: &Answers) {
        self.prompt.merge(&other.prompt);
        self.releases.merge(&other.releases);
        self.waited.merge(&other.waited);
        self.waited_for_touch.merge(&other.waited_for_touch);
        self.sent_late.merge(&other.sent_late);
        self.two_copies += other.two_copies;
        self.two_sites += other.two_sites;
        self.in_time += other.in_time;
        self.refused += other.refused;
        self.refused_holds += other.refused_holds;
        for (kind, [accepted, rejected]) in &other.kinds {
            let sum = self.kinds.entry(kind.clone()).or_default();
            *sum = [sum[0] + accepted, sum[1] + rejected];
        }
    }
}
