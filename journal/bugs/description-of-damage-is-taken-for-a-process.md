# A description of damage was taken for a process

**Found by** the tester `t-files4`, a model.

**How it showed.** `seal pierced` and `bore left unmachined` raised no flag, and the part was released.

**Cause.** A fix for good parts that were flagged had added processes to the list of harmless endings, some of which also name damage or an omission.

**Fix.** Those words have left the list again.

**Test.** `releases::a_description_of_a_listed_process_releases_its_part_and_one_of_damage_does_not`.

**Cost.** A good part whose description ends in one of them is flagged.
