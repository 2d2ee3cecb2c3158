package failover

import (
	"laketon.example/laketon/internal/node/core"
	"laketon.example/laketon/internal/signer"
	"laketon.example/laketon/internal/signer/remote"
)

// SignerClient takes the place of the keys and the vote log in a node with a remote signer.
type SignerClient struct {
	*remote.Client
	// Changed is signalled when the client's status changes.
	Changed chan struct{}
	// VoteLog belongs to the voting loop.
	VoteLog signer.Summary
	Network core.SwitchedNetwork
}
