package cli

import (
	"cmp"
	"crypto/tls"
	"fmt"
	"net/http"

	"github.com/spf13/cobra"

	"laketon.example/laketon/internal/config"
)

func addCAFlag(command *cobra.Command, path *string) {
	command.Flags().StringVar(path, "ca-file", "", "PEM `FILE` with the certificate authorities of https nodes (default: the system's)")
}

// newTransport returns an HTTP transport that trusts the certificate authorities
// in caFile alone, or the system's if caFile is empty.
func newTransport(caFile string) (http.RoundTripper, error) {
	if caFile == "" {
		return http.DefaultTransport, nil
	}
	authorities, err := config.LoadCertificatePool(caFile)
	if err != nil {
		return nil, fmt.Errorf("--ca-file: %w", err)
	}
	transport := http.DefaultTransport.(*http.Transport).Clone()
	transport.TLSClientConfig = &tls.Config{RootCAs: authorities}
	return transport, nil
}

// addCertificateFlags serves the commands that make a privileged call.
func (flags *clientFlags) addCertificateFlags(command *cobra.Command) *clientFlags {
	command.Flags().StringVar(&flags.certificateFile, "client-certificate-file", "", "PEM `FILE` with a client certificate, if the node requires one")
	command.Flags().StringVar(&flags.keyFile, "client-key-file", "", "PEM `FILE` with that certificate's private key")
	command.MarkFlagsRequiredTogether("client-certificate-file", "client-key-file")
	return flags
}

func (flags *clientFlags) newTransport() (http.RoundTripper, error) {
	anonymous, err := newTransport(flags.caFile)
	if err != nil || flags.certificateFile == "" {
		return anonymous, err
	}
	certificate, err := config.LoadKeyPair("--client-certificate-file", flags.certificateFile, "--client-key-file", flags.keyFile)
	if err != nil {
		return nil, err
	}
	transport := anonymous.(*http.Transport).Clone()
	transport.TLSClientConfig = cmp.Or(transport.TLSClientConfig, new(tls.Config))
	transport.TLSClientConfig.Certificates = []tls.Certificate{certificate}
	return transport, nil
}
