#!/usr/bin/python3
"""A rewind playlist of over 64 KiB, compressed, must be served correctly over plain HTTP.

An ordinary broadcast needs many hours to reach that size. This script publishes 100 short sessions
instead, each with its own long decoder configuration, which the playlist spells in EXT-X-MAP.
The control sends no Accept-Encoding field.
"""

import collections
import gzip
import http.client
import os
import time
import zlib

from harness import (
    END,
    VIDEO,
    NativeClient,
    encode_protobuf,
    is_running,
    log,
    read_tags,
    run_reproduction,
    wait_until,
)

PATH = "final/source/playlist.m3u8?rewind=1"


def classify_response(node, headers, expected_body):
    connection = http.client.HTTPConnection(node["host"], node["http_port"], timeout=3)
    try:
        connection.request("GET", f"/live/{PATH}", headers=headers)
        response = connection.getresponse()
        body = response.read()
        if response.headers.get("Content-Encoding") == "gzip":
            body = gzip.decompress(body)
    except http.client.IncompleteRead as error:
        return f"200, closed after {len(error.partial)} body bytes"
    except (gzip.BadGzipFile, zlib.error, EOFError):
        return "complete 200 whose body is not gzip"
    except OSError as error:
        return type(error).__name__
    finally:
        connection.close()
    return "correct" if body == expected_body else f"wrong body, status={response.status}"


def reproduce(cluster, is_control):
    header, keyframe, *_ = [
        tag for tag in read_tags(cluster.create_clip("clip.flv", 1)) if tag.kind == VIDEO
    ]
    cluster.start(cabinet_count=3)
    key = cluster.create_channel("final")["stream_key"]
    for _ in range(100):
        client = NativeClient(cluster.nodes[0], "final", key)
        video_config = encode_protobuf({1: header.body[5:] + os.urandom(850), 2: 160, 3: 90})
        video = encode_protobuf({1: keyframe.body[5:], 2: 0, 4: True})
        client.send_frames(
            [encode_protobuf({1: encode_protobuf({1: video_config}), 2: video, 4: 3000})]
        )
        client.send_messages([(END, b"")])
        wait_until(lambda: client.is_closed, 10, "the end of a session")
        if client.error:
            raise RuntimeError(client.error)
    time.sleep(2)
    status, expected_body = cluster.fetch_path(PATH)
    compressed_size = len(gzip.compress(expected_body))
    log(f"status={status}, size={len(expected_body)}, compressed_size={compressed_size}")
    if compressed_size < 66_000:
        raise RuntimeError(f"compressed_size={compressed_size}, expected at least 66000")
    headers, outcomes = {} if is_control else {"Accept-Encoding": "gzip"}, collections.Counter()
    for node in cluster.nodes:
        results = [classify_response(node, headers, expected_body) for _ in range(8)]
        log(f"{node['id']}: is_running={is_running(node)}, {results}")
        outcomes.update(results)
    return set(outcomes) == {"correct"}, "24 correct playlists", dict(outcomes)


run_reproduction(reproduce)
