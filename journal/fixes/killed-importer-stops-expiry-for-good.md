# A killed importer stopped expiry until an operator acted

Found by independent testing (model-run). 120 s after SIGKILL, a lock of 500 ms still had a `PTTL` of 500, and the status showed nothing.

**Cause.** `import-clock-ms` is a durable setting, which only a tool or an operator cleared.

**Fix.** The importer holds a lease in the controllers' map, and renews it every 10 s. A compute node that has reached the controllers for 60 s without seeing a renewal ends it, and the nodes then clear the setting.
Both sides use compare-and-swap, so the renewal after the cut-over proves that no key has expired early. The status shows the lease.

A deadline that each node compares with its clock would let one fast clock expire keys without the importer's knowledge. Renewing the setting itself would change it every 10 s, for backups and standbys too.

**Tests.** `silent_importer_loses_its_lease_and_fails`, `importer_renews_its_lease_and_fails_if_a_client_releases_the_clock`

**Cost.** An importer that is paused or cut off for 60 s fails. During an import, each compute node reads from the controllers once a second. The previous release ignores the lease, and its importer takes none.
