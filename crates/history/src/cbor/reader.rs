use super::{ARRAY, BYTES, FALSE, Malformed, NEGATIVE, NULL, TEXT, TRUE, UNSIGNED};

/// Reads canonical values from a slice, borrowing strings from it.
#[derive(Debug, Clone)]
pub struct Reader<'a> {
    input: &'a [u8],
    offset: usize,
}

impl<'a> Reader<'a> {
    pub fn new(input: &'a [u8]) -> Self {
        Reader { input, offset: 0 }
    }

    /// How many bytes have been read.
    #[inline]
    pub fn offset(&self) -> usize {
        self.offset
    }

    /// The bytes that have not been read.
    #[inline]
    pub fn rest(&self) -> &'a [u8] {
        &self.input[self.offset..]
    }

    #[inline]
    pub fn is_done(&self) -> bool {
        self.offset == self.input.len()
    }

    /// Refuses trailing bytes.
    pub fn finish(&self) -> Result<(), Malformed> {
        if self.is_done() { Ok(()) } else { Err(self.expected("the end")) }
    }

    /// The error for finding something other than `what` here.
    #[cold]
    pub fn expected(&self, what: &'static str) -> Malformed {
        Malformed { expected: what, offset: self.offset }
    }

    #[inline(always)]
    pub fn uint(&mut self) -> Result<u64, Malformed> {
        self.head(UNSIGNED, "an unsigned integer")
    }

    #[inline(always)]
    pub fn int(&mut self) -> Result<i64, Malformed> {
        let negative = self.input.get(self.offset).is_some_and(|first| first & 0xe0 == NEGATIVE);
        let magnitude = self.head(if negative { NEGATIVE } else { UNSIGNED }, "an integer")?;
        let magnitude = i64::try_from(magnitude).map_err(|_| self.expected("a 64-bit signed integer"))?;
        Ok(if negative { !magnitude } else { magnitude })
    }

    #[inline]
    pub fn bytes(&mut self) -> Result<&'a [u8], Malformed> {
        let len = self.head(BYTES, "a byte string")?;
        self.take(len)
    }

    /// A byte string of exactly `N` bytes.
    #[inline]
    pub fn fixed<const N: usize>(&mut self) -> Result<[u8; N], Malformed> {
        self.bytes()?.try_into().map_err(|_| self.expected("a byte string of another length"))
    }

    #[inline(always)]
    pub fn text(&mut self) -> Result<&'a str, Malformed> {
        as_text(self.text_bytes()?).ok_or_else(|| self.expected("UTF-8"))
    }

    /// Text, without the check that it is UTF-8.
    #[inline(always)]
    pub(crate) fn text_bytes(&mut self) -> Result<&'a [u8], Malformed> {
        let len = self.text_head()?;
        self.take(len)
    }

    /// The length of a text, whose bytes need not follow.
    #[inline(always)]
    pub(crate) fn text_head(&mut self) -> Result<u64, Malformed> {
        self.head(TEXT, "text")
    }

    /// The length of an array, whose values need not follow.
    #[inline(always)]
    pub(crate) fn array_head(&mut self) -> Result<u64, Malformed> {
        self.head(ARRAY, "an array")
    }

    /// The length of an array. It is never more than the bytes that remain.
    #[inline(always)]
    pub fn array(&mut self) -> Result<usize, Malformed> {
        let len = self.array_head()?;
        usize::try_from(len).ok().filter(|len| *len <= self.rest().len()).ok_or_else(|| self.expected("more bytes"))
    }

    /// The start of an array of exactly `len` values.
    #[inline(always)]
    pub fn array_of(&mut self, len: usize) -> Result<(), Malformed> {
        if self.array()? == len { Ok(()) } else { Err(self.expected("an array of another length")) }
    }

    #[inline]
    pub fn bool(&mut self) -> Result<bool, Malformed> {
        if self.consume(TRUE) {
            Ok(true)
        } else if self.consume(FALSE) {
            Ok(false)
        } else {
            Err(self.expected("a boolean"))
        }
    }

    /// Passes over one value of any kind. Nesting takes no stack.
    pub fn skip(&mut self) -> Result<(), Malformed> {
        let mut left = 1;
        while left > 0 {
            left -= 1;
            match self.input.get(self.offset).map(|first| first & 0xe0) {
                Some(major @ (UNSIGNED | NEGATIVE)) => _ = self.head(major, "an integer")?,
                Some(major @ (BYTES | TEXT)) => _ = self.head(major, "a string").and_then(|len| self.take(len))?,
                Some(ARRAY) => left = usize::saturating_add(left, self.array()?),
                _ => _ = self.null() || self.bool()?,
            }
        }
        Ok(())
    }

    /// As [`Reader::skip`], and returns the value's bytes.
    pub(crate) fn skip_over(&mut self) -> Result<&'a [u8], Malformed> {
        let start = self.offset;
        self.skip().map(|()| &self.input[start..self.offset])
    }

    /// Consumes a null if one is next.
    #[inline]
    pub fn null(&mut self) -> bool {
        self.consume(NULL)
    }

    #[inline]
    fn consume(&mut self, byte: u8) -> bool {
        let found = self.input.get(self.offset) == Some(&byte);
        self.offset += usize::from(found);
        found
    }

    #[inline(always)]
    fn take(&mut self, len: u64) -> Result<&'a [u8], Malformed> {
        let taken = usize::try_from(len).ok().and_then(|len| self.rest().get(..len));
        let taken = taken.ok_or_else(|| self.expected("more bytes"))?;
        self.offset += taken.len();
        Ok(taken)
    }

    #[inline(always)]
    fn argument<const N: usize>(&mut self) -> Result<[u8; N], Malformed> {
        let argument = *self.rest().first_chunk().ok_or_else(|| self.expected("more bytes"))?;
        self.offset += N;
        Ok(argument)
    }

    #[inline(always)]
    fn head(&mut self, major: u8, what: &'static str) -> Result<u64, Malformed> {
        let first = match self.input.get(self.offset) {
            Some(first) if first & 0xe0 == major => first & 0x1f,
            _ => return Err(self.expected(what)),
        };
        self.offset += 1;
        let (value, least) = match first {
            0..24 => return Ok(first.into()),
            24 => (u8::from_be_bytes(self.argument()?).into(), 24),
            25 => (u16::from_be_bytes(self.argument()?).into(), 1 << 8),
            26 => (u32::from_be_bytes(self.argument()?).into(), 1 << 16),
            27 => (u64::from_be_bytes(self.argument()?), 1 << 32),
            _ => return Err(self.expected("a definite length")),
        };
        if value < least { Err(self.expected("the shortest form of a number")) } else { Ok(value) }
    }
}

