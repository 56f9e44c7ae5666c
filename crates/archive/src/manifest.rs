//! A manifest: the one object from which an era and all before it are found and checked.

use crate::block::{self, BlockRef, kind};
use crate::uploads::Objects;
use crate::{Chain, Error, Result};
use bytes::Bytes;
use std::sync::Arc;
use twinlaw_history::cbor::{Codec, Reader};
use twinlaw_history::{Decree, Enrolment, FleetId, Formats, Hash, Nonce, PhotoId, Tip, WriterId, cbor_struct};

/// How an era is laid out. Every build reads each earlier format, and one line of eras may have them all.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Format {
    /// The manifest has no list of adopted orders.
    First = 1,
    /// The book has a copy of every run.
    Second = 2,
    /// Shifts are read from the volume, and other runs from plain pages.
    Third = 3,
}

impl Format {
    /// The latest that a fleet may write.
    pub fn allowed_by(formats: Formats) -> Format {
        if formats.is_finalised() { Format::Third } else { Format::Second }
    }
}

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

impl Shape {
    /// Format 3 has smaller blocks, since a plant fetches and expands one for each lane that it judges. Larger ones would
    /// compress it little better.
    pub(crate) fn for_format(self, format: Format) -> Shape {
        match format {
            Format::First | Format::Second => self,
            Format::Third => Shape {
                node_bytes: self.node_bytes.min(8 << 10),
                page_bytes: self.page_bytes.min(16 << 10),
                object_bytes: self.object_bytes.min(4 << 20),
                ..self
            },
        }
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
    format: Format,
    pub(crate) content: Arc<Content>,
    /// The nonces of the orders that have been adopted in any era so far, ascending. None in the first format.
    pub(crate) adopted: Option<Arc<Vec<Nonce>>>,
    photos: Arc<Vec<PhotoId>>,
}

impl Manifest {
    /// It leaves out a list that its format lacks.
    pub(crate) fn new(content: Content, format: Format, adopted: Vec<Nonce>, photos: Vec<PhotoId>) -> Manifest {
        let lists = [adopted.to_cbor(), photos.to_cbor()];
        let raw = [(format as u64).to_cbor(), lists[..format as usize - 1].concat(), content.to_cbor()].concat();
        let bytes = Bytes::from(block::squeezed(kind::MANIFEST, &raw));
        let adopted = (format > Format::First).then(|| adopted.into());
        let photos = Arc::new(if format >= Format::Third { photos } else { Vec::new() });
        Manifest { id: block::hash(&bytes), bytes, format, content: Arc::new(content), adopted, photos }
    }

    /// Nothing here shows that it is true. That takes the word of plants for its [id](Manifest::id).
    pub fn parse(bytes: Bytes) -> Result<Manifest> {
        let body =
            bytes.strip_prefix(&[kind::MANIFEST]).ok_or_else(|| Error::Format("this is no manifest".to_owned()))?;
        let raw = block::expanded(body)?;
        let mut r = Reader::new(&raw);
        let format = match r.uint()? {
            1 => Format::First,
            2 => Format::Second,
            3 => Format::Third,
            format => return Err(Error::Format(format!("its format is {format}, and not 1 to 3"))),
        };
        let adopted = (format > Format::First).then(|| Vec::decode(&mut r)).transpose()?.map(Arc::new);
        let photos = (format >= Format::Third).then(|| Vec::decode(&mut r)).transpose()?.unwrap_or_default().into();
        let content = Content::from_cbor(r.rest())?.into();
        Ok(Manifest { id: block::hash(&bytes), bytes, format, content, adopted, photos })
    }

    /// The photos that its era says the archive has outside all eras, ascending.
    pub fn photos(&self) -> &[PhotoId] {
        &self.photos
    }

    /// That of its own era.
    pub fn format(&self) -> Format {
        self.format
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
