package cli

import (
	"bufio"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"

	"laketon.example/laketon/internal/audit"
	"laketon.example/laketon/internal/config"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
	"laketon.example/laketon/internal/storage/handoverlog"
)

// addHandoverFiles adds the handovers in paths to trust. cache, if not nil, spares it files that it has read before.
func addHandoverFiles(trust *protocol.TrustStore, cache *handoverlog.Cache, paths []string) error {
	if cache != nil && len(paths) > 0 {
		if digest, err := readHandoverFiles(paths, nil); err == nil {
			if handovers, isKnown := cache.FindSource(digest); isKnown {
				_, err = trust.AddHandovers(handovers)
				return err
			}
		}
	}
	digest, err := readHandoverFiles(paths, func(input *bufio.Reader) error { return addHandoverFile(trust, input) })
	if handovers := trust.ListHandovers(); err == nil && cache != nil && len(handovers) >= minCachedHandoverCount {
		_ = cache.SaveSource(digest, handovers) // After an error, the next command only takes longer.
	}
	return err
}

// readHandoverFiles passes each of paths to consume, which may be nil, and returns a digest of the bytes that determine their handovers.
func readHandoverFiles(paths []string, consume func(*bufio.Reader) error) (protocol.Hash, error) {
	var digests []byte
	for _, path := range paths {
		if information, err := os.Stat(path); err != nil {
			return protocol.Hash{}, err
		} else if consume == nil && !information.Mode().IsRegular() {
			return protocol.Hash{}, fmt.Errorf("%s cannot be read twice", path)
		}
		file, err := os.Open(path)
		if err != nil {
			return protocol.Hash{}, err
		}
		hasher := sha256.New()
		input := bufio.NewReaderSize(io.TeeReader(audit.LimitToHandovers(bufio.NewReader(file)), hasher), 64<<10)
		if consume != nil {
			err = consume(input)
		}
		if err == nil {
			_, err = input.WriteTo(io.Discard)
		}
		if err = errors.Join(err, file.Close()); err != nil {
			return protocol.Hash{}, fmt.Errorf("%s: %w", path, err)
		}
		digests = hasher.Sum(digests)
	}
	return sha256.Sum256(digests), nil
}

// addHandoverFile reads a bundle, a node's handover log, or documents.
func addHandoverFile(trust *protocol.TrustStore, input *bufio.Reader) (err error) {
	var handovers []*protocol.Handover
	switch {
	case audit.IsBundle(input):
		handovers, err = audit.ReadHandovers(input)
	case handoverlog.IsLog(input):
		handovers, err = handoverlog.ReadRecords(input)
	default:
		return addHandoverDocuments(trust, input)
	}
	if err == nil {
		_, err = trust.AddHandovers(slices.DeleteFunc(handovers, func(handover *protocol.Handover) bool { return trust.IsCoveredByCheckpoint(handover.Update.Number) }))
	} else if !errors.Is(err, audit.ErrInvalidBundle) && !errors.Is(err, protocol.ErrMalformed) {
		return err
	}
	return MarkRefusal(err)
}

// addHandoverDocuments ignores the documents of other types that follow the first.
func addHandoverDocuments(trust *protocol.TrustStore, input io.Reader) error {
	isFirst := true
	return config.ReadDocuments(input, func(data []byte) error {
		page, err := document.ParseHandovers(data)
		if err != nil {
			page, err = parseOtherDocument(data, isFirst, err)
		}
		if isFirst = false; err != nil || page == nil {
			return MarkRefusal(err)
		}
		page.Handovers = slices.DeleteFunc(page.Handovers, func(handover document.Handover) bool { return trust.IsCoveredByCheckpoint(handover.MemberSetNumber) })
		return MarkRefusal(page.AddToTrustStore(trust))
	})
}

// parseOtherDocument returns a single handover as a page, and nil for a document that is ignored. pageErr is why data is no page.
func parseOtherDocument(data []byte, isFirst bool, pageErr error) (*document.Handovers, error) {
	switch documentType, err := document.ReadType(data); {
	case err != nil || documentType == document.TypeHandovers:
		return nil, pageErr
	case documentType == document.TypeHandover:
		return document.ParseHandover(data)
	case isFirst:
		return nil, fmt.Errorf("type=%.80q, expected %q or %q", documentType, document.TypeHandovers, document.TypeHandover)
	}
	return nil, nil
}
