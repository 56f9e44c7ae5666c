# Row taken for a header

The tester `clients`, a model, found it. The last row `S1,ID,Go/No-Go,FAIL` was dropped, and the part was released.

**Cause.** Any row with no bare number was a header if two of its cells were headings.

**Fix.** A row that holds a value or a verdict under the current header is a result. One that reads both ways, or a doubtful
header with no rows below it, is refused.

**Test.** `sorting::a_row_with_the_words_of_a_header_is_a_row`.

**Cost and notes.** It costs nothing but any refusal that is named above.
