#!/usr/bin/env python3
"""Claims a client ID under a lease, ends the lease, and watches the claim go.

Usage: lease.py http://127.0.0.1:7101
"""

import json
import sys
import time
from typing import Any
from urllib.error import HTTPError
from urllib.request import Request, urlopen

node = sys.argv[1]


def call(method: str, path: str, body: object = None, attempts: int = 5) -> Any:
    """Sends a request, and sends it again only when Twinlog says that this is safe."""
    data = None if body is None else json.dumps(body).encode()
    try:
        with urlopen(Request(node + path, data, method=method), timeout=10) as response:
            return json.load(response)
    except HTTPError as refusal:
        error = json.load(refusal)["error"]
        if not error["retryable"] or attempts == 1:
            sys.exit(f"{error['code']} ({error['outcome']}): {error['message']}")
    time.sleep(0.2)
    return call(method, path, body, attempts - 1)


columns = [{"name": "id", "type": "string"}, {"name": "owner", "type": "string"}]
call("PUT", "/v1/tables/clients", {"storage": "memory", "key": ["id"], "columns": columns})

lease = call("POST", "/v1/leases", {"ttlMs": 10_000})["lease"]
put = {"op": "put", "table": "clients", "row": {"id": "dev-7", "owner": "conn-3"}, "lease": lease}
claim = call("POST", "/v1/tx", {"steps": [put]})
print("displaced:", claim["results"][0]["row"])

call("POST", f"/v1/leases/{lease}/renew")
call("DELETE", f"/v1/leases/{lease}")

with urlopen(f"{node}/v1/watch?table=clients&after={claim['version']}", timeout=10) as events:
    for event in map(json.loads, events):
        if event["type"] == "delete" and event["key"] == {"id": "dev-7"}:
            print("gone:", event["old"]["owner"])
            break
