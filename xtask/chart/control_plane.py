"""A Kubernetes control plane without nodes, in the caller's network namespace."""

import json
import secrets
import ssl
import subprocess
import time
import urllib.error
import urllib.request
from collections.abc import Callable
from pathlib import Path
from typing import Any

Object = dict[str, Any]

# Pods reach this address through their bridge.
HOST_ADDRESS = "10.244.0.1"
SERVER_URL = f"https://{HOST_ADDRESS}:6443"
NAMESPACE = "games"
TIMEOUT_SECONDS = 180
CONTROLLERS = [
    "deployment",
    "disruption",
    "garbagecollector",
    "job",
    "persistentvolume-binder",
    "replicaset",
    "serviceaccount",
    "statefulset",
]


def wait_until(description: str, condition: Callable[[], object]) -> None:
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError(f"timeout after {TIMEOUT_SECONDS} s waiting for: {description}")
        time.sleep(0.1)


def write_kubeconfig(path: Path, token: str) -> None:
    server = {"server": SERVER_URL, "insecure-skip-tls-verify": True}
    context = {"cluster": "test", "user": "test", "namespace": NAMESPACE}
    config = {
        "apiVersion": "v1",
        "kind": "Config",
        "current-context": "test",
        "clusters": [{"name": "test", "cluster": server}],
        "users": [{"name": "test", "user": {"token": token}}],
        "contexts": [{"name": "test", "context": context}],
    }
    path.touch(0o600)
    path.write_text(json.dumps(config))


class ControlPlane:
    """Its processes end with the PID namespace."""

    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self.token = secrets.token_hex()
        self.kubeconfig_path = directory / "kubeconfig"
        write_kubeconfig(self.kubeconfig_path, self.token)
        # The server's certificate is self-signed.
        tls_context = ssl.create_default_context()
        tls_context.check_hostname, tls_context.verify_mode = False, ssl.CERT_NONE
        self.opener = urllib.request.build_opener(
            urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=tls_context)
        )

    def start_processes(self) -> None:
        keys = self.directory / "service-account-keys"
        subprocess.run(["tercet", "create-credentials", keys], check=True, capture_output=True)
        token_path = self.directory / "tokens.csv"
        token_path.write_text(f"{self.token},admin,admin,system:masters\n")
        self.spawn_process("etcd", f"--data-dir={self.directory / 'etcd'}")
        self.spawn_process(
            "kube-apiserver",
            "--etcd-servers=http://127.0.0.1:2379",
            f"--advertise-address={HOST_ADDRESS}",
            f"--cert-dir={self.directory / 'certificates'}",
            f"--token-auth-file={token_path}",
            "--authorization-mode=RBAC",
            "--disable-admission-plugins=TaintNodesByCondition",
            "--service-cluster-ip-range=10.96.0.0/24",
            f"--service-account-issuer={SERVER_URL}",
            f"--service-account-key-file={keys / 'node.pem'}",
            f"--service-account-signing-key-file={keys / 'node-key.pem'}",
        )
        wait_until("the API server is ready", self.is_ready)
        flags = [f"--kubeconfig={self.kubeconfig_path}", "--leader-elect=false", "--secure-port=0"]
        self.spawn_process("kube-scheduler", *flags)
        controllers = ",".join(CONTROLLERS)
        self.spawn_process("kube-controller-manager", *flags, f"--controllers={controllers}")

    def spawn_process(self, *argv: str) -> None:
        with open(self.directory / f"{argv[0]}.log", "wb") as log:
            subprocess.Popen(argv, stdout=log, stderr=log)

    def is_ready(self) -> bool:
        try:
            return self.send_request("GET", "/api/v1/namespaces/default") is not None
        except OSError:
            return False

    def send_request(self, method: str, path: str, body: Object | None = None) -> Object | None:
        """Returns None if the object is absent, or has been replaced by another of its name."""
        content_type = "application/merge-patch+json" if method == "PATCH" else "application/json"
        headers = {"Authorization": f"Bearer {self.token}", "Content-Type": content_type}
        data = None if body is None else json.dumps(body).encode()
        request = urllib.request.Request(SERVER_URL + path, data, headers, method=method)
        try:
            with self.opener.open(request, timeout=TIMEOUT_SECONDS) as response:
                result: Object = json.load(response)
                return result
        except urllib.error.HTTPError as error:
            if error.code in (404, 409):
                return None
            raise OSError(f"{method} {path}: {error.read().decode()}") from error

    def get_object(self, path: str) -> Object:
        """`path` is relative to the core API of the namespace."""
        result = self.send_request("GET", f"/api/v1/namespaces/{NAMESPACE}/{path}")
        if result is None:
            raise LookupError(f"{path} does not exist")
        return result

    def create_object(self, path: str, body: Object) -> Object:
        result = self.send_request("POST", path, body)
        if result is None:
            raise LookupError(f"cannot create an object at {path}")
        return result
