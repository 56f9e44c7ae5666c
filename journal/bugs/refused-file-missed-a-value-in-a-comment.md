# A refused file missed a value in a comment

- **Found by** a model that tested clients.
- **How it showed.** A passing row had the comment `actual 10.5`, which its limits fail. Its file was refused for another column, and the part was released.
- **Cause.** A load searches a comment for words of trouble and for values. The skim of a refused file searched only for the words.
- **Fix.** Both call one function, in CSV, DFQ and QIF, for a comment on a result or on a whole part.
- **Test.** `cases/files/refused_file_misses_a_value_in_a_comment.py`, and `a_value_in_a_comment_of_a_refused_file_stops_its_part_if_a_load_would_flag_it`.
- **Cost.** If a row's limits cannot be read, any other measured value in its comment stops the part until the file is loaded.
