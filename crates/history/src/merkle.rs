//! The Merkle tree of RFC 6962, section 2.1, computed from leaves or from subtrees that are already hashed.

use crate::Hash;
use crate::sha_lanes::{hash_all_short, hash_short};
use sha2::{Digest, Sha256};
use std::cell::RefCell;
use std::ops::Range;

const CLIMBED_NODES: usize = 128;
const PAIRED_NODES_MIN: usize = 16;

/// A node of the tree, with the leaves that it covers.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Node {
    pub leaves: Range<u32>,
    pub hash: Hash,
}

pub fn leaf(data: &[u8]) -> Hash {
    Hash(Sha256::new_with_prefix([0]).chain_update(data).finalize().into())
}

fn children(left: Hash, right: Hash) -> [u8; 65] {
    let mut message = [1; 65];
    message[1..33].copy_from_slice(&left.0);
    message[33..].copy_from_slice(&right.0);
    message
}

fn parent(left: Hash, right: Hash) -> Hash {
    Hash(hash_short(children(left, right)))
}

/// The parents of the pairs that `nodes` start with, as far as those are whole subtrees of one size. Hashing them together
/// is quicker. None if they are too few for that.
fn paired(nodes: &[Node]) -> Option<Vec<Node>> {
    let size = nodes.get(PAIRED_NODES_MIN - 1).and(nodes.first())?.leaves.len();
    let even = nodes.iter().take_while(|node| node.leaves.len() == size).count();
    let (pairs, _) = nodes[..even].as_chunks();
    let rest = &nodes[2 * pairs.len()..];
    (even >= PAIRED_NODES_MIN && rest.len() <= 2).then(|| {
        let hashes = hash_all_short(pairs.len(), |index| children(pairs[index][0].hash, pairs[index][1].hash));
        let parent = |([left, right], hash): (&[Node; 2], _)| Node {
            leaves: left.leaves.start..right.leaves.end,
            hash: Hash(hash),
        };
        pairs.iter().zip(hashes).map(parent).chain(rest.iter().cloned()).collect()
    })
}

/// One node for each leaf hash.
pub fn nodes(leaves: impl IntoIterator<Item = Hash>) -> Vec<Node> {
    leaves.into_iter().zip(0..).map(|(hash, index)| Node { leaves: index..index + 1, hash }).collect()
}

/// Whether `leaves` is exactly what some node covers, in a tree of `total` leaves.
pub fn is_node(leaves: &Range<u32>, total: u32) -> bool {
    let count = leaves.end - leaves.start;
    count > 0
        && leaves.start.is_multiple_of(count.next_power_of_two())
        && (count.is_power_of_two() || leaves.end == total)
}

/// The largest power of two below `count`, which is at least 2.
pub(crate) fn left_count(count: u32) -> u32 {
    1 << (count - 1).ilog2()
}

fn split(nodes: &[Node]) -> (&[Node], &[Node]) {
    let (start, end) = (nodes[0].leaves.start, nodes[nodes.len() - 1].leaves.end);
    let middle = start + left_count(end - start);
    // Most often all are of one size.
    let guess = ((middle - start) >> nodes[0].leaves.len().ilog2()) as usize;
    match nodes.get(guess).is_some_and(|node| node.leaves.start == middle) {
        true => nodes.split_at(guess),
        false => nodes.split_at(nodes.partition_point(|node| node.leaves.start < middle)),
    }
}

/// The hash over `nodes`, which are adjacent and each pass [`is_node`].
pub fn root(nodes: &[Node]) -> Hash {
    match nodes {
        [] => Hash(Sha256::digest([]).into()),
        [node] => node.hash,
        _ if let Some(parents) = paired(nodes) => root(&parents),
        _ => {
            let (left, right) = split(nodes);
            parent(root(left), root(right))
        }
    }
}

/// The root of each of several trees. `leaves` has all their leaves, and `counts` says how many each has, which is at least one.
/// Each level of all the trees is hashed together.
pub(crate) fn roots(mut leaves: Vec<Hash>, mut counts: Vec<usize>) -> Vec<Hash> {
    let mut lefts = Vec::with_capacity(leaves.len() / 2);
    while leaves.len() > counts.len() {
        let mut start = 0;
        lefts.clear();
        for count in &counts {
            lefts.extend((0..count / 2).map(|pair| start + 2 * pair));
            start += count;
        }
        let parents = hash_all_short(lefts.len(), |pair| children(leaves[lefts[pair]], leaves[lefts[pair] + 1]));
        let (mut parents, mut read, mut written) = (parents.into_iter().map(Hash), 0, 0);
        for count in &mut counts {
            // A node with no sibling goes up as it is.
            let odd = (*count % 2 == 1).then(|| leaves[read + *count - 1]);
            for node in parents.by_ref().take(*count / 2).chain(odd) {
                leaves[written] = node;
                written += 1;
            }
            (read, *count) = (read + *count, count.div_ceil(2));
        }
        leaves.truncate(written);
    }
    leaves
}

