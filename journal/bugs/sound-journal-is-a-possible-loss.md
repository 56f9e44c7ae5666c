# A sound journal of release 0.2.0-dev is a possible loss

**No fix is possible.** `cases/disk/sound_journal_is_a_possible_loss.py` shows it, and [an earlier entry](sound-journal-is-called-damaged.md) has the cases that were fixed.

That release wrote zeros ahead of its journal, and kept no durable note of the journal's end. Take a journal whose last batch ends with a sector. In a second history the tablet acknowledges one more small batch,
and the disk then loses that batch's sector. The two files have the same bytes, which `room_in_an_earlier_release_is_a_possible_loss_only_where_a_lost_sector_leaves_the_same_bytes` in the store checks.

Silence would hide the loss of acknowledged patches in the second history. A refusal to start would keep both tablets from delivering. So the tablet starts, and reports the loss as possible, once.