/// Most texts are short and ASCII, and the library's check of one is a call that takes several times as long as this.
#[inline(always)]
#[allow(unsafe_code)]
fn as_text(bytes: &[u8]) -> Option<&str> {
    macro_rules! are_ends_ascii {
        ($word:ty) => {
            match (bytes.first_chunk(), bytes.last_chunk()) {
                (Some(first), Some(last)) => {
                    (<$word>::from_ne_bytes(*first) | <$word>::from_ne_bytes(*last)) & <$word>::from_ne_bytes([0x80; _])
                        == 0
                }
                _ => false,
            }
        };
    }
    let is_ascii = match bytes.len() {
        ..=2 => are_ends_ascii!(u8),
        3..=4 => are_ends_ascii!(u16),
        5..=8 => are_ends_ascii!(u32),
        9..=16 => are_ends_ascii!(u64),
        17..=32 => are_ends_ascii!(u128),
        _ => false,
    };
    // SAFETY: ASCII is UTF-8, and the two ends that were looked at cover every byte.
    if is_ascii { Some(unsafe { str::from_utf8_unchecked(bytes) }) } else { str::from_utf8(bytes).ok() }
}

#[test]
fn a_text_with_any_byte_in_any_place_reads_as_the_library_reads_it() {
    for (len, at, byte) in
        (1..70).flat_map(|len| (0..len).flat_map(move |at| (0..=255).map(move |byte| (len, at, byte))))
    {
        let mut bytes = vec![b'a'; len];
        bytes[at] = byte;
        assert_eq!(as_text(&bytes).map(str::len), str::from_utf8(&bytes).ok().map(str::len), "{bytes:x?}");
    }
}
