"""A stand-in for the kubelets of all nodes, which runs each container's command as a process.

A pod has its own address and /dev/shm. It uses the programs on PATH in place of an image, and is
never restarted. Its mount paths are replaced by directories in its arguments and variables.
"""

import base64
import ipaddress
import os
import re
import subprocess
import threading
import time
from pathlib import Path

from control_plane import HOST_ADDRESS, NAMESPACE, ControlPlane, Object, write_kubeconfig

POLL_INTERVAL_SECONDS = 0.2
INVALID_IMAGE = "Blocked-By-Drain"
# An injected container that is not running. Its state must not affect a rollout.
SIDECAR_STATUS: Object = {"name": "sidecar", "state": {"waiting": {"reason": "CrashLoopBackOff"}}}
# The first line waits until the parent has moved a link into the new namespace.
START_SCRIPT = """echo; read -r address
ip link set lo up && ip link set eth0 up && ip address add "$address/16" dev eth0 &&
mount -t tmpfs shm /dev/shm && exec "$@" >&2"""


def run_ip(arguments: str) -> None:
    subprocess.run(["ip", *arguments.split()], check=True)


def create_network() -> None:
    """Also replaces /etc, whose `hosts` serves as the cluster's DNS."""
    run_ip("link set lo up")
    run_ip("link add bridge0 address 02:00:00:00:00:01 type bridge")
    run_ip(f"address add {HOST_ADDRESS}/16 dev bridge0")
    run_ip("link set bridge0 up")
    subprocess.run(["mount", "--no-mtab", "-t", "tmpfs", "etc", "/etc"], check=True)
    Path("/etc/nsswitch.conf").write_text("hosts: files\n")
    Path("/etc/hosts").write_text("127.0.0.1 localhost\n")


class Pod:
    def __init__(self, api: ControlPlane, definition: Object, number: int) -> None:
        self.api, self.definition = api, definition
        self.name: str = definition["metadata"]["name"]
        self.role: str | None = definition["metadata"]["labels"].get("role")
        self.address = str(ipaddress.ip_address(HOST_ADDRESS) + number)
        self.path = f"/api/v1/namespaces/{NAMESPACE}/pods/{self.name}"
        self.directory = api.directory / f"{number:03}-{self.name}"
        self.directory.mkdir()
        self.log_path = Path(f"{self.directory}.log")
        self.is_terminating = self.is_ready = self.is_image_refused = False
        self.last_status: Object = {}
        self.process = self.start_process(f"pod{number}")

    def prepare_volume(self, name: str) -> Path:
        (volume,) = [other for other in self.definition["spec"]["volumes"] if other["name"] == name]
        claim = volume.get("persistentVolumeClaim")
        directory = self.api.directory / claim["claimName"] if claim else self.directory / name
        directory.mkdir(exist_ok=True)
        if secret := volume.get("secret"):
            for key, value in self.api.get_object(f"secrets/{secret['secretName']}")[
                "data"
            ].items():
                (directory / key).write_bytes(base64.b64decode(value))
        return directory

    def collect_variables(self, container: Object) -> dict[str, str]:
        spec = self.definition["spec"]
        variables: dict[str, str] = {}
        for source in container.get("envFrom", []):
            variables |= self.api.get_object(f"configmaps/{source['configMapRef']['name']}")["data"]
        fields = {
            "metadata.name": self.name,
            "spec.nodeName": spec["nodeName"],
            "status.podIP": self.address,
        }
        for entry in container["env"]:
            field = entry.get("valueFrom", {}).get("fieldRef")
            variables[entry["name"]] = fields[field["fieldPath"]] if field else entry["value"]
        return variables

    def start_process(self, link: str) -> subprocess.Popen[bytes]:
        spec = self.definition["spec"]
        (container,) = spec["containers"]
        variables = self.collect_variables(container)
        mounts = {
            mount["mountPath"]: str(self.prepare_volume(mount["name"]))
            for mount in container["volumeMounts"]
        }

        def translate_text(text: str) -> str:
            text = re.sub(r"\$\((\w+)\)", lambda match: variables.get(match[1], match[0]), text)
            return re.sub("|".join(mounts), lambda match: mounts[match[0]], text)

        environment = {name: translate_text(value) for name, value in variables.items()}
        if spec.get("automountServiceAccountToken", True):
            path = f"/api/v1/namespaces/{NAMESPACE}/serviceaccounts/{spec['serviceAccountName']}"
            token = self.api.create_object(f"{path}/token", {"spec": {}})["status"]["token"]
            write_kubeconfig(self.directory / "kubeconfig", token)
            environment["KUBECONFIG"] = str(self.directory / "kubeconfig")
        argv = map(translate_text, [*container.get("command", ["tercet"]), *container["args"]])
        with self.log_path.open("wb") as log:
            process = subprocess.Popen(
                ["unshare", "--net", "--mount", "sh", "-c", START_SCRIPT, "sh", *argv],
                env={**environment, "PATH": os.environ["PATH"]},
                stdin=subprocess.PIPE,
                stdout=subprocess.PIPE,
                stderr=log,
            )
        assert process.stdin and process.stdout
        process.stdout.readline()
        run_ip(f"link add {link} type veth peer eth0 netns {process.pid}")
        run_ip(f"link set {link} master bridge0 up")
        process.stdin.write(f"{self.address}\n".encode())
        process.stdin.close()
        return process

    def run_probe(self) -> bool:
        (container,) = self.definition["spec"]["containers"]
        if not (probe := container.get("readinessProbe")):
            return True
        ports = {port["name"]: port["containerPort"] for port in container["ports"]}
        url = f"http://{self.address}:{ports[probe['httpGet']['port']]}{probe['httpGet']['path']}"
        try:
            self.api.opener.open(url, timeout=1).close()
        except OSError:
            return False
        return True

    def report_status(self) -> None:
        exit_code, phase = self.process.poll(), "Running"
        self.is_ready = exit_code is None and self.run_probe()
        state: Object = {"running": {"startedAt": "2000-01-01T00:00:00Z"}}
        if exit_code is not None and self.definition["spec"]["restartPolicy"] == "Never":
            state, phase = {"terminated": {"exitCode": exit_code}}, "Succeeded"
            phase = "Failed" if exit_code else phase
        elif exit_code is not None:
            reason = "InvalidImageName" if self.is_image_refused else "CrashLoopBackOff"
            state = {"waiting": {"reason": reason}}
        (container,) = self.definition["spec"]["containers"]
        status = {
            "phase": phase,
            "podIP": self.address,
            "conditions": [{"type": "Ready", "status": str(self.is_ready)}],
            "containerStatuses": [SIDECAR_STATUS, {"name": container["name"], "state": state}],
        }
        if status != self.last_status:
            self.last_status = status
            self.api.send_request("PATCH", f"{self.path}/status", {"status": status})


