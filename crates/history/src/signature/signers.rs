//! A quicker way to the same answer, for keys that sign all day, as a plant's does.
//!
//! It works out the very point that the library does, for each signature by itself, from tables in place of doublings.
//! It only ever confirms: whatever it does not is left to the library. See `journal/cheaper-imports.md`.

use super::table::{Multiples, Point, Terms};
use crate::PublicKey;
use curve25519_dalek::Scalar;
use curve25519_dalek::constants::ED25519_BASEPOINT_POINT;
use curve25519_dalek::edwards::CompressedEdwardsY;
use foldhash::HashMap;
use sha2::{Digest, Sha512};
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::sync::{Arc, LazyLock, OnceLock, RwLock};

/// The widths of a scalar's digits. A key's table takes 172 KiB, and the base point's 512 KiB.
const KEY_DIGIT_BITS: usize = 6;
const BASE_DIGIT_BITS: usize = 8;
/// A table costs about as much to make as it saves on this many signatures.
const SIGNATURES_FOR_A_TABLE: u32 = 32;

static BASE: LazyLock<Multiples> = LazyLock::new(|| Multiples::new(ED25519_BASEPOINT_POINT, BASE_DIGIT_BITS));

/// A key, a digest, and what is said to be the key's signature of it.
type Signed<'a> = (&'a PublicKey, &'a [u8; 32], &'a [u8; 64]);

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
        let signers: Vec<_> = all.iter().map(|(key, ..)| self.signer(key)).collect();
        let (mut terms, mut points, mut claims) = (Terms::default(), Vec::with_capacity(all.len()), Vec::new());
        for (index, (&(key, digest, signature), signer)) in all.iter().zip(&signers).enumerate() {
            let Some(table) = signer.as_ref().and_then(|signer| signer.table(key)) else { continue };
            let Some((r, s)) = super::halves(signature) else { continue };
            let k = Sha512::new_with_prefix(r).chain_update(key).chain_update(digest).finalize();
            terms.push(&BASE, &s);
            terms.push(table, &Scalar::from_bytes_mod_order_wide(&k.into()));
            points.push(terms.sum());
            claims.push((index, r));
        }
        let mut confirmed = vec![false; all.len()];
        if !points.is_empty() {
            claims
                .into_iter()
                .zip(Point::encode_all(&points))
                .for_each(|((index, r), made)| confirmed[index] = r == made);
        }
        confirmed
    }
}
