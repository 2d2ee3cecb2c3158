package replica

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/lab/testnet"
	"laketon.example/laketon/internal/protocol"
)

func TestBackfillReportsHandoverOutsideStoredChain(t *testing.T) {
	type certificateList = []*protocol.LeaderCertificate
	retired := testnet.New(4, 1, protocol.Parameters{PeriodMillis: 500, MaxTimeErrorMillis: 250, EpochLength: 4, SealLag: 2})
	// The trusted handover is batch 4. In otherChain, member set 0 continues until batch 8.
	otherChain := retired.BuildChain(8, nil)
	trustedChain, current := retired.HandOver(testnet.Edit{Rotating: []protocol.MemberID{1, 2, 3}}, nil)
	buildChild := func(parent *protocol.LeaderCertificate) *protocol.LeaderCertificate {
		header := current.BuildChain(8, nil)[7].Header
		header.Batch, header.ParentHash = parent.Header.Batch+1, parent.Header.ComputeHash()
		header.EpochStart, header.TicketProof = header.Batch, current.Keys[header.Leader].ProveTicket(current.Verifier.BuildTicketInput(header.Seed, header.Batch))
		return current.CertifyHeader(&header, current.ListQuorum()...)
	}
	child, earlyChild := buildChild(otherChain[7]), buildChild(otherChain[2])
	unlinkedChain := retired.BuildChain(8, func(header *protocol.Header) { header.TimeUnixMillis++ })
	for name, test := range map[string]struct {
		stored, served certificateList
		// expectedBatches are those of the reported fork.
		expectedBatches []uint64
	}{
		"ancestor after its term":       {slices.Concat(trustedChain, certificateList{child}), otherChain, []uint64{4, 8}},
		"ancestor below a valid batch":  {slices.Concat(trustedChain, certificateList{buildChild(child)}), slices.Concat(otherChain, certificateList{child}), []uint64{4, 8}},
		"ancestor before its term":      {certificateList{buildChild(earlyChild)}, certificateList{earlyChild}, []uint64{4, 4}},
		"unlinked forgery":              {certificateList{child}, unlinkedChain, nil},
		"invalid signature":             {certificateList{child}, certificateList{current.CertifyHeader(&otherChain[7].Header, current.ListQuorum()...)}, nil},
		"stored batch outside its term": {otherChain[7:], otherChain, nil},
	} {
		t.Run(name, func(t *testing.T) {
			var batches []uint64
			requester := newTestConfig(t, current.Trust, test.stored)
			requester.ReportFork = func(held, received *protocol.LeaderCertificate) {
				batches = []uint64{held.Header.Batch, received.Header.Batch}
			}
			repairGaps(t, requester, new(downlink), 3*time.Second, newTestConfig(t, current.Trust, test.served))
			require.Equal(t, test.expectedBatches, batches)
		})
	}
}
