# The feed took rival eras for given

**Found by** a model that tested b026280d.

**How it showed.** Both sides of a split made eras. After one side had leapt to the other's, its feed never gave a part that the other side had held, and refused no cursor.

**Cause.** A cursor named the eras that it had been given by their number alone.

**Fix.** A cursor also has 64 bits of that era's manifest id. If the floor's eras do not include that one, the feed passes through all archived parts. The same holds for a pass that is under way.

**Test.** `the_feed_gives_the_parts_of_rival_eras_after_a_leap`, in the runtime's `floor.rs`.

**Cost.** Such a subscriber gets every archived part once more. So does one whose cursor is from an earlier release and is below the floor.
