package observer

import (
	"cmp"
	"crypto/tls"
	"fmt"
	"net/http"
)

// Each of a source's maxRootRequestCount connections retains its parsed certificates, used or not, of which URIs are the largest part.
const maxChainSize, maxChainURICount = 32 << 10, 256

func limitCertificateChains(transport *http.Transport) {
	transport.TLSClientConfig = cmp.Or(transport.TLSClientConfig, new(tls.Config))
	transport.TLSClientConfig.VerifyConnection = func(state tls.ConnectionState) error {
		var chainSize, uriCount int
		for _, certificate := range state.PeerCertificates {
			chainSize, uriCount = chainSize+len(certificate.Raw), uriCount+len(certificate.URIs)
		}
		if chainSize > maxChainSize || uriCount > maxChainURICount {
			return fmt.Errorf("the TLS certificates have chainSize=%d uriCount=%d, expected at most %d and %d", chainSize, uriCount, maxChainSize, maxChainURICount)
		}
		return nil
	}
}
