# The installer of the test servers aborted at random

- **Found by** a CI run on a loaded machine: `install_conda_package.py` ended with SIGABRT and no message, so `cargo xtask test` ran no test.
- **Cause.** rattler completes its futures on Tokio threads. One that still needs the GIL when the interpreter finalizes aborts the
  process (PyO3/pyo3-async-runtimes issue 40). This is inferred from the experiment below; no stack was captured.
- **Fix.** After a successful installation the script exits without finalization. An exception still gives a non-zero status.
- **Test.** `installer_skips_the_finalization_and_reports_failures`, with a stub that always fails there. Six concurrent loops on two cores installed an empty package list: 5 of 300 runs aborted before, 0 of 300 after.
