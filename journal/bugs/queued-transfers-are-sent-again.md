# Transfers that waited behind others on a slow link were sent again

**Found by** the tester `starts`, a model.

**How it showed.** A carrier with five shifts on a link of 200 kB/s had delivered little or nothing after twice their bytes.

**Cause.** A transfer was cancelled after 30 s without data of its own, though its data was only queued behind that of the others.

**Fix.** On a tablet's link, data of any transfer counts as progress for all of them.

**Test.** `cases/links/queued_transfers_are_sent_again.py`, which takes minutes and so is run by hand.

**Cost.** A tablet that withholds one transfer loses its turn only once it has stopped sending the others.
