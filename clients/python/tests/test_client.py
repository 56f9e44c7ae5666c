"""The client against real nodes. `twinlaw` must be on the PATH."""

import fcntl
import json
import pickle
import socket
import ssl
import subprocess
import sys
import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager
from datetime import UTC, datetime, timedelta
from pathlib import Path

import pytest
from launcher import NodeProcess

from twinlaw import Client, Problem, Undone, types

PART = "PN 1/Größe&más"


def twinlaw(folder: Path, line: str) -> str:
    return subprocess.run(["twinlaw", *line.split()], cwd=folder, check=True, capture_output=True).stdout.decode()


@contextmanager
def node(folder: Path, role: str, *options: str) -> Iterator[Client]:
    twinlaw(folder, f"enrol fleet --role {role} --name {role} --data {role}")
    options = ("--listen", "127.0.0.1:0", *options)
    with NodeProcess(["twinlaw"], folder / role, options, folder / f"{role}.log") as process:
        try:
            twinlaw(folder, f"status --data {role} --wait 60")
            if role == "plant":
                twinlaw(folder, "found --data plant")
            yield Client.for_folder(folder / role)
        finally:
            process.kill()


@pytest.fixture
def site(tmp_path: Path) -> Path:
    twinlaw(tmp_path, "init fleet")
    return tmp_path


def test_a_failure_blocks_a_release_and_each_answer_has_its_type(site: Path) -> None:
    with node(site, "plant") as plant, node(site, "tablet") as tablet:
        plan: list[types.Characteristic] = [{"characteristic": "bore", "lower": "9.9", "upper": "10.1"}]
        revise: types.Step = {"kind": "revise", "part": PART, "revision": "A", "characteristics": plan}
        revised = plant.order([revise], key="k1", by="quality")
        cursor = plant.changes("now")["cursor"]
        tablet.follow(PART, "other")
        tablet.unfollow("other")
        failing: types.Patch = {"kind": "measure", "part": PART, "characteristic": "bore", "value": "10.20"}
        recorded = tablet.record([failing], key="schicht-ü")
        assert tablet.record([failing], key="schicht-ü")["repeated"]
        synced = tablet.sync(json.loads((site / "plant/node.json").read_text())["listen"])

        changes = plant.changes(cursor, wait_ms=30_000)
        assert [(change["part"], change["status"]) for change in changes["changes"]] == [(PART, "nonconforming")]
        listing, uses = plant.parts("nonconforming", "held", prefix=PART), plant.uses(PART)
        assert listing["parts"] == [{"part": PART, "status": "nonconforming"}]
        assert uses["parts"] == [{"part": PART, "status": "nonconforming", "installed_in": []}]
        reading = tablet.reading(PART)
        assert plant.reading(PART, basis=reading["basis"]) == reading
        rejected = plant.order([{"kind": "release", "part": PART}], key="k2", by="quality")
        assert (rejected["verdict"], rejected["blocked_by"]) == ("rejected", recorded["ids"])
        kinds = [entry["kind"] for entry in plant.trail(PART, basis=revised["bases"][PART])]
        assert kinds == ["submission", "receipt"]
        assert [value["id"] for value in plant.values(PART)] == recorded["ids"]

        assert types.Status.__required_keys__ <= set(plant.status())
        assert types.Finding.__required_keys__ <= set(reading["open_findings"][0])
        assert types.Recorded.__required_keys__ == set(recorded)
        assert types.OrderAnswer.__required_keys__ == set(rejected)
        assert types.Synced.__required_keys__ == set(synced)
        left_out = {"fields", "fields_left_out", "mismatched", "stamps"}
        assert set(types.Reading.__annotations__) - left_out == set(reading)
        assert set(types.Measured.__annotations__) - {"incomplete", "fields"} == set(reading["measurements"]["bore"])

        plant.order(
            [{"kind": "void", "part": PART, "measurements": recorded["ids"], "text": "-"}], key="k3", by="quality"
        )
        tablet.record(
            [
                {
                    "kind": "measure",
                    "part": PART,
                    "characteristic": "bore",
                    "value": "10",
                    "sample": "2",
                    "fields": {"lot": "7"},
                }
            ]
        )
        tablet.sync(json.loads((site / "plant/node.json").read_text())["listen"])
        assert set(types.Measured.__annotations__) == set(tablet.reading(PART)["measurements"]["bore"])


