# A store that was removed could not be backed up

**Found by** a model that tested f2223b22.

**How it showed.** Another program removed a running plant's store. `backup` then failed if the plant had a floor, or had not read one of its log's files since its start.

**Cause.** The copy read the floor's file by its name, and the log's files were opened only when first read.

**Fix.** The copy takes the floor from memory. A start opens every file of the log, and up to a sixteenth of the process's limit stay open.

**Test.** `a_store_whose_files_are_all_taken_away_while_it_runs_can_still_be_copied`, in the store's `floor/lost_files.rs`.

**Cost.** More open files. A log with more files than that share still cannot be rescued.
