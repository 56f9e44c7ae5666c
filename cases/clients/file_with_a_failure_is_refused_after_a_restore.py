"""An undated file with a failure is refused when it is loaded again after a restore.

Promise K16, rank 2. The backup is older than the first load. The tablet fetches the file's patches, but not the key of its text.

Right: the file is known as recorded. With CONTROL=1 the tablet is not restored.
"""

import shutil

from _bench import CONTROL, load, record

import sheets

LOG = "Serial,Char,Result\nS1,leak,FAIL\n"


def case(shop: sheets.Shop) -> None:
    backup = shop.fleet.root / "backup"
    sheets.command("backup", "--data", shop.tablet.data, "--output", backup)
    load(shop, "log.csv", LOG)
    if not CONTROL:
        shop.tablet.kill()
        shutil.rmtree(shop.tablet.data)
        sheets.command("restore", backup, "--data", shop.tablet.data)
        shop.tablet.start()
        shop.sync()
    refused = record(shop, "log.csv", LOG)
    sheets.expect(not refused, f"the very same file is refused: {refused}")


sheets.run(case)
