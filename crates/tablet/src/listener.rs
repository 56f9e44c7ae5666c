//! Telling an app of changes, on a thread that sleeps until there is one.

use crate::host::{Host, Open};
use crate::{Component, PartStatus, Result, Status, Tablet, TabletError};
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};
use std::sync::{Arc, Weak};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};
use twinlaw_runtime::{ChangesPage, Code, Runtime};

const PAGE_PARTS: usize = 1_000;
/// After each round the thread rests this many times as long as the round took, so that it cannot hold up recording much.
const REST_FACTOR: u32 = 9;
const REST_MAX: Duration = Duration::from_millis(500);

/// Its calls come one at a time, on a thread of the library's. They may call the tablet, and what they throw is ignored.
/// They must not wait for a thread that is stopping the tablet or replacing its listener.
#[uniffi::export(callback_interface)]
pub trait Listener: Send + Sync {
    /// These parts have new entries, from this tablet or from a peer, or have become stale or current. A part may be named again with nothing new.
    fn parts_changed(&self, changes: Vec<Change>);
    /// The first call gives the status as it is.
    fn status_changed(&self, status: Status);
}

#[derive(Debug, Clone, PartialEq, uniffi::Record)]
pub struct Change {
    pub part: String,
    pub status: PartStatus,
    /// For a released assembly, its worst component that is not released.
    pub unreleased_component: Option<Component>,
    /// It is not followed, or has joined the list since the last sync with a plant. So its status may be of any age.
    pub stale: bool,
}

/// Wakes the listener's thread, if there is one.
#[derive(Default)]
pub(crate) struct Bell(Mutex<Weak<SyncSender<()>>>);

impl Bell {
    pub fn ring(&self) {
        let _ = self.0.lock().upgrade().map(|sender| sender.try_send(()));
    }

    /// It then rings after each commit, and when what the status shows of the links or the disk has changed.
    pub fn hang_on(self: &Arc<Self>, runtime: &Runtime) {
        let (bell, mut shown) = (self.clone(), None);
        runtime.observe(move |core| {
            let status = core.exchange().status();
            let peers =
                Vec::from_iter(status.peers.into_iter().map(|it| (it.name, it.connected, it.level, it.problem)));
            let store = core.replica().store();
            let disk = (store.snapshot().log_bytes(), store.damage().len(), store.losses_found());
            let now = Some((peers, status.delivered, status.problem, status.shelved, disk, core.replica().turn()));
            if now != shown {
                shown = now;
                bell.ring();
            }
        });
        let bell = self.clone();
        runtime.on_commit(Box::new(move |_| bell.ring()));
    }
}

/// The listener's thread. Once this is dropped, the listener gets no further call.
pub(crate) struct Herald(Option<(Arc<SyncSender<()>>, JoinHandle<()>)>);

impl Drop for Herald {
    fn drop(&mut self) {
        let thread = self.0.take().map(|(_, thread)| thread);
        if let Some(thread) = thread.filter(|it| it.thread().id() != thread::current().id()) {
            thread.thread().unpark();
            let _ = thread.join();
        }
    }
}

/// What the app last heard or read of each part that it takes for current.
#[derive(Default)]
pub(crate) struct Current(BTreeMap<String, Change>);

impl Current {
    /// A part that is withheld has no status, so it keeps its last one and is stale.
    fn news_in(&mut self, page: ChangesPage) -> Vec<Change> {
        let withheld = page.withheld.iter().filter_map(|part| self.0.remove(part));
        let mut news = Vec::from_iter(withheld.map(|last| Change { stale: true, ..last }));
        for it in
            page.changes.into_iter().filter(|it| ![twinlaw_laws::RECALLS, twinlaw_laws::PEOPLE].contains(&&*it.part))
        {
            let change = Change {
                part: it.part,
                status: it.status,
                unreleased_component: it.unreleased_component,
                stale: it.stale,
            };
            if change.stale {
                self.0.remove(&change.part);
            } else {
                self.0.insert(change.part.clone(), change.clone());
            }
            news.push(change);
        }
        news
    }
}

struct Telling {
    host: Arc<Host>,
    listener: Box<dyn Listener>,
    wanted: Weak<SyncSender<()>>,
    cursor: String,
    current: Arc<Mutex<Current>>,
    status: Option<Status>,
}

