//! Numbers modulo 2^255 - 19, on the formally verified arithmetic of fiat-crypto. Its two types keep each operand
//! within the bounds that the proofs assume.

use fiat_crypto::curve25519_64::*;
use std::ops::{Add, Mul, Sub};

/// A number that can be added to another.
#[derive(Clone, Copy)]
pub(super) struct Tight(fiat_25519_tight_field_element);

/// A sum or a difference, which can only be multiplied or carried.
#[derive(Clone, Copy)]
pub(super) struct Loose(fiat_25519_loose_field_element);

impl From<Tight> for Loose {
    #[inline(always)]
    fn from(tight: Tight) -> Loose {
        let mut out = Loose::ZERO;
        fiat_25519_relax(&mut out.0, &tight.0);
        out
    }
}

impl Add for Tight {
    type Output = Loose;

    #[inline(always)]
    fn add(self, other: Tight) -> Loose {
        let mut out = Loose::ZERO;
        fiat_25519_add(&mut out.0, &self.0, &other.0);
        out
    }
}

impl Sub for Tight {
    type Output = Loose;

    #[inline(always)]
    fn sub(self, other: Tight) -> Loose {
        let mut out = Loose::ZERO;
        fiat_25519_sub(&mut out.0, &self.0, &other.0);
        out
    }
}

impl<T: Into<Loose>> Mul<T> for Loose {
    type Output = Tight;

    #[inline(always)]
    fn mul(self, other: T) -> Tight {
        let mut out = Tight::ZERO;
        fiat_25519_carry_mul(&mut out.0, &self.0, &other.into().0);
        out
    }
}

impl<T: Into<Loose>> Mul<T> for Tight {
    type Output = Tight;

    #[inline(always)]
    fn mul(self, other: T) -> Tight {
        Loose::from(self) * other
    }
}

impl Loose {
    const ZERO: Loose = Loose(fiat_25519_loose_field_element([0; 5]));

    #[inline(always)]
    pub fn carried(self) -> Tight {
        let mut out = Tight::ZERO;
        fiat_25519_carry(&mut out.0, &self.0);
        out
    }

    /// Reads a little of it, so that it comes into the processor's cache.
    pub fn touch(&self) -> u64 {
        self.0[0]
    }
}

impl Tight {
    pub const ZERO: Tight = Tight::small(0);
    pub const ONE: Tight = Tight::small(1);

    pub const fn small(number: u32) -> Tight {
        Tight(fiat_25519_tight_field_element([number as u64, 0, 0, 0, 0]))
    }

    pub fn curve_constant() -> Tight {
        Tight::small(121_665).negated() * Tight::small(121_666).inverse()
    }

    pub fn root_of_minus_one() -> Tight {
        Tight::small(2).to_ones(250).squared(3) * Tight::small(8)
    }

    /// Each limb has the weight 2^51, and is below 2^52.
    #[cfg(target_arch = "x86_64")]
    pub fn from_limbs(limbs: [u64; 5]) -> Tight {
        Loose(fiat_25519_loose_field_element(limbs)).carried()
    }

    #[cfg(target_arch = "x86_64")]
    pub fn limbs(self) -> [u64; 5] {
        self.0.0
    }

    /// The top bit is left out.
    pub fn from_bytes(mut bytes: [u8; 32]) -> Tight {
        let mut out = Tight::ZERO;
        bytes[31] &= 0x7f;
        fiat_25519_from_bytes(&mut out.0, &bytes);
        out
    }

    /// Its one encoding.
    pub fn to_bytes(self) -> [u8; 32] {
        let mut bytes = [0; 32];
        fiat_25519_to_bytes(&mut bytes, &self.0);
        bytes
    }

    pub fn is_odd(self) -> bool {
        self.to_bytes()[0] & 1 == 1
    }

    pub fn negated(self) -> Tight {
        (Tight::ZERO - self).carried()
    }

    fn squared(mut self, times: u32) -> Tight {
        for _ in 0..times {
            let loose = Loose::from(self);
            fiat_25519_carry_square(&mut self.0, &loose.0);
        }
        self
    }

    /// Itself to the power of 2^count - 1.
    fn to_ones(self, count: u32) -> Tight {
        match count {
            1 => self,
            _ if count % 2 == 1 => self.to_ones(count - 1).squared(1) * self,
            _ => {
                let half = self.to_ones(count / 2);
                half.squared(count / 2) * half
            }
        }
    }

    /// The power is 2^255 - 21. Zero stays zero.
    pub fn inverse(self) -> Tight {
        self.to_ones(250).squared(5) * self.squared(3) * self.to_ones(2)
    }

    /// One of its two roots, if it has any, as in section 5.1.3 of RFC 8032.
    pub fn root(self) -> Option<Tight> {
        let root = self.to_ones(251).squared(1);
        [root, root * Tight::root_of_minus_one()].into_iter().find(|root| root.squared(1).to_bytes() == self.to_bytes())
    }

    /// The inverse of each, for three products a number and one inversion in all. None may be zero.
    pub fn inverses(numbers: impl DoubleEndedIterator<Item = Tight> + Clone) -> Vec<Tight> {
        let mut product = Tight::ONE;
        let mut before = |number| {
            let next = product * number;
            std::mem::replace(&mut product, next)
        };
        let mut inverses: Vec<Tight> = numbers.clone().map(&mut before).collect();
        let mut inverse = product.inverse();
        for (before, number) in inverses.iter_mut().rev().zip(numbers.rev()) {
            (*before, inverse) = (*before * inverse, inverse * number);
        }
        inverses
    }
}
