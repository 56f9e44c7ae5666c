# A load that an option had settled was forgotten

**Found by** a tester, a model, as two leads.

**How it showed.** A file that was loaded with `--only-new` was refused at its next plain load. `--again` doubled a failure that the refusal had saved, if it had been disposed of since.

**Cause.** Asking whether a key was known used it up, so a refusal spent the file's key. The failures that a refusal had saved were guessed from those that were still open.

**Fix.** `only_repeat` asks about a key and leaves it unused. Either option marks the file as it is read, and a refusal marks each line that it saves.

**Test.** `a_refused_file_is_completed_once_whatever_became_of_its_failure`.

**Cost.** The API has one more parameter. A refusal makes a call for each failure that it saves.
