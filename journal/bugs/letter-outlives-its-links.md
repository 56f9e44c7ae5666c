# A letter could outlive its links, and overtake a roster

A model suspected both from reading. Tests of the state machine then showed each. No fleet has shown either, and the simulator cannot restore a process's memory.

**An old echo passed for new.** A release counts on echoes of times by its plant's steady clock. A machine that is restored with its memory passes the same times again. Its links break, so no echo from
before can come on them. But a hub that was paused or cut off could hold such an echo as a letter, and deliver it on a new link. The release would then miss a hold of any age, against P9.

**An echo overtook a roster.** The check of every state in `roster/tests.rs` assumes that a plant has the roster of each plant that it has heard. A roster was sent up to 5 ms for each plant after a change, and
a letter could pass one on a stalled link. That matters only to an asker that does not count yet, since every other has consented to each join. It also takes two joins within that time.

**Fix.** Each plant adds its own id of each link to a letter's *track*, so that the way back cancels the way out. An echo counts only with an empty track. The first echo on a link, and the first after a change of roster,
goes on the link behind the roster, and gives a *pass*. A question is answered by letter only if it shows the present pass. Each letter is about 13 bytes longer.

| option | why not |
| --- | --- |
| A random number in each question | The restored machine draws the same. |
| The pass alone, which was built first | The image's link to the plant that echoed may be silent and still open, while its link to the hub is new. |
| The id of the link to the hub alone | The hub may be restored with the asker, on the same host. |

**Tests.** `letters_from_before_a_restore_of_the_askers_memory_count_for_nothing` and `no_echo_overtakes_a_change_of_its_senders_roster`, each with a planted fault.
