# A revoked plant's `end-recall` stayed in force

Two testers, both models, found it apart: the one who checked records, and that of the operator's tools. A plant ended a recall after its last trusted seal. The recall listed as ended, and a part was released on that gauge.

Plants answered every untrusted receipt with a hold on its own lane, and a hold on the lane of the recalls stops nothing. An end cannot be taken back, so they now recall the gauge anew, with an
order that every plant derives alike. `a_gauge_whose_recall_a_revoked_plant_ended_is_recalled_anew` shows it.

The new recall voids all values of the gauge so far, even if the gauge had really been put right.