def test_a_repeated_release_of_an_escape_raises(site: Path) -> None:
    with node(site, "plant") as plant:
        revise: types.Step = {"kind": "revise", "part": PART, "revision": "A", "characteristics": []}
        steps: list[types.Step] = [revise, {"kind": "release", "part": PART}]
        first, second = (plant.order(steps, key="ship", by="quality") for _ in range(2))
        assert (first["verdict"], second["tick"]) == ("accepted", first["tick"])
        plant.order([{"kind": "hold", "part": PART, "ref": "H", "text": "crack"}], key="hold", by="quality")
        with pytest.raises(Undone, match="now reads escape") as raised:
            plant.order(steps, key="ship", by="quality")
        assert pickle.loads(pickle.dumps(raised.value)).answer["tick"] == first["tick"]


def test_a_file_is_loaded_once_and_its_correction_needs_a_mode(site: Path) -> None:
    sheet = site / "sheet.csv"
    with node(site, "tablet") as tablet:
        sheet.write_text("Char;Ist\nbore;10,01\n")
        options: types.FileOptions = {"part": PART, "columns": ["value=Ist"], "decimal": "comma"}
        loaded = tablet.load(sheet, **options)
        assert types.Loaded.__required_keys__ == set(loaded)
        assert tablet.load(sheet, **options)["repeated"]

        sheet.write_text("Char;Ist\nbore;10,03\n")
        with pytest.raises(Problem, match="may-be-recorded"):
            tablet.load(sheet, **options)
        assert tablet.load(sheet, mode="replace", **options)["withdrawn"] == loaded["ids"]
        assert [tablet.load(sheet, mode="again", key="k", **options)["repeated"] for _ in range(2)] == [False, True]
        bore = tablet.reading(PART)["measurements"]["bore"]
        assert (bore["count"], bore["min"]) == (2, "10.03")


def test_a_refusal_gives_the_options_to_save(site: Path) -> None:
    sheet, saved = site / "odd.csv", site / "odd.options"
    sheet.write_text("Serial,Char,Value,Foo,Bar\nO,bore,10.01,x1,y2\n")
    with node(site, "tablet") as tablet:
        with pytest.raises(Problem, match="all the options") as refusal:
            tablet.load(sheet)
        saved.write_text(refusal.value.detail.partition("\n")[2])
        assert len(tablet.load(sheet, options_file=saved)["ids"]) == 1


def test_a_kept_file_comes_back_whole(site: Path) -> None:
    sheet = site / "kept.csv"
    sheet.write_bytes(b"Serial,Char,Value\r\nK,bore,10.01\r\n")
    with node(site, "tablet") as tablet:
        ids = tablet.load(sheet, decimal="point")["ids"]
        [load] = tablet.originals("K")
        assert types.Original.__required_keys__ == set(load)
        assert (load["name"], load["options"], load["ids"]) == ("kept.csv", "--decimal point", ids)
        with pytest.raises(LookupError, match="keep"):
            tablet.original(load)
        assert tablet.load(sheet, decimal="point", keep=True)["kept"]
        assert tablet.original(tablet.originals("K")[0]) == sheet.read_bytes()


@pytest.mark.parametrize("zone", ["ODD-9:15", "WIN0SUM-0:15,M3.5.0,M10.5.0"])
def test_local_times_need_their_offset_if_the_tablet_is_in_another_zone(site: Path, zone: str) -> None:
    sheet = site / "timed.csv"
    sheet.write_text("Serial,Char,Value,Date\nZ,bore,10.01,2026-03-02 08:00\n")
    with node(site, "tablet") as tablet:
        try:
            with pytest.MonkeyPatch.context() as patch:
                patch.setenv("TZ", zone)
                time.tzset()
                with pytest.raises(Problem, match="utc-offset"):
                    tablet.load(sheet)
                assert tablet.load(sheet, utc_offset="+09:15")["ids"]
        finally:
            time.tzset()


