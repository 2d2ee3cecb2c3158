# shellcheck shell=bash
# Functions that run several hosts on one machine. A host is a network namespace on a bridge, and a data directory.
# The caller sets output_directory and host_count, and then calls create_hosts.
# shellcheck disable=SC2034,SC2154 # Variables are shared with the caller.

exit_with_error() {
  echo "${0##*/}: $*" >&2
  exit 2
}

# enter_namespaces ARGUMENT... runs the calling script again as process 1 of new mount, network and PID
# namespaces. When it exits, the kernel removes all of its processes, links, mounts and loop devices.
enter_namespaces() {
  ((EUID == 0)) || exit_with_error "EUID=$EUID, expected root for namespaces and loop devices"
  [[ $$ == 1 && -n ${HAS_PRIVATE_NAMESPACES:-} ]] ||
    HAS_PRIVATE_NAMESPACES=1 exec setpriv --pdeathsig KILL unshare --mount --net --pid --fork --kill-child --mount-proc "$0" "$@"
  # Process 1 ignores a signal that has no handler.
  trap 'exit 130' INT TERM HUP
}

# create_hosts HAS_DISK_IMAGES sets host_addresses, a comma-separated list. cut_power needs HAS_DISK_IMAGES=true.
create_hosts() {
  local host
  ((host_count <= 254)) || exit_with_error "host_count=$host_count, expected at most 254"
  mkdir -p /run/netns
  mount -t tmpfs tmpfs /run/netns
  ip link add switch up type bridge
  host_addresses=$(seq -s , -f 192.0.2.%g "$host_count")
  for ((host = 0; host < host_count; host++)); do
    mkdir "$output_directory/disk-$host"
    if [[ $1 == true ]]; then
      mkfs.ext4 -q -E lazy_itable_init=0,lazy_journal_init=0 "$output_directory/disk-$host.img" 8G >/dev/null
      mount_disk "$host"
    fi
    create_network_stack "$host"
  done
}

mount_disk() { mount -o loop "$output_directory/disk-$1.img" "$output_directory/disk-$1"; }

create_network_stack() {
  ip -batch - <<<"netns add host$1
    link add port$1 master switch up type veth peer name eth0 netns host$1"
  ip -netns "host$1" -batch - <<<"link set lo up
    link set eth0 address $(printf '02:00:00:00:01:%02x' "$1") up
    address add 192.0.2.$(($1 + 1))/24 dev eth0"
  set_neighbours "$1"
}

# set_neighbours HOST adds permanent entries. They are exempt from the limit of the kernel's
# neighbour table, and a host that is down causes timeouts at its peers instead of EHOSTUNREACH.
set_neighbours() {
  local peer
  for ((peer = 0; peer < host_count; peer++)); do
    printf 'neighbour replace 192.0.2.%d lladdr 02:00:00:00:01:%02x dev eth0\n' $((peer + 1)) $peer
  done | ip -netns "host$1" -batch -
}

# schedule_partitions START_UNIX_SECONDS reads the output of "laketon-lab external-faults". The kernel
# compares each packet's time with the rule's, so no load on this script can delay a heal.
schedule_partitions() {
  jq -r --argjson start "$1" '
    def format_hosts: "{ \(map("192.0.2.\(. + 1)") | join(", ")) }";
    .faults[] | select(.action == "partition") | . as $fault | (.sides | keys[]) as $from | (.sides | keys[]) as $to |
    select($from < $to or ($from > $to and ($fault.one_way | not))) |
    "add table bridge lab; add chain bridge lab partitions { type filter hook forward priority 0; }",
    "add rule bridge lab partitions ip saddr \(.sides[$from] | format_hosts) ip daddr \(.sides[$to] | format_hosts)" +
      " meta time >= \($start + .begin_ms / 1000 | ceil) meta time < \($start + (.end_ms // 1e9) / 1000 | floor) drop"' | TZ=UTC nft -f -
}

# start_on_host HOST COMMAND... sets process_ids[HOST].
start_on_host() {
  nsenter --net="/run/netns/host$1" "${@:2}" </dev/null &
  process_ids[$1]=$!
}

# signal_hosts SIGNAL HOST... signals each host's first process, so that it forks no more, and then all in its namespace.
signal_hosts() {
  local host
  for host in "${@:2}"; do
    # A process may have exited since it was listed.
    kill "-$1" "${process_ids[host]}" 2>/dev/null || true
    # shellcheck disable=SC2046
    kill "-$1" $(ip netns pids "host$host") 2>/dev/null || true
  done
}

# shut_down_disk HOST drops all unsynced writes (EXT4_IOC_SHUTDOWN without a log flush). It refuses any file system but the host's image.
shut_down_disk() {
  local directory=$output_directory/disk-$1 device
  device=$(findmnt --noheadings --output SOURCE --mountpoint "$directory") || true
  [[ $device == /dev/loop* && $device == "$(losetup --noheadings --output NAME --associated "$directory.img")" ]] ||
    exit_with_error "$directory has device='$device', expected the loop device of $directory.img"
  xfs_io -x -c shutdown "$directory"
}

# cut_power HOST... leaves each host without processes, with a recovered disk. Peers get no FIN or RST.
cut_power() {
  local host deadline=$((SECONDS + 60))
  signal_hosts STOP "$@"
  for host; do shut_down_disk "$host"; done
  printf 'link set port%d down\n' "$@" | ip -batch -
  for host; do disown "${process_ids[host]}"; done
  signal_hosts KILL "$@"
  for host; do
    until umount "$output_directory/disk-$host" 2>/dev/null; do
      ((SECONDS < deadline)) || exit_with_error "disk-$host is still busy 60 s after SIGKILL"
      sleep 0.05
    done
    mount_disk "$host"
    ip -batch - <<<"link delete port$host"$'\n'"netns delete host$host"
  done
}

# restore_power HOST COMMAND... The host's new network stack knows none of its earlier connections.
restore_power() {
  create_network_stack "$1"
  start_on_host "$@"
}

get_unix_millis() { echo $((${EPOCHREALTIME//[.,]/} / 1000)); }

sleep_until_unix_millis() {
  local remaining_millis=$(($1 - $(get_unix_millis)))
  ((remaining_millis <= 0)) || sleep "${remaining_millis}e-3"
}
