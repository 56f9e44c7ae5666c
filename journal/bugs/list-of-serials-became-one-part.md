# A list of serials became one part

**Found by** a tester, a model.

**How it showed.** A failure with the serial `S1/S2` or `S1-S4` loaded under that name, and reached no real part. `S1, S2` was refused already.

**Cause.** Only signs that no serial has were taken for those of a list. Real serials have slashes and hyphens.

**Fix.** A serial is also in doubt if it repeats its form, or ends in two near numbers that are written alike. `--one-serial` settles that. `--part` could not, in a file of several parts. The option is in no key, so a file that an earlier release loaded still counts once.

**Test.** `a_list_of_serials_names_no_part`.

**Cost.** A shop with serials such as `7-12` must give the option.

**What stays.** `4711/5822` is taken for one serial, and `1001-1250` too. An order with its piece has the same bytes, and to ask would refuse most serials of two numbers.
