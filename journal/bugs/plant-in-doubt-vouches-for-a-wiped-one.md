# Two more ways for a plant to release past an unmounted share

A model found both as a tester.

| what happened | cause | fix | test in the simulator |
| --- | --- | --- | --- |
| A wiped plant caught up from a rebuilt one that was in doubt, and released a held part. | Only a new plant asked whether its voucher was in doubt. | One rule now serves new, wiped, restored and put-back plants. | `a_rebuilt_plant_that_has_not_heard_a_place_vouches_for_no_new_or_wiped_one` |
| Plants were restored from backups older than their archives, and took bare mount points for new archives. | The note of earlier archives was not in the backup, and its absence was believed. | A restored plant with history waits as a wiped one does. | `a_backup_from_before_the_archives_takes_no_bare_folder_for_a_new_one` |

**Cost.** A fleet that is restored and gets its first archives at the same start needs `archive accept`.
