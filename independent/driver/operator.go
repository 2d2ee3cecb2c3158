package main

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/csv"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
)

const resubmissionInterval = 5 * time.Second

// runOperatorCommand records a failure, which the caller retries, and reports success.
func (d *driver) runOperatorCommand(arguments ...string) bool {
	_, err := d.runCommand(append(arguments, "--genesis", d.getGenesisPath())...)
	if err != nil {
		d.recorder.writeRecord("operator", fields{"detail": err.Error()})
	}
	return err == nil
}

// changeMembers follows docs/member-changes.md. Host 0 submits the change, and each host its own nodes' rotations.
func (d *driver) changeMembers(ctx context.Context) {
	var group sync.WaitGroup
	defer group.Wait()
	for _, n := range d.nodes {
		for _, planned := range d.plan.Rotations {
			if planned.Node == n.index {
				group.Go(func() { n.rotateKeys(ctx, planned.Second) })
			}
		}
	}
	if d.hostIndex == 0 {
		d.nodes[slices.IndexFunc(d.nodes, func(n *node) bool { return !n.isLiar && !slices.Contains(d.plan.Leaving, n.index) })].submitChange(ctx)
	}
}

type handoverFields struct{ Left, Rotated []int }

// submitUntilApplied calls submit until one of the node's handovers satisfies isApplied. It passes a file with those handovers.
func (n *node) submitUntilApplied(ctx context.Context, name string, isApplied func(handoverFields) bool, submit func(handoversFile string)) {
	for isRunning := true; isRunning; isRunning = waitDuration(ctx, resubmissionInterval) {
		var list struct{ Handovers []handoverFields }
		content := n.getResource(ctx, "/v1/handovers")
		if json.Unmarshal(content, &list) != nil {
			continue
		}
		if slices.ContainsFunc(list.Handovers, isApplied) {
			return
		}
		path := n.getOutputPath("operator", name+"-handovers.json")
		requireSuccess(os.WriteFile(path, content, 0o600))
		submit(path)
	}
}

func (n *node) submitFiles(files ...string) {
	n.runOperatorCommand(append([]string{"members", "submit", "--node", n.url, "--token-file", n.getPath("api-token")}, files...)...)
}

func (n *node) rotateKeys(ctx context.Context, second float64) {
	if !n.waitUntilSecond(ctx, second) {
		return
	}
	path := n.getOutputPath("operator", formatName(n.index)+"-rotation.json")
	n.submitUntilApplied(ctx, formatName(n.index), func(handover handoverFields) bool { return slices.Contains(handover.Rotated, n.index) }, func(handoversFile string) {
		if hasFile(path) || n.runOperatorCommand("members", "rotate", "--handovers", handoversFile,
			"--owner-key", n.getPublicPath(n.index, ".owner"), "--key-file", n.getPath("online-keys.json"), "--out", path) {
			n.submitFiles(path)
		}
	})
}

func (n *node) submitChange(ctx context.Context) {
	change := n.getOutputPath("operator", "change.json")
	arguments := []string{"members", "propose", "--node", n.url, "--out", change}
	for rank, index := range n.plan.Joining {
		arguments = append(arguments, "--join", n.getPublicPath(index, ".json"), "--leave", strconv.Itoa(n.plan.Leaving[rank]))
	}
	for !hasFile(change) && waitDuration(ctx, 2*time.Second) {
		n.runOperatorCommand(arguments...)
	}
	files := []string{change}
	var group errgroup.Group
	group.SetLimit(2)
	for index := range (n.memberCount+(n.memberCount-1)/3)/2 + 1 {
		approval := n.getOutputPath("operator", formatName(index)+"-approval.json")
		files = append(files, approval)
		group.Go(func() error {
			if !hasFile(approval) && ctx.Err() == nil {
				n.runOperatorCommand("members", "approve", "--owner-key", n.getPublicPath(index, ".owner"), "--out", approval, change)
			}
			return nil
		})
	}
	requireSuccess(group.Wait())
	if n.waitUntilSecond(ctx, n.plan.ChangeSecond) {
		n.submitUntilApplied(ctx, "change", func(handover handoverFields) bool { return len(handover.Left) > 0 }, func(string) { n.submitFiles(files...) })
	}
}

// auditArchives exports and audits the disk of each stopped honest node.
func (d *driver) auditArchives() {
	var group errgroup.Group
	group.SetLimit(4)
	for _, n := range d.nodes {
		if n.isLiar {
			continue
		}
		group.Go(func() error {
			record := fields{"node": n.index, "error": ""}
			if err := n.auditArchive(record); err != nil {
				record["error"] = err.Error()
			}
			d.recorder.writeRecord("audit", record)
			return nil
		})
	}
	requireSuccess(group.Wait())
}

// auditArchive adds to record the count and a digest of the report's batches, and the members that it accuses or convicts.
func (n *node) auditArchive(record fields) error {
	bundle := filepath.Join(n.directory, "end.bundle")
	if _, err := n.runCommand("export", "--data-dir", n.getPath("data"), "--out", bundle); err != nil {
		return err
	}
	report, err := n.runCommand("audit", "--genesis", n.getGenesisPath(), "--format", "csv", bundle)
	if err != nil {
		return err
	}
	rows, err := csv.NewReader(bytes.NewReader(report)).ReadAll()
	if err != nil {
		return err
	}
	digest, batchCount, accused := sha256.New(), 0, []int{}
	for _, row := range rows[1:] {
		getCell := func(column string) string { return row[slices.Index(rows[0], column)] }
		switch getCell("record") {
		case "batch":
			if int64(batchCount) == n.position.getLatest().Batch {
				continue // No client has received this batch, so the checker has nothing to compare it with.
			}
			batchCount++
			requireValue(fmt.Fprintln(digest, getCell("batch"), getCell("round"), getCell("member"), getCell("time"), getCell("header_hash")))
		case "conviction", "accusation":
			accused = append(accused, requireValue(strconv.Atoi(getCell("member"))))
		}
	}
	record["batchCount"], record["digest"], record["accused"] = batchCount, fmt.Sprintf("%x", digest.Sum(nil)), accused
	return nil
}
