# A fallback to the wrong backup, and a certificate checked on one side

**Fallback.** A reader whose log had expired used only the newest continuous backup that starts before its position. If a second command had written that
backup and stopped, the result was a gap although the older backup had the records. A damaged data object ended a follower with an error other than
`LogGap`, which an export does not answer with a new copy. The reader now tries each backup, newest first, until the slot advances, and skips damage. A backup's
checkpoint shows whether it ends too early, so the older ones cost a few requests each.

**Certificate.** A reload verified a new node certificate only as a client's. One without the name `node.tercet.internal` or the server usage was
accepted, and with a shared secret every node would load it at once. It is now verified in both roles.

**Checked without a find**, on real processes:

| Area | Cases |
|---|---|
| `trust-disks` | A rolled-back disk and an empty disk beside a lagging replica, two storage nodes down, repeated commands, cluster version 5 |
| `restore --exact` | Empty, binary and 70 kB key names, cold slots, a client that creates keys, a kill and a second run |
| Upgrade | Version 5 to the new binary, back, and forward to version 6 under a backup and an export. Each of 17 times was restored |
| Certificates | An expiry under load, an intermediate authority, an exchanged symbolic link, truncated files |
| Import | 646 files with one changed byte and no checksum. None failed after its first write. A few with a repeated member were imported, and `--verify` reports those keys |
