package testnet

import (
	"fmt"
	"math/rand/v2"
	"slices"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/signer"
)

// Edit describes the next member set of a [Network].
type Edit struct {
	JoinCount int
	// JoinerNames replaces the default names of the first joiners.
	JoinerNames []string
	// The lists are in ascending order.
	Leaving, Rotating, Reinstated []protocol.MemberID
	Parameters                    *protocol.Parameters
	// Sites needs Parameters of version 2.
	Sites []protocol.SiteAssignment
}

// Succession is a valid request for a next member set, with that set's secret keys.
type Succession struct {
	// Change is nil if the edit only rotates keys.
	Change    *protocol.ApprovedChange
	Rotations []*protocol.Rotation
	MemberSet *protocol.MemberSet
	// Owners and Keys are indexed like MemberSet.
	Owners []*signer.OwnerKey
	Keys   []*signer.OnlineKeys
}

// BuildSuccession signs the change and the rotations of edit. The change never expires.
func (network *Network) BuildSuccession(edit Edit) *Succession {
	verifier, result := network.Verifier, new(Succession)
	random := rand.NewChaCha8(verifier.MemberSetHash)
	generateKeys := func() *signer.OnlineKeys {
		return signer.NewOnlineKeys(requireValue(signer.GenerateOnlineSeeds(random)))
	}
	for index, member := range verifier.MemberSet.Members {
		owner, keys := network.Owners[index], network.Keys[index]
		if slices.Contains(edit.Rotating, member.ID) {
			keys = generateKeys()
			result.Rotations = append(result.Rotations, owner.SignRotation(verifier.NetworkID, &member, member.KeySequence+1, keys))
		}
		if !slices.Contains(edit.Leaving, member.ID) {
			result.Owners, result.Keys = append(result.Owners, owner), append(result.Keys, keys)
		}
	}
	change := &protocol.Change{
		NetworkID: verifier.NetworkID, ChangeCounter: verifier.MemberSet.ChangeCounter, ExpiryUnixMillis: 2 * StartTimeUnixMillis,
		Leaving: edit.Leaving, Reinstated: edit.Reinstated, Parameters: edit.Parameters, Sites: edit.Sites,
	}
	for index := range edit.JoinCount {
		owner, keys := signer.NewOwnerKey(requireValue(signer.GenerateSeed(random))), generateKeys()
		result.Owners, result.Keys = append(result.Owners, owner), append(result.Keys, keys)
		name := fmt.Sprintf("member-%04d", int(verifier.MemberSet.NextMemberID)+index)
		if index < len(edit.JoinerNames) {
			name = edit.JoinerNames[index]
		}
		change.Joining = append(change.Joining, protocol.Applicant{MemberRecord: owner.SignMemberRecord(name, 0, keys), AddressRecord: keys.SignAddress("127.0.0.1:1", 0)})
	}
	if edit.JoinCount+len(edit.Leaving)+len(edit.Reinstated) == 0 && edit.Parameters == nil {
		change = nil
	} else {
		result.Change = &protocol.ApprovedChange{Change: *change}
		for _, owner := range network.Owners[:verifier.QuorumSize] {
			result.Change.Approvals = append(result.Change.Approvals, owner.SignApproval(change))
		}
	}
	result.MemberSet = requireValue(verifier.BuildNextSet(change, result.Rotations))
	return result
}

// HandOver certifies the first epoch of network's member set, whose last header
// hands over to the set of edit. It adds that handover to network.Trust, and
// returns the epoch and the network of the new set. network keeps the retired keys.
func (network *Network) HandOver(edit Edit, editHeader func(*protocol.Header)) ([]*protocol.LeaderCertificate, *Network) {
	succession, set := network.BuildSuccession(edit), network.Verifier.MemberSet
	nextHash := succession.MemberSet.ComputeHash()
	chain := network.BuildChain(int(set.Parameters.EpochLength), func(header *protocol.Header) {
		if header.NextMemberSetHash = nextHash; editHeader != nil {
			editHeader(header)
		}
	})
	handover := &protocol.Handover{Certificate: *chain[len(chain)-1], Update: set.ComputeUpdate(succession.MemberSet)}
	next := &Network{
		Genesis: network.Genesis, Trust: network.Trust, Verifier: requireValue(network.Trust.AddHandover(handover)),
		Owners: succession.Owners, Keys: succession.Keys, start: handover, history: network.history,
	}
	for _, certificate := range chain {
		next.history = next.history.AppendHeader(certificate.Header.ComputeHash())
	}
	return chain, next
}
