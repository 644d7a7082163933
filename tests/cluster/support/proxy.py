"""Runs nginx with deploy/nginx.conf."""

import shutil
import socket
import subprocess
from pathlib import Path

from support.waiting import wait_until

PROXY_URL = "http://127.0.0.1:8000/tv"
CONFIG_PATH = Path(__file__).parents[3] / "deploy/nginx.conf"
MAIN_CONFIG = """
daemon off; master_process off; pid nginx.pid; events {}
http {
  access_log off;
  client_body_temp_path tmp; proxy_temp_path tmp; fastcgi_temp_path tmp;
  uwsgi_temp_path tmp; scgi_temp_path tmp;
  %s
}
"""


def start_proxy(vmesh, directory, node, backup_node, directives=""):
    """Serve the nodes at PROXY_URL. The vmesh fixture stops the process."""
    config = CONFIG_PATH.read_text()
    for old, new in {
        "192.0.2.1:8080": f"{node['host']}:{node['http_port']}",
        "192.0.2.2:8080": f"{backup_node['host']}:{backup_node['http_port']}",
        "/var/lib/nginx/vmesh": "cache",
        "/var/log/nginx/": "",
        "listen 8000": "listen 127.0.0.1:8000",
        "# rewrite": "rewrite",
    }.items():
        assert old in config
        config = config.replace(old, new)
    (directory / "nginx.conf").write_text(MAIN_CONFIG % (directives + config))
    nginx = shutil.which("nginx") or "/usr/sbin/nginx"
    command = [nginx, "-e", "stderr", "-p", directory, "-c", "nginx.conf"]
    vmesh.children.append(subprocess.Popen(command))

    def is_listening():
        with socket.socket() as probe:
            return probe.connect_ex(("127.0.0.1", 8000)) == 0

    wait_until(is_listening, "nginx")
