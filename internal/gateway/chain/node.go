package chain

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"laketon.example/laketon/internal/channels"
	"laketon.example/laketon/internal/client"
	"laketon.example/laketon/internal/gateway/entry"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
)

// handoverPollInterval is the time without a certificate after which a watch asks whether the member has been removed.
const handoverPollInterval = 2 * time.Second

// Node is the firm's own node. Every certificate that it returns has been verified against its trust store.
type Node interface {
	GetTrustStore() *protocol.TrustStore
	GetMember(ctx context.Context) (protocol.MemberID, error)
	// WatchCertificates passes consecutive certificates to handleCertificate, from the latest one on, until it fails.
	// It also passes the handover that has removed the member, without the certificates before that.
	WatchCertificates(ctx context.Context, handleCertificate func(*protocol.LeaderCertificate)) error
	GetCertificate(ctx context.Context, batch uint64) (*protocol.LeaderCertificate, error)
	// GetFreshBatch returns a batch that was provably certified after the call began.
	GetFreshBatch(ctx context.Context) (uint64, error)
	// IsLeaving reports whether member is absent from the member set with nextSetHash, which a certified header has named.
	IsLeaving(ctx context.Context, member protocol.MemberID, nextSetHash protocol.Hash) (bool, error)
	SignForGateway(ctx context.Context, kind protocol.GatewayKind, batch uint64, digest protocol.Hash) ([]byte, error)
	SubmitSeal(ctx context.Context, batch uint64, digest protocol.Hash, availability *protocol.Availability) error
}

// IsPruned reports whether err is a node's refusal of a certificate that it no longer retains.
func IsPruned(err error) bool {
	problem, isProblem := errors.AsType[*document.Problem](err)
	return isProblem && problem.Type == document.ProblemBatchPruned
}

// ClientNode implements [Node] over HTTP. The Token of its client is the node's.
type ClientNode struct{ *client.Client }

// GetMember implements [Node].
func (node ClientNode) GetMember(ctx context.Context) (protocol.MemberID, error) {
	status, err := node.GetStatus(ctx)
	if err != nil {
		return 0, err
	}
	return status.Member, nil
}

// WatchCertificates implements [Node].
func (node ClientNode) WatchCertificates(ctx context.Context, handleCertificate func(*protocol.LeaderCertificate)) error {
	member, err := node.GetMember(ctx)
	if err := errors.Join(err, node.FollowHandovers(ctx)); err != nil {
		return err
	}
	trust := node.GetTrustStore()
	var mutex sync.Mutex
	publishCertificate := func(certificate *protocol.LeaderCertificate) {
		mutex.Lock()
		defer mutex.Unlock()
		handleCertificate(certificate)
	}
	// A watch starts at the next certificate, which the node of a member that has left never receives.
	publishRemoval := func() bool {
		handover := entry.FindRemoval(trust, member)
		if handover != nil {
			publishCertificate(&handover.Certificate)
		}
		return handover != nil
	}
	var poller sync.WaitGroup
	defer poller.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var hasProgress, hasStarted atomic.Bool
	if !publishRemoval() {
		poller.Go(func() {
			for channels.WaitForDelay(ctx, handoverPollInterval) {
				if !hasProgress.Swap(false) && node.FollowHandovers(ctx) == nil && publishRemoval() {
					return
				} else if hasStarted.Load() {
					continue
				}
				// Nor does the next certificate come in a stall, in which the gateway must still serve what it has stored.
				if certificate, err := node.getLastHeldCertificate(ctx); err == nil {
					hasStarted.Store(true)
					publishCertificate(certificate)
				}
			}
		})
	}
	return node.Watch(ctx, client.WatchOptions{}, func(event client.Event) error {
		if event.Certificate == nil {
			return nil
		}
		hasProgress.Store(true)
		hasStarted.Store(true)
		certificate, latest := event.Certificate.GetDecoded(), trust.GetLatestVerifier()
		if publishCertificate(certificate); certificate.Header.MemberSetHash == latest.MemberSetHash && latest.IsHandover(&certificate.Header) {
			_ = node.FollowHandovers(ctx) // A leaver needs the next set to serve joiners. For others, the next certificate repeats this.
		}
		return nil
	})
}

// getLastHeldCertificate uses the number in the status, because a stale node refuses to name a latest batch.
func (node ClientNode) getLastHeldCertificate(ctx context.Context) (*protocol.LeaderCertificate, error) {
	status, err := node.GetStatus(ctx)
	if err != nil {
		return nil, err
	}
	return node.GetCertificate(ctx, status.Batch)
}

// GetCertificate implements [Node].
func (node ClientNode) GetCertificate(ctx context.Context, batch uint64) (*protocol.LeaderCertificate, error) {
	certificate, err := node.GetBatch(ctx, batch)
	if err != nil {
		return nil, err
	}
	return certificate.GetDecoded(), nil
}

// GetFreshBatch implements [Node].
func (node ClientNode) GetFreshBatch(ctx context.Context) (uint64, error) {
	answer, err := node.GetTime(ctx)
	if problem, isProblem := errors.AsType[*document.Problem](err); isProblem && (problem.Type == document.ProblemNotIncluded || problem.Type == document.ProblemNoQuorum) {
		answer, err = node.getTimeWithMaxWait(ctx)
	}
	if err != nil {
		return 0, err
	}
	return answer.Batch, nil
}

// getTimeWithMaxWait serves a slow network, in which every request outlasts the node's default wait.
func (node ClientNode) getTimeWithMaxWait(ctx context.Context) (*client.TimeAnswer, error) {
	waitingClient, err := client.New(node.GetTrustStore(), node.GetFirstNodeURL())
	if err != nil {
		return nil, err
	}
	waitingClient.HTTPClient, waitingClient.RequestTimeout = node.HTTPClient, document.MaxWait
	return waitingClient.GetTime(ctx)
}

// IsLeaving implements [Node].
func (node ClientNode) IsLeaving(ctx context.Context, member protocol.MemberID, nextSetHash protocol.Hash) (bool, error) {
	report, err := node.GetMembership(ctx)
	if err == nil && report.LeavingMembers != nil && report.NextMemberSetHash != nil && *report.NextMemberSetHash == nextSetHash {
		return slices.Contains(report.LeavingMembers, member), nil
	} else if err := node.FollowHandovers(ctx); err != nil {
		return false, err
	}
	number, isKnown := node.GetTrustStore().FindSetNumber(nextSetHash)
	if !isKnown {
		return false, fmt.Errorf("the node has not reported the members of next_member_set_hash=%s", nextSetHash)
	}
	return node.GetTrustStore().GetVerifier(number).MemberSet.FindMember(member) == nil, nil
}

// SubmitSeal implements [Node].
func (node ClientNode) SubmitSeal(ctx context.Context, batch uint64, digest protocol.Hash, availability *protocol.Availability) error {
	_, err := node.SealBatchWithAvailability(ctx, batch, digest, availability)
	return err
}
