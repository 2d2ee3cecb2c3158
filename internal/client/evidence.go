package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
)

func init() { eventKinds[document.EventEvidence] = newEvidenceDecoder }

// newEvidenceDecoder delivers a proof only if it accuses a member that no earlier one of its member set did.
func newEvidenceDecoder() eventDecoder {
	type accusation struct {
		setNumber uint32
		member    protocol.MemberID
	}
	delivered := make(map[accusation]bool)
	return func(trust *protocol.TrustStore, data []byte) (*Event, error) {
		proof, err := document.VerifyServedEvidence(trust, data)
		if errors.Is(err, document.ErrBeforeCheckpoint) {
			return nil, nil
		}
		if err != nil {
			return nil, err
		}
		previousCount := len(delivered)
		for _, id := range proof.Accused {
			delivered[accusation{proof.MemberSetNumber, id}] = true
		}
		if len(delivered) == previousCount {
			return nil, nil
		}
		return &Event{Evidence: proof}, nil
	}
}

// ErrMissingProof reports a member that a certified header convicts, but against which no node presented a proof.
var ErrMissingProof = errors.New("missing proof")

// EvidenceSurvey is what all nodes together presented. It never proves that no other evidence exists.
type EvidenceSurvey struct {
	// List is the union of the nodes' lists, without the members that were reinstated after their conflict.
	List *document.EvidenceList
	// Latest is the highest certificate that a node presented, or nil.
	Latest *document.Certificate
	// Unproved lists the members that Latest convicts and List lacks, except those of ConvictedBeforeCheckpoint.
	Unproved []protocol.MemberID
	// ConvictedBeforeCheckpoint lists those that the header of the trust store's checkpoint convicts too. Their proofs cannot be verified from it.
	ConvictedBeforeCheckpoint []protocol.MemberID
	// Provisional lists the unconvicted members of List that only provisional lists accuse. Their keys may have expired and leaked.
	Provisional []protocol.MemberID
	// AnswerCount is the number of nodes that presented a valid list, and Failures has the errors of the others.
	AnswerCount int
	Failures    []error

	hasCheckpoint bool
}

// confirmAccusations removes ids from survey.Provisional.
func (survey *EvidenceSurvey) confirmAccusations(ids []protocol.MemberID) {
	survey.Provisional = slices.DeleteFunc(survey.Provisional, func(id protocol.MemberID) bool { return slices.Contains(ids, id) })
}

// CheckConvictions returns an error that wraps ErrMissingProof if survey.Unproved is not empty.
func (survey *EvidenceSurvey) CheckConvictions() error {
	if len(survey.Unproved) == 0 {
		return nil
	}
	advice := "ask other nodes"
	if survey.hasCheckpoint {
		advice += ", or omit the checkpoint file to verify proofs from before the checkpoint"
	}
	return fmt.Errorf("%w: batch %d convicts members %v, but no node presented a proof against them; %s", ErrMissingProof, survey.Latest.Batch, survey.Unproved, advice)
}

// CheckEarlierConvictions is like CheckConvictions for survey.ConvictedBeforeCheckpoint.
func (survey *EvidenceSurvey) CheckEarlierConvictions() error {
	if len(survey.ConvictedBeforeCheckpoint) == 0 {
		return nil
	}
	return fmt.Errorf("%w: members %v were convicted before the checkpoint, and their proofs can be verified only without it", ErrMissingProof, survey.ConvictedBeforeCheckpoint)
}

// listCheckpointConvictions returns the members that the header of trust's checkpoint convicts, unless they were reinstated since.
func listCheckpointConvictions(trust *protocol.TrustStore) (convicted []protocol.MemberID) {
	first := trust.GetVerifier(trust.GetFirstSetNumber())
	start := trust.GetTerm(first).Start
	if start == nil {
		return nil
	}
	// The bitmap is over the previous member set. Members that joined since have the highest ids, so they shift no index.
	ids := slices.Clone(start.Update.Removed)
	for index := range first.MemberSet.Members {
		ids = append(ids, first.MemberSet.Members[index].ID)
	}
	slices.Sort(ids)
	for index := range start.Certificate.Header.Convicted.IterateIndexes() {
		if index < len(ids) && !isReinstatedSinceCheckpoint(trust, ids[index]) {
			convicted = append(convicted, ids[index])
		}
	}
	return convicted
}

