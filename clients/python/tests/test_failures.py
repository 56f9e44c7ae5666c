"""The client beside plants that die, hang or refuse, and behind a proxy that cuts answers short."""

import fcntl
import json
import shutil
import signal
import subprocess
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from http.client import HTTPConnection
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from typing import Any

import pytest
from launcher import NodeProcess
from test_client import node, twinlaw

from twinlaw import Client, Problem, SomeFailed, Undone, types

HOLD: types.Step = {"kind": "hold", "part": "P", "ref": "H", "text": "crack"}
Answering = Callable[[BaseHTTPRequestHandler, bytes], None]


@contextmanager
def server(answer: Answering) -> Iterator[str]:
    class Handler(BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"

        def do_POST(self) -> None:
            answer(self, self.rfile.read(int(self.headers["Content-Length"] or 0)))
            self.close_connection = True

        def do_GET(self) -> None:
            self.do_POST()

    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as running:
        threading.Thread(target=running.serve_forever, args=(0.01,)).start()
        try:
            yield f"http://127.0.0.1:{running.server_port}"
        finally:
            running.shutdown()


def send(call: BaseHTTPRequestHandler, status: int, headers: dict[str, str], body: bytes) -> None:
    call.send_response(status)
    for name, value in headers.items():
        call.send_header(name, value)
    call.end_headers()
    call.wfile.write(body)


def send_json(call: BaseHTTPRequestHandler, answer: object, status: int = 200, retry_after: str = "") -> None:
    body, kind = json.dumps(answer).encode(), "application/json" if status == 200 else "application/problem+json"
    send(call, status, {"Content-Type": kind, "Content-Length": str(len(body)), "Retry-After": retry_after}, body)


def api_of(data: Path) -> str:
    return str(json.loads((data / "node.json").read_text())["api"])


def proxy(api: str, cut_bytes: int, is_chunked: bool, drops_mark: bool = False) -> Answering:
    """It takes what it got for the whole answer, and frames that soundly."""

    def forward(call: BaseHTTPRequestHandler, body: bytes) -> None:
        upstream = HTTPConnection(api)
        asked = {name: text for name, text in call.headers.items() if not (drops_mark and name == "Twinlaw-End")}
        upstream.request(call.command, call.path, body, asked)
        answer = upstream.getresponse()
        got = answer.read()[: -cut_bytes or None]
        upstream.close()
        headers = {name: text for name, text in answer.getheaders() if name != "transfer-encoding"}
        if is_chunked:
            send(call, 200, headers | {"Transfer-Encoding": "chunked"}, b"%x\r\n%s\r\n0\r\n\r\n" % (len(got), got))
        else:
            send(call, 200, headers | {"Content-Length": str(len(got))}, got)

    return forward


@pytest.fixture(scope="module")
def tablet(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Path]:
    folder = tmp_path_factory.mktemp("site")
    twinlaw(folder, "init fleet")
    with node(folder, "tablet") as client:
        client.record([{"kind": "measure", "part": "P", "characteristic": "bore", "value": "1"}] * 20)
        yield folder / "tablet"


@pytest.mark.parametrize("is_chunked", [False, True])
@pytest.mark.parametrize(("name", "drops_mark"), [("t.csv", False), ("t.parquet", False), ("t.parquet", True)])
def test_a_table_that_a_proxy_cut_never_replaces_a_good_one(
    tablet: Path, tmp_path: Path, name: str, drops_mark: bool, is_chunked: bool
) -> None:
    token, path = (tablet / "api-token").read_text().strip(), tmp_path / name
    twinlaw(tablet, f"table measurements --data . --output {path}")
    good = path.read_bytes()
    with server(proxy(api_of(tablet), 0, is_chunked, drops_mark)) as url:
        Client(url, token).table("measurements", path)
    assert path.read_bytes() == good
    with server(proxy(api_of(tablet), 100, is_chunked, drops_mark)) as url, pytest.raises(ConnectionError, match="cut"):
        Client(url, token).table("measurements", path)
    assert (path.read_bytes(), list(tmp_path.iterdir())) == (good, [path])


@pytest.mark.parametrize("sent", [b"4\r\na,b\n\r\n", b"4\r\na,b\n", b"8\r\na,b\n"])
def test_the_command_keeps_a_good_table_if_its_node_breaks_off(tablet: Path, tmp_path: Path, sent: bytes) -> None:
    def break_off(call: BaseHTTPRequestHandler, _: bytes) -> None:
        if call.path != "/v1/table":
            return send_json(call, {})
        return send(call, 200, {"Transfer-Encoding": "chunked", "Twinlaw-Frontier": "0" * 64}, sent)

    data, path = tmp_path / "data", tmp_path / "t.csv"
    shutil.copytree(tablet, data, ignore=shutil.ignore_patterns("store", ".node-at-*"))
    path.write_text("good")
    with server(break_off) as url, (data / "node.json").open("r+") as sign:
        running = json.load(sign) | {"api": url.removeprefix("http://")}
        (data / "node.json").write_text(json.dumps(running))
        fcntl.flock(sign, fcntl.LOCK_EX)
        with pytest.raises(subprocess.CalledProcessError) as raised:
            twinlaw(tmp_path, "table measurements --data data --output t.csv")
    assert b"the table is not whole" in raised.value.stderr
    assert path.read_text() == "good"


def test_an_export_is_saved_and_replays(tablet: Path, tmp_path: Path) -> None:
    client = Client.for_folder(tablet)
    client.export("P", tmp_path / "P.export")
    fleet = json.loads(client.call("GET", "/v1/status"))["fleet"]
    assert json.loads(twinlaw(tmp_path, f"replay P.export --fleet {fleet} --json"))["entries"] == 20
    with pytest.raises(Problem, match="no-such-part"):
        client.export("typo", tmp_path / "typo.export")
    assert [it.name for it in tmp_path.iterdir()] == ["P.export"]


def scripted(calls: list[tuple[str, Any]], name: str, *answers: tuple[int, object]) -> Answering:
    """Gives these answers in turn, and then the last one for ever."""
    left = list(answers)

    def answer(call: BaseHTTPRequestHandler, body: bytes) -> None:
        calls.append((name, body))
        status, said = left.pop(0) if len(left) > 1 else left[0]
        send_json(call, said, status, "7" if status == 503 else "")

    return answer


ACCEPTED = (200, {"verdict": "accepted"})
STOPPING = (503, {"code": "stopping", "detail": "the node is stopping"})


@pytest.fixture
def waits(monkeypatch: pytest.MonkeyPatch) -> list[float]:
    """Time passes only while the client sleeps."""
    slept: list[float] = []
    monkeypatch.setattr(time, "sleep", lambda seconds: slept.extend([seconds] if seconds else []))
    monkeypatch.setattr(time, "monotonic", lambda: sum(slept))
    return slept


def test_an_order_goes_round_under_its_key_and_waits_as_long_as_each_plant_says(waits: list[float]) -> None:
    calls: list[tuple[str, Any]] = []
    with server(scripted(calls, "a", STOPPING)) as a, server(scripted(calls, "b", STOPPING, ACCEPTED)) as b:
        client = Client([a, b], "token")
        for _ in range(2):
            assert client.order(iter([HOLD]), key="k", by="q")["verdict"] == "accepted"
        assert ([name for name, _ in calls], waits) == (list("ababb"), [7])
        assert len({body for _, body in calls}) == 1
        with pytest.raises(Problem, match="stopping"):
            Client([a], "token", retry_s=20).order([HOLD], key="k", by="q")
        assert waits == [7] * 3


def holds(*keys: str) -> list[types.Order]:
    return [{"key": key, "by": "q", "steps": [HOLD | {"part": key}]} for key in keys]


def streaming(calls: list[list[str]], *answers: object) -> Answering:
    """Gives these answers to the first lines, and then breaks off."""

    def answer(call: BaseHTTPRequestHandler, body: bytes) -> None:
        calls.append([json.loads(line)["key"] for line in body.splitlines()])
        lines = "".join(json.dumps(it) + "\n" for it in answers).encode() + b'{"line":'
        send(call, 200, {"Transfer-Encoding": "chunked"}, b"%x\r\n%s\r\n" % (len(lines), lines))

    return answer


def test_only_the_orders_that_one_plant_has_not_settled_go_to_the_next() -> None:
    calls: list[list[str]] = []
    counts: list[int] = []
    first, second = ({"receipt": {"verdict": verdict}} for verdict in ["rejected", "accepted"])
    busy, bad = ({"problem": {"status": status, "code": "code", "detail": "so"}} for status in [503, 400])
    with (
        server(streaming(calls, first, busy, bad, first)) as a,
        server(streaming(calls, second, second)) as b,
        pytest.raises(SomeFailed, match=r"1 of 5 .* index 2") as raised,
    ):
        Client([a, b], "token").orders(iter(holds(*"vwxyz")), progress=counts.append)
    verdicts = [it["verdict"] for it in raised.value.outcomes if not isinstance(it, Exception)]
    assert (calls, counts) == ([list("vwxyz"), list("wz")], [1, 2, 3, 4, 5])
    assert verdicts == ["rejected", "accepted", "rejected", "accepted"]


def test_orders_go_singly_to_a_plant_that_takes_no_streams_and_none_passes_a_refused_one(waits: list[float]) -> None:
    calls: list[tuple[str, Any]] = []
    unknown = (404, {"code": "no-such-call", "detail": "there is no such call"})
    with server(scripted(calls, "a", unknown, ACCEPTED, STOPPING, unknown, ACCEPTED)) as a:
        assert len(Client([a], "token").orders(holds(*"xyz"))) == 3
    sent = ["".join(json.loads(line)["key"] for line in body.splitlines()) for _, body in calls]
    assert (sent, waits) == (["xyz", "x", "y", "yz", "y", "z"], [7])


def test_many_orders_reach_a_real_plant_in_several_batches(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr("twinlaw.batches.BATCH_BYTES", 10_000)
    twinlaw(tmp_path, "init fleet")
    with node(tmp_path, "plant") as plant:
        parts = [f"SN-{number}" for number in range(500)]
        assert [list(answer["bases"]) for answer in plant.orders(holds(*parts))] == [[part] for part in parts]
        plant.order([{"kind": "lift", "part": "SN-7", "hold": "H"}], key="lift", by="q")
        with pytest.raises(SomeFailed, match=r"1 of 500 .* index 7: .* lifted"):
            plant.orders(holds(*parts))


def test_only_what_is_safe_to_repeat_is_repeated(waits: list[float]) -> None:
    calls: list[tuple[str, Any]] = []
    note: types.Patch = {"kind": "note", "part": "P", "text": "seen"}
    with server(scripted(calls, "a", STOPPING, STOPPING, (200, {}))) as a, server(scripted(calls, "b", ACCEPTED)) as b:
        with pytest.raises(Problem, match="stopping"):
            Client([a, b], "token").record([note])
        Client([a, b], "token").record([note], key="k")
    assert ([name for name, _ in calls], waits) == (list("aaa"), [7])


@pytest.mark.parametrize("unsure", [False, True])
def test_another_plant_is_asked_only_if_the_first_cannot_tell_whether_a_repeat_holds(unsure: bool) -> None:
    calls: list[tuple[str, Any]] = []
    undone = (200, {"verdict": "accepted", "undone": ["so"], "unsure": unsure})
    with server(scripted(calls, "a", undone)) as a, server(scripted(calls, "b", ACCEPTED)) as b, ExitStack() as stack:
        if not unsure:
            stack.enter_context(pytest.raises(Undone))
        Client([a, b], "token").order([HOLD], key="k", by="q")
    assert len(calls) == 1 + unsure


@pytest.mark.parametrize("fate", [signal.SIGTERM, signal.SIGKILL, signal.SIGSTOP])
def test_one_token_serves_all_plants_and_the_client_leaves_one_that_is_gone(tmp_path: Path, fate: int) -> None:
    names = ["lyon", "graz", "porto"]
    twinlaw(tmp_path, "init fleet")
    for name in names:
        twinlaw(tmp_path, f"enrol fleet --role plant --name {name} --data {name}")
    token = twinlaw(tmp_path, "token add --data lyon erp").strip()
    with ExitStack() as stack:
        options, processes = ["--listen", "127.0.0.1:0"], []
        for name in names:
            if name != "lyon":
                shutil.copytree(tmp_path / "lyon/tokens", tmp_path / name / "tokens")
            process = stack.enter_context(NodeProcess(["twinlaw"], tmp_path / name, options, tmp_path / f"{name}.log"))
            stack.callback(process.kill)
            processes.append(process)
            twinlaw(tmp_path, f"status --data {name} --wait 60")
            if name == "lyon":
                twinlaw(tmp_path, "found --data lyon")
            options = [*options, "--peer", json.loads((tmp_path / name / "node.json").read_text())["listen"]]
        client = Client([f"http://{api_of(tmp_path / name)}" for name in names], token)
        first = client.order([HOLD], key="first", by="q", min_copies=3)
        cursor = client.changes("now")["cursor"]
        processes[0].send_signal(fate)
        if fate != signal.SIGSTOP:
            processes[0].wait()
        assert client.order([HOLD], key="first", by="q")["tick"] == first["tick"]
        assert client.status()["name"] == "graz"
        assert client.parts()["parts"] == [{"part": "P", "status": "held"}]
        client.order([HOLD | {"part": "Q"}], key="second", by="q")
        # The cursor holds at another plant only if their logs agree up to it.
        try:
            assert "Q" in [change["part"] for change in client.changes(cursor)["changes"]]
        except Problem as problem:
            assert problem.code == "stale-cursor"
