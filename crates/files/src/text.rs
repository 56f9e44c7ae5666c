//! From bytes to text: the size limit, the encoding, the format and line numbers.

use std::borrow::Cow;

use encoding_rs::Encoding;

use crate::{Error, MAX_FILE_BYTES, MAX_JSON_LINES_BYTES, Options};

/// Decodes a file and makes each line end a line feed.
pub(crate) fn decode<'a>(name: &str, bytes: &'a [u8], options: &Options) -> Result<Cow<'a, str>, Error> {
    let (text, fault) = decode_loosely(name, bytes, options)?;
    fault.map_or(Ok(text), Err)
}

/// The same, but malformed bytes are replaced, and their error comes beside the text.
pub(crate) fn decode_loosely<'a>(
    name: &str,
    bytes: &'a [u8],
    options: &Options,
) -> Result<(Cow<'a, str>, Option<Error>), Error> {
    let start = bytes.utf8_chunks().next().map_or("", |start| start.valid());
    let limit_bytes =
        if matches!(Format::of(name, start), Format::JsonLines) { MAX_JSON_LINES_BYTES } else { MAX_FILE_BYTES };
    if bytes.len() > limit_bytes {
        return Err(Error::new(format_args!("it is larger than the limit of {} MiB", limit_bytes >> 20)));
    }
    if bytes.starts_with(b"PK\x03\x04") {
        return Err(Error::new("it is a workbook or an archive; save it as CSV"));
    }
    let label = options.encoding.as_deref().unwrap_or("utf-8");
    let encoding = Encoding::for_label_no_replacement(label.as_bytes())
        .ok_or_else(|| Error::new(format_args!("--encoding {label} is not a known encoding")))?;
    let (text, used, malformed) = encoding.decode(bytes);
    let text = if text.contains('\r') { text.replace("\r\n", "\n").replace('\r', "\n").into() } else { text };
    let fault = malformed.then(|| {
        let line = Lines::of(&text).at(text.find(char::REPLACEMENT_CHARACTER).unwrap_or(0));
        let cause = format!("this is not {} text; name the encoding, as in --encoding windows-1252", used.name());
        Error::at(line, cause)
    });
    Ok((text, fault))
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Format {
    JsonLines,
    Csv,
    Qif,
    Dfq,
}

impl Format {
    pub fn name(self) -> &'static str {
        match self {
            Self::JsonLines => "JSON Lines",
            Self::Csv => "CSV",
            Self::Qif => "QIF",
            Self::Dfq => "DFQ",
        }
    }

    /// Goes by the name's extension, and by the first characters if that is not one of ours.
    pub fn of(name: &str, text: &str) -> Self {
        let extension = name.rsplit_once('.').map_or("", |(_, extension)| extension);
        match (extension.to_ascii_lowercase().as_str(), text.trim_start().as_bytes()) {
            ("jsonl" | "ndjson", _) => Self::JsonLines,
            ("csv" | "tsv", _) => Self::Csv,
            ("qif", _) => Self::Qif,
            ("dfq", _) => Self::Dfq,
            (_, [b'{', ..]) => Self::JsonLines,
            (_, [b'<', ..]) => Self::Qif,
            (_, [b'K', b'0'..=b'9', b'0'..=b'9', b'0'..=b'9', b'0'..=b'9', b' ' | b'/', ..]) => Self::Dfq,
            _ => Self::Csv,
        }
    }
}

/// Finds the line of a byte offset without counting from the start each time.
pub(crate) struct Lines(Vec<u32>);

impl Lines {
    pub fn of(text: &str) -> Self {
        let ends = text.match_indices('\n').map(|(offset, _)| u32::try_from(offset).expect("a file's size is limited"));
        Self(ends.collect())
    }

    pub fn at(&self, offset: usize) -> usize {
        self.0.partition_point(|&end| (end as usize) < offset) + 1
    }
}

/// The trimmed text, unless that is empty.
pub(crate) fn filled(text: &str) -> Option<&str> {
    Some(text.trim()).filter(|text| !text.is_empty())
}
