# A document could exceed 64 MiB, and then not be restored

Found by independent testing (model-run). `JSON.SET key '$.items[*][""]' 0` took a document 1 MB above the limit. A restore of its backup failed with "would exceed 64 MiB".

**Cause.** The check summed the inserted values, without the headers of new names or the growth of the enclosing headers.

**Fix.** If an upper bound exceeds the limit, the command computes the exact result from its deltas before it applies any. The bound alone would refuse the last part of a restore of a document at the limit.
A check after the deltas was the first attempt, but only a transaction or script can be undone.

**Test.** `size_limit_counts_every_header`

**Remains.** A document that an earlier release let exceed the limit can only shrink, and a restore refuses it by name.
