-- The requests of http-admissions: 100,000 users and 2 million client IDs, both drawn uniformly.
local admission = ([[{"steps": [
  {"op": "get", "table": "h_users", "key": {"name": "%s"}, "expect": {"enabled": true}, "quiet": true},
  {"op": "get", "table": "h_permissions", "key": {"name": "%s"}, "expect": {"enabled": true}, "quiet": true},
  {"op": "put", "table": "h_clients", "row": {"id": "%s", "connection": "%s", "broker": 1}, "name": "old"},
  {"op": "if", "condition": {"found": "old"}, "then": [
    {"op": "delete", "table": "h_connections", "key": {"id": {"ref": "old.connection"}}, "quiet": true},
    {"op": "delete_prefix", "table": "h_subscriptions", "prefix": {"connection": {"ref": "old.connection"}}, "quiet": true}]},
  {"op": "put", "table": "h_connections", "row": {"id": "%s", "client": "%s", "user": "%s", "rest": "%s"}, "quiet": true}
]}]]):gsub("%s", "")
local rest = string.rep("x", 90)
local seed, sent = 0, 0

function init(arguments)
  seed = tonumber(arguments[1])
  math.randomseed(seed)
end

function request()
  sent = sent + 1
  local user = string.format("user-%011d", math.random(0, 99999))
  local client = string.format("device-%017d", math.random(2000000))
  local connection = string.format("%05d-%010d", seed, sent)
  return wrk.format("POST", nil, nil, admission:format(user, user, client, connection, connection, client, user, rest))
end

function done(summary, latency)
  local failed = summary.errors
  local errors = failed.connect + failed.read + failed.write + failed.status + failed.timeout
  local perSecond = (summary.requests - failed.status) / summary.duration * 1e6
  print(perSecond, latency:percentile(50) / 1000, latency:percentile(99) / 1000, errors)
end
