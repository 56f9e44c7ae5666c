# After retried moves, a part and its assemblies disagreed

**Found by** the tester `orders`, a model.

**How it showed.** Two plants took retried installs and removes in different orders. One part was installed in two assemblies that did not list it.
Another was listed by an assembly that it had left, with no contest, and could not be removed from it.

**Cause.** Retried moves can replace each other in a ring, and a ring stands. An assembly's lane has only some of a part's moves, so the ring could be
in one lane and not in the other.

**Fix.** Both lanes always agree on whether any move has replaced an install. Under laws 3 a reading's `installed_in` has only the installs that none
has. A lane in which a replaced install stands is contested, also the assembly's. A `remove` is accepted if the assembly lists the part.

**Test.** `after_retries_in_any_order_a_part_and_its_assemblies_agree_or_the_assembly_is_contested` and
`a_remove_settles_an_assembly_that_lists_a_part_which_has_gone_elsewhere`, in the laws' `assemblies.rs`.

**Cost.** Some assemblies that read `released` by laws 2 are contested, until a `remove` settles them.

**What did not work.** Letting no replaced install stand would also make the lanes agree, but then an assembly that may really hold the part could be
released.
