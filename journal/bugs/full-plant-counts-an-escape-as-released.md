# A full plant counted an escape as released

- **Found by** a model, as the tester of a recorded run.
- **How it showed.** A plant that had no room for another's hold refused the part's reading. But it counted the part as released, listed no escape, and foresaw the release of its assembly.
- **Cause.** Those three answers did not ask whether the plant knows that it lacks history.
- **Fix.** They get the reading's refusal. Its other counts are not exact.
  At first only an empty listing of escapes was refused, and a tester showed that one with an older escape lacks the new one too.
- **Test.** `cases/disk/full_plant_counts_an_escape_as_released.py`.
- **Cost.** Those calls are refused until the history is in.
