"""Runs examples/purchase/trade.py, and stops the process with SIGSTOP before one of its steps.

Usage: interrupted_trade.py STEP_INDEX [ARGUMENT...]
"""

import importlib
import itertools
import os
import signal
import sys
from pathlib import Path
from typing import Any

sys.path.insert(0, str(Path(__file__).parents[3] / "examples/purchase"))
trade: Any = importlib.import_module("trade")
run_step = trade.run_step
step_indexes = itertools.count()
STOP_INDEX = int(sys.argv.pop(1))


def run_step_after_stop(*arguments: Any) -> Any:
    if next(step_indexes) == STOP_INDEX:
        os.kill(os.getpid(), signal.SIGSTOP)
    return run_step(*arguments)


trade.run_step = run_step_after_stop
trade.main()
