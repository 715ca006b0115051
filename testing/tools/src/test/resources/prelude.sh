# Runs before each shell block of the manual, in the folder $WORK. See Terminal.java.
set -euo pipefail

# Commands that run for long, or that need machines of their own, are noted so that their options can be parsed.
twinlog() {
  local runs=true
  case $1 in
    demo | bench | faults | simulate | server | seats | recover | watch) runs=false ;;
    cluster) runs=$RUNS_CLUSTERS ;;
  esac
  if $runs && [[ $* != *...* ]]; then
    PATH=$real_path "$JAVA" -XX:TieredStopAtLevel=1 -XX:+UseSerialGC io.twinlog.cli.Main "$@"
  else
    printf '%s\0' "$@" >"$(PATH=$real_path mktemp -p "$WORK" XXXXXX.not-run)"
  fi
}
./twinlog() { twinlog "$@"; }

# The example broker runs on the tests' class path, and one that listens is stopped once it says so.
scripts/find-jdk() { echo jdk; }
jdk/bin/java() {
  [[ $1 = -cp && -d $ROOT/${2%%:*} ]]
  if [[ $* != *" listen "* ]]; then
    "$JAVA" "${@:3}"
    return
  fi
  coproc { exec "$JAVA" "${@:3}"; }
  local broker=$COPROC_PID first_line
  read -r first_line <&"${COPROC[0]}"
  kill "$broker"
  wait "$broker" || true
  [[ $first_line = listening* ]]
}

# These would build or install something, so they only have to exist.
./build() { [ -x "$ROOT/build" ]; }
scripts/compare() { [ -x "$ROOT/scripts/compare" ]; }
micromamba() { :; }

curl() { PATH=$real_path command curl --silent --show-error --fail-with-body --noproxy '*' "$@"; }
cat() { PATH=$real_path command cat "$@"; }
mv() { PATH=$real_path command mv "$@"; }

[ ! -f exports ] || source ./exports
real_path=${real_path:-$PATH}
export real_path
trap 'export -p >"$WORK/exports"' EXIT
PATH=$WORK/no-programs

