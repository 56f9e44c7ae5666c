# Calypso piece not compared

The tester `orders`, a model, found it. Results with `partnb` SN-0099 went to `--part PN-1/SN-0012`.

**Cause.** Only the labels Part and Piece were compared with `--part`, and no column.

**Fix.** Those columns, `partnb` and K0055 are compared too.

**Test.** `tracing::a_file_of_another_piece_or_of_none_is_refused`.

**Cost and notes.** A `partnb` up to 999 with no leading zero only warns. Calypso counts its runs there, and an ordinary table has
to load under any name.
