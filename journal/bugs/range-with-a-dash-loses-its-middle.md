# A range of lots lost its middle

- **Found by:** A model that tested the readers.
- **How it showed:** A recall of lot 4711 missed parts whose files said `4710-4750`, `Lot 4710 - Lot 4712` or, in a label, `lots 4710 to 4790`. One of cavity 3 missed `1-4`.
- **Cause:** A range that was too long passed for one name if it had a dash. Free text had a second reading of ranges, which dropped a long one.
- **Fix:** Free text hands its range to the one reader. That lists a short range, and refuses a long one whose ends are within 100 or a tenth of each other. `4710-12` stays one name, since it is the usual form of a sublot.
- **Test:** `a_range_gives_its_middle_or_refuses_the_file` and `a_code_with_a_dash_stays_one_name`, in `crates/files/tests/files/resaved.rs`.
- **Cost:** A lot that is really named `2601-2745` needs `--ignore "lot range"`.
