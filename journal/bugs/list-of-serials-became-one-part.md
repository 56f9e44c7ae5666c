# A list of serials became one part

**Found by** a tester, a model.

**How it showed.** A failure with the serial `S1/S2` or `S1-S4` loaded under that name, and reached no real part. `S1, S2` was refused already.

**Cause.** Only signs that no serial has were taken for those of a list. Real serials have slashes and hyphens.

**First fix.** A serial was also in doubt if it repeated its form, or ended in two near numbers that were written alike. That was a guess, and it left `4711/5822`
and `1001-1250` as one part each. An order with its piece has the same bytes.

**Fix.** The bytes cannot tell, but the tablet can: a real part has a plan, or is on its work list. So any serial with a sign between two numbers must name a part
that the tablet follows by name or holds history of, or have `--one-serial`. The three guesses are deleted. To follow everything counts for nothing, since it says nothing of a name.

**What went wrong.** The plain rule refused a public QIF sample that had always loaded: `SN#1234-56789`, with a pass and no measurements. Such a file gives only a note,
and a note decides nothing. So a part that gets only notes is not in doubt, and notes alone do not make a part known.

**Tests.** `pieces::a_serial_with_a_sign_between_two_numbers_must_name_a_known_part`, for each format, and `files::a_serial_that_may_be_a_list_…` with a real tablet.

**Cost.** A shop with serials such as `2026-0012` must follow its parts, or give the option. So must a `--dry-run` with no tablet.
