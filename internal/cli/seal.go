package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"laketon.example/laketon/internal/client"
	"laketon.example/laketon/internal/config"
	"laketon.example/laketon/internal/protocol/document"
)

func newSealCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "seal --node URL --genesis FILE --batch N [--token-file FILE FILE]",
		Short: "Seal a batch that this member leads, or show a batch's seal",
		Long: `Seal batch N with the SHA-256 digest of FILE ("-" is standard input). The first --node must be the leader's
own, and it is the only one that receives the token. Without FILE, show the batch's seal.

A signed seal is not final: the batch is void unless a later header records it. The command waits for that header.
The exit status is 0 only if the printed seal is final and, after sealing, has the digest of FILE.`,
		Example: `  laketon seal --node http://127.0.0.1:7001 --genesis genesis.json --token-file api-token --batch 8412 --wait 5s batch.csv
  laketon seal --node http://127.0.0.1:7001 --genesis genesis.json --batch 8412 --json > seal.json`,
		Args: cobra.MaximumNArgs(1),
	}
	flags, output := addClientFlags(command).addCertificateFlags(command), AddOutputFlag(command)
	printHandovers := addWithHandoversFlag(command, output)
	batch := command.Flags().Uint64("batch", 0, "batch number `N`")
	tokenPath := command.Flags().String("token-file", "", "`FILE` with the node's bearer token")
	allowsCleartext := command.Flags().Bool("allow-cleartext-token", false, "send the token over http to a host other than loopback")
	wait := command.Flags().Duration("wait", 0, "wait up to `DURATION` for the final seal (default: 20 periods, and at least 10s)")
	RequireFlags(command, "batch")
	command.RunE = func(command *cobra.Command, paths []string) error {
		if *wait < 0 {
			return fmt.Errorf("--wait=%s, expected at least 0s", *wait)
		}
		if *tokenPath != "" && len(paths) == 0 {
			return errors.New("--token-file is given, expected a FILE to seal")
		}
		nodeClient, err := flags.newClient()
		if err != nil {
			return err
		}
		var signed *document.Seal
		if len(paths) > 0 {
			nodeClient.AllowsCleartextToken = *allowsCleartext
			if signed, err = sealFile(command, nodeClient, *tokenPath, *batch, paths[0]); err != nil {
				return classifyClientError(err)
			}
		}
		seal := signed
		if seal == nil && *wait == 0 {
			seal, err = nodeClient.GetSeal(command.Context(), *batch)
			// A stale node refuses an open seal, for which the default wait applies too.
			problem, isProblem := errors.AsType[*document.Problem](err)
			mayWait := isProblem && problem.Type == document.ProblemCatchingUp && !command.Flags().Changed("wait")
			if err != nil && !mayWait {
				return classifyClientError(err)
			}
		}
		if !command.Flags().Changed("wait") {
			*wait = max(20*nodeClient.GetTrustStore().GetLatestVerifier().MemberSet.Parameters.GetPeriod(), 10*time.Second)
		}
		if seal == nil || !seal.IsFinal {
			var final *document.Seal
			final, err = waitForSeal(command.Context(), nodeClient, *batch, *wait)
			if seal = cmp.Or(final, seal); seal == nil {
				return err
			}
		}
		if err == nil && signed != nil && !seal.CoversDigest(*signed.Digest) {
			err = MarkRefusal(fmt.Errorf("batch=%d ended with status=%s, without digest %s", seal.Batch, seal.Status, signed.Digest))
		}
		return cmp.Or(printHandovers(nodeClient.GetTrustStore()), output.PrintResult(seal, "%s", seal.FormatSummary()), err)
	}
	return command
}

func sealFile(command *cobra.Command, nodeClient *client.Client, tokenPath string, batch uint64, path string) (*document.Seal, error) {
	if tokenPath == "" {
		return nil, errors.New("--token-file is required to seal, such as --token-file member-000/" + config.TokenFileName)
	}
	digest, err := computeFileDigest(command, path)
	if err != nil {
		return nil, err
	}
	if nodeClient.Token, err = config.LoadToken(tokenPath); err != nil {
		return nil, err
	}
	return nodeClient.SealBatch(command.Context(), batch, digest)
}

func waitForSeal(ctx context.Context, nodeClient *client.Client, batch uint64, wait time.Duration) (*document.Seal, error) {
	if wait == 0 {
		return nil, MarkRefusal(fmt.Errorf("batch=%d is not final, and --wait=0s", batch))
	}
	ctx, cancel := context.WithTimeout(ctx, wait)
	defer cancel()
	seal, err := nodeClient.WaitForSeal(ctx, batch)
	if errors.Is(err, context.DeadlineExceeded) {
		return nil, MarkRefusal(fmt.Errorf("batch=%d is not final after --wait=%s: %w", batch, wait, err))
	}
	return seal, classifyClientError(err)
}
