//! The frontiers of the listings that have a further page, so that those go on once the log there is dropped.
//!
//! Each is in a file, to outlast a restart.

use super::Moment;
use super::bookmark::Bookmark;
use crate::{At, FrontierFile, Replica, Result};
use std::collections::VecDeque;
use twinlaw_archive::gather;
use twinlaw_history::cbor::Codec;
use twinlaw_history::{Tip, WriterId};
use twinlaw_store::{Snapshot, read_file, replace_file};
use xxhash_rust::xxh3::xxh3_128;

/// A plant keeps the frontiers of so many listings. Each takes about 150 bytes for each writer.
const LISTINGS_MAX: usize = 64;
const PREFIX: &str = "listing.";

/// The names of the files, with the one that was last used first. None until a listing has had a further page.
pub(crate) type Listings = parking_lot::Mutex<Option<VecDeque<String>>>;

type Chains = Vec<(WriterId, Vec<Tip>)>;

fn file_name(bookmark: &Bookmark) -> String {
    format!("{PREFIX}{:032x}", xxh3_128(&[bookmark.cursor.as_bytes(), &bookmark.frontier.0].concat()))
}

impl Replica {
    /// Call it after each page but the last. Only the `first` page's moment has the listing's own frontier.
    pub(super) fn remember_listing(&self, bookmark: &Bookmark, first: Option<&Moment<'_>>) {
        if self.archive().is_none() {
            return;
        }
        let (name, mut names) = (file_name(bookmark), self.listings.lock());
        let on_disk = || self.disk.list().into_iter().flatten().filter(|name| name.starts_with(PREFIX)).collect();
        let names = names.get_or_insert_with(on_disk);
        if let Some(first) = first.filter(|_| self.read_chains(&name).is_none()) {
            let bytes = Chains::from_iter(first.snapshot.all_tips()).to_cbor();
            // A full disk must not stop a listing.
            let _ = replace_file(&*self.disk, &name, &bytes);
        }
        names.retain(|it| *it != name);
        names.push_front(name);
        names.drain(names.len().min(LISTINGS_MAX)..).for_each(|oldest| _ = self.disk.remove(&oldest));
    }

    /// None unless it was remembered, and all of it is still held.
    pub(super) fn frontier_of_listing(&self, bookmark: &Bookmark, held: &Snapshot) -> Result<Option<At>> {
        let Some(chains) = self.read_chains(&file_name(bookmark)) else { return Ok(None) };
        let tips = chains.iter().flat_map(|(writer, tips)| tips.iter().map(move |tip| (*writer, *tip)));
        let is_held = !gather(tips.map(|(writer, tip)| held.holds_seal(writer, tip).known()))?.contains(&false);
        let chains = chains.into_iter().collect();
        Ok(is_held.then(|| At::Frontier(FrontierFile { chains, ..FrontierFile::of_chains(held, bookmark.frontier) })))
    }

    fn read_chains(&self, name: &str) -> Option<Chains> {
        Chains::from_cbor(&read_file(&*self.disk, name).ok()??).ok()
    }
}
