//! Finding out when each plant holds each photo, and reading photos back.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use anyhow::{Context, Result};
use twinlaw_history::PhotoId;

use super::api::Api;
use super::clock::Clock;
use super::{Share, cores};
use crate::records::Record;
use crate::workload::photo_id;

/// A plant is asked for a photo this often at first. Later the pause is a tenth of the photo's age, so a time is at most
/// that much too long, and a photo that the plant will never hold costs few questions.
const POLL_PERIOD_US: i64 = 100_000;
/// Well within what one call takes.
const IDS_MAX: usize = 4_096;

/// The id of each photo, by its number. A large run has gigabytes to hash, so its folder keeps the ids.
pub fn ids(share: &Share) -> Result<Vec<PhotoId>> {
    let (path, count) = (share.data.join("photo-ids.json"), share.workload.photo_count());
    let kept = std::fs::read(&path).ok().and_then(|bytes| serde_json::from_slice::<Vec<PhotoId>>(&bytes).ok());
    if let Some(ids) = kept.filter(|ids| ids.len() == count as usize) {
        return Ok(ids);
    }
    let photos = Vec::from_iter(0..count);
    let hash = |photos: &[u32]| Vec::from_iter(photos.iter().map(|photo| photo_id(&share.workload.photo(*photo))));
    let ids = std::thread::scope(|scope| {
        let shares = photos.chunks(photos.len().div_ceil(cores()).max(1));
        let threads = Vec::from_iter(shares.map(|photos| scope.spawn(move || hash(photos))));
        Vec::from_iter(threads.into_iter().flat_map(|thread| thread.join().expect("hashing does not panic")))
    });
    std::fs::write(&path, serde_json::to_vec(&ids)?).with_context(|| format!("cannot write {}", path.display()))?;
    Ok(ids)
}

/// Records when a plant first holds each photo, or knows it to be archived. Once `is_over` is set, it asks for all the others a last time.
pub async fn watch(share: &Arc<Share>, clock: Clock, (plant, api): (u32, Api), is_over: &AtomicBool) -> Result<()> {
    struct Awaited {
        photo: u32,
        due_us: i64,
        next_us: i64,
    }
    let ids = share.photo_ids.get().expect("the share is prepared");
    let awaited = (0..share.workload.photo_count()).map(|photo| (photo, share.workload.photo_due_us(photo)));
    let mut awaited = Vec::from_iter(awaited.map(|(photo, due_us)| Awaited { photo, due_us, next_us: due_us }));
    let mut is_last = false;
    while !awaited.is_empty() && !is_last {
        clock.until(clock.now_us() + POLL_PERIOD_US).await;
        is_last = is_over.load(Relaxed);
        let now_us = clock.now_us();
        let mut asked = Vec::from_iter(awaited.extract_if(.., |it| it.next_us <= now_us || is_last));
        while !asked.is_empty() {
            let mut some = asked.split_off(asked.len().saturating_sub(IDS_MAX));
            let Some(answer) = api.held_photos(some.iter().map(|it| ids[it.photo as usize])).await? else {
                share.journal.add(Record::PhotosUntimed { plant });
                return Ok(());
            };
            let mut take = |found: &BTreeSet<PhotoId>| {
                let found = some.extract_if(.., |it| found.contains(&ids[it.photo as usize]));
                Some(Vec::from_iter(found.map(|it| it.photo))).filter(|photos| !photos.is_empty())
            };
            let at_us = clock.now_us();
            if let Some(photos) = take(&answer.archived) {
                share.journal.add(Record::PhotosArchived { at_us, photos });
            }
            if let Some(photos) = take(&answer.held) {
                share.journal.add(Record::PhotosHeld { plant, at_us, photos });
            }
            awaited.extend(some.into_iter().map(|it| Awaited { next_us: now_us + (now_us - it.due_us) / 10, ..it }));
        }
    }
    Ok(())
}

/// What is wrong with a photo that a trail cites, if anything. The tallies check that the id is the submitted photo's.
pub async fn read_back(api: &Api, id: PhotoId) -> Result<Option<String>> {
    Ok(match api.photo(id).await? {
        None => Some(format!("{} does not have photo {id}", api.node)),
        Some(bytes) => (photo_id(&bytes) != id).then(|| format!("{} gives other bytes for photo {id}", api.node)),
    })
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use tokio::io::{AsyncReadExt, AsyncWriteExt};

    use super::*;
    use crate::workload::Node;

    #[tokio::test]
    async fn a_changed_short_or_missing_photo_is_wrong() {
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let api = Api::new(Node::Plant(0), listener.local_addr().unwrap().to_string(), "t", Duration::from_secs(60));
        let id = photo_id(b"crack");
        let (other, missing) = (Some("gives other bytes for"), Some("does not have"));
        for (status, body, wrong) in
            [(200, "crack", None), (200, "crank", other), (200, "crac", other), (404, "", missing)]
        {
            let node = async {
                let (mut socket, _) = listener.accept().await.unwrap();
                assert!(socket.read(&mut [0; 1_000]).await.unwrap() > 0);
                let head =
                    format!("HTTP/1.1 {status} X\r\nconnection: close\r\ncontent-length: {}\r\n\r\n", body.len());
                socket.write_all((head + body).as_bytes()).await.unwrap();
            };
            let (found, ()) = tokio::join!(read_back(&api, id), node);
            assert_eq!(found.unwrap(), wrong.map(|wrong| format!("plant-00 {wrong} photo {id}")));
        }
    }
}
