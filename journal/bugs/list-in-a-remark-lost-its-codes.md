# A list in a remark lost its later codes, and a DFQ piece its order

**Who found it.** Models that tested the readers, as leads.

**How it showed.** The comment `Heat H9; H10` gave only the first heat. A DFQ piece with no K0053, after one that had it, got no order. Their recalls missed those parts.

**Cause.** A list needed a plural heading or codes of one make, and took no semicolon. K0053 was not among the fields that may be taken over.

**Fix.** Each code that follows is kept, unless it is a quantity. The missing order needs `--blank-field`, as a batch does.
A refusal for a K0100 above the file's count broke the loading of a file that still grows, so that is a warning. The plan finds what is missing.

**Test.** `each_code_of_a_list_in_a_remark_is_kept` and `a_dfq_piece_with_no_order_after_one_with_an_order_is_in_doubt`.

**Cost.** Any other number after such a list, such as a date, becomes a note with a heat that nobody recalls.
