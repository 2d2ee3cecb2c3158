package consensus

import (
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/signer"
)

// AdmitGatewayStatement returns the request that signs statement, and notes that this member's gateway is present.
func (e *Engine) AdmitGatewayStatement(statement protocol.GatewayStatement) (signer.UnloggedRequest, error) {
	if e.member.HaltReason != "" {
		return signer.UnloggedRequest{}, ErrCannotSign
	}
	request, err := e.member.BuildGatewayRequest(statement)
	if err == nil {
		e.payload.Seals.GatewayBatch = max(e.payload.Seals.GatewayBatch, statement.Batch)
	}
	return request, err
}

// IsGatewayAbsent reports whether this member stands out of the lottery because other gateways certify batches without its own.
// A node that does not vote, such as a standby, signs nothing for the gateway and so cannot tell.
func (e *Engine) IsGatewayAbsent() bool {
	return e.payload.Seals.IsGatewayAbsent() && e.GetStatus().State == StateVoting
}
