//! Holding the values that a recall spares against the lags that this plant has seen.

use super::Void;
use super::old_ends::witnesses_of;
use crate::{Replica, Result};
use foldhash::HashMap;
use sha2::{Digest, Sha256};
use std::cell::OnceCell;
use twinlaw_exchange::Lag;
use twinlaw_history::entry::Time;
use twinlaw_history::{Role, WriterId};
use twinlaw_laws::State;
use twinlaw_store::Snapshot;

/// The lags as they were at one moment. They are decoded only if a recall spares a value.
#[derive(Default)]
pub struct SlowClocks {
    note: Option<bytes::Bytes>,
    by_tablet: OnceCell<HashMap<WriterId, Vec<Lag>>>,
}

impl SlowClocks {
    fn by_tablet(&self) -> &HashMap<WriterId, Vec<Lag>> {
        self.by_tablet.get_or_init(|| {
            let mut by_tablet = HashMap::<_, Vec<_>>::default();
            Lag::all_in(self.note.clone())
                .into_iter()
                .for_each(|lag| by_tablet.entry(lag.tablet).or_default().push(lag));
            by_tablet
        })
    }

    /// The latest true time at which a tablet's clock may have shown a date.
    fn latest(&self, tablet: WriterId, at: Time) -> Time {
        let later_checks =
            self.by_tablet().get(&tablet).into_iter().flatten().filter(|lag| at.unix_ms() <= lag.shown_ms);
        let behind_ms = later_checks.map(|lag| lag.behind_ms).max().unwrap_or(0);
        Time::saturating_from_unix_ms(at.unix_ms().saturating_add(behind_ms))
    }

    pub fn may_bear_on(&self, recalls: &State, lane: &State) -> bool {
        self.note.is_some() && !recalls.voids_for_slow_clocks(lane, |tablet, _, at| self.latest(tablet, at)).is_empty()
    }

    /// A digest of the dates that the lags bring under a recall with this `since`, to the second. It is 0 if there are none.
    pub fn reach(&self, since: Time) -> u64 {
        let reaching = self.by_tablet().values().flatten().filter(|lag| lag.checked_ms() >= since.unix_ms());
        reaching.fold(0, |digest, lag| {
            let ends = [lag.behind_ms, lag.shown_ms.min(since.unix_ms())].map(|ms| (ms / 1000).to_be_bytes());
            let hash = Sha256::new().chain_update(lag.tablet.0).chain_update(ends.concat()).finalize();
            digest ^ u64::from_be_bytes(*hash.first_chunk().expect("8 of 32 bytes"))
        })
    }
}

impl Replica {
    pub fn slow_clocks(&self) -> SlowClocks {
        SlowClocks { note: self.note(Lag::NOTE).filter(|_| self.role() == Role::Plant), by_tablet: OnceCell::new() }
    }

    /// The voids that `part`, whose state is `lane`, is owed for values that a slow tablet dated before its clock was checked.
    /// No value was taken after a plant had witnessed it.
    pub(super) fn voids_for_slow_clocks(
        &self,
        snapshot: &Snapshot,
        recalls: &State,
        (part, lane): (&str, &State),
        before_loading: impl Fn() -> Result<()>,
    ) -> Result<Vec<Void>> {
        let (clocks, mut witnessed) = (self.slow_clocks(), HashMap::default());
        if !clocks.may_bear_on(recalls, lane) {
            return Ok(Vec::new());
        }
        before_loading()?;
        let is_a_plant = |writer| snapshot.enrolment(writer).is_some_and(|it| it.role() == Role::Plant);
        self.with_passing_lane(part, snapshot, |it| {
            let runs = it.all.lane().runs().iter().map(|it| &it.run).zip(&it.places);
            for (run, place) in runs.filter(|(run, _)| clocks.by_tablet().contains_key(&run.writer())) {
                let of_plants = witnesses_of(snapshot, place)?.into_iter().filter(|it| is_a_plant(it.by));
                if let Some(at_ms) = of_plants.map(|it| it.at_ms).min() {
                    witnessed.extend(run.entries().map(|(it, _)| (it.id, Time::saturating_from_unix_ms(at_ms))));
                }
            }
            Ok(())
        })?;
        let latest =
            |tablet, id, at| witnessed.get(&id).into_iter().copied().fold(clocks.latest(tablet, at), Time::min);
        Ok(recalls.voids_for_slow_clocks(lane, latest).into_iter().map(|void| (part.to_owned(), void)).collect())
    }
}
