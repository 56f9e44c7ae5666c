# The log had the password in an archive's address

**Found by** a model that tested `b026280d`.

**How it showed.** With `--log trace`, the log quoted the user and password in `AWS_ENDPOINT_URL_S3`.

**Cause.** The level also applied to libraries, and the HTTP client traces each address whole.

**Fix.** Libraries log nothing finer than `info`.

**Test.** `cases/archive/log_has_no_password.py`.

**Cost.** `--log debug` no longer shows the S3 client's connections.
