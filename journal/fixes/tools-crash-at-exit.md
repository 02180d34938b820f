# A tool could end with SIGSEGV after it had succeeded

**Symptom.** In one test run on a loaded machine, `tercet backup` printed its result and was then killed by SIGSEGV.

**Cause.** The kernel's report had the main thread at `pthread_detach + 28` of glibc 2.36. That instruction reads the thread's descriptor just after the
one that marks it as detached. A thread that exits in between frees its own descriptor, and the exits of other threads push that stack out of glibc's
40 MB cache. `Runtime::shutdown_background` causes exactly this: it tells one thread for each core to exit, and detaches them all meanwhile. Backup, restore,
import and export used it.

**Fix.** `stop_runtime` drops the runtime on another thread, which joins the threads instead. The window is one instruction, and 16,000 shutdowns
of a runtime on four busy cores did not hit it, so there is no test. Clippy refuses the two methods that detach.
