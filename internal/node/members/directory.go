package members

import (
	"crypto"
	"math"

	"laketon.example/laketon/internal/channels"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/transport"
	"laketon.example/laketon/internal/wire"
)

// GetAddress returns the address of member id, or "".
func (service *Service) GetAddress(id protocol.MemberID) string {
	defer service.lockManager()()
	return service.manager.GetAddress(id)
}

// MergeAddresses adopts those of addresses that are authentic and newer than the known ones.
func (service *Service) MergeAddresses(addresses []wire.MemberAddress) {
	defer channels.SendSignal(service.events.Wake)
	defer service.lockManager()()
	service.manager.AdoptAddresses(addresses)
}

// MergeNamedSet adopts the named set of another node of this member, unless named is nil.
func (service *Service) MergeNamedSet(named *wire.NamedSet) {
	if named == nil {
		return
	}
	defer channels.SendSignal(service.events.Wake)
	defer service.lockManager()()
	service.manager.AdoptNamedSet(named)
}

// MergeRequests adopts the requests that another node of this member has accepted.
func (service *Service) MergeRequests(requests *wire.SetRequests) {
	defer channels.SendSignal(service.events.Wake)
	defer service.lockManager()()
	service.manager.AdoptRequests(requests)
}

// ExportState returns the addresses, the named set and the submitted requests, for this member's other nodes.
func (service *Service) ExportState() (*wire.Directory, []wire.SetRequests) {
	defer service.lockManager()()
	return service.manager.BuildDirectory(&wire.DirectoryRequest{SetNumber: math.MaxUint32}), service.manager.ListSubmittedRequests()
}

// OpenLinks calls openMesh with the link key and the peers, neither of which changes during that call.
func (service *Service) OpenLinks(openMesh func(crypto.Signer, []transport.Peer) error) error {
	defer channels.SendSignal(service.events.Wake)
	defer service.lockManager()()
	return openMesh(service.linkKeys.GetLinkSigner(), service.listPeers())
}

// HandleTakeover announces this node's address and repairs its state, after another node has had the member's links.
func (service *Service) HandleTakeover() {
	defer channels.SendSignal(service.events.Wake)
	defer service.lockManager()()
	service.manager.RefreshOwnAddress()
	service.manager.RestartRepair()
}

// GetNamedSet returns the named set of the latest list of peers, or nil. It does not block.
func (service *Service) GetNamedSet() *protocol.Verifier { return service.namedSet.Load() }
