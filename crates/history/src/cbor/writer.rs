use super::{ARRAY, BYTES, Codec, FALSE, NEGATIVE, NULL, TEXT, TRUE, UNSIGNED};

/// Appends canonical values to a buffer.
#[derive(Debug)]
pub struct Writer<'a>(&'a mut Vec<u8>);

impl<'a> Writer<'a> {
    pub fn new(out: &'a mut Vec<u8>) -> Self {
        Writer(out)
    }

    #[inline]
    pub fn uint(&mut self, value: u64) -> &mut Self {
        self.head(UNSIGNED, value)
    }

    #[inline]
    pub fn int(&mut self, value: i64) -> &mut Self {
        if value < 0 { self.head(NEGATIVE, !value as u64) } else { self.head(UNSIGNED, value as u64) }
    }

    #[inline]
    pub fn bytes(&mut self, value: &[u8]) -> &mut Self {
        self.head(BYTES, value.len() as u64).0.extend_from_slice(value);
        self
    }

    #[inline]
    pub fn text(&mut self, value: &str) -> &mut Self {
        self.head(TEXT, value.len() as u64).0.extend_from_slice(value.as_bytes());
        self
    }

    /// Starts an array. The caller writes its `len` values next.
    #[inline]
    pub fn array(&mut self, len: usize) -> &mut Self {
        self.head(ARRAY, len as u64)
    }

    #[inline]
    pub fn bool(&mut self, value: bool) -> &mut Self {
        self.0.push(if value { TRUE } else { FALSE });
        self
    }

    #[inline]
    pub fn null(&mut self) -> &mut Self {
        self.0.push(NULL);
        self
    }

    #[inline]
    pub fn put(&mut self, value: &impl Codec) -> &mut Self {
        value.encode(self);
        self
    }

    /// Appends a value that is CBOR already.
    pub(crate) fn encoded(&mut self, value: &[u8]) -> &mut Self {
        self.0.extend_from_slice(value);
        self
    }

    #[inline]
    fn head(&mut self, major: u8, value: u64) -> &mut Self {
        let (extra, len) = match value {
            0..24 => (value as u8, 0),
            24..0x100 => (24, 1),
            0x100..0x1_0000 => (25, 2),
            0x1_0000..0x1_0000_0000 => (26, 4),
            _ => (27, 8),
        };
        self.0.push(major | extra);
        // Each copy has a fixed length, and so needs no call.
        match len {
            0 => {}
            1 => self.0.push(value as u8),
            2 => self.0.extend_from_slice(&(value as u16).to_be_bytes()),
            4 => self.0.extend_from_slice(&(value as u32).to_be_bytes()),
            _ => self.0.extend_from_slice(&value.to_be_bytes()),
        }
        self
    }
}
