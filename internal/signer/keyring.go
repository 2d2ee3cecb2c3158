package signer

import (
	"slices"
	"sync"

	"laketon.example/laketon/protocol"
)

// maxKeyBindingCount is the number of recent member sets whose keys are retained.
const maxKeyBindingCount = 8

type keyBinding struct {
	memberSetHash protocol.Hash
	keys          Keys
}

// keyring maps member sets to keys. It is safe for concurrent use.
type keyring struct {
	mutex    sync.Mutex
	current  Keys
	bindings []keyBinding // oldest first
}

// selectKeys binds an unknown memberSetHash to the current keys, so that a
// later rotation does not change its signatures.
func (ring *keyring) selectKeys(memberSetHash protocol.Hash) Keys {
	ring.mutex.Lock()
	defer ring.mutex.Unlock()
	for _, binding := range ring.bindings {
		if binding.memberSetHash == memberSetHash {
			return binding.keys
		}
	}
	ring.bindCurrentKeys(memberSetHash)
	return ring.current
}

func (ring *keyring) addKeys(memberSetHash protocol.Hash, keys Keys) {
	ring.mutex.Lock()
	defer ring.mutex.Unlock()
	ring.current = keys
	ring.bindCurrentKeys(memberSetHash)
}

func (ring *keyring) bindCurrentKeys(memberSetHash protocol.Hash) {
	ring.bindings = slices.DeleteFunc(ring.bindings, func(binding keyBinding) bool { return binding.memberSetHash == memberSetHash })
	ring.bindings = append(ring.bindings, keyBinding{memberSetHash, ring.current})
	ring.bindings = slices.Delete(ring.bindings, 0, max(0, len(ring.bindings)-maxKeyBindingCount))
}