// isReinstatedSinceCheckpoint reports whether any member set of trust, including the first, reinstates id.
func isReinstatedSinceCheckpoint(trust *protocol.TrustStore, id protocol.MemberID) bool {
	first := trust.GetVerifier(trust.GetFirstSetNumber())
	return slices.Contains(first.MemberSet.Reinstated, id) || trust.FindReinstatement(id, first.MemberSet.Number) != 0
}

// fetchProofs is fetchDocument for evidence. isProvisional reports that the node has applied preference.
func fetchProofs[T any](ctx context.Context, client *Client, documentURL, preference string, verify func(*protocol.TrustStore, []byte) (*T, error)) (proofs *T, isProvisional bool, err error) {
	call := newGetCall(documentURL)
	// Every node can send this much at once, so only a network with that many members gets the limit of a document.
	listSize := document.MaxSize / protocol.MaxMemberCount * int(min(client.trust.GetLatestVerifier().MemberSet.NextMemberID, protocol.MaxMemberCount))
	call.maxResponseSize, call.preference, call.responseHeader = max(listSize, document.MaxHandoverPageSize), preference, new(http.Header)
	proofs, err = exchangeDocument(ctx, client, call, verify)
	return proofs, slices.Contains(call.responseHeader.Values(document.PreferenceAppliedHeader), preference), err
}

func (client *Client) fetchEvidenceList(ctx context.Context, nodeURL, preference string) (list *document.EvidenceList, isProvisional bool, err error) {
	list, isProvisional, err = fetchProofs(ctx, client, nodeURL+"/v1/evidence", preference, func(trust *protocol.TrustStore, data []byte) (*document.EvidenceList, error) {
		if err := checkEvidenceListShape(trust, data); err != nil {
			return nil, err
		}
		return document.ParseServedEvidenceList(ctx, trust, data)
	})
	if errors.Is(err, ErrInvalidAnswer) && errors.Is(err, context.Canceled) {
		// The list was not decoded, so it may be valid.
		return nil, false, context.Canceled
	}
	return list, isProvisional, err
}

// ListEvidence returns the list of [Client.SurveyEvidence] without provisional proofs. If that omits a convicted member, it returns ErrMissingProof as well.
func (client *Client) ListEvidence(ctx context.Context) (*document.EvidenceList, error) {
	survey, err := client.surveyEvidence(ctx, "")
	if err != nil {
		return nil, err
	}
	return survey.List, errors.Join(survey.CheckConvictions(), survey.CheckEarlierConvictions())
}

// SurveyEvidence asks every node for its proofs, provisional ones included, because any one can withhold some. It fails if no node presents a valid list.
func (client *Client) SurveyEvidence(ctx context.Context) (*EvidenceSurvey, error) {
	return client.surveyEvidence(ctx, document.PreferProvisional)
}

func (client *Client) surveyEvidence(ctx context.Context, preference string) (*EvidenceSurvey, error) {
	isProvisional := make([]bool, len(client.nodeURLs))
	certificates, lists := make([]*document.Certificate, len(client.nodeURLs)), make([]*document.EvidenceList, len(client.nodeURLs))
	failures := client.askAllNodes(ctx, func(ctx context.Context, index int, nodeURL string) (err error) {
		// The certificate comes first, so that the list is at least as recent.
		if certificates[index], err = client.fetchLastHeldBatch(ctx, nodeURL); err != nil {
			return err
		}
		lists[index], isProvisional[index], err = client.fetchEvidenceList(ctx, nodeURL, preference)
		return err
	})
	if len(failures) == len(client.nodeURLs) {
		return nil, errors.Join(failures...)
	}
	survey := &EvidenceSurvey{List: mergeEvidenceLists(client.trust, lists), AnswerCount: len(client.nodeURLs) - len(failures), Failures: failures}
	survey.hasCheckpoint = client.trust.GetFirstSetNumber() > 0
	survey.Provisional = slices.Clone(survey.List.Accused)
	for index, list := range lists {
		if list != nil && !isProvisional[index] {
			survey.confirmAccusations(list.Accused)
		}
	}
	for _, certificate := range certificates {
		if certificate != nil && (survey.Latest == nil || certificate.Batch > survey.Latest.Batch) {
			survey.Latest = certificate
		}
	}
	if survey.Latest == nil {
		return survey, nil
	}
	header := &survey.Latest.GetDecoded().Header
	verifier, err := client.trust.FindVerifier(header.MemberSetHash)
	if err != nil {
		return nil, err
	}
	earlier := listCheckpointConvictions(client.trust)
	convicted := verifier.MemberSet.ListIDs(header.Convicted)
	survey.confirmAccusations(convicted)
	for _, id := range convicted {
		switch {
		case slices.Contains(survey.List.Accused, id) || client.trust.FindReinstatement(id, verifier.MemberSet.Number) != 0:
		case slices.Contains(earlier, id):
			survey.ConvictedBeforeCheckpoint = append(survey.ConvictedBeforeCheckpoint, id)
		default:
			survey.Unproved = append(survey.Unproved, id)
		}
	}
	return survey, nil
}

