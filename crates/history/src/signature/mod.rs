//! Checking Ed25519 signatures by the rule in `docs/format.md`. Batch and lax checks accept other signatures, which
//! could split the history.

mod field;
mod signers;
mod table;

pub use signers::Signers;

use crate::PublicKey;
use curve25519_dalek::Scalar;
use curve25519_dalek::constants::EIGHT_TORSION;
use ed25519_dalek::{Signature, Verifier, VerifyingKey};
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
mod tests {
    use super::*;
    use curve25519_dalek::EdwardsPoint;
    use sha2::{Digest, Sha512};

    /// Keys and commitments with a part of small order, or with nothing else, are where checks are known to differ.
    #[test]
    fn it_accepts_just_what_the_strict_check_does() {
        let mut rng = fastrand::Rng::with_seed(2);
        let (mut accepted, mut only_lax) = (0, 0);
        let mut scalar = || Scalar::from_bytes_mod_order_wide(&std::array::from_fn(|_| rng.u8(..)));
        for (twist, secret) in
            [Scalar::ZERO, scalar()].into_iter().flat_map(|it| EIGHT_TORSION.map(|twist| (twist, it)))
        {
            let key = (EdwardsPoint::mul_base(&secret) + twist).compress().0;
            let (ours, library) = (Checker::new(key), VerifyingKey::from_bytes(&key).unwrap());
            let signers = Signers::new(1);
            signers.confirm(&[(&key, &[0; 32], &[0; 64]); 100]);
            let mut cases = Vec::new();
            for round in 0..256 {
                let nonce = if round % 16 < 8 { Scalar::ZERO } else { scalar() };
                let mut r = (EdwardsPoint::mul_base(&nonce) + EIGHT_TORSION[round % 8]).compress().0;
                // Where x is 0, the other sign is a second encoding of the same point.
                r[31] ^= u8::from(round >= 192) << 7;
                let digest = scalar().to_bytes();
                let k = Scalar::from_bytes_mod_order_wide(&Sha512::digest([r, key, digest].concat()).into());
                let signature = Signature::from_components(r, (nonce + k * secret).to_bytes());
                let strict = library.verify_strict(&digest, &signature).is_ok();
                accepted += u32::from(strict);
                only_lax += u32::from(!strict && !library.is_weak() && library.verify(&digest, &signature).is_ok());
                // The same S plus the group's order, and one flipped bit.
                let (mut unreduced, mut flipped, mut carry) = (signature.to_bytes(), signature.to_bytes(), 1);
                for (byte, order) in unreduced[32..].iter_mut().zip((-Scalar::ONE).to_bytes()) {
                    [*byte, carry] = (u16::from(*byte) + u16::from(order) + u16::from(carry)).to_le_bytes();
                }
                flipped[round % 64] ^= 1 << (round / 32);
                cases.extend([signature.to_bytes(), unreduced, flipped].map(|it| (digest, it)));
            }
            let all: Vec<_> = cases.iter().map(|(digest, signature)| (&key, digest, signature)).collect();
            for ((digest, signature), confirmed) in cases.iter().zip(signers.confirm(&all)) {
                let strict = library.verify_strict(digest, &Signature::from_bytes(signature)).is_ok();
                assert_eq!((ours.is_valid(digest, signature), confirmed), (strict, strict));
            }
        }
        assert!(accepted > 8 && only_lax > 8, "{accepted} and {only_lax} are too few to tell");
    }
}