/// About how much memory a [`Tree`] takes for each of its nodes.
pub const TREE_NODE_BYTES: usize = size_of::<Node>() + size_of::<Hash>();

/// Adjacent nodes with every hash above them, so that a path takes no hashing.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Tree {
    nodes: Vec<Node>,
    /// For each gap between two nodes, the hash of the subtree whose halves meet there.
    joins: Vec<Hash>,
}

impl Tree {
    /// `nodes` are as for [`root`].
    pub fn new(nodes: Vec<Node>) -> Tree {
        fn fill(nodes: &[Node], joins: &mut [Hash]) -> Hash {
            if nodes.len() < 2 {
                return root(nodes);
            }
            if let Some(parents) = paired(nodes) {
                let (pairs, mut above) = (nodes.len() - parents.len(), vec![Hash::default(); parents.len() - 1]);
                let root = fill(&parents, &mut above);
                (0..pairs).for_each(|pair| joins[2 * pair] = parents[pair].hash);
                (0..).zip(above).for_each(|(gap, hash)| joins[gap + pairs.min(gap + 1)] = hash);
                return root;
            }
            let (left, right) = split(nodes);
            let gap = left.len() - 1;
            joins[gap] = parent(fill(left, &mut joins[..gap]), fill(right, &mut joins[gap + 1..]));
            joins[gap]
        }
        let mut joins = vec![Hash::default(); nodes.len().saturating_sub(1)];
        fill(&nodes, &mut joins);
        Tree { nodes, joins }
    }

    pub fn root(&self) -> Hash {
        self.hash(0..self.nodes.len())
    }

    /// Appends the audit path from the node at `index` to the root, nearest sibling first.
    pub fn path(&self, index: usize, out: &mut Vec<Hash>) {
        let (first, mut own) = (out.len(), 0..self.nodes.len());
        out.reserve(own.len().next_power_of_two().ilog2() as usize);
        while own.len() > 1 {
            let middle = self.middle(&own);
            let (left, right) = (own.start..middle, middle..own.end);
            out.push(self.hash(if index < middle { right.clone() } else { left.clone() }));
            own = if index < middle { left } else { right };
        }
        out[first..].reverse();
    }

    fn middle(&self, subtree: &Range<usize>) -> usize {
        subtree.start + split(&self.nodes[subtree.clone()]).0.len()
    }

    fn hash(&self, subtree: Range<usize>) -> Hash {
        if subtree.len() < 2 { root(&self.nodes[subtree]) } else { self.joins[self.middle(&subtree) - 1] }
    }
}

thread_local! {
    /// Two children and their parent. Paths from nearby leaves of one tree meet, and from there on are hashed once.
    static CLIMBED: RefCell<Vec<Option<[Hash; 3]>>> = RefCell::new(vec![None; CLIMBED_NODES]);
}

/// The root that `path` leads to from leaf `index` of `count`, or none if the path has the wrong length.
pub fn climb(leaf: Hash, index: u32, count: u32, path: &[Hash]) -> Option<Hash> {
    CLIMBED.with_borrow_mut(|climbed| climb_with(climbed, leaf, index, count, path))
}

fn climb_with(climbed: &mut [Option<[Hash; 3]>], leaf: Hash, index: u32, count: u32, path: &[Hash]) -> Option<Hash> {
    if count <= 1 {
        return (index < count && path.is_empty()).then_some(leaf);
    }
    let ((sibling, below), half) = (path.split_last()?, left_count(count));
    let (left, right) = if index < half {
        (climb_with(climbed, leaf, index, half, below)?, *sibling)
    } else {
        (*sibling, climb_with(climbed, leaf, index - half, count - half, below)?)
    };
    Some(match &mut climbed[usize::from(left.0[0]) % CLIMBED_NODES] {
        Some([first, second, known]) if (*first, *second) == (left, right) => *known,
        slot => slot.insert([left, right, parent(left, right)])[2],
    })
}

#[test]
fn trees_that_are_hashed_together_have_the_roots_that_they_have_alone() {
    let mut rng = fastrand::Rng::with_seed(1);
    for _ in 0..300 {
        let counts = Vec::from_iter((0..rng.usize(..6)).map(|_| 1 + (rng.usize(..200) >> rng.u8(..8))));
        let mut tree = |count: &usize| Vec::from_iter((0..*count).map(|_| leaf(&rng.u64(..).to_le_bytes())));
        let trees = Vec::from_iter(counts.iter().map(&mut tree));
        assert!(roots(trees.concat(), counts).into_iter().eq(trees.into_iter().map(|tree| root(&nodes(tree)))));
    }
}
