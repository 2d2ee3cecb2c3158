//go:build cgo && !portable_curve

package curve

var backend arithmetic = blstArithmetic{}
