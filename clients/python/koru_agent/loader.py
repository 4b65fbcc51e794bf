"""Loads models on background threads, and bounds how many are in memory."""

import logging
import threading
import time
from collections.abc import Callable
from concurrent.futures import Future
from dataclasses import dataclass, field
from pathlib import Path
from typing import Generic, TypeVar

from koru_agent.messages import Assignment, Message

Model = TypeVar("Model")

MAX_MODEL_COUNT = 2
RELOAD_DELAY_SECONDS = 10.0
# A load cannot be cancelled. After this time, one that is no longer needed stops delaying others.
ABANDONED_LOAD_TIMEOUT_SECONDS = 60.0

logger = logging.getLogger(__name__)


@dataclass
class _Load(Generic[Model]):
    future: Future[Model] = field(default_factory=Future)
    needed_time: float = field(default_factory=time.monotonic)
    announced: bool = False
    # The agent replaced the files during the load, as it does for another hardware revision.
    outdated: bool = False


def _find_inode(path: Path | None) -> int | None:
    try:
        return None if path is None else path.stat().st_ino
    except OSError:
        return None


class ModelLoader(Generic[Model]):
    """Holds two models, counting loads in progress. Only a fallback may exceed that limit."""

    def __init__(
        self, load_model: Callable[[Path | None], Model], send_message: Callable[[Message], bool]
    ) -> None:
        self._load_model = load_model
        self._send_message = send_message
        self._loads: dict[str, _Load[Model]] = {}
        self._reload_times: dict[str, float] = {}

    def is_loaded(self, digest: str | None) -> bool:
        load = None if digest is None else self._loads.get(digest)
        if load is None or not load.future.done():
            return False
        return load.future.exception() is None and not load.outdated

    def get_model(self, digest: str) -> Model:
        return self._loads[digest].future.result()

    def update_loads(self, assignment: Assignment, running_digest: str | None) -> None:
        spare_digest = assignment.preload_digest or assignment.retained_digest
        is_fallback_missing = assignment.fallback_digest not in (None, *self._loads)
        if is_fallback_missing and running_digest is not None:
            # A revert loads the fallback beside the running model.
            spare_digest = None
        needed_digests = (assignment.fallback_digest, spare_digest, running_digest)
        for digest in list(self._loads):
            self._check_load(digest, digest in needed_digests)
        self._start_load(assignment.model_directory, assignment.fallback_digest)
        cutoff_time = time.monotonic() - ABANDONED_LOAD_TIMEOUT_SECONDS
        if sum(load.needed_time > cutoff_time for load in self._loads.values()) < MAX_MODEL_COUNT:
            self._start_load(assignment.model_directory, spare_digest)

    def discard_failed_model(self, digest: str) -> None:
        del self._loads[digest]
        self._reload_times[digest] = time.monotonic() + RELOAD_DELAY_SECONDS
        self._send_message({"type": "failed", "digest": digest})

    def reset_announcements(self) -> None:
        for load in self._loads.values():
            load.announced = False

    def _check_load(self, digest: str, needed: bool) -> None:
        load = self._loads[digest]
        if needed:
            load.needed_time = time.monotonic()
        if not load.future.done():
            return
        if not needed or load.outdated:
            del self._loads[digest]
        elif load.future.exception() is not None:
            logger.error("Cannot load model %s: %r", digest, load.future.exception())
            self.discard_failed_model(digest)
        elif not load.announced:
            load.announced = self._send_message({"type": "loaded", "digest": digest})

    def _start_load(self, model_directory: Path, digest: str | None) -> None:
        if digest is None or digest in self._loads:
            return
        if time.monotonic() < self._reload_times.get(digest, 0):
            return
        load = self._loads[digest] = _Load[Model]()
        arguments = (model_directory / digest if digest else None, load)
        threading.Thread(target=self._run_load, args=arguments, daemon=True).start()

    def _run_load(self, path: Path | None, load: _Load[Model]) -> None:
        inode = _find_inode(path)
        try:
            try:
                model = self._load_model(path)
            finally:
                load.outdated = _find_inode(path) not in (inode, None)
            load.future.set_result(model)
        except BaseException as error:
            load.future.set_exception(error)
