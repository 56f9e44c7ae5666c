"""The command line. contributing/faults.md has examples."""

import argparse
import random
import signal
import sys
from pathlib import Path

from .faults import CUTS, KINDS, draw_faults
from .host import Host, Places, make_keys
from .plan import Shape
from .play import play
from .themes import THEMES, theme_faults


def fault_kinds(text: str) -> list[str]:
    kinds = [] if text == "none" else list(KINDS) if text == "all" else text.split(",")
    if unknown := set(kinds) - set(KINDS):
        raise argparse.ArgumentTypeError(f"{', '.join(unknown)} is not among {', '.join(KINDS)}")
    return kinds


def parse() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python3 -m runner", description="Runs a fleet under load and faults.")
    commands = parser.add_subparsers(dest="command", required=True)
    local = commands.add_parser("local", help="a whole fleet on loopback, with every kind of fault")
    keys = commands.add_parser("keys", help="draw and enrol a fleet for several hosts")
    host = commands.add_parser("host", help="one host's share; give it again after a power loss")
    for command in (local, keys, host):
        command.add_argument("--binary", type=Path, required=True, help="the twinlaw program")
    for command in (local, keys):
        command.add_argument("--seed", type=int, required=True)
        command.add_argument("--seconds", type=float, default=25, help="how long the load lasts")
        command.add_argument("--plants", type=int, help="on each host; this and the next three default to a draw")
        command.add_argument("--tablets", type=int, help="on each host")
        command.add_argument("--order-rate", type=int, help="scheduled orders a second, in all")
        command.add_argument("--big-shift", type=int, help="patches in a big shift")
        command.add_argument("--busy-parts", type=int, default=24, help="parts that all share; at least 3")
    for command in (local, host):
        command.add_argument("--faults", type=fault_kinds, help=f"all, none, or some of {','.join(KINDS)}")
        command.add_argument("--gap-s", type=float, help="the mean time between faults")
        command.add_argument("--patience-s", type=float, default=60, help="for each step of converging")
    local.add_argument("--without", type=fault_kinds, default=[], help="kinds of fault to leave out of the draw")
    local.add_argument("--theme", choices=THEMES, help="it sets the fleet and the load, and adds faults of its own")
    local.add_argument("--output", type=Path, required=True, help="a new folder for keys/, data/ and record/")
    keys.add_argument("--hosts", required=True, help="the hosts' names, with commas")
    keys.add_argument("--output", type=Path, required=True, help="a new folder, to be copied to every host")
    host.add_argument("--keys", type=Path, required=True, help="the folder that `keys` made")
    host.add_argument("--index", type=int, required=True, help="this host's place in the list, from 0")
    host.add_argument("--start", type=float, required=True, help="seconds since 1970; the same on every host")
    host.add_argument("--data", type=Path, required=True, help="for the nodes' folders")
    host.add_argument("--record", type=Path, required=True, help="for the record and logs; it must outlive faults")
    host.add_argument("--first-port", type=int, default=7500)
    arguments = parser.parse_args()
    if arguments.command == "host" and set(arguments.faults or ()) & set(CUTS):
        parser.error("between hosts there are no proxies: cut the network from outside")
    return arguments


def draw_shape(arguments: argparse.Namespace, hosts: tuple[str, ...]) -> Shape:
    draw = random.Random(f"{arguments.seed}/shape")
    plants, tablets = (draw.randint(2, 6), draw.randint(3, 9)) if len(hosts) == 1 else (1, 3)
    rate, big_shift = draw.choice([10, 40, 120]), draw.choice([3000, 3000, 12_000, 50_000])
    return Shape(
        arguments.seed,
        arguments.seconds,
        hosts,
        arguments.plants or plants,
        arguments.tablets or tablets,
        arguments.order_rate or rate,
        arguments.big_shift or big_shift,
        max(3, arguments.busy_parts),
    )


def main() -> None:
    arguments = parse()
    signal.signal(signal.SIGTERM, lambda number, frame: sys.exit(1))
    # Each thread that waits for the interpreter wakes this often. At the default, a thousand of them bring it to a halt.
    sys.setswitchinterval(0.05)
    binary = arguments.binary.resolve()
    if arguments.command == "keys":
        make_keys(draw_shape(arguments, tuple(arguments.hosts.split(","))), binary, arguments.output)
    elif arguments.command == "host":
        places = Places(binary, arguments.keys, arguments.data, arguments.record)
        host = Host(places, arguments.index, arguments.first_port)
        play(
            host,
            arguments.start,
            draw_faults(host, arguments.faults or [], arguments.gap_s or 10),
            arguments.patience_s,
        )
    else:
        places = Places(binary, arguments.output / "keys", arguments.output / "data", arguments.output / "record")
        shape, theme = draw_shape(arguments, ("127.0.0.1",)), THEMES.get(arguments.theme)
        make_keys(theme.reshape(shape, shape.random("reshape")) if theme else shape, binary, places.keys)
        # A few kinds at a time reach states that all kinds together would keep interrupting.
        draw = random.Random(f"{arguments.seed}/mix")
        kinds, gap_s = draw.sample(KINDS, draw.choice([2, 4, 7, len(KINDS)])), draw.choice([0.5, 1.2, 3])
        kinds, gap_s = (list(theme.kinds), theme.gap_s) if theme else (kinds, gap_s)
        kinds = kinds if arguments.faults is None else arguments.faults
        kinds = [kind for kind in kinds if kind not in arguments.without]
        host = Host(places, 0, None)
        faults = theme_faults(host, theme) if theme else []
        play(host, None, faults + draw_faults(host, kinds, arguments.gap_s or gap_s), arguments.patience_s)


main()
