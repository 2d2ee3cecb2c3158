package main

import (
	"context"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"laketon.example/laketon/internal/lab/member"
	"laketon.example/laketon/internal/signer"
	"laketon.example/laketon/protocol"
	"laketon.example/laketon/protocol/document"
)

const epochLength = 16

// runCommand runs the laketon command, and returns its standard output.
func (d *driver) runCommand(arguments ...string) ([]byte, error) {
	command := exec.Command(filepath.Join(d.binaryDirectory, "laketon"), arguments...)
	command.Env = append(os.Environ(), "GOMAXPROCS=2")
	output, err := command.Output()
	if exit, isExit := errors.AsType[*exec.ExitError](err); isExit {
		err = fmt.Errorf("laketon %v: %w: %s", arguments[:2], err, exit.Stderr)
	}
	return output, err
}

func writeJSON(path string, value any) {
	requireSuccess(os.WriteFile(path+".new", requireValue(json.Marshal(value)), 0o600))
	requireSuccess(os.Rename(path+".new", path))
}

func (d *driver) formatPeerAddress(index int) string {
	return net.JoinHostPort(d.hosts[d.plan.HostOfNode[index]], strconv.Itoa(d.basePort+2*index))
}

func (d *driver) getPublicPath(index int, suffix string) string {
	return filepath.Join(d.dataDirectory, "firms", formatName(index)+suffix)
}

// prepareDirectories runs keygen and genesis once. The keys are replaced by those that the liars' program
// derives from the seed, so that every host builds the same genesis without a message.
func (d *driver) prepareDirectories() {
	marker := d.getOutputPath("prepared")
	if hasFile(marker) {
		return
	}
	requireSuccess(os.Mkdir(filepath.Join(d.dataDirectory, "firms"), 0o700))
	arguments := []string{"genesis", "--out", d.getGenesisPath(), "--epoch-length", strconv.Itoa(epochLength)}
	for index := range d.plan.HostOfNode {
		owner, seeds := member.DeriveKeySeeds(d.seed, protocol.MemberID(index))
		keys := signer.NewOnlineKeys(seeds)
		record := signer.NewOwnerKey(owner).SignMemberRecord(formatName(index), 0, keys)
		writeJSON(d.getPublicPath(index, ".json"), document.NewMember(record, keys.SignAddress(d.formatPeerAddress(index), 0)))
		writeJSON(d.getPublicPath(index, ".owner"), fields{"type": "owner_key", "version": 1, "seed": hex.EncodeToString(owner[:])})
		if index < d.memberCount {
			arguments = append(arguments, d.getPublicPath(index, ".json"))
		}
	}
	requireValue(d.runCommand(arguments...))
	var group errgroup.Group
	group.SetLimit(4)
	for _, n := range d.nodes {
		group.Go(n.createDirectory)
	}
	requireSuccess(group.Wait())
	requireSuccess(exec.Command("sync", "--file-system", d.dataDirectory).Run())
	requireSuccess(os.WriteFile(marker, nil, 0o600))
}

func (n *node) createDirectory() error {
	arguments := []string{"keygen", "--dir", n.directory, "--name", formatName(n.index), "--address", n.formatPeerAddress(n.index)}
	if n.index >= n.memberCount {
		arguments = append(arguments, "--join")
	}
	if _, err := n.runCommand(arguments...); err != nil {
		return err
	}
	_, seeds := member.DeriveKeySeeds(n.seed, protocol.MemberID(n.index))
	writeJSON(n.getPath("online-keys.json"), fields{"type": "online_keys", "version": 1, "generations": []fields{{
		"key_sequence": 0, "vote_seed": hex.EncodeToString(seeds.Vote[:]), "ticket_seed": hex.EncodeToString(seeds.Ticket[:]), "identity_seed": hex.EncodeToString(seeds.Identity[:]),
	}}})
	requireSuccess(os.Remove(n.getPath("owner-key.json")))
	requireSuccess(os.Rename(n.getPath("member.json"), n.getPath("member.json.unused")))
	return os.WriteFile(n.getPath("genesis.json"), requireValue(os.ReadFile(n.getGenesisPath())), 0o600)
}

func (d *driver) computeSimulatedOffsetMillis() (offset int64) {
	for _, fault := range d.plan.External {
		if d.simulatesClockSteps && fault.Second <= d.getPlanSecond() && slices.Contains(fault.Hosts, d.hostIndex) {
			offset += fault.OffsetMillis
		}
	}
	return offset
}

// writeSettings writes the settings of "laketon-lab member" for the current time of the plan.
func (d *driver) writeSettings() {
	var faults []fields
	for _, phase := range d.plan.Phases {
		if phase.Second <= d.getPlanSecond() && len(phase.Members) > 0 {
			faults = append(faults, fields{"action": "set_behaviours", "members": slices.Sorted(slices.Values(phase.Members)), "behaviours": phase.Behaviours})
		}
	}
	var indexes []int
	for _, n := range d.nodes {
		indexes = append(indexes, n.index)
	}
	faults = append(faults, fields{"action": "clock_step", "members": indexes, "offset": fmt.Sprint(d.computeSimulatedOffsetMillis(), "ms")})
	writeJSON(d.getOutputPath("settings.json"), fields{"seed": d.seed, "liars": d.plan.Liars, "faults": faults, "history_directory": filepath.Join(d.dataDirectory, "unused")})
}

// updateSettings applies the liars' phases and the simulated clock steps.
func (d *driver) updateSettings(ctx context.Context) {
	var seconds []float64
	for _, phase := range d.plan.Phases {
		seconds = append(seconds, phase.Second)
	}
	for _, fault := range d.plan.External {
		if d.simulatesClockSteps && fault.OffsetMillis != 0 {
			seconds = append(seconds, fault.Second)
		}
	}
	slices.Sort(seconds)
	for _, second := range slices.Compact(seconds) {
		if !d.waitUntilSecond(ctx, second+time.Millisecond.Seconds()) {
			return
		}
		d.writeSettings()
		for _, n := range d.nodes {
			if n.isLabMember() {
				n.sendSignal(syscall.SIGWINCH)
			}
		}
	}
}
