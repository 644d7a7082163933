"""A service's backend, which signs tokens with PyJWT, and the sessions that they open."""

import json
import time
from urllib.parse import urljoin

import jwt
from cryptography.hazmat.primitives import serialization
from cryptography.hazmat.primitives.asymmetric import ec, rsa

from support.viewer import RETRYABLE_STATUSES, fetch_url, get_live_url
from support.waiting import wait_until


def format_public_key(private_key):
    encoding, key_format = serialization.Encoding.PEM, serialization.PublicFormat
    return private_key.public_key().public_bytes(encoding, key_format.SubjectPublicKeyInfo).decode()


class SigningKey:
    """Creates a playback key in `cluster`."""

    def __init__(self, cluster, key_id="main", algorithm="ES256"):
        self.id, self.algorithm = key_id, algorithm
        self.private_key = ec.generate_private_key(ec.SECP256R1())
        if algorithm == "RS256":
            self.private_key = rsa.generate_private_key(65537, 2048)
        path = cluster.directory.parent / f"{key_id}.pem"
        path.write_text(format_public_key(self.private_key))
        cluster.run_command("playback-key", "create", key_id, "--public-key", path)

    def sign_token(self, **claims):
        claims = {"sub": "final", "exp": int(time.time()) + 3600, **claims}
        return jwt.encode(claims, self.private_key, self.algorithm, headers={"kid": self.id})


def fetch_answer(url):
    """Retry until a node gives an answer other than 503."""

    def try_fetch():
        response = fetch_url(url, timeout_s=10)
        return response.status not in RETRYABLE_STATUSES and response

    return wait_until(try_fetch, "an answer")


def get_error_code(url):
    """Return the code of a refusal, or None after a 200."""
    response = fetch_answer(url)
    return None if response.status == 200 else json.loads(response.body)["code"]


def list_urls(playlist_url):
    response = fetch_answer(playlist_url)
    assert response.status == 200, response.body
    lines = response.body.decode().splitlines()
    return [urljoin(playlist_url, line) for line in lines if line and not line.startswith("#")]


def open_session(node, key, **claims):
    """Join, and return the path of the session below /live/, such as final/_1f."""
    token = key.sign_token(**claims)
    url = get_live_url(node, f"{claims.get('sub', 'final')}/index.m3u8?token={token}")
    # A node accepts a new key once it has heard of it.
    wait_until(lambda: get_error_code(url) != "unknown_key", f"key={key.id} at {node['id']}")
    return "/".join(list_urls(url)[0].split("/")[4:6])
