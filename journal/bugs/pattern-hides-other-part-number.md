# Pattern hides other part number

The tester `clients`, a model, found it. `--part 'PN-48213/{serial}'` took a file of PN-70001.

**Cause.** The part number was compared only with a name that was typed out.

**Fix.** It is compared with the name that the pattern gives. A number with no digit is not, since QIF models carry titles there.

**Test.** `tracing::a_file_of_another_part_number_is_refused`.

**Cost and notes.** It costs nothing but any refusal that is named above.
