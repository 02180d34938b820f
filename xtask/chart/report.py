"""Prints the progress. A failure ends with a few short lines, since CI may keep only those."""

import subprocess
import textwrap
import threading
import time
import traceback
from collections.abc import Callable

from control_plane import Object
from kubelet import Kubelet

MAX_LINE_LENGTH = 200
JOB_LINE_COUNT = 2

# The start time and description of each step so far.
steps: list[tuple[float, str]] = []
thread_errors: list[BaseException] = []


def start_step(description: str) -> None:
    steps.append((time.monotonic(), description))
    print(f"{time.strftime('%X')} {description}", flush=True)


def record_thread_error(arguments: threading.ExceptHookArgs) -> None:
    """The main thread notices the end of the kubelet or the workload only by its effects."""
    threading.__excepthook__(arguments)
    if arguments.exc_value:
        thread_errors.append(arguments.exc_value)


def describe_error(error: BaseException) -> str:
    if isinstance(error, subprocess.CalledProcessError):
        message = (error.stderr or "").rpartition("Error: ")[2]
        return f"{error.cmd[0]} exited with {error.returncode}: {message}"
    frame = traceback.extract_tb(error.__traceback__)[-1]
    return f"{frame.name}:{frame.lineno} {error!r}"


def describe_unready_pods(kubelet: Kubelet) -> str:
    descriptions = []
    for definition in kubelet.api.get_object("pods")["items"]:
        metadata, state = definition["metadata"], definition["status"]["phase"]
        pod = kubelet.pods.get(metadata["uid"])
        if "deletionTimestamp" in metadata:
            state = "Terminating"
        elif state == "Succeeded" or (pod and pod.is_ready):
            continue
        if pod and pod.process.returncode is not None:
            state += f"(exit {pod.process.returncode})"
        descriptions.append(f"{metadata['name']}={state}")
    return " ".join(descriptions) or "none"


def describe_last_job(kubelet: Kubelet) -> str:
    """The newest line is first, so that it is not cut off."""
    job = [pod for pod in list(kubelet.pods.values()) if not pod.role][-1]
    lines = job.log_path.read_text().splitlines()[-JOB_LINE_COUNT:]
    return " <- ".join([job.name, *reversed(lines)])


def describe_status(status: Object) -> str:
    summary = f"{status['condition']}, is_stable={status['is_stable']}."
    return " ".join([summary, *status["problems"], *status["activities"]])


def print_failure(error: Exception, kubelet: Kubelet, get_status: Callable[[], Object]) -> None:
    traceback.print_exception(error)
    if isinstance(error, subprocess.CalledProcessError):
        print(error.stderr or "")
    start_time, step = steps[-1]
    lines = [f'Failed {time.monotonic() - start_time:.0f} s into "{step}"']
    descriptions: dict[str, Callable[[], str]] = {
        "Error": lambda: "; ".join(map(describe_error, [*thread_errors, error])),
        "Last job": lambda: describe_last_job(kubelet),
        "Unready pods": lambda: describe_unready_pods(kubelet),
        "Status": lambda: describe_status(get_status()),
    }
    for label, describe in descriptions.items():
        try:
            lines.append(f"{label}: {describe()}")
        except (LookupError, OSError, subprocess.CalledProcessError) as cause:
            lines.append(f"{label} unknown: {describe_error(cause)}")
    for line in lines:
        print(textwrap.shorten(line.replace("tercet-", ""), MAX_LINE_LENGTH), flush=True)
