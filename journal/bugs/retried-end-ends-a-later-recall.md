# A retried end ended a later recall

The tester `t-laws`, a model, found this. Each copy of an `end-recall` ended whatever it listed. Lanes cannot lose an end, so an end whose copies differ now counts as a new recall.
The cost is that someone must end it again, also after a harmless retry. Until the plants meet, the retry still ends the later recall.
The test is `a_retried_end_that_met_another_recall_leaves_the_gauge_recalled_until_it_is_ended_again`. It was not run without the fix.
