# shellcheck shell=bash
# Functions for the steps in .ci/steps. Sourcing it changes to the repository's root.
set -Eeuo pipefail
# Many checks, such as grep -q, fail without output.
trap '((BASH_SUBSHELL > 0)) || echo "FAIL: ${BASH_SOURCE[0]}:$LINENO: $BASH_COMMAND" >&2' ERR
cd "$(dirname "${BASH_SOURCE[0]}")/../.."
repository=$PWD
# A step holds a lock on this file while it installs packages, or needs none to be half installed.
package_lock_file=$repository/.ci/support/common.sh

fail_step() {
  echo "FAIL: $*" >&2
  exit 1
}

skip_step() {
  echo "SKIP: $*"
  exit 0
}

# install_commands COMMAND:DEBIAN_PACKAGE... installs the packages of missing commands, or skips the step without root.
install_commands() {
  local entry packages=() lock
  exec {lock}<"$package_lock_file"
  flock "$lock"
  for entry in "$@"; do
    command -v "${entry%:*}" >/dev/null || packages+=("${entry#*:}")
  done
  if ((${#packages[@]} > 0)); then
    ((EUID == 0)) || skip_step "install these packages, or run as root: ${packages[*]}"
    apt-get update -qq
    DEBIAN_FRONTEND=noninteractive apt-get install -qq --no-install-recommends "${packages[@]}" >/dev/null
  fi
  flock --unlock "$lock"
  exec {lock}<&-
}

# install_go_tool COMMAND PACKAGE VERSION puts that version of COMMAND on PATH, and builds it if the user's cache lacks it.
install_go_tool() {
  local directory=${XDG_CACHE_HOME:-$HOME/.cache}/laketon/$1-$3
  mkdir -p "$directory"
  # shellcheck disable=SC2016
  GOBIN=$directory flock "$directory" bash -c '[[ -x $GOBIN/$1 ]] || go install "$2"' bash "$1" "$2@v$3"
  export PATH=$directory:$PATH
}

# create_work_directory sets work_directory, and a directory for restart markers. On exit, the shell's background jobs are stopped and both are removed.
create_work_directory() {
  work_directory=$(mktemp -d)
  LAKETON_MARKER_DIRECTORY=$(mktemp -d /dev/shm/laketon-ci-XXXXXX)
  export LAKETON_MARKER_DIRECTORY
  trap 'jobs -pr | xargs -r kill || true; wait; rm -rf "$work_directory" "$LAKETON_MARKER_DIRECTORY"' EXIT
}

# run_in_namespaces COMMAND... runs COMMAND as process 1 of new mount, network and PID namespaces, with an empty /dev/shm.
run_in_namespaces() {
  env -u LAKETON_MARKER_DIRECTORY unshare --mount --net --pid --fork --kill-child --mount-proc sh -c 'mount -t tmpfs tmpfs /dev/shm && exec "$@"' sh "$@"
}

require_namespaces() {
  ((EUID == 0)) || skip_step "new namespaces need root"
  run_in_namespaces true || skip_step "this machine does not allow new namespaces"
}

# copy_checkout DIRECTORY copies the files that Git does not ignore, with their uncommitted changes.
copy_checkout() {
  mkdir "$1"
  git -C "$repository" ls-files -z --cached --others --exclude-standard |
    tar --create -C "$repository" --null --ignore-failed-read --files-from - | tar --extract -C "$1"
}

# wait_until DESCRIPTION COMMAND... retries COMMAND for up to 120 s.
wait_until() {
  local deadline=$((SECONDS + 120)) output
  until output=$("${@:2}" 2>&1); do
    ((SECONDS < deadline)) || fail_step "timeout while waiting until $1: $output"
    sleep 0.2
  done
}

# extract_commands FILE HEADING [LANGUAGE] prints the code blocks, by default those in sh, between that Markdown heading and the next.
extract_commands() {
  awk -v heading="$2" -v language="${3:-sh}" '
    /^```/ { is_in_block = !is_in_block; has_language = $0 == "```" language; next }
    !is_in_block && sub(/^#+ /, "") { is_selected = $0 == heading }
    is_in_block && has_language && is_selected { print; line_count++ }
    END { if (!line_count) { print FILENAME ": no " language " block under heading " heading > "/dev/stderr"; exit 1 } }
  ' "$repository/$1"
}

# extract_example COMMAND... prints the examples in the output of COMMAND --help.
extract_example() { "$@" --help | sed -n '/^Examples:$/,/^$/ s/^  //p' | grep .; }
