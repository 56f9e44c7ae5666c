//! Coming back to a frontier, so that an answer which takes many steps holds nothing between them.

use super::Moment;
use crate::read::place_in_log;
use crate::{At, Code, Error, FrontierFile, Replica, Result};
use std::sync::Arc;
use twinlaw_history::cbor::Codec;
use twinlaw_history::{Hash, cbor_struct};
use twinlaw_store::{Cursor, LogPosition};
use xxhash_rust::xxh3::xxh3_64;

/// What a pass through the parts carries from page to page.
pub struct Bookmark {
    /// The feed's.
    pub cursor: String,
    pub frontier: Hash,
    /// A tablet had unsealed runs or withheld parts, so no position in the log names what it showed.
    is_fleeting: bool,
    pub from: String,
}
cbor_struct!(Bookmark { cursor, frontier, is_fleeting, from });

impl Bookmark {
    pub fn text(&self) -> String {
        let bytes = self.to_cbor();
        hex::encode([&bytes[..], &xxh3_64(&bytes).to_be_bytes()].concat())
    }

    /// For going on at another name.
    pub fn text_from(self, from: String) -> String {
        Bookmark { from, ..self }.text()
    }

    fn parse(text: &str) -> Option<(Bookmark, Cursor)> {
        let bytes = hex::decode(text).ok()?;
        let (bytes, _) = bytes.split_last_chunk().filter(|(bytes, sum)| xxh3_64(bytes).to_be_bytes() == **sum)?;
        let bookmark = Bookmark::from_cbor(bytes).ok()?;
        place_in_log(&bookmark.cursor).map(|cursor| (bookmark, cursor))
    }
}

/// Where a table or a dry run began. It names that by its chains too, so the answer can go on once the log there is dropped.
pub struct Anchor {
    bookmark: String,
    pub position: LogPosition,
    /// None at a tablet, which cannot read what it has let go of.
    chains: Option<At>,
}

impl Anchor {
    pub fn new(Moment { replica, snapshot, end, .. }: &Moment<'_>, bookmark: &Bookmark) -> Anchor {
        let chains = replica.archive().map(|_| At::Frontier(FrontierFile::of_chains(snapshot, bookmark.frontier)));
        Anchor { bookmark: bookmark.text(), position: *end, chains }
    }
}

impl Replica {
    /// A moment that holds the anchor's history, and the frontier at which to read that moment's lanes.
    pub fn return_to<'a>(&self, anchor: &'a Anchor) -> Result<(Moment<'_>, &'a At)> {
        match (self.resume(Some(&anchor.bookmark)), &anchor.chains) {
            (Err(error), Some(chains)) if error.kind() == Code::StaleCursor => Ok((self.moment()?.0, chains)),
            (resumed, _) => Ok((resumed?.0, &At::Latest)),
        }
    }

    /// As [`Replica::resume`], but a listing that was [remembered](Replica::remember_listing) also goes on after a drop.
    pub(super) fn resume_listing(&self, next: Option<&str>) -> Result<(Moment<'_>, Bookmark)> {
        self.resume(next).or_else(|error| {
            let stale = next.filter(|_| error.kind() == Code::StaleCursor).and_then(Bookmark::parse);
            let Some((bookmark, _)) = stale.filter(|_| self.archive().is_some()) else { return Err(error) };
            let (moment, ..) = self.moment()?;
            let at = self.frontier_of_listing(&bookmark, &moment.snapshot)?.ok_or(error)?;
            Ok((Moment { dropped: Some(Arc::new(at)), ..moment }, bookmark))
        })
    }

    /// With no bookmark, it begins at all that is held now.
    pub fn resume(&self, next: Option<&str>) -> Result<(Moment<'_>, Bookmark)> {
        let (mut moment, frontier, cursor) = self.moment()?;
        let Some(text) = next else {
            let is_fleeting = !moment.unsealed.is_empty() || moment.withheld.is_waiting();
            return Ok((moment, Bookmark { cursor, frontier, is_fleeting, from: String::new() }));
        };
        let (bookmark, cursor) = Bookmark::parse(text)
            .ok_or_else(|| Error::new(Code::BadInput, "this is not a page's `next`: copy it whole"))?;
        let stale = |why| Err(Error::new(Code::StaleCursor, format!("{why}: start the listing again")));
        if moment.snapshot.has_dropped(cursor.position()) {
            return stale("the first page is older than all that this node keeps in its log");
        }
        if !moment.snapshot.continues(&cursor)? {
            return stale("the last page was from another node, or from before this one was restored");
        }
        if !bookmark.is_fleeting {
            (moment.end, moment.unsealed) = (cursor.position(), Default::default());
        } else if bookmark.frontier != frontier {
            return stale("this tablet's history has changed since the first page");
        }
        Ok((moment, bookmark))
    }
}
