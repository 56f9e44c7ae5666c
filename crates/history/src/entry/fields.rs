//! What a patch, a step or a plan's line belongs to, such as a lot or an operation: a small map of names to text.

use super::limits::{MAX_FIELD_NAME_BYTES, MAX_FIELD_TEXT_BYTES, MAX_FIELDS};
use super::record::Field;
use super::spelling::{is_same_field_name, plain_text};
use crate::cbor::{Malformed, Reader, Writer, len_of};

/// It holds its own CBOR, which is well formed, or no bytes if it is empty. So equal maps have equal bytes.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Fields<B = Box<[u8]>>(B);

/// Fields that are borrowed from a run.
pub type FieldsRef<'a> = Fields<&'a [u8]>;

/// Why names and texts do not make [`Fields`].
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum BadFields {
    #[error("there are {0} fields, and the limit is {MAX_FIELDS}")]
    TooMany(usize),
    #[error("a field's name has {0} bytes, and the limit is {MAX_FIELD_NAME_BYTES}")]
    LongName(usize),
    #[error("field {0:?} has {1} bytes, and the limit is {MAX_FIELD_TEXT_BYTES}")]
    LongText(String, usize),
    #[error("a field's name must not be empty")]
    EmptyName,
    #[error("duplicate field {0:?}")]
    Repeated(String),
    #[error("field {0:?} has no text")]
    Blank(String),
    #[error("{0:?} is not NAME=TEXT, such as heat=H-9")]
    NoPair(String),
}

impl Fields {
    /// The pairs may come in any order. One whose text is blank states nothing, and is left out.
    pub fn new<'a>(pairs: impl IntoIterator<Item = (&'a str, &'a str)>) -> Result<Fields, BadFields> {
        let mut pairs = Vec::from_iter(pairs);
        pairs.sort_unstable();
        for (name, text) in &pairs {
            match (name.len(), text.len()) {
                (0, _) => return Err(BadFields::EmptyName),
                (len, _) if len > MAX_FIELD_NAME_BYTES => return Err(BadFields::LongName(len)),
                (_, len) if len > MAX_FIELD_TEXT_BYTES => return Err(BadFields::LongText((*name).into(), len)),
                _ => {}
            }
        }
        if let Some(twins) = pairs.windows(2).find(|twins| twins[0].0 == twins[1].0) {
            return Err(BadFields::Repeated(twins[0].0.into()));
        }
        pairs.retain(|(_, text)| !text.trim_ascii().is_empty());
        if pairs.len() > MAX_FIELDS {
            return Err(BadFields::TooMany(pairs.len()));
        }
        let mut bytes = Vec::with_capacity(pairs.iter().map(|(name, text)| name.len() + text.len() + 4).sum());
        if !pairs.is_empty() {
            let mut w = Writer::new(&mut bytes);
            w.array(2 * pairs.len());
            pairs.into_iter().for_each(|(name, text)| _ = w.text(name).text(text));
        }
        Ok(Fields(bytes.into()))
    }

    /// Fields to look for, with their texts trimmed. To leave out a blank one would find more than was meant.
    pub fn sought<'a>(pairs: impl IntoIterator<Item = (&'a str, &'a str)>) -> Result<Fields, BadFields> {
        let pairs = Vec::from_iter(pairs.into_iter().map(|(name, text)| (name, text.trim_ascii())));
        match pairs.iter().find(|(_, text)| text.is_empty()) {
            Some((name, _)) => Err(BadFields::Blank((*name).into())),
            None => Fields::new(pairs),
        }
    }

    /// The same, with each as `NAME=TEXT`.
    pub fn parse_sought(typed: &[impl AsRef<str>]) -> Result<Fields, BadFields> {
        let pairs =
            typed.iter().map(|it| it.as_ref().split_once('=').ok_or_else(|| BadFields::NoPair(it.as_ref().into())));
        Fields::sought(pairs.collect::<Result<Vec<_>, _>>()?)
    }

    pub fn borrowed(&self) -> FieldsRef<'_> {
        Fields(&self.0)
    }

    /// By name.
    pub fn iter(&self) -> impl Iterator<Item = (&str, &str)> {
        self.borrowed().iter()
    }

    pub fn get(&self, name: &str) -> Option<&str> {
        self.borrowed().get(name)
    }

    pub(super) fn read_owned(r: &mut Reader<'_>) -> Result<Fields, Malformed> {
        FieldsRef::read(r).map(FieldsRef::owned)
    }
}

impl<'a> FieldsRef<'a> {
    pub fn owned(self) -> Fields {
        Fields(self.0.into())
    }

    /// By name.
    pub fn iter(self) -> impl Iterator<Item = (&'a str, &'a str)> {
        let mut r = Reader::new(self.0);
        let count = r.array().unwrap_or(0) / 2;
        (0..count).map(move |_| r.text().and_then(|name| Ok((name, r.text()?))).expect("they were checked"))
    }

    /// As [`FieldsRef::iter`] in bytes, less the last ones as far as `earlier` ends in the same. A file's next row often differs in
    /// only one.
    #[inline]
    pub fn iter_after(self, earlier: Self) -> impl Iterator<Item = (&'a [u8], &'a [u8])> {
        let (mut own, mut other) = (Reader::new(self.0), Reader::new(earlier.0));
        let (count, _) = (own.array().unwrap_or(0) / 2, other.array());
        (0..count).map_while(move |_| {
            (own.rest() != other.rest()).then_some(())?;
            _ = other.text_bytes().and_then(|_| other.text_bytes());
            Some(own.text_bytes().and_then(|name| Ok((name, own.text_bytes()?))).expect("they were checked"))
        })
    }