class Kubelet:
    def __init__(self, api: ControlPlane) -> None:
        self.api = api
        # By UID.
        self.pods: dict[str, Pod] = {}
        self.start_count = 0
        # The name of each running node that was stopped, with those that were stopping already or
        # had exited by then.
        self.stops: list[tuple[str, list[str]]] = []
        # The names of the pods whose start is to be delayed, and of those that have been scheduled.
        self.delayed_names: set[str] = set()
        self.creating_names: list[str] = []
        threading.Thread(target=self.run_pods, daemon=True).start()

    def run_pods(self) -> None:
        while True:
            for definition in self.api.get_object("pods")["items"]:
                if definition["spec"].get("nodeName"):
                    self.synchronize_pod(definition)
            time.sleep(POLL_INTERVAL_SECONDS)

    def synchronize_pod(self, definition: Object) -> None:
        uid, is_deleted = (
            definition["metadata"]["uid"],
            "deletionTimestamp" in definition["metadata"],
        )
        if uid not in self.pods:
            if is_deleted:
                return self.remove_pod(definition)
            if self.delay_start(definition):
                return
            self.start_count += 1
            self.pods[uid] = Pod(self.api, definition, self.start_count)
            self.publish_names()
        pod = self.pods[uid]
        if is_deleted and pod.process.poll() is not None:
            del self.pods[uid]
            self.publish_names()
            return self.remove_pod(definition)
        if is_deleted and not pod.is_terminating:
            if pod.role:
                others = [other for other in self.pods.values() if other.role]
                self.stops.append((pod.name, [other.name for other in others if is_down(other)]))
            pod.is_terminating = True
            pod.process.terminate()
        if pod.is_ready and get_image(definition) == INVALID_IMAGE:
            pod.is_image_refused = True
            pod.process.terminate()
        pod.report_status()

    def delay_start(self, definition: Object) -> bool:
        """Returns whether the pod's container is still being created.

        The first such pod starts just after its image has become invalid, as when a pull of the old
        image ends. The others never do, as when a volume cannot be mounted.
        """
        name, image = definition["metadata"]["name"], get_image(definition)
        if name not in self.delayed_names:
            return False
        if name not in self.creating_names:
            self.creating_names.append(name)
        if name == self.creating_names[0] and image == INVALID_IMAGE:
            return False
        state = {"waiting": {"reason": "ContainerCreating"}}
        status = {"containerStatuses": [{"name": "tercet", "image": image, "state": state}]}
        path = f"/api/v1/namespaces/{NAMESPACE}/pods/{name}/status"
        self.api.send_request("PATCH", path, {"status": status})
        return True

    def remove_pod(self, definition: Object) -> None:
        name, uid = definition["metadata"]["name"], definition["metadata"]["uid"]
        options = {"gracePeriodSeconds": 0, "preconditions": {"uid": uid}}
        self.api.send_request("DELETE", f"/api/v1/namespaces/{NAMESPACE}/pods/{name}", options)

    def publish_names(self) -> None:
        lines = ["127.0.0.1 localhost\n"]
        for pod in self.pods.values():
            if subdomain := pod.definition["spec"].get("subdomain"):
                lines.append(f"{pod.address} {pod.name}.{subdomain}\n")
        Path("/etc/hosts.new").write_text("".join(lines))
        Path("/etc/hosts.new").replace("/etc/hosts")


def get_image(definition: Object) -> str:
    image: str = definition["spec"]["containers"][0]["image"]
    return image


def is_down(pod: Pod) -> bool:
    return pod.is_terminating or pod.process.poll() is not None
