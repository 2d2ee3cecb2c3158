package nodetest

import (
	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/config"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
	"laketon.example/laketon/internal/signer"
	"laketon.example/laketon/internal/wire"
)

// BuildConflictingVotes returns the frames of two prepare votes by the genesis member at index, for different headers in one round.
func (cluster *Cluster) BuildConflictingVotes(index int) (frames [2][]byte) {
	verifier, keys := cluster.Trust.GetVerifier(0), cluster.loadKeys(index)
	for frameIndex := range frames {
		statement := protocol.Statement{Type: protocol.TypePrepare, MemberSetHash: verifier.MemberSetHash, Round: 1 << 20, HeaderHash: protocol.Hash{byte(frameIndex)}}
		frames[frameIndex] = codec.Encode(&wire.Message{Body: &wire.Vote{Statement: statement, Share: keys.SignVote(statement.BuildMessage(verifier.NetworkID))}})
	}
	return frames
}

// CertifyHeader returns a certificate for header with the votes of all genesis members.
func (cluster *Cluster) CertifyHeader(header *protocol.Header) *protocol.LeaderCertificate {
	certificate := &protocol.LeaderCertificate{Header: *header, VoteRound: header.Round}
	commit := cluster.SignVotes(certificate.BuildCommit().Statement)
	certificate.Signers, certificate.Signature = commit.Signers, commit.VoteSignature
	return certificate
}

// SignVotes returns the sum of the votes of all genesis members for statement.
func (cluster *Cluster) SignVotes(statement protocol.Statement) *protocol.SignedStatement {
	verifier := cluster.Trust.GetVerifier(0)
	shares := make([]protocol.MemberShare, verifier.GetMemberCount())
	for index := range shares {
		shares[index] = protocol.MemberShare{SignerIndex: index, Share: cluster.loadKeys(index).SignVote(statement.BuildMessage(verifier.NetworkID))}
	}
	sum, isValid := verifier.AggregateVotes(statement, shares)
	require.True(cluster.t, isValid)
	return sum
}

func (cluster *Cluster) loadKeys(index int) signer.Keys {
	generations, err := config.LoadOnlineKeys(cluster.Members[index].Config.KeyFile)
	require.NoError(cluster.t, err)
	return signer.NewOnlineKeys(generations[0].Seeds)
}
