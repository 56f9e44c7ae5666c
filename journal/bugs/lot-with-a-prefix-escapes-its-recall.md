# A lot behind a prefix or within a range escaped its recall

- **Found by** a model, as a tester of clients.
- **How it showed.** Parts with the lot `Lot 4711`, `#4711` or `4710 to 4712` stayed released after the recall of 4711.
- **Cause.** A cell's names were only those of a list. `HT#`, `L/N` and `Charge` were no headings in free text, and a file's ending was taken for a part of its lot.
- **Fix.** `lots.rs` gives each name of a text: behind its heading, and within a range. A range in words that cannot be counted out refuses the file.
- **Test.** `a_recall_finds_a_lot_behind_a_prefix_or_within_a_range`, in `crates/files/tests/files/resaved.rs`.
- **Cost.** A note for each further name. The one lot `4710-4712` is also held by a recall of 4711.
