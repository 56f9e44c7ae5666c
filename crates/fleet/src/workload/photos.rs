//! The photos of a run. They are numbered through its shift changes, and in each through its tablets.

use twinlaw_history::{Domain, PhotoId};

use super::Workload;

impl Workload {
    pub fn photo_count(&self) -> u32 {
        self.shape.shifts * self.shape.tablets * self.shape.photos
    }

    /// The number of the first photo in a tablet's shift.
    pub fn first_photo(&self, shift: u32, tablet: u32) -> u32 {
        (shift * self.shape.tablets + tablet) * self.shape.photos
    }

    /// When the photo's tablet reconnects.
    pub fn photo_due_us(&self, photo: u32) -> i64 {
        let (shift, tablet) = (photo / self.shape.photos / self.shape.tablets, photo / self.shape.photos);
        self.reconnect_due_us(shift, tablet % self.shape.tablets)
    }

    /// Random bytes compress as badly as a real JPEG does.
    pub fn photo(&self, photo: u32) -> Vec<u8> {
        let mut bytes = vec![0; self.shape.photo_bytes as usize];
        self.stream("photo", &[photo]).fill(&mut bytes);
        bytes
    }
}

pub fn photo_id(bytes: &[u8]) -> PhotoId {
    PhotoId(Domain::Photo.hash(bytes))
}
