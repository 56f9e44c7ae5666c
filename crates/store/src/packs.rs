//! Taking single items out of logged packs, with a cache of decoded heads and frames.

use crate::log::{Dictionary, Header, Kind, Log};
use crate::{LogPosition, Options, Result};
use bytes::Bytes;
use parking_lot::RwLock;
use std::borrow::Cow;
use std::ops::Range;
use std::sync::Arc;
use twinlaw_archive::Cache;
use twinlaw_history::{BARE_MARK, FleetId, Frame, PackHead};

/// Holds the packs of a few hundred runs, and a few frames of each of a dozen shifts.
const APART_BYTES: usize = 2 << 20;

/// A logged pack whose head has been read.
pub(crate) struct Opened {
    pub position: LogPosition,
    pub head: PackHead,
    header: Header,
    /// All of its bytes, if they came with the head. Most ticks are this small.
    whole: Option<Vec<u8>>,
}

impl Opened {
    pub fn is_bare(&self) -> bool {
        self.whole.as_ref().is_some_and(|bytes| bytes[0] == BARE_MARK)
    }
}

/// Each method gives `None` if the log is damaged there.
pub(crate) struct Packs {
    pub log: Arc<Log>,
    /// The latest that was appended since the store was opened.
    dictionary: RwLock<Option<Dictionary>>,
    fleet: FleetId,
    heads: Cache<LogPosition, Opened>,
    frames: Cache<(LogPosition, usize), Frame>,
}

impl Packs {
    pub fn new(log: Arc<Log>, options: &Options) -> Packs {
        Packs {
            log,
            dictionary: RwLock::default(),
            fleet: options.fleet,
            heads: Cache::new(options.head_cache_bytes),
            frames: Cache::new(options.frame_cache_bytes),
        }
    }

    /// The same log, with small caches that nobody else uses.
    pub fn apart(&self) -> Packs {
        let (heads, frames) = (Cache::new(APART_BYTES), Cache::new(APART_BYTES));
        Packs { log: self.log.clone(), fleet: self.fleet, heads, frames, dictionary: RwLock::default() }
    }

    /// Abridges later packs with this dictionary, whose batch must have been appended.
    pub fn use_dictionary(&self, position: u64, bytes: Vec<u8>) {
        self.log.cache_dictionary(position, Some(bytes.clone()));
        *self.dictionary.write() = Some(Dictionary::new(position, bytes));
    }

    pub fn dictionary_position(&self) -> Option<u64> {
        self.dictionary.read().as_ref().map(Dictionary::position)
    }

    /// Abridges nothing until there is another dictionary. Returns the bytes of the one that was in use.
    pub fn retire_dictionary(&self) -> Option<Vec<u8>> {
        self.dictionary.write().take().map(Dictionary::into_bytes)
    }

    /// The kind and payload of the record to log a verified pack in.
    pub fn record_for(&self, pack: Bytes) -> (Kind, Bytes) {
        let abridged = self.dictionary.read().as_ref().and_then(|dictionary| dictionary.abridge(&pack));
        abridged.map_or((Kind::Data, pack), |payload| (Kind::Abridged, payload.into()))
    }

    pub fn has_frames(&self) -> bool {
        !self.frames.is_empty()
    }

    /// Must be called when positions are given up, since other packs will take them.
    pub fn forget(&self) {
        self.heads.clear();
        self.frames.clear();
    }

    pub fn open(&self, position: LogPosition) -> Result<Option<Arc<Opened>>> {
        if let Some(opened) = self.heads.get(position) {
            return Ok(Some(opened));
        }
        self.log.head(position.0)?.map_or(Ok(None), |(header, start)| self.parse(position, header, start))
    }

    fn parse(&self, position: LogPosition, header: Header, mut start: Vec<u8>) -> Result<Option<Arc<Opened>>> {
        let pack_len = if header.kind == Kind::Abridged { start.len() } else { header.payload_bytes };
        let head_len =
            PackHead::len_from(&start, pack_len).ok().filter(|&len| header.kind.is_data() && len <= pack_len);
        match head_len {
            None => return Ok(None),
            Some(len) if len > start.len() => start = self.log.range(position.0, header, 0..len)?.unwrap_or_default(),
            Some(_) => {}
        }
        let Ok(head) = PackHead::parse(&start, self.fleet) else { return Ok(None) };
        let whole = (start.len() == pack_len).then_some(start);
        let size_bytes = 2 * size_of::<Opened>() + head.size_bytes() + whole.as_ref().map_or(0, Vec::len);
        Ok(Some(self.heads.put(position, Arc::new(Opened { position, head, header, whole }), size_bytes)))
    }

    pub fn bytes<'a>(&self, pack: &'a Opened, range: Range<usize>) -> Result<Option<Cow<'a, [u8]>>> {
        Ok(match &pack.whole {
            Some(bytes) => Some(bytes[range].into()),
            None => self.log.range(pack.position.0, pack.header, range)?.map(Cow::Owned),
        })
    }

    pub fn frame(&self, pack: &Opened, index: usize) -> Result<Option<Arc<Frame>>> {
        if let Some(frame) = self.frames.get((pack.position, index)) {
            return Ok(Some(frame));
        }
        let Some(span) = pack.head.spans().get(index) else { return Ok(None) };
        let frame = self.bytes(pack, span.bytes.clone())?.map(|stored| pack.head.frame(index, &stored));
        let Some(Ok(frame)) = frame else { return Ok(None) };
        let size_bytes = frame.size_bytes();
        Ok(Some(self.frames.put((pack.position, index), Arc::new(frame), size_bytes)))
    }

    /// The frame that should have an item, or else the first. No proof can be made from it. A bare pack is neither
    /// hashed nor kept, since reading it again costs less than either.
    pub fn frame_with(&self, position: LogPosition, item: u32) -> Result<Option<Arc<Frame>>> {
        let pack = match self.heads.get(position) {
            None => match self.log.head(position.0)? {
                Some((header, start)) if header.kind.is_data() && start.first() == Some(&BARE_MARK) => {
                    return Ok(Frame::of_bare(start, self.fleet).ok().map(Arc::new));
                }
                Some((header, start)) => self.parse(position, header, start)?,
                None => None,
            },
            cached => cached,
        };
        pack.map_or(Ok(None), |pack| self.frame(&pack, pack.head.frame_of(item).unwrap_or(0)))
    }
}
