# A retired plant's order was shown in half

**Found by** the tester `operator`, a model.

**How it showed.** A plant moved to a site with no link, was retired, and held two parts in one order. A tablet brought one of the lanes to
another plant, which adopted it at once and released the other part.

**Cause.** A retired plant was not asked about any pack, not even its own. But `retire` means both that a plant is closed and that it has no
link.

**Fix.** A retired plant's own packs are not gone until it says so, or is revoked or replaced, or an operator runs `adopt --name`. The
status names it. It is still not asked about other writers' packs.

**Test.** `a_retired_plants_order_is_not_shown_in_pieces_until_its_file_comes_or_an_operator_gives_it_up`, in the simulator's `leaving.rs`.
In seeded runs the operator now revokes a destroyed plant that it had only retired, if the status awaits it.

**Cost.** History that builds on a lost pack of a closed plant waits for an operator.
