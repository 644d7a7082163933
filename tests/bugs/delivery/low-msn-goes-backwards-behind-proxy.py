#!/usr/bin/python3
"""P8: behind nginx, a reload with an _HLS_msn below the last segment seen does not go backwards.

The control sends that reload to the node instead of the proxy.
"""

import shutil

import harness

PATH = "/live/final/source/playlist.m3u8"
PROXY_HOST, PROXY_PORT = "127.0.0.1", 8000
NGINX_CONFIG = """
daemon off; master_process off; pid nginx.pid; events {}
http {
  access_log off; proxy_cache_path cache keys_zone=playlists:1m;
  client_body_temp_path tmp; proxy_temp_path tmp; fastcgi_temp_path tmp;
  uwsgi_temp_path tmp; scgi_temp_path tmp;
  server {
    listen %s:%d;
    location / { proxy_pass http://%s:8080; proxy_cache playlists; proxy_cache_lock on; }
  }
}
"""


def start_proxy(cluster, node_host):
    directory = cluster.temporary_directory
    (directory / "nginx.conf").write_text(NGINX_CONFIG % (PROXY_HOST, PROXY_PORT, node_host))
    program = shutil.which("nginx") or "/usr/sbin/nginx"
    cluster.start_process([program, "-e", "stderr", "-p", directory, "-c", "nginx.conf"])


def wait_for_segment(sequence, host=PROXY_HOST, port=PROXY_PORT):
    """Return the last sequence number in the first successful reload with _HLS_msn=sequence."""

    def fetch_sequences():
        response = harness.fetch_path(host, f"{PATH}?_HLS_msn={sequence}", port=port)
        return response.status == 200 and harness.list_sequences(response.text)

    return harness.wait_until(fetch_sequences, 60, f"segment {sequence} is listed")[-1]


def check_promise(build_directory, is_control):
    with harness.start_cluster(build_directory, "--cabinet-sizes", "1,1,1") as cluster:
        host = cluster.list_hosts()[0]
        start_proxy(cluster, host)
        cluster.start_publisher("final", cluster.create_channel("final"))
        last_seen = wait_for_segment(wait_for_segment(0) + 1)
        last_listed = wait_for_segment(0, host, 8080) if is_control else wait_for_segment(0)
        return last_listed >= last_seen, f"a last segment of at least {last_seen}", last_listed


harness.run_test(check_promise)