fn changes(Open { runtime, .. }: &Open, cursor: &str) -> twinlaw_runtime::Result<ChangesPage> {
    match runtime.replica().changes(Some(cursor), PAGE_PARTS) {
        // Mending the log may have changed any part.
        Err(error) if error.kind() == Code::StaleCursor => runtime.replica().changes(None, PAGE_PARTS),
        page => page,
    }
}

impl Telling {
    fn run(mut self, rings: Receiver<()>) {
        let mut has_failed = false;
        while self.wanted.strong_count() > 0 && (has_failed || rings.recv().is_ok()) {
            let began = Instant::now();
            has_failed = self.tell_of_parts().and(self.tell_of_status()).is_err();
            thread::park_timeout(if has_failed { 4 * REST_MAX } else { REST_MAX.min(began.elapsed() * REST_FACTOR) });
        }
    }

    /// An exception in the app comes here as a panic. It is none of the tablet's.
    fn tell(&self, call: impl FnOnce(&dyn Listener)) {
        if self.wanted.strong_count() > 0 {
            let _ = catch_unwind(AssertUnwindSafe(|| call(&*self.listener)));
        }
    }

    fn tell_of_parts(&mut self) -> Result<()> {
        loop {
            let page = self.host.read(|open| changes(open, &self.cursor))?;
            let (cursor, more, changes) = (page.cursor.clone(), page.more, self.current.lock().news_in(page));
            if !changes.is_empty() {
                self.tell(|listener| listener.parts_changed(changes));
            }
            self.cursor = cursor;
            if !more {
                return Ok(());
            }
        }
    }

    fn tell_of_status(&mut self) -> Result<()> {
        let status = self.host.read(Status::of)?;
        if self.status.replace(status.clone()).as_ref() != Some(&status) {
            self.tell(|listener| listener.status_changed(status));
        }
        Ok(())
    }
}

impl Tablet {
    /// The app is about to be shown a part as current. True if the part has just gone stale, of which no listener may hear.
    pub(crate) fn note_as_current(&self, part: &str, status: PartStatus, worst: &Option<Component>) -> Result<bool> {
        let change = Change { part: part.to_owned(), status, unreleased_component: worst.clone(), stale: false };
        self.current.lock().0.insert(part.to_owned(), change);
        self.host.read(|open| Ok(open.runtime.replica().is_stale(part)))
    }
}

#[uniffi::export]
impl Tablet {
    /// Tells `listener` of every change from now on, in place of any earlier listener.
    pub fn set_listener(&self, listener: Box<dyn Listener>) -> Result<(), TabletError> {
        let cursor = self.host.read(|open| changes(open, "now"))?.cursor;
        let (sender, rings) = sync_channel(1);
        let sender = Arc::new(sender);
        let wanted = Arc::downgrade(&sender);
        let telling = Telling {
            host: self.host.clone(),
            listener,
            wanted: wanted.clone(),
            cursor,
            current: self.current.clone(),
            status: None,
        };
        let thread = thread::Builder::new().name("twinlaw-listener".into()).spawn(move || telling.run(rings));
        let thread = thread.map_err(|cause| TabletError::Busy(format!("there is no room for a thread: {cause}")))?;
        let mut herald = self.herald.lock();
        *self.host.bell.0.lock() = wanted;
        let earlier = herald.replace(Herald(Some((sender, thread))));
        drop((herald, earlier));
        self.host.bell.ring();
        Ok(())
    }

    /// Returns once the listener's last call has ended.
    pub fn remove_listener(&self) {
        let herald = self.herald.lock().take();
        drop(herald);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_part_that_was_told_as_current_and_is_then_withheld_is_told_as_stale_once() {
        let told = Change { part: "A".into(), status: PartStatus::Released, unreleased_component: None, stale: false };
        let mut current = Current([(told.part.clone(), told.clone())].into());
        let page = ChangesPage {
            changes: Vec::new(),
            cursor: String::new(),
            more: false,
            withheld: vec!["A".into(), "B".into()],
        };
        assert_eq!(current.news_in(page.clone()), [Change { stale: true, ..told }]);
        assert_eq!(current.news_in(page), []);
    }
}
