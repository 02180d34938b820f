# One command on many evicted keys exceeded a node's memory

Found by independent testing (model-run). `EXISTS` of 80,000 strings of 20 KB in one slot took a node of 1 GiB to 1,990 MiB.

**Cause.** The fetches under the slot's lock tested the node's total, which omitted the growth of that slot until the last of them.

**Fix.** The slot's size is published before each batch. That alone would refuse a command that fits, so the command also evicts its slot's other keys, and waits up to 1 s for the eviction of other slots. The peak is now 603 MiB.

**Test.** `command_on_many_evicted_keys_is_refused_only_if_they_do_not_fit`

**Cost.** The command gets the documented `OOM`, although `EXISTS` needs no values.
