//go:build !linux

package node

func resetTimerSlack() {}
