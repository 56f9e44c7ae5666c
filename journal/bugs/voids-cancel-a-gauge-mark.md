# Chosen keys cancelled a gauge's mark

**Found by** the tester `orders`, a model.

**How it showed.** A token that may only void sent about 130 voids, whose ids combined to one that an offline tablet had seen. That tablet's values
then counted.

**Cause.** The mark was the exclusive or of the voids' ids, and a client chooses those by its keys.

**Fix.** Under laws 3 the mark of several voids is a hash of that and of their number. A tablet that missed any saw a smaller number. Voids that were
all made under earlier laws keep their mark, since old values list it.

**Test.** `no_choice_of_keys_makes_more_voids_cancel_a_gauges_mark`, in the laws' `recalls.rs`.

**Cost.** A run lists both marks, so that earlier laws still read it. Under `laws=1` and `laws=2` the mark can still be cancelled.
