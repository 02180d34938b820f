"""Installs a conda-forge package and its dependencies. Arguments: NAME=VERSION DIRECTORY."""

import asyncio
import os
import sys

from rattler import VirtualPackage, install, solve


async def install_package(specification: str, directory: str) -> None:
    system_packages = VirtualPackage.detect()
    packages = await solve(["conda-forge"], [specification], virtual_packages=system_packages)
    await install(packages, directory, show_progress=False)


asyncio.run(install_package(*sys.argv[1:]))
# A thread of rattler that takes the GIL during the interpreter's finalization aborts the process.
os._exit(0)
