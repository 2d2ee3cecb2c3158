//go:build !cgo || !unix

package hsm

import "errors"

var errUnavailable = errors.New("this build cannot load a PKCS#11 module, expected a build with cgo")

// ReadPublicKey fails in this build.
func (Key) ReadPublicKey(string) ([32]byte, error) { return [32]byte{}, errUnavailable }

// SignMessage fails in this build.
func (Key) SignMessage(string, []byte) ([]byte, error) { return nil, errUnavailable }
