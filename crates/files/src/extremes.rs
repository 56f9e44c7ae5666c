//! Which extremes, such as a `max`, a trail shows to be withdrawn with their results. `docs/laws.md` has the rule.

use std::collections::{HashMap, HashSet};

/// The most heights between a result and an extreme.
const REACH: u64 = 160;

/// A measurement in a trail.
pub(crate) struct Measured<'a> {
    /// Where the caller has it.
    pub index: usize,
    pub writer: Option<&'a str>,
    pub height: u64,
    pub characteristic: &'a str,
    pub sample: Option<&'a str>,
    /// Its gauge and its time.
    pub taking: [Option<&'a str>; 2],
    pub is_withdrawn: bool,
}

impl<'a> Measured<'a> {
    /// What its sample has before and after any last `/`.
    fn split_sample(&self) -> (Option<&'a str>, &'a str) {
        let sample = self.sample.unwrap_or_default();
        sample.rsplit_once('/').map_or((None, sample), |(stem, last)| (Some(stem), last))
    }

    fn is_extreme(&self) -> bool {
        matches!(self.split_sample().1, "min" | "max" | "to" | "overall")
    }

    fn is_companion(&self) -> bool {
        let number = self.split_sample().1.strip_prefix("gauge ");
        number.is_some_and(|it| !matches!(it, "" | "1") && it.bytes().all(|digit| digit.is_ascii_digit()))
    }

    fn may_be_result_of(&self, extreme: &Self) -> bool {
        matches!(extreme.characteristic.strip_prefix(self.characteristic), Some("" | " deviation"))
            && self.sample == extreme.split_sample().0
    }
}

/// The index of each extreme whose result is withdrawn.
pub(crate) fn taken_back<'a>(all: impl Iterator<Item = Measured<'a>> + Clone) -> HashSet<usize> {
    if !all.clone().any(|it| it.is_withdrawn) {
        return HashSet::new();
    }
    let mut by_height = HashMap::<_, Vec<_>>::new();
    all.for_each(|it| by_height.entry((it.writer, it.height)).or_default().push(it));
    let is_taken_back = |extreme: &&Measured| {
        let heights = (extreme.height.saturating_sub(REACH)..extreme.height).rev();
        let mut below = heights.map_while(|height| by_height.get(&(extreme.writer, height)));
        let stop = below.find(|them| {
            them.iter().any(|it| it.may_be_result_of(extreme))
                || !them.iter().any(|it| it.is_extreme() || it.is_companion())
        });
        let mut results = stop.into_iter().flatten().filter(|it| it.may_be_result_of(extreme));
        results.any(|it| it.is_withdrawn && it.taking == extreme.taking)
    };
    by_height.values().flatten().filter(|it| it.is_extreme()).filter(is_taken_back).map(|it| it.index).collect()
}
