# A refused copy of an invalid value made an escape

- **Found by** a model that tested [the flags for values](refused-value-met-no-plan.md).
- **How it showed.** A DFQ value was marked invalid, its flag was disposed of, and its part was released. A refused copy of the file then made the part an escape.
- **Cause.** The load had saved the value as a flag, so the refusal took it for a new one.
- **Fix.** A value gets no stand-in if a reader's flag of its characteristic and written time quotes it.
- **Test.** `cases/clients/refused_copy_of_an_invalid_value_makes_no_escape.py`.
- **Cost.** None. Such a value still gets a stand-in if it has no time, or fails its file's limits, since it may be a retest's.
