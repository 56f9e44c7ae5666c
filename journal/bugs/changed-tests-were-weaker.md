# Some changed tests were weaker than before

**Found by** a model that wrote none of the changes, and compared each with f969615.

| test or check | what passed | now |
| --- | --- | --- |
| `a_history_shows_what_a_second_load_would_add_or_change` | Any `redated` where a line was missing | Each row gives both exactly. |
| `a_damaged_file_gives_patches_that_a_node_takes_or_an_error` | A file that one set of options refused was not tried with the next. | Each file is tried with all three. |
| `what_looks_like_a_torn_tail_is_reported_and_kept` | Its first disk, which has no note of the end, was no longer opened. | That one must keep the bytes and record a possible loss. A torn tail must record none. |
| The laws' random histories | They had half as many values with an old date. | They have at least as many as before. |
| The simulator's excuse `is_founding_again` | A start beside a plant that knew of a holder and was itself starting | That is no excuse. A scripted test holds the excuse against what the plant does. |
| `must_wait` in the fault runs | A plant that blamed a tablet's restart | It must name plants. |
| `keys` in the outside checker | A wiped tablet that saved a call again in a lane that held it, unless that was the call's last | `saved only where lacking` looks at every patch. |

**A cost that no test showed.** If the last plant retired the others together and one returns empty, that last plant also stops releasing until they are retired again.
That is [an earlier bug's](repaired-plant-brings-back-closed-ones.md) own history. The test now says so.

**The outside checker's laws were out of date.** They knew no [late copies](repeat-reopens-an-answered-rework.md), and faulted 203 readings in a run of the theme `again`. They were rewritten from `spec/laws.md`, and then agreed with that whole run.

**Deleted scripts.** Each of the 15 that were deleted up to 2224d2a has a test that fails at f969615. The script `level_sync_takes_more_round_trips` was only a seed, and seeds have been dealt anew,
so only the journal ties it to its test.