// fetchLastHeldBatch returns the certificate that a node's status names, which even a stalled node serves.
// It is nil before batch 1 and if the node does not present it, as after a fork, when its evidence still counts.
func (client *Client) fetchLastHeldBatch(ctx context.Context, nodeURL string) (*document.Certificate, error) {
	status, err := client.fetchStatus(ctx, nodeURL)
	if err != nil || status.Batch == 0 {
		return nil, err
	}
	certificate, _ := client.fetchBatch(ctx, nodeURL, status.Batch)
	return certificate, nil
}

// mergeEvidenceLists returns one proof for each member that one of lists accuses. It ignores nil lists.
func mergeEvidenceLists(trust *protocol.TrustStore, lists []*document.EvidenceList) *document.EvidenceList {
	merged := &document.EvidenceList{Type: document.TypeEvidenceList, Accused: []protocol.MemberID{}, Proofs: []*document.Evidence{}}
	for _, list := range lists {
		if list == nil {
			continue
		}
		for _, proof := range list.Proofs {
			previousCount := len(merged.Accused)
			for _, id := range proof.Accused {
				if slices.Contains(list.Accused, id) && !slices.Contains(merged.Accused, id) && trust.FindReinstatement(id, proof.MemberSetNumber) == 0 {
					merged.Accused = append(merged.Accused, id)
				}
			}
			if len(merged.Accused) > previousCount {
				merged.Proofs = append(merged.Proofs, proof)
			}
		}
	}
	slices.Sort(merged.Accused)
	return merged
}

// GetEvidence asks every node, and returns the verified proof against member from the latest member set, because a reinstatement
// may have ended an earlier one. If no node has one, the error holds a *document.Problem of type document.ProblemEvidenceNotFound.
func (client *Client) GetEvidence(ctx context.Context, member protocol.MemberID) (*document.Evidence, error) {
	proof, err := client.fetchEvidence(ctx, member, "")
	return proof.Evidence, err
}

// ServedEvidence is a verified proof. With IsProvisional its keys may have expired and leaked.
type ServedEvidence struct {
	Evidence      *document.Evidence
	IsProvisional bool
}

// FindEvidence is like GetEvidence, but returns a provisional proof if no node has an ordinary one of that member set.
func (client *Client) FindEvidence(ctx context.Context, member protocol.MemberID) (ServedEvidence, error) {
	return client.fetchEvidence(ctx, member, document.PreferProvisional)
}

func (client *Client) fetchEvidence(ctx context.Context, member protocol.MemberID, preference string) (latest ServedEvidence, err error) {
	proofs := make([]ServedEvidence, len(client.nodeURLs))
	failures := client.askAllNodes(ctx, func(ctx context.Context, index int, nodeURL string) error {
		proof, isProvisional, err := fetchProofs(ctx, client, fmt.Sprintf("%s/v1/evidence/%d", nodeURL, member), preference, document.VerifyServedEvidence)
		if err == nil && !slices.Contains(proof.Accused, member) {
			return fmt.Errorf("%w: accused=%v, expected to include %d", ErrInvalidAnswer, proof.Accused, member)
		}
		proofs[index].Evidence, proofs[index].IsProvisional = proof, isProvisional
		return err
	})
	if len(failures) == len(proofs) {
		return latest, errors.Join(failures...)
	}
	proofs = slices.DeleteFunc(proofs, func(proof ServedEvidence) bool { return proof.Evidence == nil })
	latest = proofs[0]
	for _, proof := range proofs {
		if order := cmp.Compare(proof.Evidence.MemberSetNumber, latest.Evidence.MemberSetNumber); order > 0 || order == 0 && latest.IsProvisional {
			latest = proof
		}
	}
	return latest, nil
}
