# Two idle keys took turns in a short list of hot keys

- **Found by:** the simulator's check that an idle cluster reads no keys, in one of 26,000 seeds.
- **Symptom:** two minutes after the last request, a successor read the same key every few seconds.
- **Cause:** a list of under 100 keys gave its members no advantage. The ranks of two equally idle keys at its limit were rounded to the same value in some sweeps, and not in others (by reading; that seed passes with the fix).
- **Fix:** a listed key has an advantage of at least one second.
- **Test:** `equally_idle_keys_do_not_displace_each_other`.
- **Cost:** none.
