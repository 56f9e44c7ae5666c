"""One node's process and data folder, and recorded calls to its API."""

import base64
import http.client
import itertools
import json
import os
import shutil
import signal
import subprocess
import threading
import time
from collections.abc import Callable
from dataclasses import dataclass, field
from pathlib import Path
from urllib.parse import urlencode

from launcher import NodeProcess

from .plan import Json, Member
from .record import Record

CALL_TIMEOUT_S = 60
"""Longer than any wait that the documents allow."""
START_TIMEOUT_S = 30
STOP_TIMEOUT_S = 20
CONNECTION_IDLE_S = 2
METHODS = dict.fromkeys(["patches", "repeat", "orders", "sync", "verify", "receive", "framed"], "POST") | {
    "worklist": "PUT"
}
PATHS = {"deep": "reading", "framed": "reading", "page": "trail", "search": "parts", "repeat": "patches"}
"""The record has a verb of its own for each form of answer."""
call_numbers = itertools.count()


@dataclass(frozen=True)
class Reply:
    status: int = 0
    """0 if there was no answer."""
    text: str = ""

    @property
    def ok(self) -> bool:
        return self.status == 200

    @property
    def json(self) -> Json:
        return dict(json.loads(self.text))

    @property
    def try_again(self) -> bool:
        return self.status in (0, 503)


@dataclass
class Door:
    """The way into one process. A call holds on to it, so it is never booked to a later life of the node."""

    life: int
    api: str
    listen: str | None
    token: str
    idle: list[tuple[float, http.client.HTTPConnection]] = field(default_factory=list)

    def connection(self) -> http.client.HTTPConnection:
        while True:
            try:
                used, connection = self.idle.pop()
            except IndexError:
                return http.client.HTTPConnection(self.api, timeout=CALL_TIMEOUT_S)
            if time.time() - used < CONNECTION_IDLE_S:
                return connection
            connection.close()


def sync_path(path: Path) -> None:
    descriptor = os.open(path, os.O_RDONLY)
    os.fsync(descriptor)
    os.close(descriptor)


