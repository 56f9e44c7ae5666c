# The sample unit under a real systemd

The unit had only been read against systemd's manual. It was then run in a virtual machine with Debian 12 and systemd 252, installed by the commands in the guide.

| step | result |
| --- | --- |
| `systemd-analyze verify` | No remarks |
| Start, an order, SIGKILL, `systemctl stop`, a reboot | It came back each time with the order, and stopped with exit code 0. |
| A backup into `/var/backups/twinlaw`, and a restore from it as root | Both worked. systemd gave the restored folder to the node's user. |
| A backup into `/tmp`, `/var/tmp`, `/run` or `/root` | Refused, with the path and the cause |
| `--api` in `TWINLAW_OPTIONS` | It took the place of the unit's own. |
| A start on a full disk | It was tried again every second, and the plant served as soon as there was room. |

The full disk showed one fault. With `PrivateDevices=yes`, systemd itself failed before it ran the node, since it builds the private `/dev` in `/tmp`. A tablet keeps room to deliver from
a full disk, and could never have used it. `DevicePolicy=closed` needs no room. With it the node was run, and a plant then exited by itself until there was room. A tablet was not tried.
