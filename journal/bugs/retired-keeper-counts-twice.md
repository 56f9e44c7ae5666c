# A retired keeper counted as having a list that it never got

**Found by** a tester of starts, a model. The fixer found the same mistake for replaced keepers.

**How it showed.** In a split of two and two, an operator retired one far plant. A hold then said `copies: 2`. The plant was wiped, heard the far two, and released the part.

**Cause.** A keeper that was retired, revoked or replaced counted as having each new list, so one other keeper made a quorum. That was safe only if no start ever heard it. But it can return, an old disk does not know that it is gone, and a replacement is heard under its name.

**Fix.** Only a plant that has the list counts, and the quorum keeps its size. A replacement stands for its keeper. If too few keepers are left, all of them and a majority of the fleet must have the list.

**Tests.** `keepers::a_retired_keeper_that_may_return_is_no_part_of_a_quorum` and `a_keepers_replacement_is_part_of_a_quorum_only_if_it_has_the_list`.

**Cost.** A plant that has lost three of four keepers, or two of three, says `copies: 1` until all of those are retired. One used to be enough.

**What stays.** Plant P has the keepers A, B and C. Then B and C lose their links to P and A. Later P starts from an old disk and hears B and C, while A is silent.

| history | what P must do |
| --- | --- |
| P and A died at that moment. | Start, since one dead plant stops no start. |
| It was a split. B and C were retired at P, which went on with A and said `copies: 2`. | Wait for A. |

P, B and C hold the same bytes in both. The only way out is never to say `copies: 2` again once two keepers of three are retired. But P cannot tell those from plants that are closed for good, so every fleet that shrinks would lose its copies. The guarantees list the case.
