//! The replica, as the exchange sees it.

use crate::{Code, Error, Replica};
use bytes::Bytes;
use std::collections::BTreeSet;
use std::sync::Arc;
use twinlaw_exchange::{Admit, Commit, Deferral, Delay, Introduced, LaneRequest, WorkList};
use twinlaw_history::{ChainFrontier, Identity, Position, Witness};
use twinlaw_store::{Snapshot, Spool, Store, Verified};

pub(super) struct Host(pub Arc<Replica>);

fn plain<T>(result: crate::Result<T>) -> Result<T, String> {
    result.map_err(|error| error.to_string())
}

fn deferral(error: Error) -> Deferral {
    let delay = match error.kind() {
        Code::DiskFull => Delay::DiskFull,
        Code::Storage => Delay::DiskFailed,
        _ => Delay::Other,
    };
    Deferral { delay, reason: error.to_string() }
}

impl twinlaw_exchange::Host for Host {
    fn identity(&self) -> &Identity {
        self.0.identity()
    }

    fn store(&self) -> &Store {
        self.0.store()
    }

    fn is_ready(&self) -> bool {
        self.0.is_ready()
    }

    fn work_list(&self) -> Arc<WorkList> {
        self.0.work_list()
    }

    fn with_chains(&self, visit: &mut dyn FnMut(&mut ChainFrontier)) {
        self.0.with_chains(visit);
    }

    fn take_commits(&self) -> (Vec<Commit>, Snapshot) {
        self.0.take_commits()
    }

    fn admit(&self, suffixes: &[Arc<Verified>]) -> Result<Vec<Admit>, Deferral> {
        Ok(self.0.admit(suffixes).map_err(deferral)?.outcomes)
    }

    fn excerpt(
        &self,
        snapshot: &Snapshot,
        lanes: &[LaneRequest],
        introduced: &mut Introduced,
    ) -> Result<(Spool, Vec<String>), String> {
        plain(self.0.end_open_shift(snapshot))?;
        let excerpt = plain(self.0.excerpt_after(snapshot, lanes, &BTreeSet::new(), introduced))?;
        Ok((excerpt.spool, excerpt.unproven))
    }

    fn locator(&self, part: &str) -> Result<Vec<Position>, String> {
        plain(self.0.locator(part))
    }

    fn needs_seal(&self) -> bool {
        self.0.needs_seal()
    }

    fn seal(&self, witnesses: Vec<Witness>) -> Result<(), String> {
        plain(self.0.seal(witnesses)).map(drop)
    }

    fn set_connected(&self, connected: bool) {
        self.0.set_connected(connected);
    }

    fn set_memo(&self, key: &[u8], value: &[u8]) -> Result<(), String> {
        plain(self.0.set_memo(key, value))
    }

    fn note(&self, key: &str) -> Option<Bytes> {
        self.0.note(key)
    }

    fn set_note(&self, key: &str, value: &[u8]) -> Result<(), String> {
        plain(self.0.set_note(key, Some(value)))
    }
}
