"""Checks P1 with a stream of writes. Tokens share the decision log, and thousands of them fit in one run.

It also checks that a token can save nothing once its revocation is confirmed.

Against a running test cluster: writes.py CLUSTER_DIRECTORY SECONDS
"""

import collections
import hashlib
import json
import secrets
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from client import Call, Client

WRITER_COUNT = 3
WRITE_PERIOD_SECONDS = 0.3
REVOKED_WRITE_COUNT = 10


class WriteRecorder:
    """Creates and lists tokens from construction until `stop`."""

    def __init__(self, client: Client):
        self._client = client
        self._stopped = threading.Event()
        self.writes: dict[str, Call] = {}
        self.reads: list[tuple[float, set[str]]] = []
        self._revoked_write_names: set[str] = set()
        operations = [self._create_token] * WRITER_COUNT + [self._list_tokens, self._use_revoked_token]
        executor = ThreadPoolExecutor(len(operations))
        self._tasks = [executor.submit(self._repeat_operation, operation) for operation in operations]

    def stop(self) -> None:
        self._stopped.set()
        for task in self._tasks:
            task.result()

    def find_violations(self) -> list[str]:
        if not any(self._list_tokens() for _ in range(20)):
            return ["P1: the final read failed"]
        violations = [] if self.count_outcomes()["ok"] else ["P1: no write succeeded"]
        for name in self._revoked_write_names & self.reads[-1][1]:
            violations.append(f"access: a revoked token created {name}")
        for name, write in self.writes.items():
            if write.outcome == "refused" and any(name in names for _, names in self.reads):
                violations.append(f"P1: the refused write {name} took effect: {write}")
            if write.outcome == "ok" and any(
                name not in names for start, names in self.reads if start > write.end_time
            ):
                violations.append(f"P1: the confirmed write {name} is missing from a later read")
        for (_, earlier), (start_time, later) in zip(self.reads, self.reads[1:]):
            if earlier - later:
                violations.append(f"P1: the read at {start_time:.3f} lost {earlier - later}")
        return violations

    def count_outcomes(self) -> collections.Counter:
        counts = collections.Counter(write.outcome for write in self.writes.values())
        counts.update(read=len(self.reads), with_revoked_token=len(self._revoked_write_names))
        return counts

    def _repeat_operation(self, operation) -> None:
        while not self._stopped.wait(WRITE_PERIOD_SECONDS):
            operation()

    def _create_token(self, role: str = "viewer", secret: str = "", actor_token: str = "") -> str:
        name = f"check-{secrets.token_hex(6)}"
        digest = hashlib.sha256((secret or secrets.token_hex()).encode()).hexdigest()
        body = {"name": name, "role": role, "secret_sha256": digest}
        self.writes[name] = self._client.send_request("/tokens", body, token=actor_token)
        return name

    def _use_revoked_token(self) -> None:
        secret = secrets.token_hex()
        name = self._create_token("admin", secret)
        # This use puts the token into a controller's cache.
        self._create_token(actor_token=secret)
        if self._client.send_request(f"/tokens/{name}/revoke", {}).outcome == "ok":
            for _ in range(REVOKED_WRITE_COUNT):
                self._revoked_write_names.add(self._create_token(actor_token=secret))
                self._stopped.wait(WRITE_PERIOD_SECONDS)

    def _list_tokens(self) -> bool:
        call = self._client.send_request("/tokens")
        if call.outcome == "ok":
            self.reads.append((call.start_time, {sys.intern(token["name"]) for token in call.body["items"]}))
        return call.outcome == "ok"


def main() -> int:
    recorder = WriteRecorder(Client(Path(sys.argv[1])))
    time.sleep(float(sys.argv[2]))
    recorder.stop()
    violations = recorder.find_violations()
    times = sorted(write.end_time for write in recorder.writes.values() if write.outcome == "ok")
    outages = [
        {"at_seconds": round(earlier - times[0]), "seconds": round(later - earlier, 1)}
        for earlier, later in zip(times, times[1:])
        if later - earlier > 4
    ]
    print(json.dumps({"calls": recorder.count_outcomes(), "outages": outages, "violations": violations}))
    return 1 if violations else 0


if __name__ == "__main__":
    sys.exit(main())
