# Expiry's reads preceded the loads of hot keys

- **Found by:** independent testing (model-run) at 2 TB, where `Scan(Demand)` read 130 to 290 MB/s without a fault.
- **Symptom:** those reads had the priority of a command, also while slots waited for their hot keys.
- **Cause:** `population` creates 18,000 receipts per second, which are evicted before they expire after 5 minutes. Expiry reads each one's name, and used the class of SCAN and KEYS.
  The benchmarks on one machine end sooner. A longer one showed the reads start after 5 minutes.
- **Fix:** expiry reads names in the lowest class.
- **Test:** `expiry_reads_the_names_of_evicted_keys_after_other_work`.
- **Cost:** on a saturated disk, such keys get their `expired` event later. The reads themselves remain: about 600 per second on each of the customer's volumes.