    /// Whether the two are the very same bytes in memory.
    #[inline]
    pub fn is(self, other: Self) -> bool {
        std::ptr::eq(self.0, other.0)
    }

    pub fn get(self, name: &str) -> Option<&'a str> {
        self.iter().find_map(|(own, text)| (own == name).then_some(text))
    }

    /// Whether it has a field of this name, however that is [spelled](super::PlainField).
    pub fn names(self, name: &str) -> bool {
        self.texts_of(name).next().is_some()
    }

    /// Whether it has this field with this text, however they are spelled.
    pub fn states(self, (name, text): (&str, &str)) -> bool {
        self.texts_of(name).any(|own| own == text || plain_text(own).eq(plain_text(text)))
    }

    fn texts_of(self, name: &str) -> impl Iterator<Item = &'a str> {
        self.iter().filter(move |(own, _)| is_same_field_name(own, name)).map(|(_, text)| text)
    }

    #[inline(never)]
    pub(super) fn read(r: &mut Reader<'a>) -> Result<Self, Malformed> {
        let (start, len, mut last) = (r.rest(), r.array()?, "");
        let pairs =
            Self::pairs_in(len as u64).ok_or_else(|| r.expected("1 to 32 pairs of a field's name and its text"));
        for _ in 0..pairs? {
            last = Self::read_pair(r, last)?;
        }
        Ok(Fields(&start[..start.len() - r.rest().len()]))
    }

    /// How many fields an array of this length has, if that is a valid one.
    pub(super) fn pairs_in(len: u64) -> Option<usize> {
        (len.is_multiple_of(2) && (1..=MAX_FIELDS as u64).contains(&(len / 2))).then_some(len as usize / 2)
    }

    /// Reads the field that follows one of the name `last`, and returns its name.
    #[inline]
    pub(super) fn read_pair(r: &mut Reader<'a>, last: &str) -> Result<&'a str, Malformed> {
        let (name, text) = (r.text()?, r.text()?);
        // Their first bytes nearly always decide, and that takes no call.
        let is_later = name.as_bytes().first() > last.as_bytes().first() || name > last;
        if !is_later || name.len() > MAX_FIELD_NAME_BYTES {
            return Err(r.expected("ascending names of fields, each of 1 to 128 bytes"));
        }
        if text.trim_ascii().is_empty() || text.len() > MAX_FIELD_TEXT_BYTES {
            return Err(r.expected("a field's text that is not blank, of at most 4,096 bytes"));
        }
        Ok(name)
    }

    /// Passes over fields that were checked when their run was parsed.
    pub(super) fn read_again(r: &mut Reader<'a>) -> Result<Self, Malformed> {
        r.skip_over().map(Fields)
    }

    /// The same for fields or null. If they equal the `earlier` ones, it gives [those](FieldsRef::is).
    #[inline(always)]
    pub(super) fn take_again(bytes: &mut &'a [u8], earlier: Self) -> Self {
        if let Some(rest) = bytes.strip_prefix(earlier.0).filter(|_| !earlier.is_empty()) {
            *bytes = rest;
            return earlier;
        }
        let len = match **bytes {
            [head @ 0x80..0x98, ref texts @ ..] => 1 + len_of(texts, head - 0x80),
            _ => len_of(bytes, 1),
        };
        // Null has one byte.
        Fields(bytes.split_off(..len).filter(|_| len > 1).unwrap_or_default())
    }
}

impl<B: AsRef<[u8]>> Fields<B> {
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.as_bytes().is_empty()
    }

    /// Its CBOR, or nothing if it is empty.
    #[inline]
    pub fn as_bytes(&self) -> &[u8] {
        self.0.as_ref()
    }
}

impl std::borrow::Borrow<[u8]> for Fields {
    fn borrow(&self) -> &[u8] {
        &self.0
    }
}

impl<B: AsRef<[u8]>> std::fmt::Debug for Fields<B> {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_map().entries(Fields(self.as_bytes()).iter()).finish()
    }
}

impl<B: AsRef<[u8]>> Field for Fields<B> {
    fn is_absent(&self) -> bool {
        self.is_empty()
    }

    fn write(&self, w: &mut Writer<'_>) {
        _ = if self.is_empty() { w.null() } else { w.encoded(self.as_bytes()) };
    }
}

#[test]
fn only_fields_that_the_earlier_ones_have_too_are_passed_over() {
    let of = |code: usize| {
        let texts = (0..3).map(|place| ["", "x", "y"][code / 3_usize.pow(place) % 3]);
        Fields::new(["a", "b", "c"].into_iter().zip(texts)).unwrap()
    };
    for (own, earlier) in (0..27).flat_map(|own| (0..27).map(move |earlier| (of(own), of(earlier)))) {
        let given = Vec::from_iter(own.borrowed().iter_after(earlier.borrowed()));
        let given =
            Vec::from_iter(given.iter().map(|it| (str::from_utf8(it.0).unwrap(), str::from_utf8(it.1).unwrap())));
        assert!(own.iter().take(given.len()).eq(given.iter().copied()));
        assert!(own.iter().skip(given.len()).all(|(name, text)| earlier.get(name) == Some(text)));
    }
    assert!(of(25).borrowed().iter_after(of(26).borrowed()).eq([(&b"a"[..], &b"x"[..])]));
}
