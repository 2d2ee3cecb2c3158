//go:build !cgo || portable_curve

package curve

// The tag portable_curve selects this backend in tests, which need cgo to sign.
var backend arithmetic = portableArithmetic{}
