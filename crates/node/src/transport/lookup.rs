//! From a name to its addresses.
//!
//! The system's lookup cannot be given up, and can hang for long while a name server is cut off. So each runs on a
//! thread that nothing else needs, and further dials of that name wait for the same one.

use super::limits::LOOKUPS;
use foldhash::HashMap;
use parking_lot::Mutex;
use std::collections::VecDeque;
use std::io;
use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::Arc;
use tokio::sync::SetOnce;

type Found = io::Result<VecDeque<SocketAddr>>;

#[derive(Default)]
pub(super) struct Lookups {
    running: Arc<Mutex<HashMap<String, Arc<SetOnce<Found>>>>>,
}

impl Lookups {
    /// It has no time limit.
    pub async fn find(&self, address: &str) -> Found {
        if let Ok(literal) = address.parse() {
            return Ok([literal].into());
        }
        let lookup = self.begin(address, |name| Ok(name.to_socket_addrs()?.collect()))?;
        lookup.wait().await.as_ref().cloned().map_err(|error| io::Error::new(error.kind(), error.to_string()))
    }

    fn begin(
        &self,
        name: &str,
        look_up: impl FnOnce(&str) -> Found + Send + 'static,
    ) -> io::Result<Arc<SetOnce<Found>>> {
        let mut running = self.running.lock();
        if let Some(lookup) = running.get(name) {
            return Ok(lookup.clone());
        }
        if running.len() >= LOOKUPS {
            return Err(io::Error::other("too many other names are being looked up"));
        }
        let lookup = Arc::new(SetOnce::new());
        let (all, own_name, outcome) = (self.running.clone(), name.to_owned(), lookup.clone());
        std::thread::Builder::new().name("lookup".into()).spawn(move || {
            let found = look_up(&own_name);
            all.lock().remove(&own_name);
            let _ = outcome.set(found);
        })?;
        running.insert(name.to_owned(), lookup.clone());
        Ok(lookup)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_lookup_that_hangs_is_not_repeated_and_holds_up_no_other() {
        let (lookups, (answer, answered)) = (Lookups::default(), std::sync::mpsc::channel());
        let hanging = lookups.begin("lyon:1", move |_| answered.recv().unwrap()).unwrap();
        let again = lookups.begin("lyon:1", |_| Ok(VecDeque::new())).unwrap();
        assert!(lookups.begin("graz:1", |_| Ok(VecDeque::new())).unwrap().wait().await.is_ok());
        answer.send(Err(io::ErrorKind::TimedOut.into())).unwrap();
        assert!(hanging.wait().await.is_err() && again.wait().await.is_err());
        assert!(lookups.begin("lyon:1", |_| Ok(VecDeque::new())).unwrap().wait().await.is_ok());
    }
}
