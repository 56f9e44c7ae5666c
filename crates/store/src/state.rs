use crate::by_writer::ByWriter;
use crate::enrolments::Enrolments;
use crate::index::Index;
use crate::log::End;
use rpds::{RedBlackTreeMapSync as Map, RedBlackTreeSetSync as Set};
use std::sync::Arc;
use twinlaw_archive::Chain;
use twinlaw_history::{Decree, Keepers, PhotoId, Tip, WriterId};

/// Everything that is derived from the log up to one position. Copies share their parts, so a commit costs only what
/// it changes. Apart from the index, it grows with the number of writers and not with history.
#[derive(Clone, Default)]
pub(crate) struct State {
    pub commit: End,
    /// The end of the last commit or, within a batch, of what has been added to it.
    pub position: u64,
    pub entries: u64,
    /// No run from this position on shared an entry with what was held before it. A start forgets this.
    pub all_new_from: Option<u64>,
    pub index: Index,
    /// The position and the number of entries that the index's segments cover.
    pub flushed: (u64, u64),
    pub chains: ByWriter<Chain>,
    pub enrolments: Enrolments,
    pub decrees: Arc<Vec<Decree>>,
    /// The lists in each declaration that no other follows in its plant's chain, by the seal that made it.
    pub keepers: Map<(WriterId, Tip), Vec<Keepers>>,
    pub wanted_photos: WantedPhotos,
}

/// The photos that are cited but not held, each with the writers that cited it, in both orders.
#[derive(Clone, Default)]
pub(crate) struct WantedPhotos {
    pub by_photo: Set<(PhotoId, WriterId)>,
    pub by_writer: Set<(WriterId, PhotoId)>,
}

impl WantedPhotos {
    pub fn insert(&mut self, photo: PhotoId, writer: WriterId) {
        self.by_photo.insert_mut((photo, writer));
        self.by_writer.insert_mut((writer, photo));
    }

    pub fn remove(&mut self, photo: PhotoId) {
        for &(_, writer) in self.by_photo.clone().range((photo, WriterId([0; 32]))..=(photo, WriterId([255; 32]))) {
            self.by_photo.remove_mut(&(photo, writer));
            self.by_writer.remove_mut(&(writer, photo));
        }
    }
}

impl State {
    pub fn committed(&mut self, end: End) {
        (self.commit, self.position) = (end, end.position);
    }
}
