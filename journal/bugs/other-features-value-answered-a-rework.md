# Another feature's value answered a rework

- **Found by** a model that tested clients.
- **How it showed.** Rows No. 1 and No. 2 were both `Diameter`, and the first was reworked. A later sheet had only No. 2. That answered the rework, and the part was released.
- **Cause.** Repeats get their samples by their places in the file, and nothing keeps a row's `No.`
- **Fix.** A file with a `No.` is refused if it has fewer repeats of a characteristic than its part, and one of them would make up for a reworked or voided value by its place alone.
  A row for each repeat ends the refusal, and so does `--ignore No.`
- **Set aside.** To take `No.` for the sample, or to refuse repeats that differ in it, would break each log in which it counts rows.
- **Test.** `cases/files/other_features_value_answers_a_rework.py`, and `a_numbered_row_among_fewer_repeats_makes_up_for_no_other_rows_value`.
- **Cost.** The right row, alone in such a file, is refused too. A lone row with no `No.` is still taken for the first repeat, since its file says nothing else.
