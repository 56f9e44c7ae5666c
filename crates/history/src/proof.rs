//! Showing who wrote a run that travels without its pack.

use crate::cbor::Writer;
use crate::item::run_leaf;
use crate::signature::Checker;
use crate::{Enrolment, Hash, Invalid, Item, Run, Seal, SealId, Signers, Witness, cbor_struct, merkle};
use foldhash::HashSet;

/// A seal, and the Merkle path from one of its items to its root.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Proof {
    pub seal: Seal,
    pub index: u32,
    pub path: Vec<Hash>,
}
cbor_struct!(Proof { seal, index, path });

/// Checks runs that travel alone, paying for each seal's signature once.
#[derive(Debug, Default)]
pub struct ProofChecker {
    signed: HashSet<(SealId, [u8; 64])>,
    /// The last of those, which the next proof most likely has too.
    latest: Option<Seal>,
    /// The signatures that have been put off, if it does that.
    unchecked: Option<Vec<(SealId, [u8; 64], Checker)>>,
}

impl ProofChecker {
    /// Lends `check` a checker that leaves its signatures to the end, since many are quicker together. So nothing that
    /// `check` has seen is sound unless this returns `Ok`.
    pub fn together<T, E: From<Invalid>>(
        signers: &Signers,
        check: impl FnOnce(&mut ProofChecker) -> Result<T, E>,
    ) -> Result<T, E> {
        let mut checker = ProofChecker { unchecked: Some(Vec::new()), ..ProofChecker::default() };
        let (result, unchecked) = (check(&mut checker)?, checker.unchecked.unwrap_or_default());
        let all = Vec::from_iter(unchecked.iter().map(|(id, signature, key)| (key.key(), &id.0, signature)));
        for ((id, signature, key), is_valid) in unchecked.iter().zip(signers.confirm(&all)) {
            if !is_valid && !key.is_valid(&id.0, signature) {
                return Err(Invalid::Signature("the seal").into());
            }
        }
        Ok(result)
    }

    /// Checks that `author`, the run's writer, may write such a run and, given a proof, that it sealed this one.
    /// A run with no proof must pass [`vouch`](crate::vouch) as well.
    pub fn check(&mut self, run: &Run, proof: Option<&Proof>, author: &Enrolment) -> Result<(), Invalid> {
        assert_eq!(run.writer(), author.id(), "the caller looks the author up by the run's writer");
        crate::item::check_author(run, author.role())?;
        let Some(proof) = proof else { return Ok(()) };
        if proof.seal.writer != run.writer() || !self.leads_from(proof, run_leaf(run.last().id)) {
            return Err(Invalid::Broken("the proof does not lead from the run to its writer's seal"));
        }
        self.check_seal(&proof.seal, author)
    }

    /// Checks that `author` sealed this witness.
    pub fn check_witness(&mut self, witness: &Witness, proof: &Proof, author: &Enrolment) -> Result<(), Invalid> {
        let (item, mut encoded) = (Item::Witness(witness.clone()), Vec::new());
        item.check_sealer(Some(author.role()))?;
        item.encode(&mut Writer::new(&mut encoded));
        if !self.leads_from(proof, item.leaf(&encoded)) {
            return Err(Invalid::Broken("the proof does not lead from the witness to its seal"));
        }
        self.check_seal(&proof.seal, author)
    }

    fn leads_from(&self, proof: &Proof, leaf: Hash) -> bool {
        merkle::climb(leaf, proof.index, proof.seal.count, &proof.path) == Some(proof.seal.root)
    }

    /// As [`Seal::check`], unless this very seal has passed before.
    pub fn check_seal(&mut self, seal: &Seal, author: &Enrolment) -> Result<(), Invalid> {
        if seal.writer == author.id() && self.latest.as_ref() == Some(seal) {
            return Ok(());
        }
        let signed = (seal.id(), seal.signature);
        if seal.writer != author.id() || !self.signed.contains(&signed) {
            match &mut self.unchecked {
                Some(unchecked) => {
                    seal.check_all_but_signature(author)?;
                    unchecked.push((signed.0, signed.1, author.checker().clone()));
                }
                None => seal.check(author)?,
            }
            self.signed.insert(signed);
        }
        self.latest = Some(seal.clone());
        Ok(())
    }
}
