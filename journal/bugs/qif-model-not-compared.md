# A QIF file of another model was recorded

**Found by** a tester, a model.

**How it showed.** With no `AsmPathId`, the results of 4821-1 released a 7733.

**Cause.** Only that optional path led to a `ModelNumber`.

**Fix.** A part with no number of its own must fit one of the models in the file or its plan.

**Test.** `cases/clients/qif_of_another_model_is_accepted.py`.

**Cost.** If the file has several models and no path, any of them passes.