class Node:
    """A *life* is one data folder: a wipe or a restore begins the next."""

    def __init__(self, member: Member, binary: Path, keys: Path, data: Path, logs: Path, record: Record) -> None:
        self.member = member
        self.name = member.name
        self.life = 0
        self.flags: list[str] = []
        self.on_start: Callable[[Node], None] = lambda node: None
        self.on_process: Callable[[str, int, str | None], None] = lambda name, pid, listen: None
        """Is told of each process, and of when it begins and ends to listen."""
        self.door: Door | None = None
        self.process: NodeProcess | None = None
        self._binary = binary
        self._keys = keys / member.identity
        self._data = data
        self._log = logs / f"{member.name}.log"
        self._record = record

    @property
    def folder(self) -> Path:
        return self._data / f"{self.name}.{self.life}"

    def make_empty_folder(self) -> None:
        """Durably, so that a power loss cannot take the node's key."""
        unfinished = self._data / f"{self.name}.unfinished"
        unfinished.mkdir(mode=0o700, parents=True, exist_ok=True)
        for file in self._keys.iterdir():
            if file.name == "first-start" and self.life > 0:
                continue
            Path(shutil.copy(file, unfinished)).chmod(0o600)
            sync_path(unfinished / file.name)
        sync_path(unfinished)
        unfinished.rename(self.folder)
        sync_path(self._data)

    def next_life(self, backup_began: float | None = None) -> None:
        """The old folder stays where it is, as evidence. No node reads it again."""
        self.life += 1
        self._record.write("life", node=self.name, life=self.life, backup_began=backup_began)

    def start(self, *options: str) -> None:
        announced = self.folder / "node.json"
        announced.unlink(missing_ok=True)
        self._record.write("start", node=self.name, life=self.life)
        with self._log.open("ab") as log:
            log.write(f"--- life {self.life} starts at {time.time():.3f}\n".encode())
        process = self.process = NodeProcess([self._binary], self.folder, [*self.flags, *options], self._log)
        self.on_process(self.name, process.pid, None)
        threading.Thread(target=self._watch, args=(process,), daemon=True).start()
        if not process.lives_until(announced.exists, START_TIMEOUT_S):
            self._record.write("hang", what=f"{self.name} did not start")
            return
        addresses = json.loads(announced.read_text())
        token = (self.folder / "api-token").read_text().strip()
        self.door = Door(self.life, addresses["api"], addresses["listen"], token)
        self.on_process(self.name, process.pid, addresses["listen"])
        self.on_start(self)

    def _watch(self, process: NodeProcess) -> None:
        code = process.wait()
        if self.process is process:
            self.door = None
            self._record.write("exit", node=self.name, code=code)

    def kill(self) -> None:
        process, self.process, self.door = self.process, None, None
        if process:
            process.crash()
            self._note_end(process)

    def _note_end(self, process: NodeProcess) -> None:
        self._record.write("killed", node=self.name)
        self.on_process(self.name, process.pid, None)

    def stop(self) -> None:
        """Asks the node to stop, as a service manager does."""
        process, self.process, self.door = self.process, None, None
        if process:
            process.terminate()
            try:
                if code := process.wait(STOP_TIMEOUT_S):
                    self._record.write("exit", node=self.name, code=code)
            except subprocess.TimeoutExpired:
                self._record.write("hang", what=f"{self.name} did not stop")
                process.crash()
            self._note_end(process)

    def signal(self, number: signal.Signals) -> None:
        if process := self.process:
            process.send_signal(number)

    def command(self, verb: str, *arguments: str, folder: Path | None = None) -> bool:
        """Runs a `twinlaw` command on this node's folder, or on another, and tells whether it succeeded."""
        began = time.time()
        if not (done := self._run(verb, "--data", str(folder or self.folder), *arguments)):
            return False
        output = done.stdout + done.stderr
        self._record.write("command", node=self.name, verb=verb, began=began, code=done.returncode, output=output)
        return done.returncode == 0

    def rehearse_a_restore(self) -> None:
        """Backs this node up, and restores that to a folder which no node uses."""
        backup, spare = self._data / f"{self.name}.rehearsal", self._data / f"{self.name}.spare"
        if self.command("backup", "--output", str(backup)) and self.command("restore", str(backup), folder=spare):
            shutil.rmtree(backup)
            shutil.rmtree(spare)

    def replay(self, part: str) -> None:
        """Exports a part, replays the file with no node, and asks this node for its reading at that basis."""
        file = self._data / f"{self.name}.export"
        if self.call("export", {"part": part}, save_to=file).ok and (done := self._run("replay", str(file))):
            printed = {"code": done.returncode, "reading": done.stdout, "remarks": done.stderr}
            self._record.write("replay", node=self.name, part=part, **printed)
            if done.returncode == 0:
                self.call("reading", {"part": part, "basis": json.loads(done.stdout)["basis"]})

    def _run(self, verb: str, *arguments: str) -> subprocess.CompletedProcess[str] | None:
        command = [str(self._binary), verb, *arguments]
        try:
            return subprocess.run(command, capture_output=True, text=True, check=False, timeout=CALL_TIMEOUT_S)
        except subprocess.TimeoutExpired:
            self._record.write("hang", what=f"`twinlaw {verb}` at {self.name} did not end")
            return None

    def call(
        self,
        verb: str,
        query: Json | None = None,
        body: Json | list[Json] | bytes | None = None,
        *,
        key: str | None = None,
        sends_key: bool = True,
        life: int | None = None,
        save_to: Path | None = None,
        **notes: object,
    ) -> Reply:
        """Records the call before it is sent. Sends nothing if the node is down, or is no longer in that `life`."""
        door = self.door
        if door is None or life not in (None, door.life):
            return Reply()
        number = f"{self._record.session}-{next(call_numbers)}"
        shown = base64.b64encode(body).decode() if isinstance(body, bytes) else body
        headers = {"Authorization": f"Bearer {door.token}"}
        if key:
            headers |= {"Idempotency-Key": key} if sends_key else {}
            notes["sends_key"] = sends_key
        if isinstance(body, list):
            body = "\n".join(map(json.dumps, body)).encode()
        elif isinstance(body, dict):
            body = json.dumps(body).encode()
        self._record.write(
            "call", id=number, node=self.name, life=door.life, verb=verb, query=query, body=shown, key=key, **notes
        )
        connection = door.connection()
        try:
            path = f"/v1/{PATHS.get(verb, verb)}" + (f"?{urlencode(query)}" if query else "")
            connection.request(METHODS.get(verb, "GET"), path, body, headers)
            response = connection.getresponse()
            content = response.read()
        except (OSError, http.client.HTTPException) as error:
            connection.close()
            self._record.write("answer", id=number, status=0, error=type(error).__name__)
            return Reply()
        answered = time.time()
        if save_to and response.status == 200:
            save_to.write_bytes(content)
            content = b""
        reply = Reply(response.status, content.decode())
        door.idle.append((answered, connection))
        self._record.write("answer", t=answered, id=number, status=reply.status, lines=self._record.intern(reply.text))
        return reply
