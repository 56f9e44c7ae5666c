# A hold in a QIF manufacturing record was dropped

**Found by** a tester, a model.

**How it showed.** `MRB hold` in its description or an attribute loaded with no warning.

**Cause.** Its tag ends as that of an inspection's traceability does, whose texts another reader takes up.

**Fix.** Its description and attributes are searched as names.

**Test.** `releases::a_hold_in_a_qif_record_of_manufacture_is_heard`.

**Cost.** None.
