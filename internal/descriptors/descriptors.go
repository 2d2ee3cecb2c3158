// Package descriptors divides a node's open file limit, so that anonymous
// callers cannot take the descriptors that peer links and storage need.
package descriptors

import (
	"fmt"
	"math"
	"syscall"
)

const (
	// A node briefly has two links to a peer when both ends dial at once.
	countPerMember = 2
	// minOwnCount covers files and datagram sockets; maxOwnCount also covers a full set of outgoing queries.
	minOwnCount, maxOwnCount = 64, 128
	minCallerCount           = 16

	// MaxAnonymousCount and MaxClientCount follow from the memory that those connections take.
	MaxAnonymousCount, MaxClientCount = 1024, 8192
)

// Budget holds the limits on connections of anonymous callers.
type Budget struct {
	// AnonymousCount is for the peer port, and ClientCount for the HTTP API.
	AnonymousCount, ClientCount int
}

// ReadLimit returns the open file limit, which the Go runtime has raised to the hard limit.
func ReadLimit() int {
	var limit syscall.Rlimit
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) // It fails only for invalid arguments.
	return int(min(limit.Cur, math.MaxInt32))
}

// ComputeBudget fails if fileLimit does not suffice for a node among memberCount members.
func ComputeBudget(fileLimit, memberCount int) (Budget, error) {
	linkCount := countPerMember * memberCount
	if minLimit := linkCount + minOwnCount; fileLimit < minLimit {
		return Budget{}, fmt.Errorf("open file limit is %d, expected at least %d for %d members: raise it with 'ulimit -n %[2]d' or LimitNOFILE", fileLimit, minLimit, memberCount)
	}
	callerCount := max(fileLimit-linkCount-maxOwnCount, minCallerCount)
	anonymousCount := min(callerCount/4, MaxAnonymousCount)
	return Budget{anonymousCount, min(callerCount-anonymousCount, MaxClientCount)}, nil
}
