//! Which order brought each of a lane's turning points to a tablet, and so when each was given.

use foldhash::HashMap;
use twinlaw_exchange::Given;
use twinlaw_history::entry::Time;
use twinlaw_history::{EffectId, EntryId};
use twinlaw_laws::{News, TurningPoint};
use twinlaw_store::LogPosition;

/// The voids of a gauge that came before this many are dated by when the tablet heard of them, which is never too early.
const DATED_VOIDS_MAX: usize = 64;

#[derive(Clone, Copy)]
struct Arrival {
    position: LogPosition,
    /// The last entry of its run.
    order: EntryId,
    /// For a gauge's mark, the one that the gauge had before.
    earlier: Option<EffectId>,
}

#[derive(Clone, Default)]
pub(crate) struct Arrivals {
    points: HashMap<EffectId, Arrival>,
    /// By gauge.
    last_marks: HashMap<String, EffectId>,
}

impl Arrivals {
    /// Only the first run to bring a point counts.
    pub fn add(&mut self, TurningPoint { id, gauge }: TurningPoint, position: LogPosition, order: EntryId) {
        self.points.entry(id).or_insert_with(|| {
            let earlier = gauge.and_then(|gauge| self.last_marks.insert(gauge, id));
            Arrival { position, order, earlier }
        });
    }

    /// `heard_at` says when the log had passed a position, and `given` what a plant has said of an order.
    ///
    /// A mark stands for all of a gauge's voids, and the last to come need not be the last that was given.
    pub fn news(
        &self,
        id: &EffectId,
        heard_at: impl Fn(LogPosition) -> Time,
        given: impl Fn(&EntryId) -> Option<Given>,
    ) -> Option<News> {
        let all = std::iter::successors(self.points.get(id), |it| self.points.get(&it.earlier?));
        let each = all.take(DATED_VOIDS_MAX + 1).enumerate().map(|(index, arrival)| {
            let heard = heard_at(arrival.position);
            let given = (index < DATED_VOIDS_MAX).then(|| given(&arrival.order)).flatten();
            let time = |unix_ms| Time::saturating_from_unix_ms(unix_ms).min(heard);
            let not_before = given.and_then(|given| given.not_before_ms).map(time);
            News { heard, given_by: given.map_or(heard, |given| time(given.by_ms)), not_before }
        });
        each.reduce(|a, b| News {
            heard: a.heard.max(b.heard),
            given_by: a.given_by.max(b.given_by),
            not_before: a.not_before.max(b.not_before),
        })
    }

    pub fn size_bytes(&self) -> usize {
        self.points.capacity() * size_of::<(EffectId, Arrival)>() + self.last_marks.capacity() * 96
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_gauges_mark_is_no_older_than_the_newest_void_whichever_came_last() {
        let (mut arrivals, at) = (Arrivals::default(), Time::saturating_from_unix_ms);
        for number in [9, 5] {
            let point = TurningPoint { id: EffectId([number; 32]), gauge: Some("G".into()) };
            arrivals.add(point, LogPosition(0), EntryId([number; 32]));
        }
        let given = |order: &EntryId| Some(Given { by_ms: order.0[0].into(), not_before_ms: Some(order.0[0].into()) });
        let news = arrivals.news(&EffectId([5; 32]), |_| at(100), given);
        assert_eq!(news, Some(News { heard: at(100), ..News::at(at(9)) }));
    }
}
