package signer

import (
	"fmt"
	"maps"

	"laketon.example/laketon/internal/protocol"
)

// GatewayResults holds, in memory, the one signed digest of each kind and recent batch. The zero value is empty.
// It is not safe for concurrent use.
type GatewayResults struct {
	results map[gatewayKey]UnloggedResult
}

type gatewayKey struct {
	kind  protocol.GatewayKind
	batch uint64
}

// SignOnce calls sign unless it has succeeded for the kind and batch of statement.
// It then returns the same result, or [ErrConflict] for another digest.
func (held *GatewayResults) SignOnce(statement protocol.GatewayStatement, sign func() (UnloggedResult, error)) (UnloggedResult, error) {
	key := gatewayKey{statement.Kind, statement.Batch}
	if result, isSigned := held.results[key]; isSigned && *result.Gateway == statement {
		return result, nil
	} else if isSigned {
		return UnloggedResult{}, fmt.Errorf("%w: kind=%s of batch=%d is signed with digest=%s", ErrConflict, key.kind, key.batch, result.Gateway.Digest)
	}
	result, err := sign()
	if err != nil {
		return UnloggedResult{}, err
	}
	if held.results == nil {
		held.results = make(map[gatewayKey]UnloggedResult)
	}
	maps.DeleteFunc(held.results, func(old gatewayKey, _ UnloggedResult) bool { return old.batch+protocol.MaxSealLag <= key.batch })
	held.results[key] = result
	return result, nil
}
