//! The shape of one writer's seal chain. The seals themselves are in an index or a side table, each with its branch's number.

use twinlaw_history::{SealNumber, Tip, cbor_struct};

/// Seals `first..=tip.number` of one line of descent.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Branch {
    /// The branch that holds the seal before `first`. It is earlier in the list, and goes on past that seal.
    pub parent: Option<u32>,
    pub first: SealNumber,
    pub tip: Tip,
}
cbor_struct!(Branch { parent, first, tip });

/// One branch, unless the writer was restored or cloned.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Chain {
    pub branches: Vec<Branch>,
}
cbor_struct!(Chain { branches });

impl Chain {
    /// In ascending order, so that nodes that met the branches in different orders agree.
    pub fn tips(&self) -> Vec<Tip> {
        let mut tips: Vec<Tip> = self.branches.iter().map(|branch| branch.tip).collect();
        tips.sort_unstable();
        tips
    }

    pub fn branch_ending_at(&self, tip: Tip) -> Option<usize> {
        self.branches.iter().position(|branch| branch.tip == tip)
    }

    /// For each branch, the first number that a holder of the given seals, as (branch, number), lacks.
    pub fn first_lacked(&self, held: impl IntoIterator<Item = (usize, SealNumber)>) -> Vec<u64> {
        let mut next: Vec<u64> = self.branches.iter().map(|branch| branch.first.0).collect();
        for (branch, number) in held {
            next[branch] = next[branch].max(number.0 + 1);
        }
        for (index, branch) in self.branches.iter().enumerate().rev() {
            if let Some(parent) = branch.parent.filter(|_| next[index] > branch.first.0) {
                next[parent as usize] = next[parent as usize].max(branch.first.0);
            }
        }
        next
    }

    /// The branch on which the ancestor of `branch`'s tip with this number lies.
    pub fn ancestor_branch(&self, mut branch: usize, number: SealNumber) -> usize {
        while let Some(parent) = self.branches[branch].parent.filter(|_| number < self.branches[branch].first) {
            branch = parent as usize;
        }
        branch
    }
}
