"""Bytes, hashes, signatures and proofs, as spec/format.md and spec/entries.md give them."""
