use super::*;
use curve25519_dalek::EdwardsPoint;
use ed25519_dalek::{Signer, SigningKey};

fn by_tables(signers: &Signers, all: &[Signed<'_>]) -> Vec<bool> {
    signers::confirm_by(all, |claims, points| signers.by_tables(claims, points))
}

/// The tables' answers, which the lanes must give too if this processor has them.
fn confirm(signers: &Signers, all: &[Signed<'_>]) -> Vec<bool> {
    let confirmed = by_tables(signers, all);
    assert_eq!(signers.confirm(all), confirmed);
    #[cfg(target_arch = "x86_64")]
    for in_lanes in lanes::wide().into_iter().chain(lanes::narrow()) {
        let commit = |claims: &[Claim<'_>], points: &mut _| signers.by_tables(in_lanes(claims, points), points);
        assert_eq!(signers::confirm_by(all, commit), confirmed);
    }
    confirmed
}

/// Keys and commitments with a part of small order, or with nothing else, are where checks are known to differ.
#[test]
fn it_accepts_just_what_the_strict_check_does() {
    let mut rng = fastrand::Rng::with_seed(2);
    let (mut accepted, mut only_lax) = (0, 0);
    let mut scalar = || Scalar::from_bytes_mod_order_wide(&std::array::from_fn(|_| rng.u8(..)));
    for (twist, secret) in [Scalar::ZERO, scalar()].into_iter().flat_map(|it| EIGHT_TORSION.map(|twist| (twist, it))) {
        let key = (EdwardsPoint::mul_base(&secret) + twist).compress().0;
        let (ours, library) = (Checker::new(key), VerifyingKey::from_bytes(&key).unwrap());
        let signers = Signers::new(1);
        by_tables(&signers, &[(&key, &[0; 32], &[2; 64]); 100]);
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
        for ((digest, signature), confirmed) in cases.iter().zip(confirm(&signers, &all)) {
            let strict = library.verify_strict(digest, &Signature::from_bytes(signature)).is_ok();
            assert_eq!((ours.is_valid(digest, signature), confirmed), (strict, strict));
        }
    }
    assert!(accepted > 8 && only_lax > 8, "{accepted} and {only_lax} are too few to tell");
}

/// Every y that has a second encoding, in both, and the points of small order. Each comes with either sign.
fn awkward_points() -> Vec<[u8; 32]> {
    let low = |y: u8| std::array::from_fn(|index| if index == 0 { y } else { 0 });
    let past_the_prime = |y: u8| std::array::from_fn(|index| if index == 0 { 0xed + y } else { 0xff });
    let with_sign = |mut point: [u8; 32], sign: u8| {
        point[31] = point[31] & 0x7f | sign;
        point
    };
    let points = (0..19).flat_map(|y| [low(y), past_the_prime(y)]).chain(*SMALL_ORDER);
    points.flat_map(|point| [0, 0x80].map(|sign| with_sign(point, sign))).collect()
}

/// The numbers on either side of zero, of 2^252 and of the group's order, and the largest of all.
fn awkward_scalars() -> Vec<[u8; 32]> {
    let power = Scalar::from_bytes_mod_order(std::array::from_fn(|index| if index == 31 { 0x10 } else { 0 }));
    let reduced = [Scalar::ZERO, Scalar::ONE, power - Scalar::ONE, power, -Scalar::ONE].map(|it| it.to_bytes());
    let past_the_order = |by: u8| std::array::from_fn(|index| reduced[4][index] + if index == 0 { 1 + by } else { 0 });
    reduced.into_iter().chain([past_the_order(0), past_the_order(1), [0xff; 32]]).collect()
}

/// A batch shares one inversion, so no signature may change the answer for another.
#[test]
fn awkward_and_changed_signatures_among_good_ones_get_the_strict_checks_answers() {
    let mut rng = fastrand::Rng::with_seed(3);
    let mut bytes = || std::array::from_fn::<u8, 32, _>(|_| rng.u8(..));
    let (secrets, points) = ([(); 8].map(|()| SigningKey::from_bytes(&bytes())), awkward_points());
    let join = |r: [u8; 32], s: [u8; 32]| Signature::from_components(r, s).to_bytes();
    let mut cases = Vec::new();
    for bit in 0..1024 {
        let (secret, digest) = (&secrets[bit % 8], bytes());
        let (key, signature) = (secret.verifying_key().to_bytes(), secret.sign(&digest));
        let (point, s) = (points[bit % points.len()], awkward_scalars()[bit / points.len() % 8]);
        // Under a key of small order, this R and S would pass a lax check for some digests.
        let r = EdwardsPoint::mul_base(&Scalar::from_bytes_mod_order(s)).compress().0;
        let (mut changed, mut other) = (signature.to_bytes(), digest);
        changed[bit / 8 % 64] ^= 1 << (bit % 8);
        other[bit / 8 % 32] ^= 1 << (bit % 8);
        cases.extend([(point, digest, join(r, s)), (key, other, signature.to_bytes())]);
        let signatures = [signature.to_bytes(), changed, join(point, s), join(*signature.r_bytes(), s)];
        cases.extend(signatures.map(|signature| (key, digest, signature)));
    }
    rng.shuffle(&mut cases);
    let (signers, mut accepted) = (Signers::new(200), 0);
    let all: Vec<_> = cases.iter().map(|(key, digest, signature)| (key, digest, signature)).collect();
    all.iter().for_each(|&(key, ..)| drop(by_tables(&signers, &[(key, &[0; 32], &[2; 64]); 4])));
    let mut rest = &all[..];
    while let Some(batch) = rest.split_off(..rng.usize(1..40).min(rest.len())).filter(|batch| !batch.is_empty()) {
        for (&(key, digest, signature), confirmed) in batch.iter().zip(confirm(&signers, batch)) {
            let strict = VerifyingKey::from_bytes(key)
                .is_ok_and(|key| key.verify_strict(digest, &Signature::from_bytes(signature)).is_ok());
            assert_eq!((Checker::new(*key).is_valid(digest, signature), confirmed), (strict, strict));
            accepted += u32::from(strict);
        }
    }
    assert_eq!(accepted, 1024);
}
