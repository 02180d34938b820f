# A full log pipe kept a failed process alive

- **Found by:** independent testing of assumptions about Linux (model-run).
- **How it showed:** after a failed disk write, a process whose standard error was a full pipe never exited.
- **Cause:** a blocking print preceded each exit and the abort after a panic.
- **Fix:** a 2 s timer that ends the process starts before the print.
- **Test:** `failed_process_exits_although_standard_error_is_full`.
- **Cost:** Not measured.
