"""Runs ffmpeg as a broadcaster."""

import subprocess

import pytest


def format_url(protocol, node, channel, query="", role=None):
    """SRT is encrypted, unless the channel has no srt_stream_id."""
    url = f"{protocol}://{node['host']}:{node[protocol + '_port']}"
    if protocol != "srt":
        url += f"/live/{channel.name}?key={channel.stream_key}"
        return url + (f"&role={role}" if role else "")
    url += f"?{query}linger=2&"
    if channel.srt_stream_id:
        url += f"passphrase={channel.srt_passphrase}&streamid={channel.srt_stream_id}"
    else:
        url += f"streamid=#!::r={channel.name},m=publish,s={channel.stream_key}"
    return url + (f",role={role}" if role else "")


@pytest.fixture
def clip_path(tmp_path):
    return tmp_path / "clip.mp4"


@pytest.fixture
def run_ffmpeg(vmesh, clip_path):
    """A function that starts to copy the clip in real time. The vmesh fixture stops the process."""

    def start(*options, input_options=()):
        pace = () if "-readrate" in input_options else ("-re",)
        command = ["ffmpeg", "-nostdin", "-v", "error", *pace, *input_options, "-i", clip_path]
        pipes = dict(stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
        vmesh.children.append(subprocess.Popen([*command, "-c", "copy", *options], **pipes))
        return vmesh.children[-1]

    return start


@pytest.fixture
def start_ffmpeg(run_ffmpeg):
    """A function that starts to send the clip to one node."""

    def start(protocol, node, channel, *options, input_options=(), **url_options):
        url = format_url(protocol, node, channel, **url_options)
        container = "mpegts" if protocol == "srt" else "flv"
        return run_ffmpeg(*options, "-f", container, url, input_options=input_options)

    return start
