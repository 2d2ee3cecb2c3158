package members

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sort"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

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
	// A source has fetchPageTimeout for each page. After fetchTimeout, the sources that have not supplied all pages are compared by certificate.
	fetchPageTimeout, fetchTimeout = 2 * time.Second, 10 * time.Second
	// maxFetchDelay bounds the random delay between two queries to a source. A fixed one can stay out of phase with an exhausted rate limit.
	maxFetchDelay = 100 * time.Millisecond
	// maxRefetchDelay is that bound while a certified handover is missing.
	maxRefetchDelay = 500 * time.Millisecond
	// MaxTrustedHeadAge is the age of a node's latest batch up to which it opens its links without asking for handovers first.
	MaxTrustedHeadAge = time.Minute
)

// handoverSource is a peer port that has supplied the handovers up to setNumber.
type handoverSource struct {
	address   string
	setNumber uint32
	// page is the latest response, or nil if the query failed.
	page *wire.Directory
	// hasDeclined means that the port has closed the latest query's connection without a response, as it does beyond its rate limit.
	hasDeclined bool
	// isIncomplete means that the port has declined a query, or sent or announced part of its pages, since it last supplied a final one.
	isIncomplete bool
	// isSlow is set once a page has arrived in part. Later ones have the transport's timeout instead of fetchPageTimeout.
	isSlow bool
	// certificate is the latest valid result of findFirstDifference, or nil. Its handover is to the member set certifiedNumber.
	certificate     *protocol.LeaderCertificate
	certifiedNumber uint32
}

// PortOpener makes the peer port pass its queries to answerQuery until closePort is called.
type PortOpener func(answerQuery transport.QueryHandler) (closePort func(), err error)

// FetchHandovers asks several peer ports for the handovers that this node lacks, and waits for all of them. If two supply valid
// handovers that conflict, it trusts none and returns [protocol.ErrConflictingHandover]. While one is certified but missing, it asks again until ctx ends,
// because a flooded honest port looks like a faulty one that withholds its page. It precedes RunManager and every link.
func (service *Service) FetchHandovers(ctx context.Context, openPort PortOpener) error {
	defer service.lockManager()()
	var sources []*handoverSource
	err := service.trust.AddAtomically(func(staged *protocol.TrustStore) error {
		known, offers, listed := sampleSources(service.manager, service.trust), newOfferedSources(staged), make(listedSources)
		warnings, hasAskedAll, startUnixMillis := rate.Sometimes{Interval: fetchTimeout}, false, service.clock.ReadInstant().GetUnixMillis()
		for deadline := time.Now().Add(fetchTimeout); ; channels.WaitForDelay(ctx, rand.N(maxRefetchDelay)) {
			previousCount := len(staged.ListHandovers())
			sources = listed.appendSources(slices.Concat(known, offers.listSources()), known)
			if err := cmp.Or(fetchAndCompare(ctx, staged, sources), ctx.Err()); err != nil {
				return err
			}
			holders := listMissingHandoverHolders(staged, sources)
			if len(holders) == 0 || hasCurrentHandover(staged, startUnixMillis, service.clock.ReadInstant().GetUnixMillis()) {
				return nil
			}
			// No member calls a standby. The next pass compares the signer's handovers with the sources.
			if fetched := staged.GetLatestVerifier(); service.addSignerHandovers != nil {
				if service.addSignerHandovers(staged); staged.GetLatestVerifier() != fetched {
					continue
				}
			}
			warnings.Do(func() {
				service.logger.Warn("this node waits for a handover of which peers have supplied only the certificate; if that lasts, list current members in bootstrap_addresses", "addresses", holders)
			})
			switch {
			case hasAskedAll:
				listed.addRecords(sources, staged.GetLatestVerifier().MemberSet, offers.firstSetNumber)
				addHandoverToNamedSet(staged, sources, service.manager)
			case isFetchProgressing(len(staged.ListHandovers())-previousCount, len(holders), len(sources)):
				deadline = time.Now().Add(fetchTimeout)
			case time.Now().After(deadline):
				closePort, err := openPort(offers.recordOffer)
				if err != nil {
					return err
				}
				defer closePort()
				hasAskedAll, known = true, addSources(known, service.manager.SampleAddresses(protocol.MaxMemberCount), service.trust)
			}
		}
	})
	if errors.Is(err, protocol.ErrConflictingHandover) {
		return fmt.Errorf("%w; one of the two is forged with retired keys, so this node does not start: run `laketon import` with only nodes that you trust, then start it again", err)
	} else if err != nil {
		return err
	}
	service.manager.SetHead(service.clock.ReadInstant(), nil)
	for _, source := range sources {
		if source.page != nil {
			service.manager.HandleQueryResponse(source.address, source.page)
		}
	}
	return nil
}

