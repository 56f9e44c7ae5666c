# A hold in a QIF manufacturing record was dropped

**Found by** a tester, a model.

**How it showed.** `MRB hold` in its description or an attribute loaded with no warning.

**Cause.** Its tag ends as that of an inspection's traceability does, whose texts another reader takes up.

**Fix.** Its description and attributes are searched as names.

**Test.** `cases/clients/qif_hold_in_a_process_record_is_dropped.py`.

**Cost.** None.
