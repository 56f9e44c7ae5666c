//! Putting the photos that this plant holds apart into the archives, and letting go of them.
//!
//! A plant removes a photo's file only when both of these hold:
//!
//! 1. This plant has itself read the photo back whole from enough different archives.
//! 2. Its log has a tick that says so, by any plant. From that tick the others learn that no tablet need be asked for the photo.

use super::Photos;
use crate::{Class, Host, Node};
use std::collections::{BTreeMap, VecDeque};
use twinlaw_archive::SecuredPhotos;
use twinlaw_history::{PhotoId, limits};

/// Jobs at once. Each mostly waits for an archive.
const JOBS_MAX: usize = 12;
/// A job takes no further photo once it has this much, or its share of those that wait.
const JOB_BYTES: u64 = 8 << 20;
const JOB_PHOTOS_MAX: usize = 32;
/// Photos that have been read back wait this long for a tick that is written anyway.
const TICK_WAIT_MS: u64 = 250;
/// A tick may fail, so what it was given is offered again if it is not in the log by then.
const TICK_AGAIN_MS: u64 = 5_000;

#[derive(Default)]
pub(super) struct Archiving {
    /// The second copies, each until when it leaves the writing to the plant that has the first.
    waiting: BTreeMap<PhotoId, u64>,
    due: VecDeque<PhotoId>,
    jobs: usize,
    /// Those that have been read back, each with when it is worth a tick.
    unstated: BTreeMap<PhotoId, u64>,
    /// Those that a tick has been given, and when.
    stated: BTreeMap<PhotoId, u64>,
    /// Their files are to be removed.
    done: Vec<PhotoId>,
    /// Why the last job left a photo out, and until when no further one starts.
    failure: Option<(String, u64)>,
}

fn secure(host: &dyn Host, photos: &[PhotoId], copies_min: usize) -> SecuredPhotos {
    let archive = host.archive().expect("only a plant with an archive has such jobs");
    let read = |id| {
        let found = host.store().photos().get(id);
        found.inspect_err(|error| tracing::warn!(%error, photo = %id, "cannot read a photo")).ok()?
    };
    archive.secure_photos((host.identity().fleet(), copies_min), photos, read)
}

impl Archiving {
    pub fn on_gained(&mut self, node: &Node, id: PhotoId, is_second_copy: bool) {
        match is_second_copy && !node.view().is_photo_archived(id) {
            true => _ = self.waiting.insert(id, node.now_ms() + node.tuning().photo_turn_ms),
            false => self.due.push_back(id),
        }
    }

    pub fn on_archived(&mut self, id: PhotoId) {
        self.due.extend(self.waiting.remove(&id).map(|_| id));
        self.done.extend(self.unstated.remove(&id).or(self.stated.remove(&id)).map(|_| id));
    }

    pub fn sweep(&mut self, node: &Node) {
        let now_ms = node.now_ms();
        self.due.extend(self.waiting.extract_if(.., |_, until_ms| *until_ms <= now_ms).map(|(id, _)| id));
        self.unstated.extend(self.stated.extract_if(.., |_, given_ms| *given_ms + TICK_AGAIN_MS <= now_ms));
    }

    /// Starts the jobs that are due. While the archives fail, one job at a time tries them.
    pub fn advance(&mut self, node: &mut Node) {
        if !self.done.is_empty() {
            let done = std::mem::take(&mut self.done);
            // The next start finds a file that could not be removed.
            let remove = move |host: &dyn Host| done.into_iter().for_each(|id| drop(host.store().photos().remove(id)));
            node.job(Class::Photo, remove, |_: &mut Photos, _, ()| {});
        }
        let jobs_max = self.failure.as_ref().map_or(JOBS_MAX, |(_, until_ms)| usize::from(*until_ms <= node.now_ms()));
        while self.jobs < jobs_max && !self.due.is_empty() {
            let share = self.due.len().div_ceil(JOBS_MAX - self.jobs).min(JOB_PHOTOS_MAX);
            let (mut photos, mut job_bytes) = (Vec::new(), 0);
            while photos.len() < share
                && job_bytes < JOB_BYTES
                && let Some(id) = self.due.pop_front()
            {
                if let Some(size_bytes) = node.view().photo_files().size_of(id) {
                    photos.push(id);
                    job_bytes += size_bytes;
                }
            }
            if photos.is_empty() {
                break;
            }
            self.jobs += 1;
            let copies_min = node.config().archive_copies_min;
            node.job(
                Class::LateEra,
                move |host| (secure(host, &photos, copies_min), photos),
                |it: &mut Photos, node, (outcome, photos)| it.archiving.on_secured(node, photos, outcome),
            );
        }
    }

    fn on_secured(&mut self, node: &Node, mut photos: Vec<PhotoId>, SecuredPhotos { secured, failure }: SecuredPhotos) {
        self.jobs -= 1;
        photos.retain(|id| !secured.contains(id) && node.view().photo_files().has(*id));
        let why = failure.unwrap_or_else(|| "a photo cannot be read from this plant's disk".to_owned());
        self.failure = (!photos.is_empty()).then(|| (why, node.now_ms() + node.tuning().era_retry_ms));
        self.due.extend(photos);
        for id in secured {
            match node.view().is_photo_archived(id) {
                true => self.done.push(id),
                false => _ = self.unstated.insert(id, node.now_ms() + TICK_WAIT_MS),
            }
        }
    }

    pub fn is_tick_due(&self, now_ms: u64) -> bool {
        self.unstated.len() >= limits::ARCHIVED_PHOTOS || self.unstated.values().any(|due_ms| *due_ms <= now_ms)
    }

    pub fn take_for_tick(&mut self, now_ms: u64) -> Vec<PhotoId> {
        let photos = std::iter::from_fn(|| Some(self.unstated.pop_first()?.0)).take(limits::ARCHIVED_PHOTOS);
        photos.inspect(|id| _ = self.stated.insert(*id, now_ms)).collect()
    }

    pub fn failure(&self) -> Option<&str> {
        self.failure.as_ref().filter(|_| self.jobs > 0 || !self.due.is_empty()).map(|(why, _)| why.as_str())
    }
}
