# An importer without controllers ignored MOVED

- **Found by** independent testing of the operator's tools (model-run).
- **Cause.** The loader routed only by the controllers' topology, and failed after 60 s of redirects.
- **Fix.** A MOVED overrides that topology until a newer one arrives.
- **Test.** `import::partitions::importer_without_controllers_follows_a_redirect`.
