# Damage parted a value from its companion

**Found by** a fixer, a model, from reading the code.

**How it showed.** Damage took a companion and moved its value, and a backup brought both back. The moved value went on counting after a void of the companion's gauge.
If only the companion was moved, it outlived the withdrawal of its value.

**Cause.** A tie goes by heights, and only the copy that stands for all was asked. That is usually the moved one, which had lost its neighbour.

**Fix.** A value has the companions of all its copies. A companion with no tie of its own takes that of a copy.

**Test.** `a_value_and_its_companion_stay_tied_whichever_of_them_damage_has_moved`. The random histories that the verifier is compared on now move such pairs too.

**What that left.** If no copy of a companion survived, nothing said that the value rested on its gauge. In [schema 4](../schema-4.md) a result says how many further values it has, and
does not count without them: `a_result_that_lacks_a_value_does_not_count_until_that_comes_back_or_is_measured_again`. Earlier runs never wrote that down.
