package members

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"syscall"
	"time"

	"laketon.example/laketon/internal/channels"
	"laketon.example/laketon/internal/membership"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
	"laketon.example/laketon/internal/transport"
	"laketon.example/laketon/internal/wire"
)

const (
	// fetchSourceCount is the number of members that FetchHandovers asks. If a third lie, all of them do with a probability of 2e-8.
	fetchSourceCount = 16
	// A source has fetchPageTimeout for each page. After fetchTimeout, the running node fetches the remaining pages from any peer.
	fetchPageTimeout, fetchTimeout = 2 * time.Second, 10 * time.Second
	// maxFetchDelay bounds the random delay between two queries to a source. A fixed one can stay out of phase with an exhausted rate limit.
	maxFetchDelay = 100 * time.Millisecond
)

// handoverSource is a peer port that has supplied the handovers up to setNumber.
type handoverSource struct {
	address   string
	setNumber uint32
	// page is the latest response, or nil if the query failed.
	page *wire.Directory
	// hasDeclined means that the port has closed the latest query's connection without a response, as it does beyond its rate limit.
	hasDeclined bool
}

// FetchHandovers asks several peer ports for the handovers that this node lacks, and waits for all of them. If two supply valid
// handovers that conflict, it trusts none and returns [protocol.ErrConflictingHandover]. It precedes RunManager and every link.
func (service *Service) FetchHandovers(ctx context.Context) error {
	defer service.lockManager()()
	sources := sampleSources(service.manager, service.trust)
	if err := service.trust.AddAtomically(func(staged *protocol.TrustStore) error { return fetchPages(ctx, staged, slices.Clone(sources)) }); err != nil {
		return fmt.Errorf("%w; one of the two is forged with retired keys, so this node does not start: run `laketon import` with only nodes that you trust, then start it again", err)
	}
	service.manager.SetHead(service.clock.ReadInstant(), nil)
	for _, source := range sources {
		if source.page != nil {
			service.manager.HandleQueryResponse(source.address, source.page)
		}
	}
	return nil
}

func sampleSources(manager *membership.Manager, trust *protocol.TrustStore) (sources []*handoverSource) {
	for _, address := range manager.SampleAddresses(fetchSourceCount) {
		sources = append(sources, &handoverSource{address: address, setNumber: trust.GetLatestVerifier().MemberSet.Number})
	}
	return sources
}

// fetchPages adds the valid handovers of sources to trust. It fails only on a conflict.
// Once it has added one, it repeats declined queries while they are at least as many as the complete answers, because anyone can exhaust a port's rate limit.
func fetchPages(ctx context.Context, trust *protocol.TrustStore, sources []*handoverSource) error {
	ctx, cancel := context.WithTimeout(ctx, fetchTimeout)
	defer cancel()
	known, completeCount := trust.GetLatestVerifier(), 0
	for delay := time.Duration(0); len(sources) > 0 && channels.WaitForDelay(ctx, delay); delay = rand.N(maxFetchDelay) {
		var queries sync.WaitGroup
		for _, source := range sources {
			queries.Go(func() { source.queryPage(ctx, trust.GetLatestVerifier().NetworkID) })
		}
		queries.Wait()
		var remaining, declining []*handoverSource
		for _, source := range sources {
			switch hasMore, err := source.addPage(trust); {
			case errors.Is(err, protocol.ErrConflictingHandover):
				return fmt.Errorf("the peer at %s contradicts another: %w", source.address, err)
			case hasMore:
				remaining = append(remaining, source)
			case source.hasDeclined:
				declining = append(declining, source)
			case source.page != nil:
				completeCount++
			}
		}
		if sources = remaining; trust.GetLatestVerifier() != known && len(declining) >= completeCount {
			sources = append(sources, declining...)
		}
	}
	return nil
}

func (source *handoverSource) queryPage(ctx context.Context, networkID protocol.Hash) {
	ctx, cancel := context.WithTimeout(ctx, fetchPageTimeout)
	defer cancel()
	encoded, err := transport.SendQuery(ctx, source.address, networkID, codec.Encode(&wire.DirectoryRequest{SetNumber: source.setNumber}))
	source.hasDeclined = err == nil && len(encoded) == 0 || errors.Is(err, syscall.ECONNRESET)
	if source.page = new(wire.Directory); err != nil || codec.Decode(encoded, source.page) != nil {
		source.page = nil
	}
}

// addPage verifies only the handovers whose headers trust lacks. After an error it discards the page.
func (source *handoverSource) addPage(trust *protocol.TrustStore) (hasMore bool, err error) {
	if source.page == nil {
		return false, nil
	}
	var added []*protocol.Handover
	for _, handover := range source.page.Handovers {
		if source.setNumber++; handover.Update.Number != source.setNumber {
			source.page = nil
			return false, nil
		}
		if held := trust.GetHandover(source.setNumber); held == nil || held.Certificate.Header.ComputeHash() != handover.Certificate.Header.ComputeHash() {
			added = append(added, new(handover)) // The copy does not retain the page.
		}
	}
	if _, err := trust.AddHandovers(added); err != nil {
		source.page = nil
		return false, err
	}
	return source.page.HasMore && len(source.page.Handovers) > 0, nil
}
