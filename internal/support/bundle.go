// Package support collects a node's diagnostics from a fixed list of sources that hold no secret.
// As a second defence, and for the logs that the user adds, it redacts the content of the node's secret files.
package support

import (
	"archive/tar"
	"bytes"
	"cmp"
	"compress/gzip"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"

	"laketon.example/laketon/internal/config"
	"laketon.example/laketon/internal/node"
	"laketon.example/laketon/internal/protocol/document"
	"laketon.example/laketon/internal/storage/tracelog"
	"laketon.example/laketon/internal/version"
)

const (
	maxFileSize    = 8 << 20
	requestTimeout = 3 * time.Second
)

// Result lists the files of a bundle, and why others are absent.
type Result struct {
	Files  []string `json:"files"`
	Errors []string `json:"errors"`
}

// WriteBundle writes a tar.gz archive to output. Of its sources, only an unreadable one of logFiles is an error.
func WriteBundle(ctx context.Context, output io.Writer, configuration *config.Config, logFiles []string) (*Result, error) {
	settings := *configuration
	settings.Unlocker = nil
	result, files := &Result{Errors: []string{}}, map[string][]byte{
		"version.json":  document.EncodeIndented(version.ReadBuild()),
		"settings.json": document.EncodeIndented(settings),
		"check.json":    document.EncodeIndented(node.CheckSetup(configuration)),
		"files.txt":     listFiles(configuration.DataDirectory),
	}
	addFile := func(name string, content []byte, err error) {
		if err != nil {
			result.Errors = append(result.Errors, fmt.Sprintf("%s: %v", name, err))
		} else {
			files[name] = content
		}
	}
	for index, path := range logFiles {
		content, err := readLastLines(path)
		if err != nil {
			return nil, fmt.Errorf("--log: %w", err)
		}
		files[fmt.Sprintf("log-%d.txt", index+1)] = content
	}
	for _, name := range tracelog.FileNames {
		if content, err := readLastLines(filepath.Join(configuration.DataDirectory, name)); !errors.Is(err, fs.ErrNotExist) {
			addFile(name, content, err)
		}
	}
	for _, name := range []string{"status", "overview", "members"} {
		content, err := fetchRoute(ctx, configuration, configuration.APIListenAddress, "/v1/"+name)
		addFile(name+".json", content, err)
	}
	content, err := fetchRoute(ctx, configuration, cmp.Or(configuration.MetricsListenAddress, configuration.APIListenAddress), "/metrics")
	addFile("metrics.txt", content, err)
	files["errors.txt"] = []byte(strings.Join(result.Errors, "\n"))
	result.Files = slices.Sorted(maps.Keys(files))

	redactor, compressed := newRedactor(configuration), gzip.NewWriter(output)
	archive := tar.NewWriter(compressed)
	for _, name := range result.Files {
		text := seedField.ReplaceAllString(redactor.Replace(string(files[name])), "${1}"+redactedText)
		if err := archive.WriteHeader(&tar.Header{Name: "laketon-support/" + name, Mode: 0o600, Size: int64(len(text)), ModTime: time.Now().Truncate(time.Second)}); err != nil {
			return nil, err
		}
		if _, err := io.WriteString(archive, text); err != nil {
			return nil, err
		}
	}
	return result, errors.Join(archive.Close(), compressed.Close())
}

// encodedSecret matches a seed in a key file, or a line of a PEM block.
var encodedSecret = regexp.MustCompile(`[A-Za-z0-9+/=]{16,}`)

// seedField matches a seed of any key file, such as an owner key, also inside a quoted string.
var seedField = regexp.MustCompile(`(seed\\*"\s*:\s*\\*")[0-9A-Fa-f]{64}`)

const redactedText = "[redacted]"

