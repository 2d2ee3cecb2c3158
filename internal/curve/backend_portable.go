//go:build !cgo

package curve

var backend arithmetic = portableArithmetic{}
