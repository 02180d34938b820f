"""Installs and upgrades the Helm chart under load. `cargo xtask chart` creates its namespaces."""

import json
import os
import shutil
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path

from control_plane import NAMESPACE, TIMEOUT_SECONDS, ControlPlane, Object, wait_until
from kubelet import INVALID_IMAGE, Kubelet, create_network
from redis.cluster import ClusterNode, RedisCluster
from report import print_failure, record_thread_error, start_step

CHART = "deploy/helm"
ZONES = ["a", "b", "c"]
BASE_VALUES = [
    "image=registry.example.com/tercet:test",
    "compute.flags.threads=1",
    *(f"zones.{zone}.label=zone-{zone}" for zone in ZONES),
]
# The limit of a slot's unavailability.
MAX_WRITE_SECONDS = 10


def run_program(*argv: str | Path) -> str:
    return subprocess.run(argv, check=True, capture_output=True, text=True).stdout


def format_values(values: list[str]) -> list[str]:
    return [f"--set={value}" for value in BASE_VALUES + values]


def build_upgrade_command(values: list[str]) -> list[str]:
    timeout = f"--timeout={TIMEOUT_SECONDS}s"
    return ["helm", "upgrade", "--install", "tercet", CHART, timeout, *format_values(values)]


def create_infrastructure(api: ControlPlane) -> None:
    """Each zone has four machines and four volumes."""
    labels = {"pod-security.kubernetes.io/enforce": "restricted"}
    api.create_object("/api/v1/namespaces", {"metadata": {"name": NAMESPACE, "labels": labels}})
    storage_class = {
        "metadata": {
            "name": "local",
            "annotations": {"storageclass.kubernetes.io/is-default-class": "true"},
        },
        "provisioner": "kubernetes.io/no-provisioner",
        "volumeBindingMode": "WaitForFirstConsumer",
    }
    api.create_object("/apis/storage.k8s.io/v1/storageclasses", storage_class)
    for zone in ZONES:
        zone_key, zone_label = "topology.kubernetes.io/zone", f"zone-{zone}"
        for name in [f"{zone}{number}" for number in range(1, 5)]:
            labels = {"kubernetes.io/hostname": name, zone_key: zone_label}
            status = {"allocatable": {"cpu": "32", "memory": "128Gi", "pods": "20"}}
            node: Object = {"metadata": {"name": name, "labels": labels}, "status": status}
            api.create_object("/api/v1/nodes", node)
            expression = {"key": zone_key, "operator": "In", "values": [zone_label]}
            terms = [{"matchExpressions": [expression]}]
            volume = {
                "capacity": {"storage": "100Gi"},
                "accessModes": ["ReadWriteOnce"],
                "storageClassName": "local",
                "local": {"path": "/unused"},
                "nodeAffinity": {"required": {"nodeSelectorTerms": terms}},
            }
            body = {"metadata": {"name": name}, "spec": volume}
            api.create_object("/api/v1/persistentvolumes", body)
    schema = {"type": "object", "x-kubernetes-preserve-unknown-fields": True}
    version = {"name": "v1", "served": True, "storage": True, "schema": {"openAPIV3Schema": schema}}
    definition = {
        "metadata": {"name": "podmonitors.monitoring.coreos.com"},
        "spec": {
            "group": "monitoring.coreos.com",
            "scope": "Namespaced",
            "names": {"plural": "podmonitors", "kind": "PodMonitor"},
            "versions": [version],
        },
    }
    api.create_object("/apis/apiextensions.k8s.io/v1/customresourcedefinitions", definition)


