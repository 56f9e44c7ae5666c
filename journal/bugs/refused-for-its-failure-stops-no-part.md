# A file that was refused for the words of its failure stopped no part

- **Found by** a model, as a tester of clients.
- **How it showed.** The status `FAIL - see NCR`, or the title `REJECTED`, refused its file. No flag was raised, and the part was released on an earlier value.
- **Cause.** A refused table was searched only for exact verdicts and for remarks. A value below a merged characteristic had no name by which a plan could judge it.
- **Fix.** Words of trouble count in a verdict, a value, an unknown column and a label that cannot be read. In a name or a title, words that condemn do.
  An empty characteristic is that of the row above.
- **Test.** `crates/files/tests/files/skimmed.rs`.
- **Cost.** A refused file with such words may flag a sound part, until the file is loaded.
