"""Reads the segments of a data directory, as docs/formats.md describes them."""

import contextlib
import struct

REFERENCE = struct.Struct("<IIQQ")


def resolve_references(data_directory, encoded):
    literal_offset = 4 + REFERENCE.size * int.from_bytes(encoded[:4], "little")
    body = bytearray(encoded[literal_offset:])
    for position, size, file_id, offset in REFERENCE.iter_unpack(encoded[4:literal_offset]):
        with (data_directory / "extents" / f"{file_id:016x}.ext").open("rb") as extent:
            extent.seek(offset)
            body[position:position] = extent.read(size)
    return bytes(body)


def read_segment_files(data_directory):
    """Map the key of each segment to its header's payload and its body. Verifies no checksum."""
    segments = {}
    for path in [*data_directory.glob("segments/*.ref"), *data_directory.glob("segments/*.seg")]:
        # A node may delete a file meanwhile, and a test may have damaged its references.
        with contextlib.suppress(OSError, ValueError, struct.error):
            content = path.read_bytes()
            payload_end = 16 + int.from_bytes(content[12:16], "little")
            body = content[payload_end + 8 :]
            if path.suffix == ".ref":
                body = resolve_references(data_directory, body)
            segments[path.name.partition(".")[0]] = (content[16:payload_end], body)
    return segments