// newRedactor skips the files that it cannot read, which check.json reports.
func newRedactor(configuration *config.Config) *strings.Replacer {
	keys, _, _ := configuration.Unlocker.ReadKeyFile(configuration.KeyFile)
	secrets := encodedSecret.FindAllString(string(keys), -1)
	if configuration.Unlocker != nil {
		passphrase, _ := configuration.Unlocker.ReadPassphrase(configuration.KeyFile)
		secrets = append(secrets, passphrase)
	}
	keyFiles := []string{configuration.KeyFile, configuration.APIKeyFile, filepath.Join(filepath.Dir(configuration.KeyFile), config.OwnerKeyFileName)}
	if configuration.Signer != nil {
		keyFiles = append(keyFiles, configuration.Signer.Channel.KeyFile)
	}
	for _, path := range keyFiles {
		content, _ := config.ReadPEMFile(path)
		secrets = append(secrets, encodedSecret.FindAllString(string(content), -1)...)
	}
	for _, path := range []string{configuration.TokenFile, configuration.MembersTokenFile} {
		content, _ := config.ReadPEMFile(path)
		secrets = append(secrets, strings.TrimSpace(string(content)))
	}
	var pairs []string
	for _, secret := range secrets {
		if secret != "" {
			pairs = append(pairs, secret, redactedText)
		}
	}
	return strings.NewReplacer(pairs...)
}

// readLastLines returns the complete lines in the last maxFileSize bytes, so that no secret is cut before its redaction.
func readLastLines(path string) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer func() { _ = file.Close() }()
	_, _ = file.Seek(-maxFileSize-1, io.SeekEnd) // A shorter file or a pipe is read from its start.
	content, err := io.ReadAll(file)
	if len(content) > maxFileSize {
		_, content, _ = bytes.Cut(content[len(content)-maxFileSize-1:], []byte("\n"))
	}
	return content, err
}

func listFiles(directory string) (listing []byte) {
	_ = fs.WalkDir(os.DirFS(directory), ".", func(path string, entry fs.DirEntry, err error) error {
		var file fs.FileInfo
		if err == nil {
			file, err = entry.Info()
		}
		if err != nil {
			listing = fmt.Appendln(listing, err)
		} else {
			listing = fmt.Appendf(listing, "%s %12d %s %q\n", file.Mode(), file.Size(), file.ModTime().UTC().Format(time.RFC3339), path)
		}
		return nil
	})
	return listing
}

// fetchRoute asks the node at its own listenAddress, through no proxy.
func fetchRoute(ctx context.Context, configuration *config.Config, listenAddress, path string) ([]byte, error) {
	host, port, err := net.SplitHostPort(listenAddress)
	if err != nil {
		return nil, err
	}
	if host == "" || net.ParseIP(host).IsUnspecified() {
		host = "localhost"
	}
	scheme, transport := "http://", &http.Transport{DisableKeepAlives: true}
	if configuration.APICertificateFile != "" {
		certificate, err := configuration.LoadAPICertificate()
		if err != nil {
			return nil, err
		}
		// The node's own certificate is the only root, and it need not name the listen address.
		scheme, transport.TLSClientConfig = "https://", &tls.Config{RootCAs: x509.NewCertPool()}
		transport.TLSClientConfig.RootCAs.AddCert(certificate.Leaf)
		if names, addresses := certificate.Leaf.DNSNames, certificate.Leaf.IPAddresses; len(names) > 0 {
			transport.TLSClientConfig.ServerName = strings.Replace(names[0], "*", "node", 1)
		} else if len(addresses) > 0 {
			transport.TLSClientConfig.ServerName = addresses[0].String()
		}
	}
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, scheme+net.JoinHostPort(host, port)+path, nil)
	if err != nil {
		return nil, err
	}
	response, err := transport.RoundTrip(request)
	if err != nil {
		return nil, err
	}
	defer func() { _ = response.Body.Close() }()
	content, err := io.ReadAll(io.LimitReader(response.Body, maxFileSize))
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("status=%d, expected 200: %.500q", response.StatusCode, content)
	}
	return content, err
}
