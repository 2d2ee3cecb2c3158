package safety

import (
	"errors"
	"fmt"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/signer"
)

// ErrGatewayOff refuses a gateway's statement for a batch whose member set has no gateway.
var ErrGatewayOff = errors.New("the batch's member set has max_batch_mib=0")

// BuildGatewayRequest returns the request that signs statement with the keys of its batch's member set.
// The error is [signer.ErrStale] unless that batch is certified and open.
func (s *State) BuildGatewayRequest(statement protocol.GatewayStatement) (signer.UnloggedRequest, error) {
	headBatch, batch := s.Head.Header.Batch, s.FindBatch(statement.Batch)
	switch {
	case batch == nil || statement.Batch == 0 || headBatch-statement.Batch >= uint64(s.GetParameters().SealLag):
		return signer.UnloggedRequest{}, fmt.Errorf("%w: batch=%d is not open at latestBatch=%d", signer.ErrStale, statement.Batch, headBatch)
	case !batch.Verifier.MemberSet.Parameters.HasGateway():
		return signer.UnloggedRequest{}, ErrGatewayOff
	}
	return signer.UnloggedRequest{MemberSetHash: batch.Header.MemberSetHash, Gateway: &statement}, nil
}
