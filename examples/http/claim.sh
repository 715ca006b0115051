#!/usr/bin/env bash
# Claims a client ID twice with curl. The second claim returns the owner that it displaced.
# Usage: claim.sh http://127.0.0.1:7101
set -euo pipefail
node=$1
call() { curl --silent --show-error --fail-with-body "$@"; }

call -X PUT "$node/v1/tables/clients" -d '{
  "storage": "memory", "key": ["id"],
  "columns": [{"name": "id", "type": "string"}, {"name": "owner", "type": "string"}]}'

call "$node/v1/tx" -d '{"steps": [{"op": "put", "table": "clients", "row": {"id": "dev-1", "owner": "conn-1"}}]}'
call "$node/v1/tx" -d '{"steps": [{"op": "put", "table": "clients", "row": {"id": "dev-1", "owner": "conn-2"}}]}'
