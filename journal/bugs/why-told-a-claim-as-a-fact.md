# `why` told a claim as a fact

**How it showed.** `why` said "asked for by quality-4". Any holder of a token can write any `by`, so an auditor could blame the wrong person.

**Cause.** The receipt has always had the name of the token, and the report left it out.

**Fix.** `why`, `diff` and an entry's page give both, and mark `by` as only a claim.

**Test.** The expected reports in `crates/audit/tests/expected`.
