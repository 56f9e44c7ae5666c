//! Who must make room when connections or memory for answers run short. While neither does, a client may take its time.

use super::limits::{ANSWERS_BYTES, CROWDED_BODY_BYTES_A_SECOND, CROWDED_TIME, FREE_ANSWER_BYTES};
use super::problem::{Answer, Problem};
use crate::watched::Watcher;
use axum::body::{Body, HttpBody};
use axum::response::Response;
use bytes::Bytes;
use http_body_util::BodyExt;
use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::task::Context;
use std::time::Duration;
use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore};
use tokio::time::{Instant, Sleep, sleep};
use twinlaw_runtime::Code;

pub(crate) struct Crowding {
    pub slots: Arc<Semaphore>,
    answer_bytes: Arc<Semaphore>,
    /// Sounds at each look that finds no free slot.
    full: Notify,
    accepted: Notify,
}

/// The most bytes that an answer in pieces has in memory at once. It goes in the answer's extensions.
#[derive(Clone, Copy)]
pub(crate) struct Holds(pub usize);

/// Bytes that count as held until the socket has taken the last of them.
struct Charged {
    bytes: Bytes,
    _charge: Arc<OwnedSemaphorePermit>,
}

impl AsRef<[u8]> for Charged {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

impl Crowding {
    pub fn new(connections: usize) -> Arc<Crowding> {
        let (slots, answer_bytes) = (Semaphore::new(connections).into(), Semaphore::new(ANSWERS_BYTES).into());
        Arc::new(Crowding { slots, answer_bytes, full: Notify::new(), accepted: Notify::new() })
    }

    pub fn is_full(&self) -> bool {
        self.slots.available_permits() == 0
    }

    pub fn on_accepted(&self) {
        self.accepted.notify_one();
    }

    /// After a look that finds room, it sleeps until another connection comes.
    pub async fn keep_looking(&self) {
        loop {
            sleep(CROWDED_TIME).await;
            if self.is_full() {
                self.full.notify_waiters();
            } else {
                self.accepted.notified().await;
            }
        }
    }

    /// Ends when a connection should go: its count of `requests` has stood still between two looks that found no room.
    pub async fn eviction(&self, requests: &AtomicU32) {
        let mut seen = None;
        loop {
            self.full.notified().await;
            let count = requests.load(Relaxed);
            if seen.replace(count) == Some(count) {
                return;
            }
        }
    }

    /// Ends at a look that finds no room, if by then a body should have brought more than it has.
    pub async fn too_slow(&self, began: Instant, size_bytes: u64) {
        let earned = CROWDED_TIME + Duration::from_secs(size_bytes / CROWDED_BODY_BYTES_A_SECOND);
        loop {
            self.full.notified().await;
            if began.elapsed() > earned {
                return;
            }
        }
    }

