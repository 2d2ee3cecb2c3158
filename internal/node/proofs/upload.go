package proofs

import (
	"crypto/sha256"
	"sync"

	"laketon.example/laketon/internal/channels"
	"laketon.example/laketon/internal/evidence"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
)

// maxUploadStateCount bounds uploadStates.isDurable.
const maxUploadStateCount = 1 << 16

// upload is the body of a [transport.SendUpload].
type upload struct {
	transfer evidence.Transfer
	// origin is nil if the receiver is only to compare the statements.
	origin *uploadOrigin
}

// Transcode implements [codec.Value].
func (u *upload) Transcode(c *codec.Codec) {
	u.transfer.Transcode(c)
	codec.Optional(c, &u.origin)
}

// uploadOrigin is the member whose quota stores an upload, and its last identity key's signature of the transfer.
type uploadOrigin struct {
	id        protocol.MemberID
	signature protocol.Signature
}

// Transcode implements [codec.Value].
func (origin *uploadOrigin) Transcode(c *codec.Codec) {
	origin.id.Transcode(c)
	origin.signature.Transcode(c)
}

func computeTransferHash(transfer *evidence.Transfer) protocol.Hash {
	return sha256.Sum256(codec.Encode(transfer))
}

// uploadStates holds, by the hash of its body, whether each signed upload that was queued is durable yet.
// So a sender's repetition, or anyone's replay, costs that sender nothing.
type uploadStates struct {
	mutex     sync.Mutex
	isDurable map[protocol.Hash]bool
}

func (states *uploadStates) getState(hash protocol.Hash) (isDurable, isKnown bool) {
	states.mutex.Lock()
	defer states.mutex.Unlock()
	isDurable, isKnown = states.isDurable[hash]
	return isDurable, isKnown
}

func (states *uploadStates) setState(hash protocol.Hash, isDurable bool) {
	states.mutex.Lock()
	defer states.mutex.Unlock()
	if states.isDurable == nil || len(states.isDurable) == maxUploadStateCount {
		states.isDurable = make(map[protocol.Hash]bool)
	}
	states.isDurable[hash] = isDurable
}

func (states *uploadStates) deleteState(hash protocol.Hash) {
	states.mutex.Lock()
	defer states.mutex.Unlock()
	delete(states.isDurable, hash)
}

// HandleUpload implements transport.Config.HandleUpload. It confirms a signed upload only when it arrives again after its commit.
func (service *Service) HandleUpload(body []byte) (isConfirmed bool) {
	if isDurable, isKnown := service.uploadStates.getState(sha256.Sum256(body)); isKnown {
		return isDurable
	}
	received := new(upload)
	if codec.Decode(body, received) != nil {
		return false
	}
	if received.origin != nil {
		isValid, isExpired := service.verifyOrigin(received)
		if !isValid {
			return false
		}
		if isExpired {
			received.origin = nil
		}
	}
	defer service.WakeMachine()
	return channels.TrySend(service.uploads, received) && received.origin == nil
}

// verifyOrigin also reports whether the signing key has expired, and so may have leaked.
func (service *Service) verifyOrigin(received *upload) (isValid, isExpired bool) {
	trust := service.config.Trust
	verifier := trust.FindLastVerifier(received.origin.id)
	if verifier == nil {
		return false, false
	}
	identityKey, message := verifier.MemberSet.FindMember(received.origin.id).IdentityKey, protocol.BuildUploadMessage(verifier.NetworkID, computeTransferHash(&received.transfer))
	head, _ := service.config.Archive.ReadCertificate(service.config.Archive.GetLatestBatch())
	return protocol.VerifySignature(identityKey, message, received.origin.signature), head != nil && protocol.IsTermExpired(trust.GetTerm(verifier), &head.Header)
}

// exchangeTransfers passes the received uploads to the machine, and starts the uploader once the member has left.
func (service *Service) exchangeTransfers() {
	for range len(service.uploads) {
		service.passUpload(<-service.uploads)
	}
	if set := service.config.Trust.GetLatestVerifier().MemberSet; service.config.Self < set.NextMemberID && set.FindMember(service.config.Self) == nil {
		channels.SendSignal(service.departed)
	}
}

// passUpload only compares a signed upload that the table cannot take yet, or whose sender has used up its allowance. Its sender repeats it.
func (service *Service) passUpload(received *upload) {
	machine, now := service.machine, service.config.Clock.ReadMonotonic()
	if received.origin == nil || machine.IsThrottled(now, received.origin.id) || machine.IsExpelled(now, received.origin.id) || service.table.IsBacklogged() {
		machine.HandleTransfer(&received.transfer)
		return
	}
	machine.HandleLeaverTransfer(now, received.origin.id, &received.transfer)
	hash := sha256.Sum256(codec.Encode(received))
	service.uploadStates.setState(hash, false)
	service.commits.callbacks = append(service.commits.callbacks, func() {
		if service.machine == machine {
			service.uploadStates.setState(hash, true)
		} else {
			service.uploadStates.deleteState(hash)
		}
	})
}