// hasCurrentHandover reports whether the latest handover of trust is dated between startUnixMillis and nowUnixMillis, and within MaxTrustedHeadAge.
// The node then lacks no more than one that starts without a fetch. With a short epoch, a slow source could otherwise show a further handover in each pass.
func hasCurrentHandover(trust *protocol.TrustStore, startUnixMillis, nowUnixMillis int64) bool {
	handovers := trust.ListHandovers()
	if len(handovers) == 0 {
		return false
	}
	unixMillis := handovers[len(handovers)-1].Certificate.Header.TimeUnixMillis
	return max(startUnixMillis, nowUnixMillis-MaxTrustedHeadAge.Milliseconds()) <= unixMillis && unixMillis <= nowUnixMillis
}

// isFetchProgressing reports whether a pass that has added addedCount handovers extends the deadline, as in a long history. A minority needs a full page for that.
func isFetchProgressing(addedCount, holderCount, sourceCount int) bool {
	return addedCount >= wire.MaxDirectoryHandoverCount || addedCount > 0 && 2*holderCount > sourceCount
}

// listMissingHandoverHolders returns the addresses that have supplied the certificate of a handover which trust lacks.
func listMissingHandoverHolders(trust *protocol.TrustStore, sources []*handoverSource) (addresses []string) {
	for _, source := range sources {
		if source.certifiedNumber > trust.GetLatestVerifier().MemberSet.Number {
			addresses = append(addresses, source.address)
		}
	}
	return addresses
}

// addHandoverToNamedSet completes a source's certificate that trust lacks, if manager or a source's page has the member set that it names.
// A faulty member may be the only holder of that handover, while the honest ones that have certified it all wait in FetchHandovers.
func addHandoverToNamedSet(trust *protocol.TrustStore, sources []*handoverSource, manager *membership.Manager) {
	var named []*wire.NamedSet
	for _, source := range sources {
		if source.page != nil && source.page.Named != nil {
			named = append(named, source.page.Named)
		}
	}
	retired := trust.GetLatestVerifier()
	sets := manager.BuildNextSets(retired, named)
	for _, source := range sources {
		if source.certifiedNumber != retired.MemberSet.Number+1 {
			continue
		}
		if set := sets[source.certificate.Header.NextMemberSetHash]; set != nil {
			// The next pass compares the other certificates with this one.
			if _, err := trust.AddHandover(&protocol.Handover{Certificate: *source.certificate, Update: retired.MemberSet.ComputeUpdate(set)}); err == nil {
				return
			}
		}
	}
}

func sampleSources(manager *membership.Manager, trust *protocol.TrustStore) []*handoverSource {
	return addSources(nil, manager.SampleAddresses(fetchSourceCount), trust)
}

// addSources appends those of addresses that sources lacks.
func addSources(sources []*handoverSource, addresses []string, trust *protocol.TrustStore) []*handoverSource {
	for _, address := range addresses {
		if !slices.ContainsFunc(sources, func(source *handoverSource) bool { return source.address == address }) {
			sources = append(sources, &handoverSource{address: address, setNumber: trust.GetLatestVerifier().MemberSet.Number})
		}
	}
	return sources
}

// fetchAndCompare adds the valid handovers of sources to trust, and compares the result with the sources whose pages it lacks. It fails only on a conflict.
func fetchAndCompare(ctx context.Context, trust *protocol.TrustStore, sources []*handoverSource) error {
	if err := fetchPages(ctx, trust, slices.Clone(sources)); err != nil {
		return err
	}
	var queries sync.WaitGroup
	for _, source := range sources {
		if source.isIncomplete {
			queries.Go(func() {
				if difference := source.findFirstDifference(ctx, trust); difference != nil {
					source.certifiedNumber, source.certificate = difference.Number, &difference.Certificate
				}
			})
		}
	}
	queries.Wait()
	for _, source := range sources {
		if source.certificate != nil && isOtherHandover(trust.GetHandover(source.certifiedNumber), source.certificate) {
			return fmt.Errorf("the peer at %s contradicts another: %w: memberSetNumber=%d", source.address, protocol.ErrConflictingHandover, source.certifiedNumber)
		}
	}
	return nil
}

// isOtherHandover is false if held is nil.
func isOtherHandover(held *protocol.Handover, certificate *protocol.LeaderCertificate) bool {
	return held != nil && held.Certificate.Header.ComputeHash() != certificate.Header.ComputeHash()
}

