"""A cluster of real processes in this network namespace, with signals and nftables as faults."""

import itertools
import json
import os
import shutil
import signal
import subprocess
import time
import urllib.request
from collections.abc import Callable, Iterable
from dataclasses import dataclass
from pathlib import Path
from typing import Any

ZONES = ["a", "b", "c"]
TIMEOUT_SECONDS = 120
PORTS_PER_NODE = 20
first_ports = itertools.count(7000, PORTS_PER_NODE)
started_processes: list[subprocess.Popen[bytes]] = []


class CheckFailure(Exception):
    pass


def wait_until(description: str, condition: Callable[[], object]) -> None:
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while not condition():
        if time.monotonic() > deadline:
            raise CheckFailure(f"timeout of {TIMEOUT_SECONDS} s: {description}")
        time.sleep(0.1)


def mark_connections(group_id: int) -> None:
    """Marks the connections that processes of `group_id` open, for `partition_nodes`."""
    rules = f"""
        add table inet marks
        add chain inet marks output {{ type filter hook output priority 0; }}
        add rule inet marks output ct state new meta skgid {group_id} ct mark set {group_id}
    """
    subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)


def kill_started_processes() -> None:
    for process in started_processes:
        process.kill()
    for process in started_processes:
        process.wait()


class Program:
    """A process that can be restarted with the same arguments."""

    def __init__(self, argv: list[str], log_path: Path, environment: dict[str, str]) -> None:
        self.argv, self.log_path, self.environment = argv, log_path, environment
        self.output_path = log_path
        self.group_id = 0
        self.process: subprocess.Popen[bytes] | None = None

    def start(self) -> None:
        with self.log_path.open("ab") as log, self.output_path.open("ab") as output:
            self.process = subprocess.Popen(
                self.argv,
                stdout=output,
                stderr=log,
                env=os.environ | self.environment,
                group=self.group_id,
            )
        started_processes.append(self.process)

    def send_signal(self, number: signal.Signals) -> None:
        self.check_running()
        if self.process:
            self.process.send_signal(number)

    def wait_for_exit(self) -> int:
        assert self.process, f"{self.log_path.stem} is not running"
        status = self.process.wait(TIMEOUT_SECONDS)
        self.process = None
        return status

    def stop(self, number: signal.Signals = signal.SIGTERM) -> int:
        self.send_signal(number)
        return self.wait_for_exit()

    def check_running(self) -> None:
        if self.process and self.process.poll() is not None:
            last_lines = self.log_path.read_text(errors="replace").splitlines()[-3:]
            raise CheckFailure(
                f"{self.log_path.stem} exited with {self.process.returncode}: {last_lines}"
            )


@dataclass(eq=False)
class Node:
    role: str
    zone: str
    port: int
    data_directory: Path
    program: Program

    @property
    def address(self) -> str:
        return f"127.0.0.1:{self.port}"

    def list_internal_ports(self) -> list[int]:
        """The first is the bus port of a compute node, whose client ports are never filtered."""
        return [self.port + 2 if self.role == "compute" else self.port]

    def fetch_path(self, path: str) -> str | None:
        try:
            opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
            with opener.open(f"http://127.0.0.1:{self.port + 1}{path}", timeout=2) as response:
                return str(response.read().decode())
        except OSError:
            return None


