//! The root's chain.

use twinlaw_history::{Decree, Identity, Item, Tip, seal_suffix};

#[derive(Default)]
pub(crate) struct Decrees {
    tip: Option<Tip>,
    file: Vec<u8>,
}

impl Decrees {
    /// Returns the whole chain, as a file.
    pub fn seal(&mut self, root: &Identity, decree: Decree) -> Vec<u8> {
        let packs = seal_suffix(root, self.tip, [Item::Decree(decree)], false).expect("a decree is valid");
        packs[0].append_to(&mut self.file);
        self.tip = packs[0].seal().map(|seal| seal.tip());
        self.file.clone()
    }

    pub fn file(&self) -> &[u8] {
        &self.file
    }
}
