//go:build !linux

package devnet

import (
	"math"
	"syscall"
)

// buildProcessAttributes leaves a child in its parent's process group, so that a terminal's signals reach both.
func buildProcessAttributes() *syscall.SysProcAttr { return nil }

// readAvailableMemory reports no limit: available memory is checked on Linux only.
func readAvailableMemory() (uint64, error) { return math.MaxUint64, nil }

func tuneThreadForSharedCores() {}

// blockForks does nothing, because package net takes the fork lock itself on some of these systems.
func blockForks() (unblock func()) { return func() {} }
