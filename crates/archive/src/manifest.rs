//! A manifest: the one object from which an era and all before it are found and checked.

use crate::archive::Objects;
use crate::block::{self, BlockRef, kind};
use crate::{Chain, Error, Result};
use bytes::Bytes;
use std::sync::Arc;
use twinlaw_history::cbor::{Codec, Reader};
use twinlaw_history::{Decree, Enrolment, FleetId, Hash, Nonce, PhotoId, Tip, WriterId, cbor_struct};

/// It has no list of adopted orders.
const FIRST_FORMAT: u64 = 1;
const FORMAT: u64 = 2;

/// The sizes at which blocks and objects end. An era's manifest has them, so that any plant can write that era again.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Shape {
    /// Each of these three is before compression.
    pub node_bytes: u32,
    pub page_bytes: u32,
    pub volume_block_bytes: u32,
    pub object_bytes: u32,
}
cbor_struct!(Shape { node_bytes, page_bytes, volume_block_bytes, object_bytes });

impl Default for Shape {
    fn default() -> Shape {
        Shape { node_bytes: 32 << 10, page_bytes: 64 << 10, volume_block_bytes: 128 << 10, object_bytes: 16 << 20 }
    }
}

/// A plant's seal, and the lists of keepers in its pack.
type Declaration = ((WriterId, Tip), Vec<twinlaw_history::Keepers>);

/// What a store keeps in memory about all its history. It grows with the writers, and no reading is made from it.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Standing {
    /// How many distinct entries there are.
    pub entries: u64,
    /// By ascending writer, as are the enrolments.
    pub chains: Vec<(WriterId, Chain)>,
    pub enrolments: Vec<Enrolment>,
    pub decrees: Vec<Decree>,
    /// The lists in each plant's latest declarations.
    pub keepers: Vec<Declaration>,
    /// The photos that are cited but not held, each with a writer that cited it.
    pub wanted_photos: Vec<(PhotoId, WriterId)>,
}
cbor_struct!(Standing { entries, chains, enrolments, decrees, keepers, wanted_photos });

/// The directory and the name set of some eras in a row.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Span {
    pub first_era: u32,
    pub last_era: u32,
    pub directory: BlockRef,
    pub names: BlockRef,
}
cbor_struct!(Span { first_era, last_era, directory, names });

#[derive(Clone)]
pub(crate) struct Content {
    pub fleet: FleetId,
    pub era: u32,
    pub previous: Option<Hash>,
    pub shape: Shape,
    /// Oldest first.
    pub spans: Vec<Span>,
    /// Each has the first rows of some of those, and will take their place. No read uses it.
    pub merging: Vec<Span>,
    pub standing: Standing,
    /// Those that this era added.
    pub objects: Objects,
}
cbor_struct!(Content { fleet, era, previous, shape, spans, merging, standing, objects });

/// It is cheap to clone.
#[derive(Clone)]
pub struct Manifest {
    id: Hash,
    bytes: Bytes,
    pub(crate) content: Arc<Content>,
    /// The nonces of the orders that have been adopted in any era so far, ascending. None in the first format.
    pub(crate) adopted: Option<Arc<Vec<Nonce>>>,
}

impl Manifest {
    pub(crate) fn new(content: Content, adopted: Option<Vec<Nonce>>) -> Manifest {
        let head = adopted.as_ref().map_or(FIRST_FORMAT.to_cbor(), |it| [FORMAT.to_cbor(), it.to_cbor()].concat());
        let bytes = Bytes::from(block::squeezed(kind::MANIFEST, &[head, content.to_cbor()].concat()));
        Manifest { id: block::hash(&bytes), bytes, content: Arc::new(content), adopted: adopted.map(Arc::new) }
    }

    /// Nothing here shows that it is true. That takes the word of plants for its [id](Manifest::id).
    pub fn parse(bytes: Bytes) -> Result<Manifest> {
        let body =
            bytes.strip_prefix(&[kind::MANIFEST]).ok_or_else(|| Error::Format("this is no manifest".to_owned()))?;
        let raw = block::expanded(body)?;
        let mut r = Reader::new(&raw);
        let adopted = match r.uint()? {
            FIRST_FORMAT => None,
            FORMAT => Some(Arc::new(Vec::decode(&mut r)?)),
            format => return Err(Error::Format(format!("its format is {format}, and not {FIRST_FORMAT} or {FORMAT}"))),
        };
        Ok(Manifest { id: block::hash(&bytes), content: Content::from_cbor(r.rest())?.into(), bytes, adopted })
    }

    pub fn id(&self) -> Hash {
        self.id
    }

    pub fn bytes(&self) -> &Bytes {
        &self.bytes
    }

    pub fn fleet(&self) -> FleetId {
        self.content.fleet
    }

    /// The first is 1.
    pub fn era(&self) -> u32 {
        self.content.era
    }

    /// The id of the manifest of the era before.
    pub fn previous(&self) -> Option<Hash> {
        self.content.previous
    }

    pub fn shape(&self) -> Shape {
        self.content.shape
    }

    /// As of the end of its era.
    pub fn standing(&self) -> &Standing {
        &self.content.standing
    }

    /// The objects that its era added, with their sizes in bytes. The last is the manifest itself.
    pub fn objects(&self) -> impl Iterator<Item = (Hash, u64)> {
        let others = self.content.objects.iter().map(|(object, size_bytes)| (*object, *size_bytes));
        others.chain([(self.id, self.bytes.len() as u64)])
    }

    /// How many directories a look-up may have to read: at most eight for each eightfold of eras.
    pub fn directories(&self) -> usize {
        self.content.spans.len()
    }
}

impl std::fmt::Debug for Manifest {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "Manifest({:.12} of era {})", self.id, self.era())
    }
}
