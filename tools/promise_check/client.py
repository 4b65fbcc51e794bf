"""An HTTP client for the operator API that shares no code with Koru."""

import http.client
import json
import re
import secrets
import ssl
import urllib.error
import urllib.request
from dataclasses import dataclass
from pathlib import Path

from timing import get_time


@dataclass(frozen=True)
class Call:
    """One request. `outcome` is "ok", "refused" or "unknown"."""

    start_time: float
    end_time: float
    outcome: str
    body: dict


class Client:
    """Sends each request once, to a random controller. Thread-safe."""

    def __init__(self, cluster_directory: Path):
        self._profile_file = cluster_directory / "client.yaml"
        self._token = (cluster_directory / "admin.token").read_text().strip()
        context = ssl.create_default_context(cafile=cluster_directory / "operator/node-ca.crt")
        self._opener = urllib.request.build_opener(
            urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=context)
        )

    def send_request(self, path: str, body: dict | None = None, timeout_seconds: float = 3, token: str = "") -> Call:
        """`token` defaults to the admin token."""
        endpoint = secrets.choice(re.findall(r"https://[\w.:-]+", self._profile_file.read_text()))
        request = urllib.request.Request(
            f"{endpoint}/v1{path}",
            None if body is None else json.dumps(body).encode(),
            {"Authorization": f"Bearer {token or self._token}", "Content-Type": "application/json"},
        )
        start_time = get_time()
        try:
            outcome, response = self._read_response(request, timeout_seconds)
        except (OSError, http.client.HTTPException, json.JSONDecodeError) as error:
            outcome, response = "unknown", {"message": str(error)}
        return Call(start_time, get_time(), outcome, response)

    def _read_response(self, request: urllib.request.Request, timeout_seconds: float) -> tuple[str, dict]:
        try:
            with self._opener.open(request, timeout=timeout_seconds) as response:
                return "ok", json.load(response)
        except urllib.error.HTTPError as error:
            response = json.load(error)
            return "refused" if response["refused"] else "unknown", response
