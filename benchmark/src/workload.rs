//! The measurements that twinlaw imports, in the compact form that the other systems are given.

use std::fs::File;
use std::io::{BufRead, BufReader};
use std::path::Path;

use anyhow::{Context, Result, bail};

/// Little-endian: the value (4 bytes), the gauge (1), the inspector (2) and the time (6).
pub type Packed = [u8; 13];

/// Where twinlaw keeps a name, such as `G-3`, this has only its number.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Patch {
    pub characteristic: u8,
    /// In ten-thousandths of a millimetre.
    pub value: i32,
    pub gauge: u8,
    pub inspector: u16,
    pub at_ms: i64,
}

impl Patch {
    /// Its key in a map of one part's measurements.
    pub fn key(&self) -> String {
        format!("C{}", self.characteristic)
    }

    pub fn pack(&self) -> Packed {
        let mut packed = [0; 13];
        packed[..4].copy_from_slice(&self.value.to_le_bytes());
        packed[4] = self.gauge;
        packed[5..7].copy_from_slice(&self.inspector.to_le_bytes());
        packed[7..].copy_from_slice(&self.at_ms.to_le_bytes()[..6]);
        packed
    }

    pub fn unpack(characteristic: u8, packed: Packed) -> Patch {
        let [v0, v1, v2, v3, gauge, i0, i1, t0, t1, t2, t3, t4, t5] = packed;
        Patch {
            characteristic,
            value: i32::from_le_bytes([v0, v1, v2, v3]),
            gauge,
            inspector: u16::from_le_bytes([i0, i1]),
            at_ms: i64::from_le_bytes([t0, t1, t2, t3, t4, t5, 0, 0]),
        }
    }

    /// The inverse of `key` and `pack`.
    pub fn from_entry(key: &str, packed: &[u8]) -> Result<Patch> {
        Ok(Patch::unpack(number(key)?, packed.try_into()?))
    }
}

pub struct Part {
    pub name: String,
    /// One for each characteristic, in their order.
    pub patches: Vec<Patch>,
}

/// What one tablet recorded. No two shifts share a part.
pub type Shift = Vec<Part>;

/// Reads the file that `plant_import --csv` wrote.
pub fn read(path: &Path) -> Result<Vec<Shift>> {
    let mut shifts: Vec<Shift> = Vec::new();
    for line in BufReader::new(File::open(path)?).lines() {
        let line = line?;
        let [shift, name, characteristic, value, gauge, inspector, at_ms] = line.split(',').collect::<Vec<_>>()[..]
        else {
            bail!("{line:?} is not a measurement");
        };
        let patch = Patch {
            characteristic: number(characteristic)?,
            value: value.replace('.', "").parse()?,
            gauge: number(gauge)?,
            inspector: number(inspector)?,
            at_ms: at_ms.parse()?,
        };
        shifts.resize_with(shift.parse::<usize>()? + 1, Vec::new);
        let parts = shifts.last_mut().expect("there is a shift now");
        match parts.last_mut().filter(|part| part.name == name) {
            Some(part) => part.patches.push(patch),
            None => parts.push(Part { name: name.to_owned(), patches: vec![patch] }),
        }
    }
    Ok(shifts)
}

/// The number that ends a name such as `C17` or `inspector-1004`.
fn number<N: std::str::FromStr>(name: &str) -> Result<N> {
    let digits = name.trim_start_matches(|c: char| !c.is_ascii_digit());
    digits.parse().ok().with_context(|| format!("{name:?} does not end in a number that fits"))
}
