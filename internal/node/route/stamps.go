package route

import (
	"laketon.example/laketon/internal/consensus"
	"laketon.example/laketon/internal/stamp"
)

// The pool must retain every cut for which the engine can report a path.
const _ = uint(stamp.MaxCutCount - consensus.MaxStampCutCount)

// ListStampCommits returns the input of the stamp pool for commits.
func ListStampCommits(commits []consensus.Commit) (converted []stamp.Commit) {
	for _, commit := range commits {
		converted = append(converted, stamp.Commit{
			Certificate: commit.Certificate, StampPath: commit.StampPath, IsPathFromAudit: commit.IsPathFromAudit,
			IsStampRootIgnored: commit.IsStampRootIgnored, IsOnSchedule: commit.IsOnSchedule,
		})
	}
	return converted
}
