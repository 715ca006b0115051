# shellcheck shell=bash
# Builds releases from the git history, and runs clusters of them. For scripts/test-upgrade and testing/fixtures/make.
declare -A commits=([0.2.0]=da5f2c3 [0.3.0]=b43f1ae [0.4.0]=ee06ee18 [0.5.0]=f52f015e [0.6.0]=4aa6a686 [0.7.0]=44efec17 [0.8.0]=eb7f3f58)
seats=(n1 n2 n3)
# Further flags for the nodes that are started.
flags=()
# The builds share Maven's local repository.
export MAVEN_OPTS="${MAVEN_OPTS:-} -Daether.syncContext.named.factory=file-lock -Daether.syncContext.named.nameMapper=file-gav"

# Prints a release's command, which builds it at its first use.
command_of() {
  local folder=${RELEASES:-$PWD/dist}/release-${commits[$1]}
  mkdir -p "${folder%/*}"
  {
    flock 9
    if [ ! -d "$folder" ]; then
      mkdir -p "$folder.new"
      git archive "${commits[$1]}" | tar -x -C "$folder.new"
      mv "$folder.new" "$folder"
    fi
  } 9>"$folder.lock"
  echo "$folder/twinlog"
}

# Each part has a loopback address of its own, made from its process id, so that no other program competes for its ports.
begin() {
  part=$1
  work=$(mktemp -d)
  declare -gA pid=() address=() http=()
  local host=127.$((1 + BASHPID / 65536)).$((BASHPID / 256 % 256)).$((BASHPID % 256)) port=${FIRST_PORT:-9700} node
  for node in "${seats[@]}" r1 r2 w1; do
    address[$node]=$host:$((port++))
    http[$node]=$host:$((port++))
  done
  export TWINLOG_CONNECT=${address[n1]},${address[n2]},${address[n3]}
  trap 'finish $?' EXIT
  trap 'exit 143' TERM
}

finish() {
  kill -KILL "${pid[@]}" 2>/dev/null || true
  wait 2>/dev/null
  # A folder that has gone on would make a later copy of its fixture pass for an old one.
  rm -rf "$work"/n[123] "$work/w1"
  if [ "$1" = 0 ]; then
    rm -rf "$work"
    say passed
  else
    tail -n 15 "$work"/*.log >&2 || true
    say "FAILED: ${failure:-a command failed}. The logs are in $work" >&2
  fi
}

say() { echo "[$SECONDS s] $part: $1"; }

fail() {
  failure=$1
  exit 1
}

await() {
  local what=$1 deadline=$((SECONDS + 300))
  shift
  until "$@"; do
    [ $SECONDS -lt $deadline ] || fail "waited in vain until $what"
    sleep 0.2
  done
}

# Runs a client's command with time enough for a busy machine.
patiently() { "$@" --timeout-ms 60000; }

# Prints a Python expression of a node's status, which it calls s.
status() {
  curl --noproxy '*' -fs --max-time 60 "http://${http[$1]}/v1/status" |
    python3 -c "import json, sys; s = json.load(sys.stdin); print($2)" 2>/dev/null
}

status_is() { [ "$(status "$1" "$2")" = "$3" ]; }
level_is() { status_is "$1" 's["features"]["level"]' "$2"; }
says() { status_is "$1" "'$2' in s['waitingFor']" True; }
ready() { curl --noproxy '*' -fs -o /dev/null --max-time 10 "http://${http[$1]}/v1/ready"; }
ended() { ! kill -0 "${pid[$1]}" 2>/dev/null; }

# Nodes named r are read replicas, and w1 is the only seat of a second site.
start() {
  local build=$1 node place peers
  for node in "${@:2}"; do
    place=(--data "$work/$node")
    [[ $node != r* ]] || place=(--replica "${address[$node]}")
    peers=n1=${address[n1]},n2=${address[n2]},n3=${address[n3]}
    [ "$node" != w1 ] || peers=w1=${address[w1]}
    "$build" server --name "$node" "${place[@]}" --http "${http[$node]}" --memory 1g "${flags[@]}" \
      --seats "$peers" >>"$work/$node.log" 2>&1 &
    pid[$node]=$!
  done
}

run() {
  local node
  start "$@"
  for node in "${@:2}"; do await "$node is ready" ready "$node"; done
}

# Signals them all before it waits, since the last nodes of a majority stop only together.
stop() {
  local node
  for node in "${@:2}"; do kill "-$1" "${pid[$node]}" || true; done
  for node in "${@:2}"; do
    wait "${pid[$node]}" || true
    unset "pid[$node]"
  done
} 2>/dev/null

await_whole() { await "the cluster is whole" status_is n1 's["mayLoseOne"]' True; }

# Starts an agent of this release for a broker.
start_agent() {
  "$1" agent --broker "$2" --socket "$work/$2.socket" >>"$work/$2.log" 2>&1 &
  pid[$2]=$!
  await "the agent listens" test -S "$work/$2.socket"
}

# Sends a broker's agent requests, one after another, and prints their answers.
ask_agent() {
  python3 - "$work/$1.socket" "${@:2}" <<'END'
import json, socket, sys
with socket.socket(socket.AF_UNIX) as agent:
    agent.settimeout(60)
    agent.connect(sys.argv[1])
    lines = agent.makefile()
    for number, request in enumerate(sys.argv[2:]):
        agent.sendall(json.dumps({"id": number, **json.loads(request)}).encode() + b"\n")
        print(next(line for line in lines if json.loads(line).get("id") == number), end="")
END
}

started=()
beside() {
  "$@" &
  started+=($!)
}

await_all() {
  local job failed=0
  for job in "${started[@]}"; do wait "$job" || failed=1; done
  started=()
  return $failed
}

trap 'kill "${started[@]}" 2>/dev/null || true; wait' EXIT