def check_optional_parts() -> None:
    values = [
        "backup.location=s3://bucket/prefix",
        "compute.autoscaler.enabled=true",
        "compute.tlsSecret=tls",
        "hasSeparatePhysicalHosts=true",
        "podMonitor.enabled=true",
        "roleSeparation=preferred",
    ]
    run_program("helm", "lint", "--strict", CHART, *format_values(values))
    manifests = run_program("helm", "template", "second", CHART, *format_values(values))
    assert "TERCET_HOST" in manifests
    assert "TERCET_HOST" not in run_program("helm", "template", CHART, *format_values([]))
    # This also fails for a warning, such as a violation of the namespace's security standard.
    flags = ["--dry-run=server", "--validate=strict", "--warnings-as-errors", "--filename=-"]
    command = ["kubectl", "apply", *flags]
    subprocess.run(command, input=manifests.encode(), check=True, stdout=subprocess.DEVNULL)


def check_autoscaled_counts() -> None:
    """Upgrades and rollbacks keep a count that an autoscaler has set."""
    run_program("kubectl", "create", "namespace", "autoscaled")
    for is_server_side, is_enabled_at_first in [("true", True), ("false", True), ("true", False)]:
        name = f"release-{is_server_side}-{is_enabled_at_first}".lower()
        flags = ["--namespace=autoscaled", "--no-hooks", f"--server-side={is_server_side}"]
        unschedulable = [f"--set-string=zones.{zone}.label=absent" for zone in ZONES]
        upgrade = ["helm", "upgrade", "--install", name, CHART, *flags, *unschedulable]
        values = ["zones.a.computeCount=2", "compute.autoscaler.enabled=true"]
        replica_set = ["--namespace=autoscaled", f"replicaset/{name}-compute-a"]
        get_count = ["kubectl", "get", *replica_set, "--output=jsonpath={.spec.replicas}"]
        run_program(*upgrade, *format_values(values if is_enabled_at_first else values[:1]))
        run_program(*upgrade, *format_values(values))
        assert is_enabled_at_first or run_program(*get_count) == "2"
        run_program("kubectl", "scale", *replica_set, "--replicas=5")
        for image in ("second", "third"):
            run_program(*upgrade, *format_values([*values, f"image={image}"]))
            assert run_program(*get_count) == "5"
        run_program("kubectl", "scale", *replica_set, "--replicas=9")
        run_program("helm", "rollback", name, *flags)
        assert run_program(*get_count) == "9"


class Workload(threading.Thread):
    """Increments counters with redis-py, and checks each result and how long it took."""

    def __init__(self, kubelet: Kubelet, password: str) -> None:
        super().__init__(daemon=True)
        pods = [pod for pod in list(kubelet.pods.values()) if pod.role == "compute"]
        nodes = [ClusterNode(pod.address, 6379) for pod in pods]
        self.client = RedisCluster(startup_nodes=nodes, password=password, socket_timeout=2)
        self.round_count = 0

    def run(self) -> None:
        while True:
            for index in range(64):
                start_time = time.monotonic()
                assert self.client.incr(f"counter:{index}") == self.round_count + 1
                assert time.monotonic() - start_time < MAX_WRITE_SECONDS
                time.sleep(0.002)
            self.round_count += 1

    def check_progress(self) -> None:
        expected = self.round_count + 2
        wait_until("more writes", lambda: self.round_count >= expected or not self.is_alive())
        assert self.is_alive(), "the workload has failed"


def get_status(credentials: Path) -> Object:
    controllers = ",".join(f"tercet-controller-{zone}-0.tercet-nodes:7100" for zone in ZONES)
    flags = ["--json", f"--controllers={controllers}", f"--credentials={credentials}"]
    status: Object = json.loads(run_program("tercet", "status", *flags))
    return status


def get_storage_states(credentials: Path) -> dict[str, str]:
    status = get_status(credentials)
    assert status["condition"] == "healthy", status["problems"]
    return {node["address"].split(".")[0]: node["state"] for node in status["storage_nodes"]}


def start_kubernetes(directory: Path, credentials: Path) -> Kubelet:
    create_network()
    api = ControlPlane(directory)
    os.environ.update(KUBECONFIG=str(api.kubeconfig_path), HOME=str(directory))
    api.start_processes()
    create_infrastructure(api)
    run_program("tercet", "create-credentials", credentials)
    secret = ["secret", "generic", "tercet-credentials", f"--from-file={credentials}"]
    run_program("kubectl", "create", *secret)
    return Kubelet(api)


