# A second heat, or a batch, escaped its recall

**Who found it.** A model that tested b026280d.

**How it showed.** A batch was kept as `lot` in a row with no lot, and as `batch` in the next. `H-8, H-9` was one heat. A row with no value lost its heat.

**Cause.** A field's name depended on the row's other fields, and a patch has one text for each name.

**Fix.** A batch is always `batch`. Each text that no patch of the part has gets a note with that field.

**Test.** `nothing_dropped.rs` in the tests of `twinlaw-files`.

**Cost.** Such notes are further patches.
