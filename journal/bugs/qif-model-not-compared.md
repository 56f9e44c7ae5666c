# A QIF file of another model was recorded

**Found by** a tester, a model.

**How it showed.** With no `AsmPathId`, the results of 4821-1 released a 7733.

**Cause.** Only that optional path led to a `ModelNumber`.

**Fix.** A part with no number of its own must fit one of the models in the file or its plan.

**Test.** `releases::a_qif_file_of_another_model_is_refused_although_its_component_has_no_place`.

**Cost.** If the file has several models and no path, any of them passes.