def test_a_part_is_read_and_exported_as_plants_knew_it(site: Path) -> None:
    with node(site, "plant") as plant, node(site, "tablet") as tablet:
        plant.order([{"kind": "revise", "part": "D", "revision": "A", "characteristics": []}], key="d", by="ana")
        then = plant.trail("D")[-1]["at"]
        while datetime.now(UTC) <= datetime.fromisoformat(then) + timedelta(milliseconds=1):
            time.sleep(0.001)
        plant.order([{"kind": "hold", "part": "D", "ref": "H", "text": "later"}], key="e", by="ana")
        assert [plant.reading("D", known_at=at)["status"] for at in (then, None)] == ["in-work", "held"]
        plant.export("D", site / "d.export", known_at=then)
        assert json.loads(twinlaw(site, "replay d.export"))["status"] == "in-work"
        tablet.follow("D")
        tablet.sync(json.loads((site / "plant/node.json").read_text())["listen"])
        tablet.record([{"kind": "note", "part": "D", "text": "unsent"}])
        with pytest.warns(UserWarning, match="1 entries .* undated"):
            tablet.reading("D", known_at=datetime.now(UTC).isoformat())


def test_a_recall_is_listed_until_and_after_its_end(site: Path) -> None:
    with node(site, "plant") as plant:
        assert plant.recall("G-3", key="r", by="ana", text="dropped")["verdict"] == "accepted"
        [recall] = plant.recalls()
        assert (recall["gauge"], recall["ended"]) == ("G-3", None)
        assert types.Recall.__required_keys__ == set(recall)
        assert plant.end_recall("G-3", key="e", by="ana", text="calibrated")["verdict"] == "accepted"
        assert plant.recalls()[0]["ended"] is not None
        of_end = plant.resolve_recall(recall["id"], ended="2027-01-01T00:00:00Z", key="x", by="ana", text="log")
        of_part = plant.resolve(PART, "after", key="y", by="ana", text="asked")
        assert [of_end["reason"], of_part["reason"]] == ["nothing-in-doubt"] * 2


def test_a_tablet_that_follows_everything_is_asked_about_parts_that_it_never_listed(site: Path) -> None:
    with node(site, "plant") as plant, node(site, "tablet") as tablet:
        address = json.loads((site / "plant/node.json").read_text())["listen"]
        holds: list[types.Step] = [{"kind": "hold", "part": part, "ref": "H", "text": "-"} for part in ("A", PART)]
        plant.order(holds, key="k", by="quality")
        tablet.follow("A")
        tablet.sync(address)
        tablet.call("PUT", "/v1/worklist", b'{"all": true}')
        tablet.sync(address)
        assert tablet.parts("held")["parts"] == [{"part": "A", "status": "held"}, {"part": PART, "status": "held"}]
        assert (tablet.reading(PART), tablet.uses(PART)) == (plant.reading(PART), plant.uses(PART))


def test_a_node_with_no_room_for_its_file_is_found_by_its_sign_while_that_is_locked(site: Path) -> None:
    folder = site / "tablet"
    with node(site, "tablet") as tablet:
        sign = folder / f".node-at-{json.loads((folder / 'node.json').read_text())['api']}"
        (folder / "node.json").unlink()
        # As a node on a full disk leaves it: a second name for its enrolment.
        sign.hardlink_to(folder / "enrolment")
        with sign.open() as held:
            fcntl.flock(held, fcntl.LOCK_EX)
            assert Client.for_folder(folder).status()["name"] == tablet.status()["name"]
        with pytest.raises(ConnectionError, match="no node is running"):
            Client.for_folder(folder)


def test_errors_carry_their_code(site: Path) -> None:
    with node(site, "tablet") as tablet, pytest.raises(Problem) as raised:
        tablet.photo("0" * 64)
    assert (raised.value.status, raised.value.code) == (404, "no-such-photo")
    with pytest.raises(ConnectionError, match="no node is running"):
        Client.for_folder(site / "tablet")


def test_the_api_speaks_tls_with_the_certificate_that_it_is_given(site: Path) -> None:
    make = "openssl req -x509 -newkey rsa:2048 -nodes -keyout key.pem -out cert.pem -subj /CN=plant"
    subprocess.run([*make.split(), "-addext", "subjectAltName=IP:127.0.0.1"], cwd=site, check=True, capture_output=True)
    with node(site, "plant", "--api-cert", str(site / "cert.pem"), "--api-key", str(site / "key.pem")):
        url = "https://" + json.loads((site / "plant/node.json").read_text())["api"]
        token = (site / "plant/api-token").read_text().strip()
        assert Client(url, token, tls=ssl.create_default_context(cafile=site / "cert.pem")).status()["ready"]
        with pytest.raises(ssl.SSLCertVerificationError):
            Client(url, token).status()


