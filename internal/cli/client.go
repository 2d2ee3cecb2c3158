package cli

import (
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"laketon.example/laketon/internal/client"
	"laketon.example/laketon/internal/protocol/document"
)

// clientFlags are the flags of every command that calls a node.
type clientFlags struct {
	nodeURLs []string
	trustFlags
	caFile, certificateFile, keyFile string
	requestTimeout                   time.Duration
}

func addClientFlags(command *cobra.Command) *clientFlags {
	flags := &clientFlags{}
	// StringSliceVar would quote a URL, with its password, in a CSV syntax error.
	command.Flags().StringArrayVar(&flags.nodeURLs, "node", nil, "`URL` of a node's API; repeat it to fail over")
	addTrustFlags(command, &flags.trustFlags)
	addCAFlag(command, &flags.caFile)
	RequireFlags(command, "node")
	return flags
}

// addReceiptFlags is addClientFlags for a command that waits for a receipt.
func addReceiptFlags(command *cobra.Command) *clientFlags {
	flags := addClientFlags(command)
	command.Flags().DurationVar(&flags.requestTimeout, "timeout", 0, "wait up to `DURATION` at each node, for a network whose batches are slow (at most 1m)")
	return flags
}

func (flags *clientFlags) newClient() (*client.Client, error) {
	if flags.requestTimeout < 0 || flags.requestTimeout > document.MaxWait {
		return nil, fmt.Errorf("--timeout=%s, expected 0s to %s", flags.requestTimeout, document.MaxWait)
	}
	trust, err := flags.loadTrustStore()
	if err != nil {
		return nil, err
	}
	nodeClient, err := client.New(trust, strings.Split(strings.Join(flags.nodeURLs, ","), ",")...)
	if err != nil {
		return nil, fmt.Errorf("--node: %w", err)
	}
	nodeClient.RequestTimeout = flags.requestTimeout
	nodeClient.HTTPClient.Transport, err = flags.newTransport()
	return nodeClient, err
}

// classifyClientError gives exit status 1 to a node's refusal or invalid answer.
func classifyClientError(err error) error {
	if errors.Is(err, client.ErrInvalidAnswer) || errors.Is(err, client.ErrInconsistentHistory) || errors.As(err, new(*document.Problem)) {
		return MarkRefusal(err)
	}
	return err
}
