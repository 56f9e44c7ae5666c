"""spec/files.md: each load that saves a row leaves one note that names its file, and a kept file lasts like a photo."""

from check_saved import photo
from checking import Judge, place


def originals(judge: Judge) -> None:
    firsts = set[str]()
    for load in judge.record.of("file-load"):
        lane = judge.lanes[load["part"]]
        notes = [
            it
            for it in lane.lines
            if it["kind"] == "note" and it.get("fields", {}).get("file_name") == load["file_name"]
        ]
        new = [id_ for id_ in load["ids"] if id_ in lane.index and id_ not in firsts]
        firsts.update(load["ids"])
        is_due = any(lane.lines[lane.index[id_]]["kind"] == "measure" and not lane.is_piece(id_) for id_ in new)
        is_right = is_due <= len(notes) <= 1 and all(it["fields"]["file_sha256"] == load["file_sha256"] for it in notes)
        is_right = is_right and all(it.get("attachment", {}).get("photo") == load["photo"] for it in notes)
        judge.demand("a load names its file", is_right, f"{place(load)} has the notes {notes}")
        if notes and load["photo"] and load["code"] == 200:
            photo(judge, load, load | {"source": load["file_name"]})
