package node

import (
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/node/members"
	"laketon.example/laketon/internal/protocol/codec"
	"laketon.example/laketon/internal/wire"
)

func TestNodeWithLocalKeysAndWithoutHeadAnswersNodesRequest(t *testing.T) {
	actual := (&node{identity: &members.Identity{ID: 2}}).answerQuery("", codec.Encode(new(wire.NodesRequest)))
	require.Equal(t, codec.Encode(&wire.NodesResponse{Member: 2, HasLinks: true, HasSigner: true}), actual)
}
