# One node without controllers left expiry stopped after an import

- **Found by** independent testing of the operator's tools (model-run).
- **Cause.** A change of metadata stopped at the first node's error, and unreachable controllers did not count as transient.
- **Fix.** The change goes to every node before an error is reported, and that error is retried.
- **Test.** `import::partitions::cut_over_releases_the_clock_through_the_other_nodes`.
