# Release b026280d opened folders and links that it could not read

**Found by** a model that tested upgrades.

**How it showed.** It started on an upgraded tablet's folder and showed a cracked part as released. It also linked to a new plant, and failed only at a large shift.

**Cause.** Stored forms and messages had changed under the same numbers.

**Fix.** The log's format is 3, and the peer protocol is 5.

**Test.** `cases/upgrade/earlier_release_refuses_an_upgraded_folder.py`. For that release alone it does not compare the file `reserve`, which has no data and which that release frees whenever it fails to start.

**Cost.** No way back but a backup.
