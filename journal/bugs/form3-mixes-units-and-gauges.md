# Form 3 mixed units, and named one gauge

A model that tested the clients found it. 25.40 mm and 1.000 in were shown as `min 1.000, max 25.40`, measured in inches, with the last gauge alone.

The form took the reading's extremes and its last measurement. It now gives the values of each unit apart, and each gauge that counts. Where the trail does not show which count, it says so.
`values_in_two_units_are_given_apart_with_every_gauge_that_counts` shows it.
