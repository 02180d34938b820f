# The shipped unit and chart served stale reads after a paused hypervisor

- **Found by:** independent testing (model-run).
- **Symptom:** an owner and its zone's storage node were virtual machines of one hypervisor, which paused them with their clocks. All 20 reads after the pause returned the old value.
- **Cause:** the unit and the chart set `--host` to the name of the virtual machine, so the operator never stated that the clocks are independent.
- **Fix:** nothing sets `--host` by default. The chart has `hasSeparatePhysicalHosts`. A node label for the physical host was considered, but a pod cannot read its node's labels.
- **Test:** `systemd_files_name_no_host`, and `check_optional_parts` in `cargo xtask chart`.
- **Cost:** until the operator names the hosts, a read takes a round trip between zones: [about 1 ms more](../../docs/performance.md).
