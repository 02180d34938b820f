# Certificates were read only at the start

- **Symptom:** a renewed certificate was ignored. When the old one expired, new connections failed while the status was `healthy`.
- **Fix:** a thread compares the files' contents twice a second. Reading them for each connection, as admin commands did, would put disk I/O on serving threads.
  Reloading makes a mistake take effect on all nodes at once, so files that cannot work are refused.
- **Warning period:** a fixed 14 days would always fire for certificates that last a day, so it is at most a fifth of the lifetime.
- **Tests:** `operations/certificates.rs`.
