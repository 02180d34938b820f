# Writes waited for a witness's whole gap after its partner failed

Recorded when [witnesses](../log-witnesses.md) were added. With a gap of 600 MiB, the first write after the third replica's return took 2.9 s.

**Causes.** The returning replica could not get the records that only the witness log had. And an owner counted a witness's acknowledgement for a failed partner as
progress, so it neither asked for a new partner nor timed the write out.

**Fix.** A replica that closes a long gap also gets a witness's records, and identifies them by the owner's history like any copied record. A witness progresses only as its partner does.
No rule of voting changes: the model already lets a replica get its next record from anywhere, and a witness have two partners. The same write now takes 0.3 s.

**Wrong guess.** Serving the witness log alone let the peer catch up, and writes still waited 1.3 to 3.5 s. That showed the second cause.

**Tests.** `peer_catches_up_from_the_witness_log_after_the_partner_fails`, `witness_gets_a_new_partner_while_its_owner_serves`.

**Regression.** A witness then copied its own records back from that peer, so with links of 10 MB/s a takeover took 18 s instead of 10. It now turns to its witness log as soon as
its log reaches it: `witness_reads_its_own_log_once_the_gap_before_it_is_closed`.

**Takeovers.** A claim still needed the failed partner's promise or the witness's whole copy. While a partner is recorded as down, the witness now promises its obligation as its log. Its peer copies the adopted
records from the witness log, and the witness does not copy them back. The model has both rules. Test: `takeover_does_not_wait_for_the_copy_after_the_partner_of_a_witness_fails`. It now limits the
peer's link, because on loopback the witness closed its gap before the partner was recorded as down. With a gap of 300 MB, a witness log of 30 MB and links of 10 MB/s, a takeover took 4.3 s instead of 24.9 (one run each).

**False alert.** Fault runs logged a missing WAL file in a catch-up, which counts as a disk error. By reading, the witness log was removed while its node read it. That is now no error. Test: `missing_witness_log_is_a_read_error_only_with_an_obligation`.

**Not fixed.** A commit needs one replica with the whole log, so writes wait for the shorter of the two copies. Without one, no replica could supply a new owner's keys either.
A running owner could commit if the two were witnesses of each other. That was not tried: it changes the rules of voting, and a claim would have to rank two logs with holes.

**Cost.** One new read operation, which needs cluster version 5.
