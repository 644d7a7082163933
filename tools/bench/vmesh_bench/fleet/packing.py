"""Stores records by column, which makes a host's result small enough to copy."""

import json
import lzma
from collections import defaultdict
from collections.abc import Iterable, Iterator
from itertools import accumulate, chain, groupby, repeat
from operator import itemgetter, sub
from pathlib import Path
from typing import Any

from ..common import BenchError, Json

RESULT_NAME = "result.json.xz"
TICKS_PER_S = 1000
# In this order, successive records differ by about one segment.
SORT_FIELDS = ("node", "channel", "rendition", "sequence", "time_s")
DIFFERENCED_FIELDS = ("time_s", "sequence", "first_frame_index", "second")


def pack_column(name: str, values: list[Any]) -> Json:
    if name == "time_s":
        values = [round(value * TICKS_PER_S) for value in values]
    column: Json = {"is_differenced": name in DIFFERENCED_FIELDS and None not in values}
    if column["is_differenced"]:
        values = list(map(sub, values, [0, *values]))
    runs = [(value, sum(1 for _ in run)) for value, run in groupby(values)]
    if 4 * len(runs) > len(values):
        return column | {"values": values}
    return column | {"values": [run[0] for run in runs], "counts": [run[1] for run in runs]}


def unpack_column(name: str, column: Json) -> Iterable[Any]:
    values: Iterable[Any] = column["values"]
    if "counts" in column:
        values = chain.from_iterable(map(repeat, values, column["counts"]))
    if column["is_differenced"]:
        values = accumulate(values)
    return (value / TICKS_PER_S for value in values) if name == "time_s" else values


def pack_records(records: Iterable[Json]) -> list[Json]:
    """Return one table per type and set of fields. Rounds time_s, and loses the order."""
    groups: dict[tuple[str, ...], list[Json]] = defaultdict(list)
    for record in records:
        sortable = (name for name in SORT_FIELDS if record.get(name) is not None)
        groups[(record["type"], *record, *sortable)].append(record)
    tables = []
    for rows in groups.values():
        rows.sort(key=itemgetter(*(name for name in SORT_FIELDS if rows[0].get(name) is not None)))
        tables.append({name: pack_column(name, [row[name] for row in rows]) for name in rows[0]})
    return tables


def unpack_records(tables: list[Json]) -> Iterator[Json]:
    for table in tables:
        names = tuple(table)
        for row in zip(*(unpack_column(name, table[name]) for name in names)):
            yield dict(zip(names, row))


def write_result(path: Path, header: Json, records: Iterable[Json]) -> None:
    text = json.dumps(header | {"tables": pack_records(records)}, separators=(",", ":"))
    path.write_bytes(lzma.compress(text.encode()))


def read_result(path: Path) -> tuple[Json, Iterator[Json]]:
    try:
        header = json.loads(lzma.decompress(path.read_bytes()))
        return header, unpack_records(header.pop("tables"))
    except (lzma.LZMAError, ValueError, KeyError) as error:
        raise BenchError(f"{path}: expected a result of `fleet load`: {error!r}") from error
