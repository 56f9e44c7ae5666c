//! An export at a running node. A plant first writes what it owes the export's parts.

use super::Runtime;
use crate::{Code, Error, ExportRequest, Result, Roles};
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

/// How long an export waits for those orders.
const WRITING_TIME_MAX: Duration = Duration::from_secs(5);
/// How many of them are in the queue at once.
const QUEUED_ORDERS_MAX: usize = 32;

impl Runtime {
    /// As [`Replica::export`](crate::Replica::export). It blocks.
    pub fn export(&self, request: &ExportRequest) -> Result<Vec<u8>> {
        // The orders that are still queued are dropped with it.
        let (replica, client, mut began) = (self.replica(), Arc::new(()), None);
        let find = |id| {
            let (sender, answer) = mpsc::channel();
            self.find_photo(id, Box::new(move |found| _ = sender.send(found)));
            answer.recv().unwrap_or_else(|_| Err(Error::new(Code::Busy, "the node is stopping")))
        };
        loop {
            let unwritten = match replica.export_unless_owed(request, &find)? {
                Ok(file) => return Ok(file),
                Err(unwritten) => unwritten,
            };
            let deadline = *began.get_or_insert_with(Instant::now) + WRITING_TIME_MAX;
            let Some(plant) = replica.plant() else { return Err(unwritten.into()) };
            for orders in plant.orders_for(&unwritten)?.chunks(QUEUED_ORDERS_MAX) {
                let (sender, answers) = mpsc::channel();
                for order in orders {
                    let (order, sender) = (order.clone().for_client(&client), sender.clone());
                    let reply = Box::new(move |answer: Result<_>| _ = sender.send(answer.is_ok()));
                    self.call(move |core| core.write_owed(order, reply));
                }
                drop(sender);
                let is_written = || answers.recv_timeout(deadline.checked_duration_since(Instant::now())?).ok();
                if !orders.iter().all(|_| is_written() == Some(true)) {
                    return Err(unwritten.into());
                }
            }
        }
    }
}
