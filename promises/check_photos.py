"""spec/photos.md: photos that only two sites and the archives hold. `check_saved.photo` judges each acknowledged one."""

from checking import Judge, place


def reads(judge: Judge) -> None:
    for read in judge.record.answered("photo"):
        judge.demand("a photo has its bytes", read["sha"] == read["photo"], f"{place(read)}: {read['photo']}")


def archived(judge: Judge) -> None:
    """No lost disk excuses the loss of a photo that a plant has called archived, and no plant that has caught up denies it."""
    since = {photo: call["t1"] for call in judge.record.of("photos-archived") for photo in call["photos"]}
    for plant in judge.finals("plant"):
        for photo in since.keys() & plant["photos"].keys():
            judge.demand("an archived photo stays", plant["photos"][photo] == photo, f"{plant['node']} lacks {photo}")
    for read in (it for it in judge.record.of("photo") if it["code"] and it["photo"] in since):
        if since[read["photo"]] < read["t0"]:
            judge.demand("an archived photo is not denied", read["code"] != 404, f"{place(read)}: {read['photo']}")


def endings(judge: Judge) -> None:
    for status in (status for status in judge.rest["statuses"] if status.get("archive")):
        held = status.get("photos_unarchived")
        judge.demand("plants let go of photos", held == 0, f"{status['node']} ends with the files of {held} photos")
    for folder in judge.record.of("photo-folder"):
        lacked = {photo for photo, digest in judge.finals("plant")[0]["photos"].items() if digest} - set(
            folder["sound"]
        )
        judge.demand("each archive has each photo", not lacked, f"{folder['place']} lacks {sorted(lacked)[:2]}")
