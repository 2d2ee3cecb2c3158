package hosttuning

import (
	"fmt"
	"os"
	"strconv"
)

// RedialRateVariable names the environment variable that limits a node's redials per second. It is unset by default,
// because a node with its own machine can redial every peer each second. On a host with more nodes than cores, the
// attempts and their handshakes would take the cores from voting. A start fell from 133 to 103 s of CPU (journal/decisions/peer-links.md).
const RedialRateVariable = "LAKETON_REDIALS_PER_SECOND"

// ComputeRedialRate returns the value of [RedialRateVariable] for nodeCount of memberCount members on coreCount cores. The handshakes of
// a heal then take about a quarter of the cores, unless two halves would need over 10 s to heal.
func ComputeRedialRate(nodeCount, memberCount, coreCount int) int {
	const handshakesPerCoreSecond, maxHealSeconds = 150, 10
	return max(handshakesPerCoreSecond*coreCount/nodeCount, memberCount/2/maxHealSeconds)
}

// readPositiveVariable returns 0 if the environment variable name is unset.
func readPositiveVariable(name string) (int, error) {
	text := os.Getenv(name)
	if text == "" {
		return 0, nil
	}
	value, err := strconv.Atoi(text)
	if err != nil || value < 1 {
		return 0, fmt.Errorf("%s=%q, expected a positive integer", name, text)
	}
	return value, nil
}
