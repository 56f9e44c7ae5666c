//! A suffix in a file starts with a line that gives its size. Without it, a file that was cut short between two packs
//! would be admitted as if it were whole. A tablet's line also tells its [`Clocks`].

pub use crate::core::Clocks;
use crate::{Contents, Replica, Result};
use sha2::{Digest, Sha256};
use std::io::{Seek, Write};
use std::sync::Arc;
use twinlaw_exchange::Lag;
use twinlaw_history::Role;
use twinlaw_history::cbor::Codec;

const START: &str = "twinlaw suffix 1 ";
/// The size always has 20 digits, so that it can be filled in last.
const SIZE_DIGITS: usize = 20;
/// Of a line with no clocks.
pub const FIRST_LINE_BYTES: usize = START.len() + SIZE_DIGITS + 1;
const CHECK_BYTES: usize = 8;

pub struct FirstLine {
    pub size_bytes: usize,
    /// The size of the suffix that follows.
    pub suffix_bytes: u64,
    pub clocks: Clocks,
}

impl FirstLine {
    /// None unless `file` starts as a suffix file does.
    pub fn of(file: &[u8]) -> Option<FirstLine> {
        let end = file.iter().position(|byte| *byte == b'\n')?;
        let (size, rest) = str::from_utf8(&file[..end]).ok()?.strip_prefix(START)?.split_at_checked(SIZE_DIGITS)?;
        let clocks = if rest.is_empty() { Clocks::default() } else { parse_clocks(rest)? };
        Some(FirstLine { size_bytes: end + 1, suffix_bytes: size.parse().ok()?, clocks })
    }
}

fn first_line(suffix_bytes: u64, clocks: &str) -> String {
    format!("{START}{suffix_bytes:0SIZE_DIGITS$}{clocks}\n")
}

/// A tablet's own clock comes first, as no lag.
fn tell_clocks(replica: &Replica) -> String {
    let own = Lag { tablet: replica.identity().id(), shown_ms: crate::driver::wall_ms(), behind_ms: 0 };
    let bytes = [vec![own], Lag::all_in(replica.note(Lag::NOTE))].concat().to_cbor();
    format!(" {}{}", hex::encode(&bytes), hex::encode(&Sha256::digest(&bytes)[..CHECK_BYTES]))
}

fn parse_clocks(text: &str) -> Option<Clocks> {
    let checked = hex::decode(text.strip_prefix(' ')?).ok()?;
    let (bytes, check) = checked.split_last_chunk::<CHECK_BYTES>()?;
    let lags = Vec::<Lag>::from_cbor(bytes).ok().filter(|_| Sha256::digest(bytes).starts_with(check))?;
    Some(Clocks { shown_ms: lags.first()?.shown_ms, lags })
}

/// The file that holds `suffix`.
pub fn holding(suffix: &[u8]) -> Vec<u8> {
    [first_line(suffix.len() as u64, "").as_bytes(), suffix].concat()
}

/// Fills an empty file, and leaves it ready to be read from its start. Returns its size in bytes.
pub fn write(replica: &Arc<Replica>, contents: &Contents, file: impl Write + Seek) -> Result<u64> {
    let is_a_delivery = replica.role() == Role::Tablet && !matches!(contents, Contents::Causes { .. });
    let clocks = if is_a_delivery { tell_clocks(replica) } else { String::new() };
    fill(file, &clocks, |file| crate::write_suffix(replica, contents, file))
}

/// The same, for a suffix that `write_suffix` writes. That returns the suffix's size in bytes.
pub(super) fn fill<F: Write + Seek>(
    mut file: F,
    clocks: &str,
    write_suffix: impl FnOnce(&mut F) -> Result<u64>,
) -> Result<u64> {
    let line_bytes = FIRST_LINE_BYTES + clocks.len();
    file.write_all(&vec![0; line_bytes]).map_err(twinlaw_store::Error::from)?;
    let suffix_bytes = write_suffix(&mut file)?;
    let finished = file.rewind().and_then(|()| file.write_all(first_line(suffix_bytes, clocks).as_bytes()));
    finished.and_then(|()| file.rewind()).map_err(twinlaw_store::Error::from)?;
    Ok(line_bytes as u64 + suffix_bytes)
}
