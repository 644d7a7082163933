"""A client of the admin API that checks each exchange against GET /v1/openapi.json."""

import json
import re

import jsonschema

from support.cluster import create_tls_context
from support.viewer import fetch_url
from support.waiting import wait_until

ANSWER_TIMEOUT_S = 30


def convert_nullable(value):
    """Return `value` with OpenAPI's `nullable` as a type of JSON Schema."""
    if isinstance(value, list):
        return list(map(convert_nullable, value))
    if not isinstance(value, dict):
        return value
    result = {key: convert_nullable(item) for key, item in value.items()}
    return {**result, "type": [value["type"], "null"]} if value.get("nullable") else result


def issue_backend_credentials(cluster):
    directory = cluster.directory / "backend-credentials"
    options = ("--authority", cluster.directory / "authority", "--out", directory)
    cluster.vmesh.run_command("credentials", "issue", "backend", "shop", *options)
    return directory


class Api:
    def __init__(self, cluster, credentials="admin-credentials", controller_id="c1-controller"):
        directory = cluster.directory / credentials
        self._context = create_tls_context(directory / "ca.pem", directory / "identity.pem")
        self._origin = f"https://{cluster.get_process(controller_id)['host']}:9090"
        self.description = json.loads(self.fetch("GET", "/v1/openapi.json").body)
        self._resolver = jsonschema.RefResolver("", convert_nullable(self.description))

    def fetch(self, method, path, body=None, headers=None):
        """Send one request, without a check."""
        url = self._origin + path
        options = dict(context=self._context, headers=headers)
        return fetch_url(url, method, body, ANSWER_TIMEOUT_S, **options)

    def list_operations(self):
        """Return the method, the path and the description of each."""
        return [
            (method.upper(), path, operation)
            for path, item in self._resolver.referrer["paths"].items()
            for method, operation in item.items()
            if method != "parameters"
        ]

    def call(self, method, path, body=None, expected_status=200, headers=None):
        """Return the JSON of the response. A 503 of a busy host is retried."""
        (operation,) = [
            operation
            for other_method, pattern, operation in self.list_operations()
            if other_method == method
            and re.fullmatch(re.sub(r"{\w+}", "[^/]+", pattern), path.split("?")[0])
        ]
        if body is not None and expected_status == 200:
            self._validate_content(operation["requestBody"], body)

        def try_fetch():
            response = self.fetch(method, path, None if body is None else json.dumps(body), headers)
            return response.status != 503 and response

        response = wait_until(try_fetch, f"an answer to {method} {path}")
        assert response.status == expected_status, response.body
        responses = operation["responses"]
        described = responses.get(str(response.status), responses["default"])
        if "$ref" in described:
            described = self._resolver.resolve(described["$ref"])[1]
        result = json.loads(response.body)
        self._validate_content(described, result)
        if "ETag" in described.get("headers", {}):
            assert response.headers["ETag"] == result["etag"]
        return result

    def get_process_levels(self):
        """Return the highest protocol level of each node and controller, by id."""
        status = self.call("GET", "/v1/cluster")
        processes = status["nodes"] + status["controllers"]
        return {process["id"]: process["protocol_level"] for process in processes}

    def _validate_content(self, described, value):
        schema = described["content"]["application/json"]["schema"]
        jsonschema.Draft4Validator(schema, resolver=self._resolver).validate(value)
