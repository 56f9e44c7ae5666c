//! What a tablet knows of the fleet's recalls.
//!
//! A value counts after a recall only if its tablet had heard of the end. So every tablet follows the lane of the recalls,
//! and notes by its own clock when each end came, for the values that bring dates of their own.

use crate::{Commit, Replica, Result, WorkList};
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use twinlaw_history::EffectId;
use twinlaw_history::cbor::Codec;
use twinlaw_history::entry::Time;
use twinlaw_laws::{RECALLS, State};

const NOTE: &str = "recall-ends";

#[derive(Default)]
pub(crate) struct Hearing {
    /// A work list, and the same with the lane of the recalls.
    followed: Mutex<Option<[Arc<WorkList>; 2]>>,
    /// The lane has not changed since this start's last [`Replica::hear_recalls`].
    is_current: AtomicBool,
    /// Its lock is taken after the journal's.
    heard: Mutex<Heard>,
}

#[derive(Clone, Default)]
pub(crate) struct Heard {
    /// The lane of the recalls.
    pub state: State,
    /// When each end came, by its recall's id.
    pub ends: Arc<BTreeMap<EffectId, Time>>,
    /// No end came after this.
    latest: Time,
}

impl Hearing {
    pub fn on_commit(&self, commit: &Commit) {
        self.is_current.fetch_and(!commit.suffix.touches(RECALLS), Ordering::AcqRel);
    }
}

impl Replica {
    /// The lanes that it fetches: those of its work list, and that of the recalls. It too is the same `Arc` for as long
    /// as the list is the same.
    pub(crate) fn followed(&self) -> Arc<WorkList> {
        let list = self.work_list();
        let WorkList::Parts(parts) = &*list else { return list };
        let hearing = self.hearing();
        let mut known = hearing.followed.lock();
        known.take_if(|[of, _]| !Arc::ptr_eq(of, &list));
        let with_recalls = || WorkList::Parts(parts.iter().cloned().chain([RECALLS.to_owned()]).collect());
        known.get_or_insert_with(|| [list.clone(), Arc::new(with_recalls())])[1].clone()
    }

    /// Whether [`Replica::hear_recalls`] is due. It says so once for each change.
    pub(crate) fn take_news_of_recalls(&self) -> bool {
        self.tablet.is_some() && !self.hearing().is_current.swap(true, Ordering::AcqRel)
    }

    /// Notes that the ends of recalls which are new to a tablet had come by `now_ms`. Recording does so too, but then
    /// the values that it is given were taken before that.
    pub fn hear_recalls(&self, now_ms: i64) -> Result<()> {
        let Some(tablet) = &self.tablet else { return Ok(()) };
        let _journal = tablet.journal.lock();
        self.heard(Time::saturating_from_unix_ms(now_ms)).map(drop)
    }

    /// The caller holds the journal's lock.
    pub(crate) fn heard(&self, now: Time) -> Result<Heard> {
        let state = self.with_brief(RECALLS, &self.store().snapshot(), |brief| Ok(brief.state.clone()))?;
        let hearing = self.hearing();
        let mut heard = hearing.heard.lock();
        // A clock that was fast when an end came must not void dated values until that time.
        if state.entries() != heard.state.entries() || now < heard.latest {
            let saved = self.long_note(NOTE).and_then(|note| Vec::<(EffectId, Time)>::from_cbor(&note).ok());
            let known: BTreeMap<_, _> = saved.into_iter().flatten().chain((*heard.ends).clone()).collect();
            let ended = state.recalls().filter(|recall| recall.end.is_some());
            let ends = Vec::from_iter(ended.map(|it| (it.id, known.get(&it.id).map_or(now, |at| now.min(*at)))));
            // Without the note, the next start takes the ends for new. That voids more values, and never fewer.
            let noted =
                if ends.is_empty() { self.set_note(NOTE, None) } else { self.set_long_note(NOTE, &ends.to_cbor()) };
            if let Err(error) = noted {
                tracing::warn!(%error, "cannot note when the ends of recalls came");
            }
            let latest = ends.iter().map(|(_, at)| *at).max().unwrap_or_default();
            *heard = Heard { state, ends: Arc::new(ends.into_iter().collect()), latest };
        }
        Ok(heard.clone())
    }
}
