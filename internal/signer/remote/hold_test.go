package remote

import (
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/lab/testnet"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
	"laketon.example/laketon/internal/signer"
	"laketon.example/laketon/internal/signer/guard"
	"laketon.example/laketon/internal/signer/signertest"
	"laketon.example/laketon/internal/wire"
)

// restartWithCommitVote returns a server whose log holds vote, and whose clock is lead before the time of its header.
func restartWithCommitVote(t *testing.T, lead time.Duration) (s *server, vote protocol.Statement) {
	network := testnet.New(4, 1, protocol.GetDefaultParameters())
	certificate := network.BuildChain(1, nil)[0]
	vote = certificate.BuildCommit().Statement
	prepare := vote
	prepare.Type = protocol.TypePrepare
	prepared := wire.Certificate{SignedStatement: *network.SignStatement(prepare, network.ListQuorum()...), Header: &certificate.Header}
	files := [2]signer.File{signertest.NewFile(nil), signertest.NewFile(nil)}
	for _, file := range files {
		require.NoError(t, signer.InitializeLog(file, signer.Options{}))
	}
	openLog := func(options signer.Options) (*signer.Signer, error) {
		options.Marker, options.NonceFile, options.BallotFile = new(signertest.Marker), signertest.NewFile(nil), signertest.NewFile(nil)
		require.NoError(t, signer.InitializeMarker(options.Marker))
		return signer.Open(network.Verifier.NetworkID, network.Keys[0], files, options)
	}
	log, err := openLog(signer.Options{OwnerKey: network.Owners[0].GetPublicKey()})
	require.NoError(t, err)
	_, err = log.Sign(signer.Request{Position: signer.Position{Round: vote.Round}, Statement: vote, Attachment: codec.Encode(&wire.Chain{Certificates: []wire.Certificate{prepared}})})
	require.NoError(t, err)

	start := time.Now()
	s = &server{logger: slog.New(slog.DiscardHandler), trust: network.Trust}
	s.guard, err = guard.New(guard.Config{
		Keyring: guard.NewKeyring(network.Trust, network.Keys[:1]), OpenLog: openLog,
		ReadClocks: func() protocol.Instant {
			return protocol.Instant{Monotonic: time.Since(start), UnixNanos: time.UnixMilli(certificate.Header.TimeUnixMillis).Add(time.Since(start) - lead).UnixNano()}
		},
	})
	require.NoError(t, err)
	return s, vote
}

func TestHeldVoteIsReleasedAtItsTimeAndDelaysNoOtherCall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const lead = maxReleaseWait + 200*time.Millisecond
		s, vote := restartWithCommitVote(t, lead)
		session, start := connectHolder(t, s), time.Now()
		result, err := session.performCall(&request{method: methodSignStatement, statement: signer.Request{Statement: vote}})
		require.ErrorIs(t, err, guard.ErrHeld)
		require.Zero(t, result.signed)

		answered := make(chan time.Duration, 1)
		awaitRelease := func(expected error) {
			session.AwaitRelease(vote, func(signed signer.Signed, err error) {
				assert.ErrorIs(t, err, expected)
				assert.Equal(t, expected == nil, signed.Share != protocol.VoteShare{})
				answered <- time.Since(start)
			})
			synctest.Wait()
		}
		awaitRelease(guard.ErrHeld)
		_, err = session.FollowChain(s.trust, 0)
		require.NoError(t, err)
		require.Zero(t, time.Since(start))
		require.Equal(t, maxReleaseWait, <-answered)
		awaitRelease(nil)
		require.Equal(t, lead, <-answered)

		s.leaseMutex.Lock()
		s.lease.holder = new(contender)
		s.leaseMutex.Unlock()
		awaitRelease(errNotHolder)
		<-answered
	})
}
