# Many recalls filled a node's notes

**Found by** an earlier fixer, a model.

**How it showed.** With about 97,000 ended recalls, a tablet forgot at each start when it had heard of them, and voided good dated values.

**Cause.** All notes share 4 MiB.

**Fix.** The two notes that grow with the recalls move to files of their own past 512 KiB.

**Test.** `a_tablet_remembers_when_it_heard_of_more_ends_than_its_notes_could_hold`.

**Cost.** A backup lacks those files.
