# A carrier told a lag too late, or too long a one

**Who found it.** A model that tested the carriers' lags.

| how it showed | cause | fix |
| --- | --- | --- |
| A carrier that was a month fast was put right on the way, and a recall voided a sound value. The carriers' lags brought this bug. | The carrier's error no longer cancelled. | A node shortens any lag whose check would lie in its own future. |
| A recall spared a slow tablet's value that a carrier passed on over a standing link. | Lags went only with a hello. | A carrier tells each new lag at once to the plants that it is linked to. |

**Test.** `cases/recalls/carriers_reset_clock_voids_no_sound_value.py` and `linked_carrier_tells_a_lag.py`.

**Cost.** One small message. The time that such a fast carrier took to deliver still counts as a lag.
