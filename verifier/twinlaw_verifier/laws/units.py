"""Which units differ: laws.md, "Measurements"."""

_SPELLINGS = [
    "mm millimeter millimeters millimetre millimetres",
    'in inch inches "',
    "\u00b5m \u03bcm um micron microns",
    "\u00b5in \u03bcin uin",
    "deg ° degree degrees",
    "thou mil mils",
    *["cm", "rad", "kg", "bar", "psi", "hrc", "hrb", "hv"],
]
_UNITS = {spelling.encode(): unit for unit in _SPELLINGS for spelling in unit.split()}


def differ(unit: str, other: str, laws: int) -> bool:
    # Bytes change the case of ASCII letters only.
    first, second = (_UNITS.get(each.encode().lower()) for each in (unit, other))
    return unit != other and (laws < 3 or first is None or first != second)
