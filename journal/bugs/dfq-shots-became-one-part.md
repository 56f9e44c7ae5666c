# Shots of a mould became one part

**How it showed.** A DFQ file had two shots of two cavities. With `--column part=K0007`, which its refusal advised, four pieces became two parts.

**Cause.** The check that a part's values do not differ in a batch or a cavity ran only for values with no serial.

**Fix.** The check runs on the final names, whatever gave them. It also covers a K0014 that `--column` has displaced, and the order, lot and revision of two blocks with one
serial. QIF components with one serial and two lots are refused in the same way. `--column part=` may be given twice, in DFQ and in CSV. Only the first field may hold a `/`, so no
two pieces get one name.

**Tests.** `pieces.rs` in the tests of `twinlaw-files`.

**Cost.** A shop that keeps something of each characteristic in K0054 to K0060 must `--ignore` that field, or give `--same-piece`.
