//! The file that names the index's segments, the log position that they cover, and all else derived up to there.

use super::Writers;
use crate::index::{Index, Keys, Segment, SegmentInfo};
use crate::log::End;
use crate::state::{State, WantedPhotos};
use crate::{Disk, Error, Result, read_file, replace_file};
use std::sync::Arc;
use twinlaw_archive::Chain;
use twinlaw_history::cbor::Codec;
use twinlaw_history::{Decree, Enrolment, FleetId, Keepers, PhotoId, Tip, WriterId, cbor_struct};

const NAME: &str = "index.checkpoint";
/// Covers the segments too. An index of any other version is rebuilt from the log.
const VERSION: u64 = 2;

pub(crate) struct Checkpoint {
    version: u64,
    pub fleet: FleetId,
    pub salt: u64,
    position: u64,
    digest: u64,
    entries: u64,
    segments: Vec<SegmentInfo>,
    chains: Vec<(WriterId, Chain)>,
    enrolments: Vec<Enrolment>,
    decrees: Vec<Decree>,
    /// One row for each list.
    keepers: Vec<(WriterId, (Tip, Keepers))>,
    wanted_photos: Vec<(PhotoId, WriterId)>,
}
cbor_struct!(Checkpoint {
    version,
    fleet,
    salt,
    position,
    digest,
    entries,
    segments,
    chains,
    enrolments,
    decrees,
    keepers,
    wanted_photos
});

impl Checkpoint {
    /// `state` must have all of its rows in segments. Returns how many chains it had to list beyond `writers`.
    pub fn write(disk: &dyn Disk, fleet: FleetId, keys: Keys, state: &State, writers: &Writers) -> Result<usize> {
        let (chains, enrolments) = writers.lacks_of(state);
        let listed = chains.len();
        let checkpoint = Checkpoint {
            version: VERSION,
            fleet,
            salt: keys.salt,
            position: state.commit.position,
            digest: state.commit.digest,
            entries: state.entries,
            segments: state.index.segments.iter().map(|segment| segment.info).collect(),
            chains,
            enrolments,
            decrees: state.decrees.to_vec(),
            keepers: (state.keepers.iter())
                .flat_map(|((plant, tip), lists)| lists.iter().map(|list| (*plant, (*tip, list.clone()))))
                .collect(),
            wanted_photos: state.wanted_photos.by_photo.iter().copied().collect(),
        };
        // The segments' names must be durable before a file that needs them is.
        disk.sync_folder()?;
        let bytes = match writers.number {
            Some(number) => (checkpoint, number).to_cbor(),
            None => checkpoint.to_cbor(),
        };
        replace_file(disk, NAME, &bytes).map(|()| listed)
    }

    /// None if there is none that can be read. It comes with the number of its file of writers, if it has one.
    pub fn read(disk: &dyn Disk) -> Result<Option<(Checkpoint, Option<u64>)>> {
        let bytes = match read_file(disk, NAME) {
            Err(Error::DamagedFile(_)) => {
                disk.note_mended(NAME);
                None
            }
            bytes => bytes?,
        };
        let decode = |bytes: Vec<u8>| {
            let with_file =
                <(Checkpoint, u64)>::from_cbor(&bytes).map(|(checkpoint, number)| (checkpoint, Some(number)));
            with_file.or_else(|_| Checkpoint::from_cbor(&bytes).map(|checkpoint| (checkpoint, None))).ok()
        };
        Ok(bytes.and_then(decode))
    }

    pub fn remove(disk: &dyn Disk) -> Result<()> {
        match disk.remove(NAME) {
            Err(error) if error.kind() != std::io::ErrorKind::NotFound => Err(error.into()),
            _ => Ok(disk.sync_folder()?),
        }
    }

    /// If not, it still shows how far the log once went.
    pub fn is_of_this_version(&self) -> bool {
        self.version == VERSION
    }

    pub fn end(&self) -> End {
        End { position: self.position, digest: self.digest }
    }

    pub fn into_state(self, disk: &dyn Disk, writers: &Writers) -> Result<State> {
        let commit = self.end();
        let Writers { chains, enrolments, .. } = writers.clone().with((self.chains, self.enrolments));
        let segments =
            self.segments.iter().map(|info| Segment::open(disk, *info).map(Arc::new)).collect::<Result<_>>()?;
        let mut wanted_photos = WantedPhotos::default();
        self.wanted_photos.iter().for_each(|&(photo, writer)| wanted_photos.insert(photo, writer));
        Ok(State {
            all_new_from: None,
            commit,
            position: self.position,
            entries: self.entries,
            index: Index { segments, ..Index::default() },
            flushed: (self.position, self.entries),
            chains,
            enrolments,
            decrees: Arc::new(self.decrees),
            keepers: (self.keepers.chunk_by(|a, b| (a.0, a.1.0) == (b.0, b.1.0)))
                .map(|rows| ((rows[0].0, rows[0].1.0), rows.iter().map(|(_, (_, list))| list.clone()).collect()))
                .collect(),
            wanted_photos,
        })
    }
}
