# A repeated `untag` brought its tag back

The tester of laws 3, a model, found it.

**How it showed.** A keyed `tag` and a keyed `untag`, each with its own `at`, were sent again after a restore. The tag was present again.

**Cause.** The copies of the `untag` tied on `at`, so they listed only what both did. One listed the add and the other its copy.

**Fix.** Under laws 3, to list a copy of an add is to agree on that add. The verifier follows.

**Test.** `cases/laws/repeated_untag_brings_the_tag_back.py`.

**Cost.** None. It left [a tablet that holds no copy of the add](untag-repeated-without-its-add.md).
