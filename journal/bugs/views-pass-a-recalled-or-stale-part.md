# Some views show a recalled or stale part as plainly good

Models that tested the recalls and the clients found these. Each view had to ask for itself, and these did not.

| view | fix | test, in `cases/recalls/` |
| --- | --- | --- |
| A tablet's work, feed and listing, while it holds a recall that the lane lacks | They set `stale`. The feed names such parts when the recall comes. | `tablets_list_passes_a_recalled_part.py` |
| A tablet's work, readings and Form 3, of a part in work whose value the recall will void | The warning went only by the status. It now also goes by the values, and the work asks for a new one. | `a_value_that_a_held_recall_will_void_finishes_no_work` |
| A tablet's list of parts in the browser | It goes by each row's `stale`. | `pages.test.js` |
| `why` and `export` | They ask for the reading's warning. | `why_passes_a_recalled_part.py` |
| The feed, of an assembly whose component has turned stale | It looks above stale parts too. | `feed_keeps_an_assembly_good_over_a_stale_component.py` |
| The feed, of a part that left the list and was let go of while its subscriber paused | The page names it in `withheld`. A 409 broke ordinary subscribers, and was undone. [A restart](feed-forgets-a-part-that-was-let-go.md) needed more. | `feed_never_says_that_a_part_let_go_is_stale.py` |
| Form 3, which travels without the command's warnings | Its status says so. | `why_passes_a_recalled_part.py` |
| `parts` and `uses` at a tablet | They warn of `stale`, which `/v1/uses` now has. | `tablets_parts_command_passes_a_recalled_part.py` |
| The Python client's reading of a stale part | It warns. | `test_client.py` of that client |

Cost: once a fleet has any recall, a tablet folds each part that it lists, and each part that it follows when the feed passes a recall. Listing 20,000 parts went from 0.07 to 0.3 s, and six nested assemblies of 4,000 components from 0.3 to 1.5 s.
