package failover

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"laketon.example/laketon/internal/node/core"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
	"laketon.example/laketon/internal/signer/remote"
	"laketon.example/laketon/internal/transport"
	"laketon.example/laketon/internal/wire"
)

const (
	// headQueryCount members are asked at once, because a third may not answer.
	headQueryCount = 3
	// The interval between queries is a quarter of the time without a batch, within these limits.
	minHeadQueryInterval = 200 * time.Millisecond
	maxHeadQueryInterval = 2 * time.Second
)

// headWatcher lets a standby find out that the network certifies batches without the holder of the lease.
// It sends nothing while the signer gets a batch in every slot.
type headWatcher struct {
	self       protocol.MemberID
	trust      *protocol.TrustStore
	membership addressDirectory

	batch                uint64
	batchAt, nextQueryAt time.Time
	answers              *headAnswers
}

// headAnswers collects the answers to the queries for the successors of one batch.
type headAnswers struct {
	mutex sync.Mutex
	// addresses holds the peer ports that have answered with a certificate, and minDuration how long the fastest took.
	addresses   map[string]bool
	minDuration time.Duration
}

// addAnswer reports whether the answers show that the holder lags. A faulty coordinator can withhold the certificate
// of the next batch from all but a standby, so that one counts only once more than faultLimit members have it.
func (answers *headAnswers) addAnswer(address string, duration time.Duration, isNextBatch bool, faultLimit int) (showsLag bool, minDuration time.Duration) {
	answers.mutex.Lock()
	defer answers.mutex.Unlock()
	if answers.addresses == nil {
		answers.addresses, answers.minDuration = make(map[string]bool), duration
	}
	answers.addresses[address], answers.minDuration = true, min(answers.minDuration, duration)
	return !isNextBatch || len(answers.addresses) > faultLimit, answers.minDuration
}

// queryHead fails unless the node at address has a certificate after afterBatch. It does not verify the result.
func queryHead(ctx context.Context, address string, networkID protocol.Hash, afterBatch uint64) (*protocol.LeaderCertificate, error) {
	encoded, err := transport.SendQuery(ctx, address, networkID, codec.Encode(&wire.HeadRequest{AfterBatch: afterBatch}))
	if err != nil {
		return nil, err
	}
	certificate := new(protocol.LeaderCertificate)
	return certificate, codec.Decode(encoded, certificate)
}

func (watcher *headWatcher) watchProgress(status remote.Status) {
	now := time.Now()
	if status.Progress.Batch != watcher.batch || watcher.batchAt.IsZero() {
		watcher.batch, watcher.batchAt, watcher.nextQueryAt = status.Progress.Batch, now, now.Add(core.GetPeriod(watcher.trust)+minHeadQueryInterval/2)
		watcher.answers = new(headAnswers)
	}
	if now.Before(watcher.nextQueryAt) {
		return
	}
	watcher.nextQueryAt = now.Add(min(max(now.Sub(watcher.batchAt)/4, minHeadQueryInterval), maxHeadQueryInterval))
	// The signer needs a member set to verify its certificates.
	if handover := watcher.trust.GetHandover(status.Progress.SetNumber + 1); handover != nil {
		status.Session.AddHandover(handover)
	}
	for _, address := range watcher.sampleAddresses() {
		go watcher.showHead(status, address, watcher.answers)
	}
}

func (watcher *headWatcher) showHead(status remote.Status, address string, answers *headAnswers) {
	verifier, startedAt := watcher.trust.GetLatestVerifier(), time.Now()
	certificate, err := queryHead(status.Session.Lifetime, address, verifier.NetworkID, status.Progress.Batch)
	if err != nil {
		return
	}
	showsLag, minDuration := answers.addAnswer(address, time.Since(startedAt), certificate.Header.Batch == status.Progress.Batch+1, protocol.ComputeFaultLimit(verifier.GetMemberCount()))
	if _, isKnown := watcher.trust.FindSetNumber(certificate.Header.MemberSetHash); !isKnown {
		watcher.membership.RequestDirectory(address)
	} else if showsLag {
		status.Session.ReportQueryDuration(minDuration)
		status.Session.ShowCertificate(certificate)
	}
}

func (watcher *headWatcher) sampleAddresses() (addresses []string) {
	members := watcher.trust.GetLatestVerifier().MemberSet.Members
	for _, index := range rand.Perm(len(members)) {
		if id := members[index].ID; id != watcher.self && len(addresses) < headQueryCount {
			addresses = append(addresses, watcher.membership.GetAddress(id))
		}
	}
	return addresses
}
