# Gauge list kept as one

The tester `clients`, a model, found it. `1042, 1077` was one gauge.

**Cause.** A text was split only if every piece looked like `G-3`, and was otherwise taken whole.

**Fix.** Any other text that may be a list needs `--gauge-list`, in all three formats. An empty gauge below a filled one needs
`--blank-gauge`.

**Test.** `tracing::a_text_that_may_be_several_gauges_needs_an_option`.

**Cost and notes.** It costs nothing but any refusal that is named above.
