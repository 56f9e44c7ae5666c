# A second reading of changed tests, and the last seeds

A model that wrote none of the product read each test that had been changed with no second reader, traced the open seeds, and then played new ones.

## Tests that had been changed

| test and change | verdict |
| --- | --- |
| `decrees.rs`: after a revocation, a plant may adopt a shift before the command does. | **It was weaker, and is mended.** The command's success had shown that the shift was adopted. An empty list of deferred shifts does not, and a count of no values also holds if the plant has thrown the shift away. The test now demands the shift's value in the trail. |
| `test_tables.py`: a table may have the frontier from before it or from after it. | As strict as is true. Both are the plant's own, and are equal unless a witness came between. The rows are still compared one by one, and a table at a given frontier must name exactly that one. |
| `refused.rs`: only the refusal's first line must end with the row. | As strict. That line still names exactly one row, and the count of saved patches is still 0. |
| The search for stray eras: a real archive of 1,200 eras replaces 20,000 stray objects. | As strict, on another subject. The old test was marked as failing, so no passing demand was lost. The new one has the same bound of a tenth, and demands the exact tips too. Its bound would allow about two requests for each era. No test now shows the cost of objects that no era lists. |
| Ten thousand eras: a row's listing, and no longer a decoded page, must lack the next part's run. | As strict. Pages are no longer kept decoded, and the listing is what a long lane now keeps. The bounds on manifests and round trips are unchanged. |
| The verifier's agreement on confirmations: eight neighbours in place of all pairs. | **It was weaker, and is mended.** Of 5,929 pairs, 117 have the same part and heads, and only those can agree. Twelve of them were left out, among them a sound export beside a revoked writer's. All 117 are compared now, and the programs agree on the twelve. |

These are [the five changes to the recorded check](promises-of-the-working-day.md#runs). They were read, and not run.

| change | verdict |
| --- | --- |
| (a) The ending asks for an export `as_held`. | As strict. It does so only if the refusal names a part that has left that tablet's list, and the replay must still equal the tablet's reading. Elsewhere, `errors have a cause` accepts any tablet's "is owed a void" without working out whether one is owed. |
| (b) A withdrawal is sent with `stamp`. | Only the load changed. Before, no withdrawal was accepted, so the checks now have more to judge. |
| (c) The watcher gives orders on a shift's second and last-but-one parts. | Only the load changed. The probe still reads the first, middle and last parts, and excuses nothing new. |
| (d) The model takes fields from notes. | As strict. The check is an equality, and the laws take fields from every patch. A field on another kind of patch would raise a false alarm, and could hide nothing. |
| (e) A plant that has lost its disk counts as a cause of `out-of-touch`. | As strict as [the assumptions](../spec/assumptions.md#releases). Its first form lasted until the next barrier. It now ends once the plant has said that it counts, and a planted story shows that. |

## Three old seeds

All three replay at `cc89ba68`.

| seed | verdict |
| --- | --- |
| `photos` 840000033 | The product's fault, and [fixed](bugs/tablets-stream-passed-for-a-plants.md) |
| `photos` 840000110 | The product's fault, and [fixed](bugs/carrier-waited-for-lost-photos.md) |
| `beats` 840000014 | It passes. It has ten plants and about 1,900 ticks, and took 45 s with its trace in the `dev` profile. Its traffic is even until the faults end, and then dies down. |

## Five minutes for a read-back

A plant heeded another plant's word of a read-back for five minutes from when the word came. The checker allowed a minute more, for the reading, the word's way and the drop. So both went past the five minutes of the specification, and the assumptions did not list the case at all.

| option | verdict |
| --- | --- |
| Promise six minutes. | That weakens a promise. |
| Put the reading's age in the word, and read again if a drop outlasts it. | Exact, but a plant whose drops are slow would then read again and again. |
| Heed the word for four minutes. | Chosen. The checker now excuses nothing past five minutes. A plant that drops an era four to five minutes after the others reads it back itself. |

A reading and a drop that together take over a minute can still pass the five minutes, and [the assumptions](../spec/assumptions.md#disks) now say so.
