# Controllers used gigabytes after changes of large libraries

- **Found by** independent testing of the controllers (model-run).
- **Cause.** The log kept up to 600 entries, each with the whole of a changed value. The status also did not mention a controller that lagged.
- **Fix.** Above 32 MiB, a controller takes a snapshot and purges its log. A lag of over 100 entries is a problem in the status.
- **Test.** `raft::tests::purges_few_but_large_entries`.
