//! Quicker ways to the same answer: for many signatures at once, and for keys that sign all day, as a plant's does.
//!
//! It works out the very point that the library does, for each signature by itself, in a vector's lane or from tables.
//! It only ever confirms: whatever it does not is left to the library. See `journal/cheaper-imports.md`.

use super::table::{Multiples, Point, Terms};
use super::{Claim, Signed};
use crate::PublicKey;
use curve25519_dalek::constants::ED25519_BASEPOINT_POINT;
use curve25519_dalek::edwards::CompressedEdwardsY;
use foldhash::HashMap;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::sync::{Arc, LazyLock, OnceLock, RwLock};

/// The widths of a scalar's digits. A key's table takes 172 KiB, and the base point's 512 KiB.
const KEY_DIGIT_BITS: usize = 6;
const BASE_DIGIT_BITS: usize = 8;
/// A table costs about as much to make as it saves on this many signatures.
const SIGNATURES_FOR_A_TABLE: u32 = 32;

static BASE: LazyLock<Multiples> = LazyLock::new(|| Multiples::new(ED25519_BASEPOINT_POINT, BASE_DIGIT_BITS));

#[derive(Default)]
struct Signer {
    signatures: AtomicU32,
    /// Of the key's negation. None for a key under which no signature is valid.
    table: OnceLock<Option<Multiples>>,
}

impl Signer {
    /// No thread ever waits for another to make it.
    fn table(&self, key: &PublicKey) -> Option<&Multiples> {
        if self.table.get().is_none() && self.signatures.fetch_add(1, Relaxed) == SIGNATURES_FOR_A_TABLE {
            let point = CompressedEdwardsY(*key).decompress().filter(|point| !point.is_small_order());
            let _ = self.table.set(point.map(|point| Multiples::new(-point, KEY_DIGIT_BITS)));
        }
        self.table.get()?.as_ref()
    }
}

/// The tables of the first keys that it meets, up to a number.
pub struct Signers {
    signers: RwLock<HashMap<PublicKey, Arc<Signer>>>,
    keys_max: usize,
}

impl Signers {
    pub fn new(keys_max: usize) -> Signers {
        Signers { signers: RwLock::default(), keys_max }
    }

    fn signer(&self, key: &PublicKey) -> Option<Arc<Signer>> {
        let signers = self.signers.try_read().ok()?;
        if signers.len() >= self.keys_max || signers.contains_key(key) {
            return signers.get(key).cloned();
        }
        drop(signers);
        Some(self.signers.try_write().ok()?.entry(*key).or_default().clone())
    }

    /// For each, true if it is known to be valid. False says nothing.
    pub(crate) fn confirm(&self, all: &[Signed<'_>]) -> Vec<bool> {
        self.confirm_after_rare(all, 0)
    }

    /// The same, where the first `rare` are by keys that sign too seldom to be given tables.
    pub(crate) fn confirm_after_rare(&self, all: &[Signed<'_>], rare: usize) -> Vec<bool> {
        let rare = if self.keys_max == 0 { all.len() } else { rare };
        let count_rare = |claims: &[Claim<'_>]| claims.partition_point(|claim| claim.index < rare);
        confirm_by(all, |claims, points| {
            #[cfg(target_arch = "x86_64")]
            match (super::lanes::wide(), super::lanes::narrow()) {
                (Some(in_lanes), _) => _ = in_lanes(claims, points),
                (None, Some(in_lanes)) => _ = in_lanes(&claims[..count_rare(claims)], points),
                (None, None) => {}
            }
            points.resize(points.len().max(count_rare(claims)), None);
            self.by_tables(&claims[points.len()..], points);
        })
    }

    pub(super) fn by_tables(&self, claims: &[Claim<'_>], points: &mut Vec<Option<Point>>) {
        let signers = Vec::from_iter(claims.iter().map(|it| self.signer(it.key)));
        let mut terms = Terms::default();
        points.extend(claims.iter().zip(&signers).map(|(claim, signer)| {
            terms.push(signer.as_ref()?.table(claim.key)?, &claim.k);
            terms.push(&BASE, &claim.s);
            Some(terms.sum())
        }));
    }
}

/// `commit` adds the point for each claim, if it can work that out.
pub(super) fn confirm_by(all: &[Signed<'_>], commit: impl FnOnce(&[Claim<'_>], &mut Vec<Option<Point>>)) -> Vec<bool> {
    let claims = Vec::from_iter(all.iter().enumerate().filter_map(Claim::of));
    let (mut points, mut confirmed) = (Vec::with_capacity(claims.len()), vec![false; all.len()]);
    commit(&claims, &mut points);
    let (claims, points): (Vec<_>, Vec<_>) =
        claims.iter().zip(points).filter_map(|(it, point)| Some((it, point?))).unzip();
    if !points.is_empty() {
        claims
            .iter()
            .zip(Point::encode_all(&points))
            .for_each(|(claim, made)| confirmed[claim.index] = claim.r == made);
    }
    confirmed
}
