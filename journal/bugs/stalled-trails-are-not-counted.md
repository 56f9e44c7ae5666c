# Stalled readers of a trail held gigabytes

A model found it, as the tester `stress`. Sixty of them held 1.6 GiB, and none was dropped.

**Cause.** An answer in pieces was charged a flat 2 MiB, but one line can be tens of megabytes.

**Fix.** It is charged twice a piece and its longest line, which the pass that measures the trail finds.

**Test.** `an_answer_in_pieces_is_charged_what_it_holds`, and the case.

**Cost.** Past 512 MiB of such trails, further ones get 503.
