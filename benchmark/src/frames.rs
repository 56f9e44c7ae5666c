//! A shift as it arrives, and as a log stores it: a row of named blobs.

pub fn push(out: &mut Vec<u8>, name: &str, blob: &[u8]) {
    for field in [name.as_bytes(), blob] {
        out.extend(u32::try_from(field.len()).expect("a shift is far below 4 GiB").to_le_bytes());
        out.extend(field);
    }
}

/// Ends at the first frame that is cut short.
pub fn split(mut bytes: &[u8]) -> impl Iterator<Item = (&str, &[u8])> {
    let mut field = move || {
        let (length, rest) = bytes.split_first_chunk()?;
        let field;
        (field, bytes) = rest.split_at_checked(u32::from_le_bytes(*length) as usize)?;
        Some(field)
    };
    std::iter::from_fn(move || Some((str::from_utf8(field()?).ok()?, field()?)))
}
