# Both verifiers called trusted entries sealed after a revocation

The tester of the laws, a model, found it. A tablet had fetched a part before its writer was revoked, so it had only the latest run's proof. For its export, both verifiers said that the earlier
entries were sealed after the last trusted seal, though the writer had sealed nothing since.

A run with no proof of its own counted as later. The verifiers now say of such a run that the file cannot show when it was sealed, unless no seal at all is trusted.
`test_a_run_with_no_proof_is_called_later_only_if_no_seal_is_trusted` shows it for both.
