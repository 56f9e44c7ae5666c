//! A suffix in a file starts with a line that gives its size. Without it, a file that was cut short between two packs
//! would be admitted as if it were whole.

use crate::{Contents, Replica, Result};
use std::io::{Seek, Write};
use std::sync::Arc;

const START: &str = "twinlaw suffix 1 ";
/// The size always has 20 digits, so that it can be filled in last.
pub const FIRST_LINE_BYTES: usize = START.len() + 21;

fn first_line(suffix_bytes: u64) -> String {
    format!("{START}{suffix_bytes:020}\n")
}

/// The size of the suffix that follows, if `file` starts as a suffix file does.
pub fn declared_bytes(file: &[u8]) -> Option<u64> {
    str::from_utf8(file.get(..FIRST_LINE_BYTES)?).ok()?.strip_prefix(START)?.strip_suffix('\n')?.parse().ok()
}

/// The file that holds `suffix`.
pub fn holding(suffix: &[u8]) -> Vec<u8> {
    [first_line(suffix.len() as u64).as_bytes(), suffix].concat()
}

/// Fills an empty file, and leaves it ready to be read from its start. Returns its size in bytes.
pub fn write(replica: &Arc<Replica>, contents: &Contents, mut file: impl Write + Seek) -> Result<u64> {
    file.write_all(&[0; FIRST_LINE_BYTES]).map_err(twinlaw_store::Error::from)?;
    let suffix_bytes = replica.write_suffix(contents, &mut file)?;
    let finished = file.rewind().and_then(|()| file.write_all(first_line(suffix_bytes).as_bytes()));
    finished.and_then(|()| file.rewind()).map_err(twinlaw_store::Error::from)?;
    Ok(FIRST_LINE_BYTES as u64 + suffix_bytes)
}
