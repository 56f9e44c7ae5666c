//! Checking Ed25519 signatures by the rule in `spec/format.md`. Batch and lax checks accept other signatures, which
//! could split the history.

mod field;
#[cfg(target_arch = "x86_64")]
mod lanes;
#[cfg(target_arch = "x86_64")]
mod narrow_field;
mod signers;
mod table;
#[cfg(target_arch = "x86_64")]
mod wide_field;

pub use signers::Signers;

use crate::PublicKey;
use curve25519_dalek::Scalar;
use curve25519_dalek::constants::EIGHT_TORSION;
use ed25519_dalek::{Signature, Verifier, VerifyingKey};
use sha2::{Digest, Sha512};
use std::fmt;
use std::sync::{Arc, LazyLock, OnceLock};

/// The encodings of the points of small order.
static SMALL_ORDER: LazyLock<[[u8; 32]; 8]> = LazyLock::new(|| EIGHT_TORSION.map(|point| point.compress().0));

/// R and S, unless R is of small order or S is not reduced. The library skips the second check if any crate in the
/// program asks for its `legacy_compatibility` feature.
fn halves(signature: &[u8; 64]) -> Option<([u8; 32], Scalar)> {
    let signature = Signature::from_bytes(signature);
    let s = Scalar::from_canonical_bytes(*signature.s_bytes()).into_option()?;
    (!SMALL_ORDER.contains(signature.r_bytes())).then(|| (*signature.r_bytes(), s))
}

/// A key, a digest, and what is said to be the key's signature of it.
pub(crate) type Signed<'a> = (&'a PublicKey, &'a [u8; 32], &'a [u8; 64]);

/// A signature is valid if its key is sound and `[s]B - [k]key` encodes as `r`.
struct Claim<'a> {
    /// Its place among those that are checked together.
    index: usize,
    key: &'a PublicKey,
    r: [u8; 32],
    s: Scalar,
    k: Scalar,
}

impl<'a> Claim<'a> {
    fn of((index, &(key, digest, signature)): (usize, &Signed<'a>)) -> Option<Self> {
        let (r, s) = halves(signature)?;
        let k = Sha512::new_with_prefix(r).chain_update(key).chain_update(digest).finalize();
        Some(Claim { index, key, r, s, k: Scalar::from_bytes_mod_order_wide(&k.into()) })
    }
}

/// A key whose point is decoded when it is first used, once for all its clones.
#[derive(Clone)]
pub(crate) struct Checker {
    key: PublicKey,
    /// None if no signature is valid under it.
    decoded: Arc<OnceLock<Option<VerifyingKey>>>,
}

impl Checker {
    pub fn new(key: PublicKey) -> Checker {
        Checker { key, decoded: Arc::default() }
    }

    pub fn key(&self) -> &PublicKey {
        &self.key
    }

    /// It accepts just what `verify_strict` does, which decodes R only to learn its order. But `verify` passes only
    /// if R is the one encoding of a point that it has worked out, so the order can be told from R's bytes.
    pub fn is_valid(&self, digest: &[u8; 32], signature: &[u8; 64]) -> bool {
        let key = self.decoded.get_or_init(|| VerifyingKey::from_bytes(&self.key).ok().filter(|key| !key.is_weak()));
        halves(signature).is_some()
            && key.is_some_and(|key| key.verify(digest, &Signature::from_bytes(signature)).is_ok())
    }
}

impl PartialEq for Checker {
    fn eq(&self, other: &Checker) -> bool {
        self.key == other.key
    }
}

impl Eq for Checker {}

impl fmt::Debug for Checker {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Checker")
    }
}

#[cfg(test)]
mod tests;
