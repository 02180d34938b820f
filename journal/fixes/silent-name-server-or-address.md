# A silent name server or address prevented every new connection

- **Found by:** independent testing of assumptions about Linux (model-run).
- **How it showed:** with the first of two name servers silent, no internal connection opened. A silent first address of a host hid its second.
- **Cause:** each attempt resolved the name inside a timeout of at most 5 s, which is glibc's wait for one server, and kept no result. tokio tries addresses in sequence.
- **Fix:** lookups run on their own threads. A lookup that takes over 100 ms is replaced by the previous result. Addresses are tried 100 ms apart.
- **Test:** the tests of `dialer.rs` in `tercet-net`.
- **Cost:** Not measured.
