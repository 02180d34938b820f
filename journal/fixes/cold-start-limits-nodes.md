# A cold start gave a third of the nodes a slot limit

- **Found by:** independent testing (model-run), with 60 compute nodes and 2 TB.
- **Symptom:** within 35 s of a cold start at the full rate, 20 nodes had a slot limit and two had no slots, with little stolen time. The limits last for tens of minutes, in which no further node can get one.
- **Cause:** a late node that completes a quarter less than the median counts as starved. While all nodes load, that also shows how far each has come. This is inferred from the code, not from the nodes' reports.
- **Fix:** while a third of the nodes are loading most of their slots, only a tenth get a limit, and those limits end with that phase. Judging no node was tried, but a starved one must give slots away then too.
- **Limit:** a new leader keeps such a limit for the usual time.
- **Test:** `cold_start_limits_a_tenth_of_the_nodes_and_only_until_it_ends`, in the planner's model.
- **Cost:** a node that is really starved gets its slots back once, and is late for about 4 s.
