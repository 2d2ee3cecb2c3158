package members

import (
	"maps"
	"math/rand/v2"
	"net"
	"slices"
	"strconv"
	"sync"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/wire"
)

// maxOfferedSourceCount bounds offeredSources.byHost. It is above the supported number of members.
const maxOfferedSourceCount = 512

// offeredSources holds the peer ports of the callers that claim a handover which FetchHandovers lacks. Members that have moved are found that way.
type offeredSources struct {
	// staged is the trust store of the fetch, which began in the member set firstSetNumber.
	staged         *protocol.TrustStore
	firstSetNumber uint32

	mutex sync.Mutex
	// byHost has one port for each caller's own host, so a caller can neither direct a query elsewhere nor displace many others.
	byHost map[string]*handoverSource
}

// recordOffer is a [transport.QueryHandler] that declines every query.
func (offers *offeredSources) recordOffer(callerHost string, encoded []byte) []byte {
	decoded, _ := wire.DecodeQuery(encoded)
	request, isHandoverRequest := decoded.(*wire.HandoverRequest)
	if !isHandoverRequest || request.SenderSetNumber <= offers.staged.GetLatestVerifier().MemberSet.Number {
		return nil
	}
	address := net.JoinHostPort(callerHost, strconv.Itoa(int(request.SenderPort)))
	offers.mutex.Lock()
	defer offers.mutex.Unlock()
	held := offers.byHost[callerHost]
	if held == nil && len(offers.byHost) == maxOfferedSourceCount {
		delete(offers.byHost, slices.Collect(maps.Keys(offers.byHost))[rand.N(maxOfferedSourceCount)])
	}
	if held == nil || held.address != address {
		offers.byHost[callerHost] = &handoverSource{address: address, setNumber: offers.firstSetNumber}
	}
	return nil
}

func newOfferedSources(staged *protocol.TrustStore) *offeredSources {
	return &offeredSources{staged: staged, firstSetNumber: staged.GetLatestVerifier().MemberSet.Number, byHost: make(map[string]*handoverSource)}
}

func (offers *offeredSources) listSources() []*handoverSource {
	offers.mutex.Lock()
	defer offers.mutex.Unlock()
	return slices.Collect(maps.Values(offers.byHost))
}
