# A refused copy of an invalid value made an escape

- **Found by** a model that tested [the flags for values](refused-value-met-no-plan.md).
- **How it showed.** A DFQ value was marked invalid, its flag was disposed of, and its part was released. A refused copy of the file then made the part an escape.
- **Cause.** The load had saved the value as a flag, so the refusal took it for a new one.
- **Fix.** A reader's flag that quotes a value accounts for one equal value of its characteristic, with the same time or with none in both, as any other failure does.
  The first fix left out values with no time and those that fail their limits, since they may be a retest's. That made the same false escape.
- **Tests.** `cases/files/refused_copy_of_an_invalid_value_makes_no_escape.py` and `a_recorded_invalid_value_accounts_for_one_equal_value`.
- **Cost.** None.
