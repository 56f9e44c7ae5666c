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
        std::str::from_utf8(self.text_bytes()?).map_err(|_| self.expected("UTF-8"))
    }

    /// Text, without the check that it is UTF-8.
    #[inline(always)]
    pub(crate) fn text_bytes(&mut self) -> Result<&'a [u8], Malformed> {
        let len = self.head(TEXT, "text")?;
        self.take(len)
    }

    /// The length of an array. It is never more than the bytes that remain.
    #[inline(always)]
    pub fn array(&mut self) -> Result<usize, Malformed> {
        let len = self.head(ARRAY, "an array")?;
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
