//! Where a photo is: in a file of its own, in the log, in an era, in the archives by itself, or not yet anywhere.
//!
//! At a plant, a list of archived photos stands for a copy of each that has no bytes. A tablet passes over those lists, since
//! it reads no archive.

use super::things::spot;
use crate::index::{Row, Topic};
use crate::{Lookup, PhotoFiles, Result, Snapshot};
use bytes::Bytes;
use std::sync::Arc;
use twinlaw_history::{PhotoId, WriterId};

/// The count in a photo's row, if that leads to a list of archived photos.
pub(crate) const ARCHIVED_PHOTO: u16 = 1;

fn has_bytes(row: &Row) -> bool {
    row.count() != ARCHIVED_PHOTO
}

impl Snapshot {
    /// They are no part of the snapshot, and change under it.
    pub fn photo_files(&self) -> &Arc<PhotoFiles> {
        &self.shared.photos
    }

    fn photo_rows(&self, id: PhotoId) -> Result<Vec<Row>> {
        let mut rows = self.rows_of(Topic::Photo, &id.0)?;
        rows.retain(|row| has_bytes(row) || !self.shared.is_tablet);
        Ok(rows)
    }

    /// From this node's disk or from an era. None also if the photo is only in the archives by itself.
    pub fn photo(&self, id: PhotoId) -> Result<Option<Bytes>> {
        if let kept @ Some(_) = self.photo_files().get(id)? {
            return Ok(kept);
        }
        match &self.photo_rows(id)?[..] {
            [] => self.blob(self.old_photo(id)?.map(|at| (at.pack.into(), at.item))),
            rows => self.blob(rows.iter().find(|row| has_bytes(row)).map(spot)),
        }
    }

    /// Whether this node has the photo, or knows that the archives have it.
    pub fn holds_photo(&self, id: PhotoId) -> Lookup {
        let is_held =
            || Ok(self.photo_files().has(id) || self.accounts_for_photo(id)? || self.old_photo(id)?.is_some());
        Lookup::of(is_held(), |is_held| is_held)
    }

    /// Whether the log has the photo, or says that it is archived. Admission asks only this, or each new photo would cost a
    /// fetch. One that is only below the floor is so wanted, and saved, again.
    pub fn accounts_for_photo(&self, id: PhotoId) -> Result<bool> {
        Ok(!self.photo_rows(id)?.is_empty())
    }

    /// Whether the photo's bytes are on this node's own disk.
    pub fn stores_photo(&self, id: PhotoId) -> Lookup {
        let is_stored = || Ok(self.photo_files().has(id) || self.photo_rows(id)?.iter().any(has_bytes));
        Lookup::of(is_stored(), |is_stored| is_stored)
    }

    /// Whether the log is known to say that the photo is archived.
    pub fn is_photo_archived(&self, id: PhotoId) -> bool {
        self.photo_rows(id).is_ok_and(|rows| !rows.iter().all(has_bytes))
    }

    /// The photos that held entries cite, and that are neither held nor archived, in ascending order from `first` on.
    pub fn wanted_photos(&self, first: PhotoId) -> impl Iterator<Item = PhotoId> {
        let mut last = None;
        let photos = self.state.wanted_photos.by_photo.range((first, WriterId::default())..).map(|&(photo, _)| photo);
        photos.filter(move |&photo| last.replace(photo) != Some(photo) && !self.photo_files().has(photo))
    }

    pub fn wants_photo(&self, id: PhotoId) -> bool {
        let cited = (id, WriterId([0; 32]))..=(id, WriterId([255; 32]));
        self.state.wanted_photos.by_photo.range(cited).next().is_some() && !self.photo_files().has(id)
    }

    /// Those of the wanted photos that one writer's entries cite, in ascending order.
    pub fn wanted_photos_of(&self, writer: WriterId) -> impl Iterator<Item = PhotoId> {
        self.unlogged_photos_of(writer).filter(|photo| !self.photo_files().has(*photo))
    }

    /// The same with those that are held only in files of their own.
    pub fn unlogged_photos_of(&self, writer: WriterId) -> impl Iterator<Item = PhotoId> {
        let cited = (writer, PhotoId([0; 32]))..=(writer, PhotoId([255; 32]));
        self.state.wanted_photos.by_writer.range(cited).map(|&(_, photo)| photo)
    }
}