    /// Counts the answer to a read as held until it has been sent, or refuses it if there is no room.
    pub async fn charge(&self, response: Response) -> Answer<Response> {
        let size = response.body().size_hint().exact().map(|size| size as usize);
        let held = response.extensions().get().map(|Holds(bytes)| *bytes);
        // Any one answer fits beside a few others.
        let bytes = size.or(held).unwrap_or(0).min(ANSWERS_BYTES / 2);
        if bytes <= FREE_ANSWER_BYTES {
            return Ok(response);
        }
        let charge = self.answer_bytes.clone().try_acquire_many_owned(bytes as u32);
        let charge = Arc::new(charge.map_err(|_| Problem::new(Code::Busy, "too many large answers are being sent"))?);
        let charged = move |bytes| Bytes::from_owner(Charged { bytes, _charge: charge.clone() });
        let (head, body) = response.into_parts();
        let body = match size {
            Some(_) => charged(body.collect().await.expect("a body of known size is in memory").to_bytes()).into(),
            None => Body::new(body.map_frame(move |frame| frame.map_data(&charged))),
        };
        Ok(Response::from_parts(head, body))
    }
}

/// Fails the writes to a client that has stopped reading.
pub(crate) struct Patience {
    crowding: Arc<Crowding>,
    most: Duration,
    /// Since when nothing could be written, and the next look at that.
    blocked: Option<(Instant, Pin<Box<Sleep>>)>,
}

impl Patience {
    /// `most` is how long the client may stall while nobody needs its room.
    pub fn new(crowding: Arc<Crowding>, most: Duration) -> Patience {
        Patience { crowding, most, blocked: None }
    }
}

impl Watcher for Patience {
    fn on_write(&mut self, is_blocked: bool, task: &mut Context<'_>) -> io::Result<()> {
        if !is_blocked {
            self.blocked = None;
            return Ok(());
        }
        let (since, look) = self.blocked.get_or_insert_with(|| (Instant::now(), Box::pin(sleep(2 * CROWDED_TIME))));
        while look.as_mut().poll(task).is_ready() {
            let is_short = self.crowding.answer_bytes.available_permits() < ANSWERS_BYTES / 2;
            if is_short || self.crowding.is_full() || since.elapsed() >= self.most {
                return Err(io::ErrorKind::TimedOut.into());
            }
            look.as_mut().reset(Instant::now() + CROWDED_TIME);
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::future::poll_fn;
    use std::task::Poll;
    use tokio::time::timeout;

    const HOUR: Duration = Duration::from_secs(3_600);

    async fn answer(crowding: &Crowding, bytes: &Bytes) -> Option<Bytes> {
        let response = crowding.charge(Response::new(bytes.clone().into())).await.ok()?;
        assert_eq!(response.body().size_hint().exact(), Some(bytes.len() as u64));
        response.into_body().frame().await?.unwrap().into_data().ok()
    }

    /// How long a client that reads nothing is kept.
    async fn stall(crowding: &Arc<Crowding>) -> Duration {
        let (mut patience, began) = (Patience::new(crowding.clone(), HOUR), Instant::now());
        poll_fn(|task| patience.on_write(true, task).map_or(Poll::Ready(()), |()| Poll::Pending)).await;
        began.elapsed()
    }

    #[tokio::test(start_paused = true)]
    async fn unsent_answers_are_bounded_and_a_stalled_client_goes_once_they_run_short() {
        let (crowding, large) = (Crowding::new(1), Bytes::from(vec![0; ANSWERS_BYTES / 16]));
        assert_eq!(stall(&crowding).await, HOUR);
        let mut unsent = Vec::new();
        for _ in 0..20 {
            unsent.extend(answer(&crowding, &large).await);
        }
        assert_eq!(unsent.len(), 16);
        assert!(answer(&crowding, &large.slice(..FREE_ANSWER_BYTES)).await.is_some());
        assert_eq!(stall(&crowding).await, 2 * CROWDED_TIME);
        unsent.pop();
        assert!(answer(&crowding, &large).await.is_some());
    }

    #[tokio::test]
    async fn an_answer_in_pieces_is_charged_what_it_holds() {
        let crowding = Crowding::new(1);
        let mut response = Response::new(Body::from_stream(futures_util::stream::pending::<io::Result<Bytes>>()));
        response.extensions_mut().insert(Holds(50 << 20));
        let _unsent = crowding.charge(response).await.unwrap();
        assert_eq!(crowding.answer_bytes.available_permits(), ANSWERS_BYTES - (50 << 20));
    }

    #[tokio::test(start_paused = true)]
    async fn a_body_may_trickle_only_while_there_is_room() {
        let crowding = Crowding::new(1);
        let looker = crowding.clone();
        tokio::spawn(async move { looker.keep_looking().await });
        assert!(timeout(HOUR, crowding.too_slow(Instant::now(), 1)).await.is_err());
        let _slot = crowding.slots.acquire().await;
        crowding.on_accepted();
        for (size_bytes, goes) in [(1, true), (60 * CROWDED_BODY_BYTES_A_SECOND, false)] {
            assert_eq!(timeout(3 * CROWDED_TIME, crowding.too_slow(Instant::now(), size_bytes)).await.is_ok(), goes);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn only_an_unused_connection_is_evicted_and_only_when_there_is_no_room() {
        let (crowding, unused, used) = (Crowding::new(1), AtomicU32::new(0), AtomicU32::new(0));
        let looker = crowding.clone();
        tokio::spawn(async move { looker.keep_looking().await });
        assert!(timeout(HOUR, crowding.eviction(&unused)).await.is_err());
        let _slot = crowding.slots.acquire().await;
        crowding.on_accepted();
        assert!(timeout(3 * CROWDED_TIME, crowding.eviction(&unused)).await.is_ok());
        let asking = async {
            for _ in 0..100 {
                used.fetch_add(1, Relaxed);
                sleep(CROWDED_TIME / 2).await;
            }
        };
        tokio::select! { () = asking => {}, () = crowding.eviction(&used) => panic!("it was in use") }
    }
}