// findFirstDifference returns the source's first handover certificate that trust lacks, if that is valid, or nil. Its queries have no rate limit.
func (source *handoverSource) findFirstDifference(ctx context.Context, trust *protocol.TrustStore) (difference *wire.HandoverResponse) {
	searchContext, cancelSearch := context.WithTimeout(ctx, fetchTimeout)
	defer cancelSearch()
	latest := trust.GetLatestVerifier()
	// The last call that returns true is that of the resulting index.
	sort.Search(int(latest.MemberSet.Number+1-source.setNumber), func(index int) bool {
		ctx, cancel := context.WithTimeout(searchContext, fetchPageTimeout)
		defer cancel()
		number, response := source.setNumber+1+uint32(index), new(wire.HandoverResponse)
		encoded, err := transport.SendQuery(ctx, source.address, latest.NetworkID, codec.Encode(&wire.HandoverRequest{MaxNumber: number}))
		if ctx.Err() != nil {
			cancelSearch()
		}
		if err != nil || codec.Decode(encoded, response) != nil || response.Number != number {
			response = nil
		} else if held := trust.GetHandover(number); held != nil && !isOtherHandover(held, &response.Certificate) {
			return false
		}
		difference = response
		return true
	})
	if difference == nil {
		return nil
	}
	if retired := trust.GetVerifier(difference.Number - 1); difference.Certificate.Header.MemberSetHash != retired.MemberSetHash ||
		!retired.IsHandover(&difference.Certificate.Header) || retired.VerifyCertificate(&difference.Certificate) != nil {
		return nil
	}
	// The hook refuses a handover that member.set refutes.
	unverified := &protocol.Handover{Certificate: difference.Certificate, Update: protocol.SetUpdate{Number: difference.Number}}
	if checkHandovers := trust.Hooks.CheckHandovers; checkHandovers != nil && checkHandovers([]*protocol.Handover{unverified}) != nil {
		return nil
	}
	return difference
}

// fetchPages adds the valid handovers of sources to trust. It fails only on a conflict.
// Once it has added one, it repeats declined queries while they are at least as many as the complete answers, because anyone can exhaust a port's rate limit.
func fetchPages(ctx context.Context, trust *protocol.TrustStore, sources []*handoverSource) error {
	ctx, cancel := context.WithTimeout(ctx, fetchTimeout)
	defer cancel()
	known, completeCount := trust.GetLatestVerifier(), 0
	for delay := time.Duration(0); len(sources) > 0 && channels.WaitForDelay(ctx, delay); delay = rand.N(maxFetchDelay) {
		queries, queryContext := errgroup.WithContext(ctx)
		var addMutex sync.Mutex
		for _, source := range sources {
			queries.Go(func() error { return source.addPages(queryContext, trust, &addMutex) })
		}
		if err := queries.Wait(); err != nil {
			return err
		}
		var declining []*handoverSource
		for _, source := range sources {
			if source.hasDeclined {
				declining = append(declining, source)
			} else if source.page != nil && !source.isIncomplete {
				completeCount++
			}
		}
		if sources = nil; trust.GetLatestVerifier() != known && len(declining) >= completeCount {
			sources = declining
		}
	}
	return nil
}

// addPages reads the source's pages at its own pace, so that a slow source delays no other. It fails only on a conflict.
func (source *handoverSource) addPages(ctx context.Context, trust *protocol.TrustStore, addMutex *sync.Mutex) error {
	for hasNextPage := false; ; {
		source.queryPage(ctx, trust.GetLatestVerifier().NetworkID)
		addMutex.Lock()
		hasMore, err := source.addPage(trust)
		addMutex.Unlock()
		if errors.Is(err, protocol.ErrConflictingHandover) {
			return fmt.Errorf("the peer at %s contradicts another: %w", source.address, err)
		}
		if source.page != nil || source.hasDeclined {
			source.isIncomplete = hasMore || source.hasDeclined
		}
		if hasNextPage = hasMore || hasNextPage && source.hasDeclined; !hasNextPage || !channels.WaitForDelay(ctx, rand.N(maxFetchDelay)) {
			return nil
		}
	}
}

func (source *handoverSource) queryPage(ctx context.Context, networkID protocol.Hash) {
	if !source.isSlow {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, fetchPageTimeout)
		defer cancel()
	}
	encoded, err := transport.SendQuery(ctx, source.address, networkID, codec.Encode(&wire.DirectoryRequest{SetNumber: source.setNumber}))
	if err != nil && len(encoded) > 0 {
		source.isSlow, source.isIncomplete = true, true
	}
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
	number := source.setNumber
	for _, handover := range source.page.Handovers {
		if number++; handover.Update.Number != number {
			source.page = nil
			return false, nil
		}
		if held := trust.GetHandover(number); held == nil || isOtherHandover(held, &handover.Certificate) {
			added = append(added, new(handover)) // The copy does not retain the page.
		}
	}
	if _, err := trust.AddHandovers(added); err != nil {
		source.page = nil
		return false, err
	}
	source.setNumber = number
	return source.page.HasMore && len(source.page.Handovers) > 0, nil
}
