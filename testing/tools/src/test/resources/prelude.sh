# Runs before each shell block of the manual, in the folder $WORK. See Terminal.java.
set -euo pipefail

# Commands that run for long, or that need machines of their own, are noted so that their options can be parsed.
twinlog() {
  local runs=true
  case $1 in
    agent | demo | bench | faults | simulate | server | seats | recover | watch) runs=false ;;
    cluster) runs=$RUNS_CLUSTERS ;;
    standby) [[ $2 == status ]] || runs=false ;;
    backup | restore) [[ $* != *--follow* && $* != *--until* ]] || runs=false ;;
  esac
  if $runs && [[ $* != *...* ]]; then
    PATH=$real_path "$JAVA" -XX:TieredStopAtLevel=1 -XX:+UseSerialGC io.twinlog.cli.Main "$@"
  else
    printf '%s\0' "$@" >"$(PATH=$real_path mktemp -p "$WORK" XXXXXX.not-run)"
  fi
}
./twinlog() { twinlog "$@"; }

# These would build or install something, so they only have to exist.
./build() { [ -x "$ROOT/build" ]; }
scripts/compare() { [ -x "$ROOT/scripts/compare" ]; }
micromamba() { :; }
deploy/image/build() { [ -x "$ROOT/deploy/image/build" ]; }
helm() { [ -f "$ROOT/$3/Chart.yaml" ]; }
kubectl() { :; }

curl() { PATH=$real_path command curl --silent --show-error --fail-with-body --noproxy '*' "$@"; }
cat() { PATH=$real_path command cat "$@"; }
# Its file is a real one, with the password "secret". The tests of the adapters run the program itself.
mosquitto_passwd() { echo "${@: -2:1}"':$7$101$w5dlC1sNovJvw8zy$y+Hn6m/XSNBNn8QmHawRKmKjaCSvzAEc7P9y8YCyE5C+QFH7nrU0N8jxaI+Y3OmRdFA05MjfsMx4ndRVoWwvgg==' >>"${@: -3:1}"; }
mv() { PATH=$real_path command mv "$@"; }

[ ! -f exports ] || source ./exports
real_path=${real_path:-$PATH}
export real_path
trap 'wait; export -p >"$WORK/exports"' EXIT
PATH=$WORK/no-programs