class LocalCluster:
    def __init__(
        self,
        binary: Path,
        directory: Path,
        compute_node_count: int,
        storage_node_count: int,
        settings: dict[str, str],
    ) -> None:
        """`settings` are variables, which a release without that flag ignores."""
        self.binary, self.directory = binary, directory
        (directory / "logs").mkdir(parents=True)
        controller_ports = [next(first_ports) for _ in ZONES]
        self.environment = {
            "TERCET_CONTROLLERS": ",".join(f"127.0.0.1:{port}" for port in controller_ports),
            "TERCET_INITIAL_COMPUTE_NODES": str(compute_node_count),
            "TERCET_INITIAL_STORAGE_NODES": str(storage_node_count),
            "TERCET_ALLOW_VOLATILE_DATA_DIR": "true",
            "TERCET_THREADS": "2",
            **settings,
        }
        self.nodes: list[Node] = []
        self.tools: list[Program] = []
        for zone, port in zip(ZONES, controller_ports, strict=True):
            self.add_node("controller", zone, port)
        for role, count in [("storage", storage_node_count), ("compute", compute_node_count)]:
            for index in range(count):
                self.add_node(role, ZONES[index % len(ZONES)])
        self.wait_until_stable()

    def add_node(self, role: str, zone: str, port: int = 0) -> Node:
        port = port or next(first_ports)
        name = f"{role}-{zone}-{port}"
        data_directory = self.directory / name
        argv = [str(self.binary), role, "--zone", zone, "--listen", f"127.0.0.1:{port}"]
        argv += ["--metrics-listen", f"127.0.0.1:{port + 1}"]
        environment = self.environment | {"TERCET_HOST": name}
        if role == "compute":
            argv += ["--bus-listen", f"127.0.0.1:{port + 2}"]
            argv += ["--replica-listen", f"127.0.0.1:{port + 3}"]
            environment["TERCET_FOLLOWER_PORTS"] = f"{port + 4}-{port + PORTS_PER_NODE - 1}"
        else:
            argv += ["--data-dir", str(data_directory)]
        program = Program(argv, self.directory / "logs" / f"{name}.log", environment)
        program.group_id = port
        mark_connections(port)
        program.start()
        self.nodes.append(Node(role, zone, port, data_directory, program))
        return self.nodes[-1]

    def find_nodes(self, role: str | None = None, zone: str | None = None) -> list[Node]:
        return [
            node for node in self.nodes if role in (None, node.role) and zone in (None, node.zone)
        ]

    def list_addresses(self) -> list[str]:
        return [node.address for node in self.find_nodes("compute")]

    def create_tool(self, name: str, *arguments: str | Path) -> Program:
        argv = [str(self.binary), *map(str, arguments)]
        log_path = self.directory / "logs" / f"{name}.log"
        self.tools.append(Program(argv, log_path, self.environment))
        return self.tools[-1]

    def try_command(self, *arguments: str | Path) -> subprocess.CompletedProcess[str]:
        return subprocess.run(
            [self.binary, *arguments],
            env=os.environ | self.environment,
            capture_output=True,
            text=True,
            timeout=3 * TIMEOUT_SECONDS,
            check=False,
        )

    def run_command(self, *arguments: str | Path) -> str:
        result = self.try_command(*arguments)
        if result.returncode != 0:
            raise CheckFailure(f"tercet {arguments} failed: {result.stdout}{result.stderr}")
        return result.stdout

    def read_status(self) -> dict[str, Any]:
        """Empty if no controller leads."""
        return dict(json.loads(self.try_command("status", "--json").stdout or "{}"))

    def check_running(self) -> None:
        for program in [node.program for node in self.nodes] + self.tools:
            program.check_running()

    def wait_until_ready(self, nodes: Iterable[Node] | None = None) -> None:
        for node in self.nodes if nodes is None else nodes:

            def is_ready(node: Node = node) -> bool:
                self.check_running()
                return node.fetch_path("/ready") is not None

            wait_until(f"{node.program.log_path.stem} is ready", is_ready)

    def wait_until_stable(self) -> None:
        self.wait_until_ready()
        wait_until("the cluster is stable", lambda: self.read_status().get("is_stable"))

    def sum_metric(self, role: str, name: str) -> int:
        texts = (node.fetch_path("/metrics") or "" for node in self.find_nodes(role))
        lines = (line for text in texts for line in text.splitlines())
        return sum(int(float(line.split()[-1])) for line in lines if line.startswith(name))

    def partition_nodes(self, nodes: list[Node], peers: list[Node] | None = None) -> None:
        """Drops the packets between `nodes` and `peers`, by default all other nodes and tools."""
        others = [node for node in self.nodes if node not in nodes] if peers is None else peers
        rules = ""
        for sources, targets in [(nodes, others), (others, nodes)]:
            marks = [node.port for node in sources] + [0] * (sources is others and peers is None)
            ports = [port for node in targets for port in node.list_internal_ports()]
            for field in ["dport", "sport"]:
                rules += f"ct mark {set(marks)} tcp {field} {set(ports)} drop\n"
        table = "table inet partition {\nchain input {\ntype filter hook input priority 0;\n"
        subprocess.run(["nft", "-f", "-"], input=table + rules + "}\n}", text=True, check=True)

    def heal_partition(self) -> None:
        subprocess.run(["nft", "delete", "table", "inet", "partition"], check=True)

    def delete_data(self) -> None:
        """Kills every process, and keeps the logs."""
        for program in [node.program for node in self.nodes] + self.tools:
            if program.process:
                program.process.kill()
                program.wait_for_exit()
        for node in self.nodes:
            shutil.rmtree(node.data_directory, ignore_errors=True)


def signal_nodes(nodes: list[Node], number: signal.Signals) -> None:
    for node in nodes:
        node.program.send_signal(number)


def kill_nodes(nodes: list[Node]) -> None:
    signal_nodes(nodes, signal.SIGKILL)
    for node in nodes:
        node.program.wait_for_exit()


def start_nodes(nodes: list[Node]) -> None:
    for node in nodes:
        node.program.start()


def wipe_node(node: Node) -> None:
    kill_nodes([node])
    shutil.rmtree(node.data_directory)
    node.program.start()
