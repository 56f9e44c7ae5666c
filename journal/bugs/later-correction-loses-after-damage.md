# A later correction lost to an earlier one after damage

A tester, a model, found two ways. A moved correction won over a later one, once a second lost sector took the correction between them. And a backup brought back a
lost correction, which won over a moved one of a keyed call.

**Cause.** A fix listed only those that no other had listed, so one loss broke the chain. A keyed run has no move mark, so its fix went by its new height. It listed nothing
if the earlier fixes had no key, and the laws did not look at its list.

**Fix.** Under laws 3 a fix always comes after those that it lists. Without damage that is the order by position. A keyed fix always has a list. A list also has the measurement's
first 8 and latest 8 fixes, and follows them when they are moved.

**Test.** `wide_damage::the_last_correction_wins_whichever_others_are_lost_moved_or_brought_back`, the verifier's `test_a_fix_comes_after_a_higher_one_that_it_lists`,
and the scripts `moved_correction_wins_after_a_second_loss` and `lost_correction_wins_over_a_keyed_one`.

**Cost.** Up to 16 more ids in the run of a fix, if its measurement has been corrected before and a key or a move is involved.

**What went wrong.** The first form listed the latest 8 and the highest. It failed when ten corrections were lost after a keyed one.

**What that left.** A moved fix that was not among the first 8 could still win, if damage took the 8 or more that followed it. And a tablet of an earlier release listed nothing, so its later
fix lost to a moved one with a greater first height.

**The cause removed.** In [schema 4](../schema-4.md#numbers-did-not-replace-the-lists-of-corrections) a fix has a number, and the greatest wins. The test is `the_later_fix_wins_however_many_between_are_lost`.
An earlier release refuses schema 4, so it never corrects on top of such a fix: `earlier_tablets_correction_loses_to_a_moved_one`.

## Whole lists

Numbers left one hole. A keyed fix that is repeated at a clone has two numbers, and the laws take the least. Only its list then puts it after the fixes that it saw, and the list had
the first 128 and the latest 128. With 900 fixes and damage, the 201st won over the 901st.

| remedy | verdict |
| --- | --- |
| Presume that a fix saw every lower number in its list's gap | It is a guess. If two fixes are in each other's gaps, through different copies, either may have seen the other. |
| A version vector | Two copies of a running machine share a life. |
| Read the part as contested in that case | It is right, but needs a new kind of contest in the laws, the verifier and the pages, for a value that has been corrected hundreds of times. |
| **List every fix, and refuse a fix whose list would pass 1,024** | The laws do not change, and nothing is guessed. |

No short label can do better. Damage may leave any two fixes alone, and a life may fork unseen at any fix, so the later fix must carry something of each earlier one. The lists of one
measurement take at most 16 MiB. A measurement with no keyed fix needs no list and has no limit, and a withdrawal is never refused.

Reading for this showed a second hole. If damage took a value's only keyed fix, later fixes had no list. When a backup brought that fix back, with a high number from its first copy,
the fix that listed it came after the later ones. So a fix with a list and no key also lists its target, which keeps the lists going.

**Tests.** `it_also_wins_if_a_clone_has_saved_one_of_them_again_with_another_number`, `a_fix_that_could_not_list_all_the_others_is_refused` and
`fixes_keep_their_order_if_damage_takes_the_repeat_that_they_follow`.
