package config

import (
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const minimalConfig = "peer_listen_address = ':7000'\nadvertised_address = 'node.example:7000'\n"

const byteOrderMark = "\ufeff"

func TestParseConfigAppliesDefaultsRelativeToFile(t *testing.T) {
	expected := &Config{
		GenesisFile:       "/firm/genesis.json",
		DataDirectory:     "/var/lib/laketon",
		KeyFile:           "/keys/online.json",
		VoteLogFile:       "/firm/votes.log",
		TokenFile:         "/firm/api-token",
		PeerListenAddress: ":7000",
		AdvertisedAddress: "node.example:7000",
		APIListenAddress:  "127.0.0.1:7001",
		LogLevel:          slog.LevelWarn,
		EvidenceMaxBytes:  8 << 30,
	}
	content := minimalConfig + "data_dir = '/var/lib/laketon/'\nkey_file = '../keys/online.json'\nlog_level = 'WARN'\n"
	utf16Content := "\xff\xfe" + strings.Join(strings.Split(content, ""), "\x00") + "\x00"
	for _, saved := range []string{content, utf16Content, byteOrderMark + strings.ReplaceAll(content, "\n", "\r\n")} {
		actual, err := parseConfig("/firm/config.toml", []byte(saved))
		require.NoError(t, err)
		assert.Equal(t, expected, actual)
		assert.Equal(t, [2]string{"/var/lib/laketon/votes.log", "/firm/votes.log"}, actual.GetVoteLogPaths())
	}
}

func TestParseConfigNamesLineOfError(t *testing.T) {
	for line, expected := range map[string]string{
		"datadir = 'x'":                        `line 3: unknown key "datadir"`,
		"join = false\nJOIN = true":            `line 4: join is already set on line 3`,
		"Join = false\n\"jo\\u0049n\" = true":  `line 4: join is already set on line 3`,
		"vote_log_file = 'online-keys.json'":   `line 3: vote_log_file: a copy of the vote log would overwrite`,
		"[api]":                                `line 3: unknown key "api"`,
		"log_level = 'loud'":                   `line 3: log_level: level="loud"`,
		"api_listen_address = '7001'":          `line 3: api_listen_address: address="7001"`,
		"api_listen_address = 7001":            `line 3: `,
		"api_listen_address = ':65536'":        `line 3: api_listen_address: address=":65536"`,
		"data_dir = ''":                        `line 3: data_dir: path is empty`,
		"api_tls_key_file = 'key.pem'":         `api_tls_certificate_file is not set: `,
		"api_tls_certificate_file = 'api.pem'": `api_tls_key_file is not set: `,
		"retained_batch_count = '5'":           `line 3: the value is a TOML string, expected type uint64`,
		"api_allow_cleartext_token = 'yes'":    `line 3: `,
		"evidence_max_bytes = 0":               `line 3: evidence_max_bytes: value=0, expected at least 1048576`,
		"retained_batch_count = -1":            `line 3: `,
		"data_dir = 5":                         `line 3: `,
		"data_dir = true":                      `line 3: `,
		"data_dir = ['a']":                     `line 3: `,
		"data_dir = {}":                        `line 3: `,
		"data_dir = data":                      `line 3: `,
		"advertised_address = 'other:1'":       `line 3: `,
		"vote_log_file = 'data/../data/log'":   `line 3: vote_log_file: `,
	} {
		_, err := parseConfig("config.toml", []byte(minimalConfig+line+"\n"))
		assert.ErrorContains(t, err, expected, line)
	}
}

func TestSyntaxErrorNamesNonASCIICharacter(t *testing.T) {
	for line, expected := range map[string]string{"data_dir =\u00a0'a'": "U+00A0", "data_dir = \u201ca\u201d": "U+201C", "data_dir = 'é'\u00a0": "U+00A0", "\u00a0data_dir = 'a'": "U+00A0"} {
		_, err := parseConfig("config.toml", []byte(minimalConfig+line+"\n"))
		assert.ErrorContains(t, err, "line 3: unexpected character "+expected)
	}
}

func TestParseConfigRefusesUnusableFile(t *testing.T) {
	for content, expected := range map[string]string{
		"":                             "advertised_address is not set",
		"advertised_address = ':7000'": `line 1: advertised_address: address=":7000"`,
	} {
		_, err := parseConfig("config.toml", []byte(content))
		assert.ErrorContains(t, err, expected)
	}
}

func TestRefuseVoteLogsThatLinksPutTogether(t *testing.T) {
	for name, test := range map[string]struct {
		createLink                       func(target, path string) error
		target, path, settings, expected string
	}{
		"linked data directory":  {os.Symlink, "volume", "link", "data_dir = 'link'\nvote_log_file = 'volume/new/second.log'", "inside data_dir"},
		"linked log directory":   {os.Symlink, "data", "link", "vote_log_file = 'link/second.log'", "inside data_dir"},
		"dangling link":          {os.Symlink, "new/second.log", "votes.log", "data_dir = 'new'", "inside data_dir"},
		"link to the other copy": {os.Symlink, "../votes.log", "data/votes.log", "", "are one file"},
		"link beside the other":  {os.Symlink, "../second.log", "data/votes.log", "", "expected two directories"},
		"hard link":              {os.Link, "volume/votes.log", "votes.log", "data_dir = 'volume'", "are one file"},
		"separate volume":        {os.Symlink, "volume/votes.log", "votes.log", "", ""},
	} {
		t.Run(name, func(t *testing.T) {
			t.Chdir(t.TempDir())
			require.NoError(t, errors.Join(os.Mkdir("data", 0o700), os.Mkdir("volume", 0o700), os.WriteFile("volume/votes.log", nil, 0o600)))
			require.NoError(t, test.createLink(test.target, test.path))
			if _, err := parseConfig(ConfigFileName, []byte(minimalConfig+test.settings)); test.expected == "" {
				require.NoError(t, err)
			} else {
				require.ErrorContains(t, err, test.expected)
			}
		})
	}
}

func FuzzParseConfig(f *testing.F) {
	f.Add([]byte(minimalConfig + "data_dir = 'x'\nlog_level = 'debug'\n"))
	f.Fuzz(func(t *testing.T, content []byte) {
		if config, err := parseConfig("config.toml", content); err == nil {
			paths := config.GetVoteLogPaths()
			assert.NotEqual(t, paths[0], paths[1])
			assert.True(t, filepath.IsAbs(config.KeyFile))
		}
	})
}
