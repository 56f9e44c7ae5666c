# The status of a stranded shift named no command

**Found by** a model that checked the documents against the program.

**How it showed.** `twinlaw status` said how long a stranded shift had waited, and not what ends the wait.

**Cause.** Stranded and deferred suffixes shared one description.

**Fix.** A stranded suffix's line names `adopt --name` with its writer.

**Test.** `a_stranded_suffix_names_the_command_that_shows_it`, in the command's `status.rs`.

**Cost.** None.
