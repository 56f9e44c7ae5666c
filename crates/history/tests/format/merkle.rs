//! The tree against ct-merkle, an implementation of RFC 6962 by other hands.

use crate::fixtures::sha256;
use ct_merkle::mem_backed_tree::MemoryBackedTree;
use std::ops::Range;
use twinlaw_history::{Hash, merkle};

pub fn outside_tree(leaves: impl IntoIterator<Item = Vec<u8>>) -> MemoryBackedTree<sha2::Sha256, Vec<u8>> {
    let mut tree = MemoryBackedTree::new();
    leaves.into_iter().for_each(|leaf| tree.push(leaf));
    tree
}

#[test]
fn roots_and_paths_match_the_outside_tree() {
    assert_eq!(merkle::root(&[]).0, sha256(&[]));
    for count in 1..=70_u32 {
        let data: Vec<_> = (0..count).map(|index| vec![index as u8; index as usize]).collect();
        let nodes = merkle::nodes(data.iter().map(|data| merkle::leaf(data)));
        let (root, outside) = (merkle::root(&nodes), outside_tree(data));
        assert_eq!(root.0[..], outside.root().as_bytes()[..]);
        let tree = merkle::Tree::new(nodes.clone());
        assert_eq!(tree.root(), root);
        for (node, index) in nodes.iter().zip(0..) {
            let mut path = Vec::new();
            tree.path(index as usize, &mut path);
            let flat: Vec<_> = path.iter().flat_map(|hash| hash.0).collect();
            assert_eq!(flat, outside.prove_inclusion(index as usize).as_bytes());
            for claimed in (0..count + 3).chain([u32::MAX]) {
                assert_eq!(merkle::climb(node.hash, claimed, count, &path) == Some(root), claimed == index);
            }
            path.insert(0, Hash::default());
            assert_eq!(merkle::climb(node.hash, index, count, &path), None);
            assert!(path.len() < 2 || merkle::climb(node.hash, index, count, &path[2..]).is_none());
        }
    }
}

fn all_nodes(leaves: Range<u32>) -> Vec<Range<u32>> {
    let Some(left) = (0..32).rev().map(|shift| 1 << shift).find(|left| *left < leaves.len() as u32) else {
        return vec![leaves];
    };
    let middle = leaves.start + left;
    [all_nodes(leaves.start..middle), all_nodes(middle..leaves.end), vec![leaves]].concat()
}

#[test]
fn only_the_trees_own_nodes_count_as_nodes() {
    for total in 1..=40 {
        let nodes = all_nodes(0..total);
        for leaves in (0..=total).flat_map(|start| (start..=total).map(move |end| start..end)) {
            assert_eq!(merkle::is_node(&leaves, total), nodes.contains(&leaves), "{leaves:?} of {total}");
        }
    }
}