@pytest.mark.parametrize("rest", [b"", b"\r\n{}\n", b"Content-Length: 6\r\n\r\n{}\n"])
@pytest.mark.parametrize("is_table", [False, True])
def test_an_answer_that_may_be_cut_is_an_error(rest: bytes, is_table: bool, tmp_path: Path) -> None:
    with socket.create_server(("127.0.0.1", 0)) as server:

        def answer() -> None:
            with server.accept()[0] as connection:
                connection.sendall(b"HTTP/1.0 200 OK\r\n" + rest)
                connection.shutdown(socket.SHUT_WR)
                while connection.recv(4096):
                    pass

        threading.Thread(target=answer).start()
        client = Client(f"http://127.0.0.1:{server.getsockname()[1]}", "token")
        with pytest.raises(ConnectionError, match="cut short"):
            _ = client.table("findings", tmp_path / "findings.csv") if is_table else client.trail(PART)
        assert not list(tmp_path.iterdir())


def test_a_problem_can_pass_between_processes() -> None:
    problem = Problem(503, "busy", "try again", 2)
    assert vars(pickle.loads(pickle.dumps(problem))) == vars(problem)


def test_the_client_imports_without_fcntl() -> None:
    program = f"import sys; sys.path = {sys.path!r}; sys.modules['fcntl'] = None; import twinlaw"
    subprocess.run([sys.executable, "-c", program], check=True)


def test_no_node_runs_where_there_is_no_fcntl(monkeypatch: pytest.MonkeyPatch, tmp_path: Path) -> None:
    monkeypatch.setitem(sys.modules, "fcntl", None)
    with pytest.raises(ConnectionError, match="URL"):
        Client.for_folder(tmp_path)


def test_the_reading_of_a_stale_part_comes_with_a_warning(site: Path) -> None:
    with node(site, "tablet") as tablet:
        tablet.record([{"kind": "note", "part": PART, "text": "seen"}])
        with pytest.warns(UserWarning, match="is stale"):
            tablet.reading(PART)


def test_a_badge_that_openssl_opens_stamps_at_a_tablet_and_at_a_plant(site: Path) -> None:
    def sign(digest: bytes) -> bytes:
        (site / "digest").write_bytes(digest)
        line = "openssl pkeyutl -sign -rawin -in digest -inkey secret.pem -passin file:passphrase"
        return subprocess.run(line.split(), cwd=site, check=True, capture_output=True).stdout

    with node(site, "plant") as plant, node(site, "tablet") as tablet:
        (site / "passphrase").write_text("correct horse\n")
        twinlaw(site, "badge ana.badge --passphrase-file passphrase")
        twinlaw(site, "grant --data plant ana.badge --fleet fleet --person Ana --role inspector --until 2100-01-01")
        badge = json.loads((site / "ana.badge").read_text())
        (site / "secret.pem").write_text(badge["secret"])
        needs: types.Needs = {"release": ["inspector"], "dispose": [], "revise": ["engineer"]}
        peer = json.loads((site / "plant/node.json").read_text())["listen"]
        for part, client in ((PART, tablet), ("other", plant)):
            revise: types.Step = {"kind": "revise", "part": part, "revision": "A", "characteristics": []}
            plant.order([revise | {"needs": needs}], key=f"plan {part}", by="quality")
            tablet.follow(part)
            tablet.sync(peer)
            release: types.Step = {"kind": "release", "part": part}
            assert plant.order([release], key=f"early {part}", by="quality")["reason"] == "missing-stamp"
            client.stamp(client.to_sign([release], credential=badge["credential"], role="inspector"), sign, by="Ana")
            assert [(it["state"], it["stamps"][0]["person"]) for it in client.needs(part)] == [("met", "Ana")]
            tablet.sync(peer)
            assert plant.order([release], key=f"ship {part}", by="quality")["verdict"] == "accepted"
        plant.withdraw(badge["key"], key="lost", by="quality", text="the badge is lost")
        assert [(it["person"], it["withdrawn"]) for it in plant.people()] == [("Ana", True)]
        assert [it["state"] for it in plant.needs(PART)] == ["withdrawn"]
