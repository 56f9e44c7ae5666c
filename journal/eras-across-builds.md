# Eras that another build wrote

**Problem.** To attest or verify an era was to write it again and compare hashes. Blocks are compressed with zstd, whose output changes between versions, and pages also depend on the choices of the compact form's encoder.
So during an upgrade plants would have called each other's eras false, and a later `twinlaw archive verify` would have called a sound archive damaged.

| option | why it lost |
| --- | --- |
| Pin zstd | For forty years, and the encoder with it. |
| Hash what blocks decode to | Untrusted bytes would be decoded before they are checked, and `sha256sum` would no longer check an object. A copy's offsets would differ by build. |
| A checker that compares tables row by row | It would state the whole format a second time. |
| Split the era's objects into blocks, and look each up | A merge's objects do not fit in memory. |

These were reasoned about, and not built. The writer now walks the original's blocks in step with its own. Where a hash differs, it decodes the original's block and encodes that anew. If the result is its own block,
it takes the original's. Offsets, object boundaries and every hash above then agree, so the verdict is still one comparison of manifest ids.

When the builds agree, the cost is reading the era's index nodes and the lane rows of its directory. A test writes ten eras, with a merge, in which nothing is compressed. Each is written again to the byte, and is not if its packs are swapped.

What an era *holds* is still fixed: its rows, its terms, and where pages end. A release that changes those needs a new format of manifest.
