# A fleet that had lost all archives never made another era

A model found it as a tester. The plants had dropped nothing. Their status advised `mend`, which refused, since no archive had an era.

| cause | fix |
| --- | --- |
| Nothing could give the empty folders an id. | `archive accept` does, and the status advises it. |
| When its base went back to no era at all, a plant still counted the lost eras' log as archived. So the new first era lacked its causes. | It starts from the beginning of its log. |
| The same packs give the same era again, and plants ignored every signature on an era that they had found lost. | They look for such an era in each round. |

**Test.** The simulator's `a_fleet_that_has_dropped_nothing_fills_new_places_after_losing_all`. The cost is one small read a round while an era is lost.
