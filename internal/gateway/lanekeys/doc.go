// Package lanekeys implements lane.Crypto with BLS12-381 and Ed25519. It needs cgo, for signing in constant time.
package lanekeys
