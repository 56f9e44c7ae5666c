# A description of damage was taken for a process

**Found by** the tester `t-files4`, a model.

**How it showed.** `seal pierced` and `bore left unmachined` raised no flag, and the part was released.

**Cause.** A fix for good parts that were flagged had added processes to the list of harmless endings, some of which also name damage or an omission.

**Fix.** Those words have left the list again.

**Test.** `cases/clients/description_of_damage_is_taken_for_a_process.py`.

**Cost.** A good part whose description ends in one of them is flagged.
