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
        # Until it has the decree, a plant knows only the photos that its history cites.
        if max(since[read["photo"]], judge.finalised_by) < read["t0"]:
            judge.demand("an archived photo is not denied", read["code"] != 404, f"{place(read)}: {read['photo']}")


def endings(judge: Judge) -> None:
    for status in (status for status in judge.rest["statuses"] if status.get("archive")):
        held = status.get("photos_unarchived")
        judge.demand("plants let go of photos", held == 0, f"{status['node']} ends with the files of {held} photos")
    # One from before the decree may be in an era instead, which `archives are whole` judges.
    early = [it for it in judge.record.of("record") + judge.record.of("file-load") if it["t0"] < judge.finalised_by]
    logged = {patch.get("photo") for call in early for patch in call.get("patches", [call])}
    logged -= {photo for call in judge.record.of("photos-archived") for photo in call["photos"]}
    for folder in judge.record.of("photo-folder"):
        due = {photo for photo, digest in judge.finals("plant")[0]["photos"].items() if digest} - logged
        lacked = due - set(folder["sound"])
        judge.demand("each archive has each photo", not lacked, f"{folder['place']} lacks {sorted(lacked)[:2]}")