def run_scenario(kubelet: Kubelet, credentials: Path) -> None:
    start_step("Installing, with two storage nodes in two zones")
    run_program(*build_upgrade_command(["zones.a.storageCount=2", "zones.b.storageCount=2"]))
    check_optional_parts()
    machines = [
        {
            pod.definition["spec"]["nodeName"]
            for pod in list(kubelet.pods.values())
            if pod.role == role
        }
        for role in ("compute", "storage")
    ]
    assert len(machines[1]) == 5 and machines[0].isdisjoint(machines[1]), machines
    workload = Workload(kubelet, (credentials / "password").read_text().strip())
    workload.start()

    start_step("Lowering both counts, and changing the image")
    values = ["image=registry.example.com/tercet:next"]
    run_program(*build_upgrade_command(values))
    workload.check_progress()
    removed_pods = ["tercet-storage-a-1", "tercet-storage-b-1"]
    states = get_storage_states(credentials)
    assert [states[name] for name in removed_pods] == ["drained"] * 2, states
    restarts = [stop for stop in kubelet.stops if stop[0] not in removed_pods]
    assert len(restarts) == 9 and not any(others for _, others in restarts), kubelet.stops

    start_step("Applying a flag with which no storage node starts")
    kubelet.stops.clear()
    helm = subprocess.Popen(build_upgrade_command([*values, "storage.flags.unknown=1"]))
    wait_until("a storage pod has failed", lambda: has_failed_storage_pod(kubelet))
    helm.terminate()
    helm.wait()
    workload.check_progress()

    start_step("Removing that flag, and adding a drained storage node again")
    run_program(*build_upgrade_command([*values, "zones.b.storageCount=2"]))
    workload.check_progress()
    assert kubelet.stops == [("tercet-storage-a-0", [])], kubelet.stops
    assert get_storage_states(credentials)["tercet-storage-b-1"] == "up"

    start_step("Reverting a scale-out whose pods are starting, stuck and unschedulable")
    values.append("zones.b.storageCount=2")
    kubelet.delayed_names = {f"tercet-storage-c-{index}" for index in range(1, 4)}
    run_program(*build_upgrade_command([*values, "zones.c.storageCount=4"]), "--no-hooks")
    run_program("kubectl", "wait", "--for=create", "pod/tercet-storage-c-3")
    wait_until("two new pods have volumes", lambda: len(kubelet.creating_names) == 2)
    condition = "--for=jsonpath={.spec.containers[0].image}=" + INVALID_IMAGE
    timeout = f"--timeout={TIMEOUT_SECONDS}s"
    watch = subprocess.Popen(["kubectl", "wait", condition, timeout, "pod/tercet-storage-c-3"])
    run_program(*build_upgrade_command(values))
    assert watch.wait() == 0, "the pending pod could have started and got slots"
    workload.check_progress()
    states = get_storage_states(credentials)
    assert states["tercet-storage-c-0"] == "up", states
    assert [states.get(name) for name in kubelet.creating_names] == ["drained", None], states

    start_step("Upgrading and rolling back with the autoscaler")
    check_autoscaled_counts()


def has_failed_storage_pod(kubelet: Kubelet) -> bool:
    pods = list(kubelet.pods.values())
    return any(pod.role == "storage" and pod.process.returncode == 2 for pod in pods)


def main() -> None:
    threading.excepthook = record_thread_error
    directory = Path(tempfile.mkdtemp(prefix="tercet-chart-"))
    credentials = directory / "credentials"
    start_step(f"Starting Kubernetes; after a failure, its logs stay in {directory}")
    kubelet = start_kubernetes(directory, credentials)
    try:
        run_scenario(kubelet, credentials)
    except Exception as error:
        print_failure(error, kubelet, lambda: get_status(credentials))
        sys.exit(1)
    start_step("Passed")
    shutil.rmtree(directory, ignore_errors=True)


if __name__ == "__main__":
    main()
