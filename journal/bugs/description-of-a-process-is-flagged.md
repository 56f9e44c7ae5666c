# A description that ended in a process was flagged

**Found by** the tester `t-files3`, a model.

**How it showed.** `Bore, nitrided` raised `adverse-remark` on a good part.

**Cause.** A last word in `ed` is taken for a report unless it is listed, and the list of processes was short.

**Fix.** About 90 more are listed. An unknown word still raises the flag, since `thread stripped` must.

**Test.** Two more descriptions in `understood.rs`.

**Cost.** A process that is not listed still needs `--ignore`.
