# The Python client needed `fcntl`

The tester `t-clients`, a model, reproduced this lead by hiding the module. On Windows, `import twinlaw` would fail.

**Cause.** The module imported it at the top, though only a client for a local folder uses it.

**Fix.** That call imports it.

**Test.** `test_the_client_imports_without_fcntl`. It fails with the import at the top. No Windows machine has run it.

**Cost.** None.
