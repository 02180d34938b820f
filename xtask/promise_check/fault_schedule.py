"""The faults of a recorded run. Each returns once its nodes have been started again."""

import random
import signal
import time
from collections.abc import Callable

from history_checker import Interval
from local_cluster import (
    ZONES,
    LocalCluster,
    Node,
    Program,
    kill_nodes,
    signal_nodes,
    start_nodes,
    wipe_node,
)


class FaultSchedule:
    def __init__(self, cluster: LocalCluster, standby: LocalCluster, seed: int) -> None:
        self.cluster, self.standby, self.random = cluster, standby, random.Random(seed)
        self.restartable_tools: list[Program] = []
        self.outages: list[Interval] = []
        self.quorum_losses: list[Interval] = []

    def list_faults(self) -> list[Callable[[], None]]:
        faults = [getattr(self, name) for name in dir(self) if name.startswith("inject_")]
        self.random.shuffle(faults)
        return faults

    def choose_node(self, role: str) -> Node:
        return self.random.choice(self.cluster.find_nodes(role))

    def choose_zone(self) -> list[Node]:
        return self.cluster.find_nodes(zone=self.random.choice(ZONES))

    def restart_nodes(self, nodes: list[Node], down_seconds: float) -> None:
        kill_nodes(nodes)
        time.sleep(down_seconds)
        start_nodes(nodes)

    def pause_nodes(self, nodes: list[Node], seconds: float) -> None:
        signal_nodes(nodes, signal.SIGSTOP)
        time.sleep(seconds)
        signal_nodes(nodes, signal.SIGCONT)

    def partition_nodes(self, nodes: list[Node], peers: list[Node] | None, seconds: float) -> None:
        self.cluster.partition_nodes(nodes, peers)
        time.sleep(seconds)
        self.cluster.heal_partition()

    def inject_compute_crash(self) -> None:
        self.restart_nodes([self.choose_node("compute")], 3)

    def inject_two_crashes_in_turn(self) -> None:
        first, second = self.random.sample(self.cluster.find_nodes("compute"), 2)
        kill_nodes([first])
        time.sleep(self.random.uniform(0, 1))
        self.restart_nodes([second], 2)
        start_nodes([first])

    def inject_long_pause(self) -> None:
        self.pause_nodes([self.choose_node("compute")], 15)

    def inject_short_pauses(self) -> None:
        for _ in range(8):
            node = self.choose_node(self.random.choice(["compute", "storage"]))
            self.pause_nodes([node], self.random.uniform(0.1, 0.6))
            time.sleep(0.3)

    def inject_zone_crash(self) -> None:
        self.restart_nodes(self.choose_zone(), 11)

    def inject_zone_pause(self) -> None:
        self.pause_nodes(self.choose_zone(), 5)

    def inject_zone_partition(self) -> None:
        self.partition_nodes(self.choose_zone(), None, 11)

    def inject_owner_partition_from_storage_and_controllers(self) -> None:
        """Its followers still reach it, and ask it for read indexes."""
        peers = self.cluster.find_nodes("storage") + self.cluster.find_nodes("controller")
        self.partition_nodes([self.choose_node("compute")], peers, 4)

    def inject_owner_partition_with_its_local_replicas(self) -> None:
        """They confirm its reads until its lease ends."""
        owner = self.choose_node("compute")
        self.partition_nodes([owner, *self.cluster.find_nodes("storage", owner.zone)], None, 4)

    def inject_partition_between_compute_nodes(self) -> None:
        node = self.choose_node("compute")
        peers = [peer for peer in self.cluster.find_nodes("compute") if peer is not node]
        self.partition_nodes([node], peers, 3)

    def inject_storage_wipe_and_owner_crash(self) -> None:
        """The restarted owners then load from the rebuilt replica."""
        node = self.choose_node("storage")
        wipe_node(node)
        self.restart_nodes([self.choose_node("compute")], 0.5)
        self.cluster.wait_until_ready()
        self.restart_nodes(self.cluster.find_nodes("compute", node.zone), 0)

    def inject_storage_replacement(self) -> None:
        """The node stays down for longer than `--storage-replacement-delay`."""
        self.restart_nodes([self.choose_node("storage")], 9)

    def inject_second_storage_failure_during_catch_up(self) -> None:
        first, second = (
            self.cluster.find_nodes("storage", z) for z in self.random.sample(ZONES, 2)
        )
        self.restart_nodes(first, 4)
        start_time = time.monotonic()
        self.restart_nodes(second, 2)
        self.outages.append((start_time, time.monotonic()))

    def inject_loss_of_two_zones(self) -> None:
        surviving_zone = self.random.choice(ZONES)
        nodes = [node for node in self.cluster.nodes if node.zone != surviving_zone]
        start_time = time.monotonic()
        kill_nodes(nodes)
        loss_time = time.monotonic()
        time.sleep(4)
        self.quorum_losses.append((loss_time, time.monotonic()))
        start_nodes(nodes)
        self.outages.append((start_time, time.monotonic()))

    def inject_loss_of_uncommitted_writes(self) -> None:
        """A reply that revealed an uncommitted write is wrong only if that write is then lost."""
        storage_nodes, start_time = self.cluster.find_nodes("storage"), time.monotonic()
        signal_nodes(storage_nodes, signal.SIGSTOP)
        time.sleep(0.4)
        self.restart_nodes(self.cluster.find_nodes("compute") + storage_nodes, 0)
        self.outages.append((start_time, time.monotonic()))

    def inject_planned_restart(self) -> None:
        node = self.choose_node("compute")
        node.program.stop()
        node.program.start()

    def inject_crash_during_scale_out_and_permanent_drain(self) -> None:
        """The crash comes while the interim successors are in force."""
        cluster, victim = self.cluster, self.choose_node("compute")
        added_nodes = [cluster.add_node("compute", zone) for zone in ZONES]
        added_nodes.append(cluster.add_node("storage", victim.zone))
        time.sleep(self.random.uniform(3, 5))
        self.restart_nodes([victim], 1)
        cluster.wait_until_stable()
        removed_nodes = [*added_nodes[:3], cluster.find_nodes("storage", victim.zone)[0]]
        cluster.run_command("drain", "--permanent", *(node.address for node in removed_nodes))
        kill_nodes(removed_nodes)
        cluster.nodes = [node for node in cluster.nodes if node not in removed_nodes]

    def inject_crashes_of_the_log_readers(self) -> None:
        for tool in self.restartable_tools:
            tool.stop(signal.SIGKILL)
        self.restart_nodes([self.choose_node("compute")], 1)
        for tool in self.restartable_tools:
            tool.start()

    def inject_standby_zone_crash(self) -> None:
        self.restart_nodes(self.standby.find_nodes(zone=self.random.choice(ZONES)), 2)
