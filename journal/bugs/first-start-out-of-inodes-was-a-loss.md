# A first start that ran out of inodes left a false loss

**Found by** a model, as tester.

**How it showed.** With room again, a node that had never had any history reported a damaged log or journal, and `backup` failed.

**Cause.** A start went on though it could not make a log's first file, and saved its notes. The next start took notes with no log for a lost log.

**Fix.** Such a start fails as on a full disk, and so runs in memory until there is room.

**Test.** `cases/disk/first_start_out_of_inodes_reports_a_false_loss.py`.

**Cost.** None.
