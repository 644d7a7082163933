"""What MPEG-TS and MP4 can signal. Each test compares the decoded output with the input."""

import subprocess

import pytest

from support.video import (
    decode_indexes,
    decode_sound,
    fetch_playlist,
    generate_clip,
    join_segments,
    probe_media,
    run_program,
)

SECOND_TONE = "-f lavfi -i sine=f=1500:r=48000:d=3"
SURROUND_FILTER = "aformat=channel_layouts=stereo,aformat=channel_layouts=5.1"


def convert_clip(clip_path, options, container="mpegts", input_options=""):
    path = clip_path.with_suffix(".converted")
    run_program(*f"ffmpeg -v error -y {input_options} -i".split(), clip_path, *options.split(),
                "-f", container, path)
    return path


def publish_file(cluster, channel, path, is_piped=True):
    command = [cluster.vmesh.path, "publish", "final", "--key", channel.stream_key, "--dir",
               cluster.directory, "--input", "-" if is_piped else path]
    return subprocess.run(command, input=path.read_bytes(), capture_output=True, timeout=120)


def fetch_output(cluster, last_sequence):
    return join_segments(fetch_playlist(cluster.nodes[0], "final/72p", last_sequence))


def check_sound(output, expected, min_duration_s):
    """Apart from its first 0.1 s, the output has consecutive samples of `expected`."""
    samples = decode_sound(output)[9600:]
    assert len(samples) >= 2 * 48000 * min_duration_s
    assert samples in expected


@pytest.mark.parametrize(
    "options, track",
    [
        (f"{SECOND_TONE} -map 0 -map 1 -c copy -c:a:1 aac -b:a:1 320k", 0),
        (f"{SECOND_TONE} -map 0 -map 1 -c copy -c:a:1 ac3", 0),
        (f"{SECOND_TONE} -map 1 -map 0 -c copy -c:a:0 ac3", 1),
        (f"{SECOND_TONE} -map 1 -map 0 -c copy -c:a:0 aac -program st=0 -program st=1:st=2", 1),
        ("-c copy -mpegts_flags latm", 0),
        ("-c copy -mpegts_flags latm -pes_payload_size 0", 0),
        (f"-c:v copy -c:a aac -aac_pns 0 -ar 96000 -af {SURROUND_FILTER}", 0),
    ],
    ids=["two_aac", "aac_then_ac3", "ac3_then_aac", "radio_program_first", "latm",
         "latm_single_frame_packets", "surround"],
)
def test_carries_the_first_supported_audio(cluster, channel, clip_path, options, track):
    generate_clip(clip_path, 3)
    path = convert_clip(clip_path, options)
    assert publish_file(cluster, channel, path).returncode == 0
    output = fetch_output(cluster, 1)
    assert decode_indexes(output) == list(range(90))
    check_sound(output, decode_sound(path.read_bytes(), track), 2.2)


@pytest.mark.parametrize(
    "options",
    ["-mpegts_start_pid 512", "-mpegts_flags latm", "-map 0:a -map 0:v"],
    ids=["new_pids", "new_framing", "swapped_pids"],
)
def test_follows_a_new_program_map_table(cluster, channel, clip_path, options):
    clip = generate_clip(clip_path, 2)
    data = convert_clip(clip_path, "-c copy -output_ts_offset 1").read_bytes()
    path = convert_clip(clip_path, f"-c copy -tables_version 1 -output_ts_offset 3 {options}")
    path.write_bytes(data + path.read_bytes())
    assert publish_file(cluster, channel, path).returncode == 0
    output = fetch_output(cluster, 1)
    assert decode_indexes(output) == 2 * list(range(60))
    expected = [packet["data"] for packet in clip["audio"]["packets"]]
    packets = [packet["data"] for packet in probe_media(output)["audio"]["packets"]]
    assert b"".join(packets).count(b"".join(expected[5:60])) == 2


def test_refuses_a_change_of_the_audio_codec(cluster, channel, clip_path):
    generate_clip(clip_path, 2)
    data = convert_clip(clip_path, "-c copy").read_bytes()
    path = convert_clip(clip_path, "-c:v copy -c:a ac3 -tables_version 1")
    path.write_bytes(data + path.read_bytes())
    assert b"the audio codec is ac3" in publish_file(cluster, channel, path).stderr


def test_edit_list_hides_its_pictures_or_is_refused(cluster, channel, clip_path):
    generate_clip(clip_path, 6)
    path = convert_clip(clip_path, "-c copy", "mp4", "-ss 1")
    assert b"edit list starts between two keyframes" in publish_file(
        cluster, channel, path, is_piped=False).stderr

    # The one edit of each track is changed to the seconds 2 to 3.
    options = "-c:v copy -c:a aac -aac_pns 0 -movflags faststart"  # No noise, which has state.
    data = bytearray(convert_clip(clip_path, options, "mp4").read_bytes())
    sound = decode_sound(data)
    position = 0
    for timescale in (90_000, 48_000):
        position = data.index(b"elst", position) + 12
        start = int.from_bytes(data[position + 4 : position + 8], "big") + 2 * timescale
        data[position : position + 8] = (1000).to_bytes(4, "big") + start.to_bytes(4, "big")
    path.write_bytes(data)
    assert publish_file(cluster, channel, path, is_piped=False).returncode == 0
    output = fetch_output(cluster, 0)
    indexes = decode_indexes(output)
    assert indexes[:30] == list(range(60, 90)) and len(indexes) <= 32  # Two hidden references.
    check_sound(output, sound, 0.7)
