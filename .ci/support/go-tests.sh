# shellcheck shell=bash disable=SC2034,SC2154
# The two steps that together run every Go test without -short. Source it after common.sh.
install_commands jq:jq
install_go_tool gotestsum gotest.tools/gotestsum 1.13.0

# One step runs the packages that match, and the other all the rest.
simulated_package_pattern='/internal/(gateway|(lab/(sim|lanesim|adversary|check)|consensus|evidence|membership|protocol|restart|gateway/lane)(/.*)?)$'

# run_go_tests PACKAGES [FLAG...] fails if a test fails, or skips itself for lack of a flag and is not listed in opt-in-tests.txt.
# A test that skips for lack of a kernel feature, a program or root is only reported.
run_go_tests() {
  local events=$work_directory/events.json unlisted
  # shellcheck disable=SC2086 # PACKAGES has one package on each line.
  gotestsum --format standard-quiet --jsonfile "$events" -- -timeout 40m "${@:2}" $1
  echo "The slowest tests:"
  jq -c 'select(.Action == "pass" and .Test)' "$events" | jq -rs 'sort_by(-.Elapsed)[:10][] | "\(.Elapsed) s \(.Package) \(.Test)"'
  unlisted=$(jq -rnf "$repository/.ci/support/list-opt-in-tests.jq" "$events" | sort -u |
    comm -23 - <(sort "$repository/.ci/support/opt-in-tests.txt"))
  [[ -z $unlisted ]] || fail_step "these tests run in no tier, expected a line in .ci/support/opt-in-tests.txt for each: $unlisted"
}
