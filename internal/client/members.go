package client

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"time"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
)

// GetTrustStore returns the store that the client verifies against and adds handovers to.
func (client *Client) GetTrustStore() *protocol.TrustStore { return client.trust }

// FollowHandovers adds the handovers of all nodes that answer, and fails unless one is of the client's network. Other calls fetch them
// by themselves when an answer needs it. Calling it first also makes the client
// refuse certificates that are forged with the keys that those handovers retire.
func (client *Client) FollowHandovers(ctx context.Context) error {
	known := client.trust.GetLatestVerifier()
	return client.collectHandovers(ctx, func(ctx context.Context, nodeURL string) error {
		err := client.fetchHandovers(ctx, nodeURL, nil)
		if err == nil && client.trust.GetLatestVerifier() == known {
			// The status names the node's network, which an empty list of handovers does not.
			_, err = client.fetchStatus(ctx, nodeURL)
		}
		return err
	})
}

// FetchHandovers is FollowHandovers for a caller that checks the nodes' network itself.
func (client *Client) FetchHandovers(ctx context.Context) error {
	return client.collectHandovers(ctx, func(ctx context.Context, nodeURL string) error { return client.fetchHandovers(ctx, nodeURL, nil) })
}

// collectHandovers fetches the handovers of all nodes once fetchFirst has succeeded for one.
func (client *Client) collectHandovers(ctx context.Context, fetchFirst func(ctx context.Context, nodeURL string) error) error {
	_, err := askNodes(ctx, client, func(ctx context.Context, nodeURL string) (*struct{}, error) { return nil, fetchFirst(ctx, nodeURL) })
	if err == nil && len(client.nodeURLs) > 1 {
		// That node may have withheld later ones. Asking it first spares verifying the others' copies.
		client.askAllNodes(ctx, func(ctx context.Context, _ int, nodeURL string) error {
			return client.fetchHandovers(ctx, nodeURL, nil)
		})
	}
	return err
}

// verifyAnswer verifies data, and does so again after fetching the handovers of
// the node at nodeURL if data is of an unknown member set.
func verifyAnswer[T any](ctx context.Context, client *Client, nodeURL string, data []byte, verify func(*protocol.TrustStore, []byte) (*T, error)) (*T, error) {
	return verifyWithHandovers(client, data, verify, func(isNeeded func() bool) error { return client.fetchHandovers(ctx, nodeURL, isNeeded) })
}

func verifyWithHandovers[T any](client *Client, data []byte, verify func(*protocol.TrustStore, []byte) (*T, error), fetchHandovers func(isNeeded func() bool) error) (*T, error) {
	answer, err := verify(client.trust, data)
	if errors.Is(err, protocol.ErrUnknownMemberSet) {
		// The first other result is kept, because an eventDecoder returns each event only once.
		isNeeded := func() bool {
			if errors.Is(err, protocol.ErrUnknownMemberSet) {
				answer, err = verify(client.trust, data)
			}
			return errors.Is(err, protocol.ErrUnknownMemberSet)
		}
		if followErr := fetchHandovers(isNeeded); isNeeded() && followErr != nil {
			return nil, fmt.Errorf("fetch handovers: %w", followErr)
		}
	}
	if errors.Is(err, document.ErrBeforeCheckpoint) {
		return nil, err
	}
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalidAnswer, err)
	}
	client.recordSeenBatch(answer)
	return answer, nil
}

// prefetchHandover verifies the member set that certificate hands over to, if
// any, before the next certificate needs it. After a failure that one fetches it again.
func (client *Client) prefetchHandover(ctx context.Context, nodeURL string, certificate *document.Certificate) {
	latest, header := client.trust.GetLatestVerifier(), &certificate.GetDecoded().Header
	if header.MemberSetHash == latest.MemberSetHash && latest.IsHandover(header) {
		_ = client.fetchWatchHandovers(ctx, nodeURL, func() bool { return client.trust.GetLatestVerifier() == latest })
	}
}

// GetMembership returns a node's unsigned report of addresses and pending requests.
func (client *Client) GetMembership(ctx context.Context) (*document.Membership, error) {
	return askNodes(ctx, client, func(ctx context.Context, nodeURL string) (*document.Membership, error) {
		return exchangeDocument(ctx, client, apiCall{method: http.MethodGet, url: nodeURL + "/v1/members", maxResponseSize: document.MaxSize}, parseMembership)
	})
}

func parseMembership(_ *protocol.TrustStore, data []byte) (*document.Membership, error) {
	// The report has no type. ReadType enforces the structural limits, without which each "{}" would become a struct.
	if _, err := document.ReadType(data); err != nil {
		return nil, err
	}
	report := new(document.Membership)
	return report, json.Unmarshal(data, report)
}

// SubmitChange hands change to the first of the client's nodes. It takes effect at a later handover.
func (client *Client) SubmitChange(ctx context.Context, change *protocol.ApprovedChange) (*document.Membership, error) {
	return client.submitRequest(ctx, "/v1/members/changes", document.NewChange(change), client.RequestTimeout)
}

// SubmitRotation is like SubmitChange for a rotation.
func (client *Client) SubmitRotation(ctx context.Context, rotation *protocol.Rotation) (*document.Membership, error) {
	timeout := cmp.Or(client.RequestTimeout, max(minRotationTimeout, client.getRequestTimeout()))
	return client.submitRequest(ctx, "/v1/members/rotations", document.NewRotation(rotation), timeout)
}

func (client *Client) submitRequest(ctx context.Context, path string, request any, timeout time.Duration) (*document.Membership, error) {
	nodeURL, err := client.getTokenNodeURL()
	if err != nil {
		return nil, err
	}
	call := apiCall{method: http.MethodPost, url: nodeURL + path, token: client.Token, body: document.Encode(request), maxResponseSize: document.MaxSize}
	call.timeout = timeout
	report, err := exchangeDocument(ctx, client, call, parseMembership)
	if err != nil {
		return nil, client.wrapNodeError(0, err)
	}
	return report, nil
}

// VerifyCertificate verifies data, a certificate that the caller obtained by other
// means. It sends a request only if that needs later handovers.
func (client *Client) VerifyCertificate(ctx context.Context, data []byte) (*document.Certificate, error) {
	return verifySaved(ctx, client, data, document.VerifyCertificate)
}

// VerifySeal is like VerifyCertificate for a final seal.
func (client *Client) VerifySeal(ctx context.Context, data []byte) (*document.Seal, error) {
	return verifySaved(ctx, client, data, document.VerifySeal)
}

func verifySaved[T any](ctx context.Context, client *Client, data []byte, verify func(*protocol.TrustStore, []byte) (*T, error)) (*T, error) {
	return verifyWithHandovers(client, data, verify, func(func() bool) error { return client.FollowHandovers(ctx) })
}
