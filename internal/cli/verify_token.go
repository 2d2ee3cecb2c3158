package cli

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"laketon.example/laketon/internal/config"
	"laketon.example/laketon/internal/protocol/document"
	"laketon.example/laketon/internal/tsa"
)

// derSequenceTag begins every RFC 3161 token, and no JSON document.
const derSequenceTag = 0x30

// addTokenFlags returns the function that evaluates the flags about the signature of an RFC 3161 token.
func addTokenFlags(command *cobra.Command) func() (tsa.SignatureCheck, error) {
	const certificateFlag = "tsa-certificate"
	path := command.Flags().String(certificateFlag, "", "PEM `FILE` with the certificate that must have signed each DOCUMENT, an RFC 3161 token")
	isOptional := command.Flags().Bool("allow-unchecked-token-signature", false, "accept an RFC 3161 token without a certificate, whose signature and nonce are then unchecked")
	return func() (check tsa.SignatureCheck, err error) {
		if check.IsOptional = *isOptional; command.Flags().Changed(certificateFlag) {
			if check.Certificates, err = config.LoadCertificates(*path); err != nil {
				return check, fmt.Errorf("--%s: %w", certificateFlag, err)
			}
		}
		return check, nil
	}
}

// readVerifyInput returns the documents in the file at path. If that is an RFC 3161 token, its receipt is the only one.
func readVerifyInput(path string, check tsa.SignatureCheck) (documents [][]byte, token *tsa.Token, err error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, nil, err
	}
	defer func() { _ = file.Close() }()
	input := bufio.NewReader(file)
	if head, _ := input.Peek(1); len(head) == 0 || head[0] != derSequenceTag {
		if len(check.Certificates) > 0 {
			return nil, nil, MarkRefusal(fmt.Errorf("%s is no RFC 3161 token, expected only tokens with --tsa-certificate", path))
		}
		documents, err = config.CollectDocuments(path, input)
		return documents, nil, err
	}
	data, err := io.ReadAll(io.LimitReader(input, tsa.MaxTokenSize+1))
	if err != nil {
		return nil, nil, err
	}
	if token, err = tsa.ParseToken(data, check); errors.Is(err, tsa.ErrNoCertificate) {
		return nil, nil, MarkRefusal(fmt.Errorf("%s: %w; pass --tsa-certificate, or --allow-unchecked-token-signature to prove only its imprint, time and accuracy", path, err))
	} else if err != nil {
		return nil, nil, MarkRefusal(fmt.Errorf("%s: %w", path, err))
	}
	return [][]byte{token.Receipt}, token, nil
}

// applyToken turns the verdict on the receipt of token into the verdict on token.
func (result *verifyResult) applyToken(token *tsa.Token) {
	if !result.IsValid {
		return
	}
	receipt, isReceipt := result.Document.(*document.Receipt)
	if !isReceipt {
		result.setRefusal(errors.New("the token's extension holds another document than a receipt"))
	} else if err := token.CheckReceipt(receipt); err != nil {
		result.setRefusal(err)
	} else {
		result.token = token
		result.Summary = fmt.Sprintf("the RFC 3161 token's %s imprint %x existed at %s (within %d ms), certified in batch %d%s",
			token.Algorithm, token.Imprint, receipt.Time, receipt.MaxTimeErrorMillis, receipt.Batch, strings.TrimPrefix(result.Summary, receipt.FormatSummary()))
	}
}
