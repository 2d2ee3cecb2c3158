//go:build cgo && unix

package cli

import (
	"fmt"
	"log/slog"
	"net"
	"os/signal"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"laketon.example/laketon/internal/config"
	"laketon.example/laketon/internal/tsa"
)

func newTSACommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "tsa --node URL... --genesis FILE --listen HOST:PORT --certificate FILE --key FILE",
		Short: "Serve RFC 3161 time stamps that carry a quorum's receipt",
		Long: `Answer RFC 3161 requests at / over HTTP, until SIGINT or SIGTERM. A token has the certified time, and the network's
time bound as its accuracy. Standard tools trust the certificate; 'laketon verify' trusts only the genesis.`,
		Example: "  laketon tsa --node http://127.0.0.1:7001 --genesis genesis.json --listen 127.0.0.1:3161 --certificate tsa.pem --key tsa.key",
		Args:    cobra.NoArgs,
	}
	flags := addReceiptFlags(command)
	address := command.Flags().String("listen", "", "`HOST:PORT` to serve; anyone who reaches it gets tokens")
	certificateFile := command.Flags().String("certificate", "", "PEM `FILE` with a time-stamping certificate, followed by its issuers")
	keyFile := command.Flags().String("key", "", "PEM `FILE` with that certificate's RSA or ECDSA private key")
	RequireFlags(command, "listen", "certificate", "key")
	command.RunE = func(command *cobra.Command, _ []string) error {
		signal.Ignore(syscall.SIGHUP)
		pair, err := config.LoadKeyPair("--certificate", *certificateFile, "--key", *keyFile)
		if err != nil {
			return err
		}
		signer, err := tsa.NewSigner(pair, time.Now())
		if err != nil {
			return fmt.Errorf("--certificate: %s: %w", *certificateFile, err)
		}
		nodeClient, err := flags.newClient()
		if err != nil {
			return err
		}
		listener, err := net.Listen("tcp", *address)
		if err != nil {
			return fmt.Errorf("--listen: %w", err)
		}
		logger, closeLog := openServiceLog(command, slog.LevelInfo, false)
		defer closeLog()
		logger.Info("serving RFC 3161 time stamps", "url", "http://"+listener.Addr().String()+"/", "certificate_expiry", signer.GetExpiry())
		return tsa.ServeRequests(command.Context(), listener, signer, nodeClient.StampDigests, logger)
	}
	return command
}
