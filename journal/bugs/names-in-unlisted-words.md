# A name reported a failure in unlisted words

**Found by** a tester, a model.

**How it showed.** `thread torn` as a description, or prose as a lot, loaded with no flag. `pin, sherardized` was flagged. The titles `Partial Inspection` and `Leak Report`, and the remark `pin gauge 10.5, ok`, passed too.

**Cause.** Names are judged by lists of words. Any capitalised word before `Report` was taken for a firm, and a pin of any size for a method.

**Fix.** A description is flagged if the file's other parts do not share its words. A lot must be a code, with at most its material. A defect, or a word such as `Partial`, `Dummy` or `Salvage`, is no firm. A pin may not be wider than the upper limit, or with none the value.

**Test.** Those of titles, pins, lots and descriptions in `understood.rs`.

**Cost.** Two designs in one file that share a characteristic's name and limits, and give no part numbers, are flagged.

**What did not work.** Taking only a word such as `Ltd` as the sign of a firm refused the ordinary title `Lyon report`. So titles too go by a list, and an unlisted word before `Report` passes.
A plan's words were considered as a witness. A machine's report seldom has them, so a difference shows nothing, and a tablet need not hold the plan.

**What stays open.** A lone description or operation. The two files of each pair differ only in one word that is on no list, so no reader without a dictionary of all trades and languages can tell them apart:

| a good part | a bad part |
| --- | --- |
| `Serial,Char,Description,Value` / `P,C1,thread runout,10.00` | `Serial,Char,Description,Value` / `P,C1,thread tearout,10.00` |
| `Operation: drill in bore` above the table | `Operation: gouge in bore` above the table |
| `P,C1,"pin, sherardized",10.00` | `P,C1,"pin, oxidized",10.00` |

The first two pairs pass and the third is flagged. Flagging every description that is not understood would stop nearly every ordinary file. This is the limit on free text in `spec/assumptions.md`.
`name_reports_a_failure_in_unlisted_words` is marked as a limit.
